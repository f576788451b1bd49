"""A loss that takes both copies of a message, or a short cut, costs only a few round trips."""

import itertools

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.orders import Terms
from entlink.model.time import MS
from entlink.runtime.faults import Fault
from tests.support.disks import ENDS
from tests.support.virtual import ONE_PAIR, delivered, flood, key, link, recorded

BRIGHT = link(qubits=256, success_prob=0.0078)
"""Its pairs take next to no time, so all of an order's is the messages'."""
ORDERS = {
    "set": Terms("keep", 8, 0.9, 2000, together=True, hold_ms=5),
    "long hold": Terms("keep", 8, 0.9, 2000, together=True, hold_ms=100),
    "two grants": Terms("keep", 300, 0.9, 2000),
    "measured": key(100, 2000),
    "brief": key(100, 1000),
    "booked": key(100),
    "refused": Terms("keep", 257, 0.9, 2000, together=True),
    "cancelled": key(10**6),
}
EACH_ORDER = pytest.mark.parametrize("kind", ORDERS)
LOSS_COSTS_MS = 8
CUT_MS = 4
CUT_COSTS_MS = 12


def time_ms(requester, receiver, kind, hinder):
    """Until both applications know how the order ended."""
    cluster = Cluster([BRIGHT], seed=1, warm_up_ns=100 * MS)
    hinder(cluster)
    order = cluster.app(requester).order(receiver, ORDERS[kind])
    if kind == "cancelled":
        cluster.run_until(lambda: order.chance)
        cluster.app(requester).cancel(order)
    cluster.run_until(lambda: order.declined or len(recorded(cluster, records.Outcome)) == 2)
    assert str(order.outcome) == {"refused": "None", "cancelled": "failed: cancelled"}.get(
        kind, "fulfilled"
    )
    return cluster.now_s * 1000


class Loss:
    """Drops all that a process sends on one route at once, the `nth` time that any does."""

    def __init__(self, nth):
        self.to_go = nth

    def __call__(self, cluster):
        send = cluster.network.send

        def lossy(node, datagrams):
            for route, burst in itertools.groupby(datagrams, lambda datagram: datagram[0]):
                self.to_go -= route.classical
                if self.to_go or not route.classical:
                    send(node, list(burst))

        cluster.network.send = lossy


@ENDS
@EACH_ORDER
def test_both_copies_of_any_one_message_are_lost(requester, receiver, kind):
    usual_ms = time_ms(requester, receiver, kind, none := Loss(-1))
    costs = {
        nth: time_ms(requester, receiver, kind, Loss(nth)) - usual_ms
        for nth in range(1, -none.to_go)
    }
    assert {nth: cost for nth, cost in costs.items() if cost > LOSS_COSTS_MS} == {}
    assert costs or (kind, requester) == ("refused", "a")


@ENDS
@EACH_ORDER
@pytest.mark.parametrize("target", ["*", "a>*", "b>*", "*>a", "*>b"])
def test_a_short_cut_at_any_moment(requester, receiver, kind, target):
    def cost_ms(at_ms):
        def cut(cluster):
            cluster.faults.schedule(Fault(at_ms / 1000, "cut", target, CUT_MS / 1000))

        return time_ms(requester, receiver, kind, cut) - usual_ms

    usual_ms = time_ms(requester, receiver, kind, lambda cluster: None)
    step_ms = max(0.2, usual_ms / 40)
    costs = {n * step_ms: cost_ms(n * step_ms) for n in range(int(usual_ms / step_ms) + 1)}
    assert {at: cost for at, cost in costs.items() if cost > CUT_COSTS_MS} == {}


def test_heralds_are_not_repeated_for_ends_that_are_always_a_little_late():
    def datagrams(hop_ns):
        cluster = Cluster([link()], seed=1, timing=Timing(stream=Span(hop_ns, hop_ns)))
        flood(cluster, ONE_PAIR, 10, 1)
        sent, send = [], cluster.network.send

        def counted(node, datagrams):
            sent.extend(route for route, _ in datagrams if node is None and route.classical)
            send(node, datagrams)

        cluster.network.send = counted
        assert flood(cluster, ONE_PAIR, 10, 3) == ["fulfilled"] * 30
        return len(sent)

    assert 120 <= datagrams(3 * MS // 2) <= datagrams(MS // 10) + 20


def test_a_node_asks_for_the_lost_outcomes_of_a_long_batch():
    cluster = Cluster([link()], seed=1)
    order = cluster.app("a").order("b", key(10**5, 3_600_000))
    cluster.run(2.9)
    send = cluster.network.send
    cluster.network.send = lambda node, sent: send(node, [d for d in sent if d[0].classical])
    cluster.run(0.3)
    cluster.network.send = send
    assert delivered(cluster, "a", order) == []
    cluster.run(2.1)
    assert len(delivered(cluster, "a", order)) == len(delivered(cluster, "b", order)) > 1000
