"""Promises 2 and 3 while a time daemon slews the machines' system clocks, and long after."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.orders import Terms
from entlink.model.time import MS, SECOND
from entlink.runtime.faults import Fault
from entlink.wire.client_messages import VERSION, LookUp
from tests.support.raw_client import RawClient
from tests.support.virtual import ONE_PAIR, SENSING, audited, key, link, run_to_end

CHRONY = 0.0833
SLEWED_CLIENTS = Timing(max_drift_ppm=200, steady_clients=False)


@pytest.mark.parametrize("steady_clients", [True, False])
@pytest.mark.parametrize("node", ["a", "b"])
@pytest.mark.parametrize("rate", [-CHRONY, CHRONY])
def test_orders_are_fulfilled_before_during_and_after_a_slew(steady_clients, node, rate):
    cluster = Cluster([link()], seed=1, timing=Timing(steady_clients=steady_clients))
    cluster.faults.schedule(Fault(1, "slew", node, 3, rate))
    orders = []
    for _ in range(32):
        orders.append(cluster.app("a").order("b", SENSING))
        cluster.run(0.25)
    assert set(run_to_end(cluster, *orders)) == {"fulfilled"}
    audited(cluster)


@pytest.mark.parametrize("silent_s", [0, 0.3, 1.5, 60])
def test_a_slew_that_no_line_has_shown_yet_spoils_no_pair_taken_at_the_last_moment(silent_s):
    punctual = Timing(timer_lateness=Span(0, 0), steady_clients=False)
    cluster = Cluster([link(success_prob=2e-5)], seed=2, timing=punctual)
    for node in "ab":
        cluster.app(node).habits = Habits(brink=1)
    cluster.inject("slew", "*", silent_s + 5, -CHRONY)
    cluster.run(silent_s)
    order = cluster.app("a").order("b", Terms("keep", 8, 0.9, 4000))
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert audited(cluster).pairs_delivered == 8


@pytest.mark.parametrize("rate", [-CHRONY, CHRONY])
def test_a_slewed_client_has_its_outcome_by_its_own_deadline(rate):
    cluster = Cluster([link()], seed=3, timing=SLEWED_CLIENTS)
    order = cluster.app("a").order("b", key(400, deadline_ms=5000))
    cluster.run(0.1)
    cluster.inject("slew", "a", 10, rate)
    cluster.inject("kill", "a", 8)
    assert run_to_end(cluster, order) == ["failed: deadline"]
    cluster.run(10)
    audited(cluster)


def test_allowing_for_a_slew_does_not_stretch_a_long_deadline():
    cluster = Cluster([link()], seed=4, timing=SLEWED_CLIENTS)
    cluster.inject("slew", "a", 12, -CHRONY)
    cluster.run(13)
    order = cluster.app("a").order("b", key(10_000, deadline_ms=100_000))
    cluster.run(1)
    status = cluster.app("a").ask(LookUp, order=order.name)
    assert status.remaining_ms == pytest.approx(99_000, abs=500)


class Boaster(RawClient):
    """A receiver that calls its clock steady, although it can fall behind."""

    behind_ns = 0

    def __init__(self, cluster):
        super().__init__(cluster, "b")
        self.usable_ns = []
        """For each hand-over, how long after it `deliver_by` comes."""
        token = cluster.app("b").credential.token
        self.send("hello", version=VERSION, app="app", token=token, client="raw", steady=True)
        self.send("accept", ref=1, senders=["*/app"])

    def now(self):
        return SECOND + self.cluster.loop.now - self.behind_ns

    def line(self, kind, **fields):
        return super().line(kind, now=self.now(), **fields)

    def stream_data(self, stream, data):
        start = len(self.events)
        super().stream_data(stream, data)
        for event in self.events[start:]:
            if event["type"] == "ping":
                self.send("pong")
            elif event["type"] == "stored_pairs":
                self.usable_ns.append(event["deliver_by"] - self.now())
                self.send("ack", order=event["order"], through=1)


@pytest.mark.parametrize("behind_ms", [10, 100, 900])
def test_a_client_that_belies_its_steady_clock_is_no_longer_trusted(behind_ms):
    cluster = Cluster([link()], seed=5)
    cluster.app("b").accept_orders(accepting=False)
    receiver = Boaster(cluster)

    def usable_ms():
        cluster.run(0.3)
        assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]
        return receiver.usable_ns[-1] / MS

    life_ms = link().calibration.life_ns(ONE_PAIR.min_fidelity) / MS
    assert max(usable_ms() for _ in range(5)) > 0.92 * life_ms
    receiver.behind_ns = behind_ms * MS
    receiver.send("get_links", ref=2)
    assert all(0 < usable_ms() < (1 - CHRONY) * life_ms for _ in range(20))
