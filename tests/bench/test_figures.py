import pytest

from entlink.lab.bench.footprint import Footprint
from entlink.lab.bench.load.pool import deal
from entlink.lab.bench.report.recovery import recoveries
from entlink.lab.bench.report.results import OrderResult
from entlink.lab.bench.report.shares import capacity, count_shares, shares_by
from entlink.lab.bench.report.timeline import timeline
from entlink.lab.bench.usage import Usage, UsageSample
from entlink.lab.scenario import Fault, Order, Scenario
from entlink.lab.scenario.blocks import make_link
from entlink.lab.scenario.builtin import build

A, B, C = "n0000", "n0001", "n0002"
LINKS = [make_link(0, 1, 20, 20, 80, 10), make_link(1, 2, 20, 20, 80, 10)]
KEY = Order(0, "key-1", A, B, "measure", 1000, 0.9, 100_000, False, 0)


def sensing(at_s, peer=A, pairs=8):
    return Order(at_s, "sense-1", B, peer, "keep", pairs, 0.9, 200, True, 5)


def test_kept_leaves_out_the_refused_the_unanswered_and_the_cancelled():
    shares = count_shares(
        [
            *[OrderResult(sensing(0), "fulfilled", None)] * 3,
            OrderResult(sensing(0), "failed", "deadline"),
            OrderResult(sensing(0), "refused", "overloaded", has_counter_offer=True),
            OrderResult(sensing(0), "unanswered", "node_unreachable"),
            OrderResult(KEY, "failed", "cancelled", outcome_ms=10_000, pairs=100),
            OrderResult(KEY, "failed", "cancelled", outcome_ms=10_000, pairs=99),
        ]
    )
    assert (shares.kept_share, shares.fulfilled_share) == (3 / 4, 3 / 8)
    assert (shares.admitted_share, shares.on_pace_share) == (6 / 8, 4 / 8)
    assert (shares.failed, shares.cancelled, shares.refused_with_counter_offer) == (1, 2, 1)


def test_capacity_counts_the_links_in_use_and_needs_one_shape_on_each():
    results = [OrderResult(sensing(n / 10), "fulfilled", None) for n in range(1, 101)]
    scenario = Scenario(LINKS, [result.order for result in results])
    assert capacity(scenario, results).fulfilled_share == pytest.approx(10 / 19.2, rel=0.01)
    assert capacity(scenario, [*results, OrderResult(sensing(1, pairs=2), "refused", "x")]) is None


def test_links_with_different_sets_add_up_their_capacities():
    results = [OrderResult(sensing(n / 10), "fulfilled", None) for n in range(1, 101)]
    results += [OrderResult(sensing(1, C, pairs=1), "refused", "overloaded")] * 3
    found = capacity(Scenario(LINKS, [result.order for result in results]), results)
    assert found.orders_per_s == pytest.approx(19.2 + 194, rel=0.03)
    assert found.by_link == {f"{A}:{B}": pytest.approx(10 / 19.2, rel=0.01), f"{B}:{C}": 0}
    by_link = shares_by(lambda order: order.link, results)
    assert [(each.orders, each.fulfilled_share) for each in by_link.values()] == [(100, 1), (3, 0)]


def test_a_minute_has_a_footprint_only_if_every_machine_sampled_it():
    results = [
        OrderResult(sensing(59), "fulfilled", None, handover_ms=2),
        OrderResult(sensing(60), "refused", "overloaded"),
        OrderResult(sensing(120), "fulfilled", None, handover_ms=4),
    ]
    small = UsageSample(1, Footprint(10, 1, 5, 2, 1, 0))
    large = UsageSample(2, Footprint(20, 2, 7, 6, 3, 1))
    usages = [Usage(samples={0: small, 1: small}), Usage(samples={1: large})]
    first, second = timeline(results, usages, 120)
    assert (first.orders, first.handover_ms.p50, first.footprint) == (1, 2, None)
    assert (second.orders, second.fulfilled, second.handover_ms.p50) == (2, 1, 4)
    assert (second.cores, second.footprint) == (3, Footprint(30, 3, 7, 8, 3, 1))


def test_recovery_is_bracketed_by_the_orders_around_a_fault():
    faults = [
        Fault(0, "loss", "*", 9, 0.01),
        Fault(1, "kill", B, 1),
        Fault(1, "dark", f"{B}:{C}", 3),
    ]
    results = [
        OrderResult(sensing(2.1), "refused", "catching_up", answer_ms=2),
        OrderResult(sensing(2.2), "refused", "overloaded", answer_ms=2),
        OrderResult(sensing(2.3), "fulfilled", None, answer_ms=4),
        OrderResult(sensing(2.9), "refused", "link_down", answer_ms=2),
        OrderResult(sensing(3.5, C), "refused", "link_dark", answer_ms=2),
    ]
    kill, dark = recoveries(Scenario(LINKS, (), faults), results, {f"{B}:{C}": [0.5, 4.25]})
    assert (kill.links, kill.served_again_ms, kill.last_unserved_ms) == (2, 304, 102)
    assert (dark.links, dark.served_again_ms, dark.last_unserved_ms) == (1, 250, None)


def test_every_application_is_dealt_to_exactly_one_process():
    scenario = build("patchwork", seconds=5)
    nodes = scenario.nodes[::2]
    shares = deal(scenario, nodes, 3)
    assert len(shares) == 3
    assert sorted(seat for share in shares for seat in share) == [
        (node, app) for node in nodes for app in scenario.applications[node]
    ]
