"""Open bugs of groups, on real processes."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

import entlink
from entlink.client.calls import groups
from entlink.client.groups import gathering
from entlink.model.orders import group_of
from tests.client.test_groups import (
    RECEIVERS,
    TERMS,
    clients,  # noqa: F401 (a fixture)
    failed_group,
    once_admitted,
)
from tests.support.cluster import FAST, PATIENCE_S
from tests.support.defects import wrap


@pytest.mark.xfail(reason="a void set uses up the call", raises=AssertionError, strict=True)
def test_one_call_of_a_sensor_lasts_until_a_round_counts(clients):  # noqa: F811
    hub, (sensor, other) = clients
    with ThreadPoolExecutor() as pool:
        receiving = pool.submit(sensor.receive_group, timeout_s=PATIENCE_S)
        failed_group(hub)
        pool.submit(other.receive_group, timeout_s=2)
        with suppress(entlink.GroupFailed, entlink.Refused):
            once_admitted(lambda: hub.create_group(RECEIVERS, **TERMS))
    assert sensor.group_outcome(receiving.result()).fulfilled


@pytest.mark.xfail(reason="late turns come all at once", raises=entlink.GroupFailed, strict=True)
def test_sensors_whose_turns_follow_slow_ones_serve_two_groups(make_cluster, monkeypatch):
    cluster = make_cluster({("a", "b"): FAST, ("b", "c"): FAST, ("b", "d"): FAST})
    slow, shared, served = [("a", "alice"), ("a", "bob")], [("c", "bob"), ("d", "bob")], set()

    def next_chosen(original, inbox, takes_turns):
        """The two turns reach the shared sensors together, and in opposite orders."""
        if inbox in inboxes and inbox not in served:
            due = [leg for leg in inbox if leg.has_chosen_set and not leg.waiting_set.early]
            if len(due) < 2:
                return None
            for leg in sorted(due, key=lambda leg: group_of(leg.name), reverse=inbox is inboxes[0]):
                inbox.remove(leg)
                inbox.add(leg, None)
            served.add(inbox)
        return original(inbox, takes_turns)

    def sense(sensor):
        sensor.group_outcome(sensor.receive_group(timeout_s=PATIENCE_S))
        sensor.receive_group(timeout_s=1)

    def order(first):
        terms = TERMS | {"pairs": 1, "hold_ms": 1000}
        return once_admitted(lambda: hub.create_group([first, *shared], **terms))

    wrap(monkeypatch, groups, "next_chosen", next_chosen)
    monkeypatch.setattr(gathering, "_SHARE_FOR_SINGLE_TURNS", 0)  # Every first turn is slow.
    with ThreadPoolExecutor(6) as pool, ExitStack() as stack:
        hub, *sensors = (
            stack.enter_context(entlink.Client(cluster.credential(*who)))
            for who in [("b", "alice"), *slow, *shared]
        )
        inboxes = [sensor._incoming for sensor in sensors[2:]]
        for sensor in sensors:
            sensor.accept("b/alice")
            pool.submit(sense, sensor)
        assert all(pool.map(order, slow))
