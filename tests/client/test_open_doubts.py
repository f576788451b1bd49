"""Open bugs of a sensor whose round's outcome is overdue."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, suppress

import pytest

import entlink
from entlink.client.calls import qubits, rounds
from entlink.client.leg import Leg
from entlink.wire.client_messages import Measurement
from tests.client.test_groups import (
    RECEIVERS,
    TERMS,
    clients,  # noqa: F401 (a fixture)
    once_admitted,
)
from tests.support.cluster import PATIENCE_S
from tests.support.defects import wrap


@pytest.fixture
def in_doubt(clients, monkeypatch):  # noqa: F811
    """The hub, and a sensor with a group whose outcome it does not hear."""
    hub, (sensor, _) = clients

    def receive(original, leg, *args):
        if leg.is_requester or not leg.block:
            original(leg, *args)

    wrap(monkeypatch, Leg, "receive", receive)
    monkeypatch.setattr(rounds, "after", lambda timeout_s: 0)
    with ThreadPoolExecutor() as pool:
        receiving = pool.submit(sensor.receive_group, timeout_s=PATIENCE_S)
        once_admitted(lambda: hub.create_group(RECEIVERS[:1], **TERMS))
    return hub, sensor, receiving.result()


@pytest.mark.xfail(reason="`group_outcome` has no time limit", raises=AssertionError, strict=True)
def test_asking_for_an_overdue_outcome_keeps_no_sensor_from_another_group(in_doubt):
    hub, sensor, group = in_doubt
    with ThreadPoolExecutor() as pool, closing(sensor):
        asking = pool.submit(sensor.group_outcome, group)
        with suppress(entlink.EntlinkError):
            hub.create_group(RECEIVERS[:1], **TERMS)
        is_freed = bool(wait([asking], timeout=1).done)
    assert is_freed


@pytest.mark.xfail(reason="the doubt replaces the call's error", raises=AssertionError, strict=True)
def test_a_call_that_broke_off_is_not_reported_as_done(in_doubt, monkeypatch):
    _, sensor, group = in_doubt

    def later_part(*_):
        raise entlink.NodeUnreachable("the connection is cut")

    monkeypatch.setattr(qubits, "ACTIONS_PER_LINE", 2)
    monkeypatch.setattr(qubits, "patiently", later_part)
    with pytest.raises(entlink.EntlinkError) as raised:
        sensor.operate([Measurement(pair, entlink.Z) for pair in group.blocks[0].ids])
    assert isinstance(raised.value, entlink.NodeUnreachable) and len(raised.value.results) == 2
