"""A sensor whose round's outcome is overdue, or is not known."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest

import entlink
from entlink.client.calls import qubits, rounds
from entlink.client.leg import Leg
from entlink.model.time import MS, NEVER
from entlink.wire.client_messages import Measurement
from tests.client.test_groups import (
    RECEIVERS,
    TERMS,
    clients,  # noqa: F401 (a fixture)
    once_admitted,
)
from tests.support.cluster import PATIENCE_S, eventually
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


def test_asking_for_an_overdue_outcome_keeps_no_sensor_from_another_group(in_doubt, monkeypatch):
    hub, sensor, group = in_doubt
    monkeypatch.setattr(rounds, "after", lambda timeout_s: NEVER)
    readings = iter([began := entlink.now_ns()])  # The call's clock stops 400 ms after it began.
    monkeypatch.setattr(rounds, "now_ns", lambda: next(readings, began + 400 * MS))
    with ThreadPoolExecutor() as pool, closing(sensor):
        asking = pool.submit(sensor.group_outcome, group)

        def is_freed():
            with suppress(entlink.GroupFailed, entlink.Refused):
                hub.create_group(RECEIVERS[:1], **TERMS)
            return asking.done()

        eventually(is_freed)
    assert isinstance(asking.exception(), entlink.RoundInDoubt)


@pytest.mark.parametrize("timeout_s", [None, 0.01])
def test_asking_for_an_outcome_has_a_time_limit(in_doubt, timeout_s):
    _, sensor, group = in_doubt
    with ThreadPoolExecutor() as pool, closing(sensor):
        asking = pool.submit(sensor.group_outcome, group, timeout_s=timeout_s)
        assert isinstance(asking.exception(PATIENCE_S), entlink.RoundInDoubt)


def test_a_sensor_gets_its_bits_with_an_error_if_its_leg_is_unconfirmed(in_doubt, monkeypatch):
    _, sensor, group = in_doubt
    monkeypatch.setattr(Leg, "release", lambda *_: None)  # The measurement comes first.
    leg = sensor.session.known_order(group.blocks[0].order)
    sensor._act(lambda: leg.end("unconfirmed", None, entlink.now_ns()))
    with pytest.raises(entlink.RoundInDoubt, match="unconfirmed") as doubt:
        sensor.measure(group.blocks[0])
    assert len(doubt.value.results) == 4 and None not in doubt.value.results


def test_a_call_that_broke_off_is_not_reported_as_done(in_doubt, monkeypatch):
    _, sensor, group = in_doubt

    def later_part(*_):
        raise entlink.NodeUnreachable("the connection is cut")

    monkeypatch.setattr(qubits, "ACTIONS_PER_LINE", 2)
    monkeypatch.setattr(qubits, "patiently", later_part)
    with pytest.raises(entlink.EntlinkError) as raised:
        sensor.operate([Measurement(pair, entlink.Z) for pair in group.blocks[0].ids])
    assert isinstance(raised.value, entlink.NodeUnreachable) and raised.value.results == [None] * 2
    assert len(bits := raised.value.__cause__.results) == 2 and None not in bits
