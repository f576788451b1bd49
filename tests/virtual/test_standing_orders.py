"""A set in every period: admitted once, kept beside other orders, and reported through faults."""

from random import Random

import pytest
from msgspec.structs import replace

from benchmarks.policy.standing import LINK
from entlink.client import events
from entlink.client.errors import InvalidRequest
from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.orders import Cause, Reason, Terms
from entlink.model.time import MS, US
from tests.support.virtual import (
    ONE_PAIR,
    SENSING,
    audited,
    delivered,
    key,
    recorded,
    run_to_end,
    tunable,
)
from tests.support.virtual import link as link_with


def loop(periods, **changes):
    """On `LINK`, whose 200 pairs a second stay above 0.9 for 90 ms."""
    return replace(Terms.standing(8, 0.9, 100, periods, use_within_ms=10), **changes)


def lossy(link=LINK, seed=1):
    cluster = Cluster([link], ["app", "other"], seed=seed)
    cluster.inject("loss", "*", for_s=1000, value=0.01)
    return cluster


def periods_of(report, order):
    return next(facts.periods for facts in report.orders if facts.name == order.name)


def reports(cluster, node, order):
    """Each period that an application was told of, in the order of telling, and if it had a set."""
    told = []
    for record in recorded(cluster, records.Stored | records.Missed, node, order):
        if isinstance(record, records.Stored):
            told.append((record.period, True))
        else:
            told += ((record.period + i, False) for i in range(record.count))
    return told


def keep_ordering(cluster, terms, per_s, for_s):
    rng, orders, until_s = Random(1), [], cluster.now_s + for_s
    while cluster.now_s < until_s:
        cluster.run(rng.expovariate(per_s))
        orders.append(cluster.app("b", "other").order("a", terms))
    return orders


def fulfilled(orders):
    return sum(bool(order.outcome and order.outcome.fulfilled) for order in orders)


@pytest.mark.parametrize("link", [LINK, tunable()], ids=["fixed", "tunable"])
@pytest.mark.parametrize("node, peer", ["ab", "ba"])
def test_a_sensing_loop_has_a_good_set_in_nearly_every_period(link, node, peer):
    cluster = lossy(link)
    order = cluster.app(node).order(peer, loop(300))
    assert run_to_end(cluster, order) == ["fulfilled"]
    periods = periods_of(audited(cluster), order)
    assert periods.served >= 300 * order.chance >= 285
    assert periods.longest_gap_ns < 500 * MS
    for end in "ab":
        assert [period for period, _ in reports(cluster, end, order)] == list(range(300))


@pytest.mark.parametrize(
    ("terms", "per_s"),
    [
        (replace(SENSING, deadline_ms=400), 60),
        (replace(ONE_PAIR, deadline_ms=200), 120),
        (replace(SENSING, pairs=4, deadline_ms=1000, hold_ms=2000), 5),
        (key(50, 2000), 5),
    ],
    ids=["sets", "single pairs", "long holds", "short keys"],
)
def test_its_share_is_kept_beside_a_flood(terms, per_s):
    surplus = 0
    for seed in range(1, 11 if terms.hold_ms > 1000 else 2):  # Long holds leave it little to spare.
        cluster = lossy(seed=seed)
        order = cluster.app("a").order("b", loop(150))
        flood = keep_ordering(cluster, terms, per_s, for_s=15)
        assert run_to_end(cluster, order) == ["fulfilled"]
        surplus += periods_of(audited(cluster), order).served - 150 * order.chance
        assert any(each.declined for each in flood)
        assert terms.hold_ms > 1000 or fulfilled(flood) >= 15
    assert surplus >= 0


@pytest.mark.parametrize(
    ("action", "target"),
    [
        ("kill", "a"),
        ("kill", "b"),
        ("wipe", "a"),
        ("power_cut", "*"),
        ("kill_station", "a:b"),
        ("cut", "a:b"),
        ("dark", "a:b"),
        ("kill_app", "a/app"),
        ("kill_app", "b/app"),
    ],
)
def test_an_outage_costs_only_its_own_periods(action, target):
    cluster = lossy()
    order = cluster.app("a").order("b", loop(150))
    cluster.run(3)
    cluster.inject(action, target, for_s=1)
    keep_ordering(cluster, replace(SENSING, deadline_ms=400), 30, for_s=13)
    (facts,) = [facts for facts in audited(cluster).orders if facts.name == order.name]
    assert facts.outcome == "fulfilled"
    near, far = (reports(cluster, end, order) for end in "ab")
    assert [period for period, _ in near] == [period for period, _ in far] == list(range(150))
    served = [here and there for (_, here), (_, there) in zip(near, far, strict=True)]
    assert not any(served[32:39]) and sum(served[50:]) >= 100 * order.chance


def test_periods_are_reported_missed_on_time_while_the_node_is_dead():
    cluster = Cluster([LINK])
    seen = cluster.app("a").watch()
    cluster.app("a").order("b", loop(100))
    cluster.run(1)
    cluster.inject("kill", "a", for_s=3)
    seen.clear()
    cluster.run(2)
    missed = [event for event in seen if isinstance(event, events.PeriodsMissed)]
    assert len(missed) >= 18 and all(len(event.periods) == 1 for event in missed)


def test_it_survives_any_number_of_sets_that_are_taken_too_late():
    cluster = lossy()
    cluster.app("b").habits = Habits(dawdle=0.5, dawdle_ns=300 * MS)
    order = cluster.app("a").order("b", Terms.standing(2, 0.9, 50, 2500))
    assert run_to_end(cluster, order, within_s=200) == ["fulfilled"]
    assert order.cursor.settled > 0
    audited(cluster)


def test_it_may_not_take_the_reserve_and_is_offered_what_it_may():
    cluster = Cluster([LINK])
    greedy = cluster.app("a").order("b", Terms.standing(8, 0.9, 60, 100, confidence=0.5))
    run_to_end(cluster, greedy)
    assert (greedy.declined.reason, greedy.declined.cause) == (Reason.OVER_SHARE, Cause.RESERVE)
    for offer in greedy.declined.counter_offers:
        assert run_to_end(cluster, cluster.app("a").order("b", offer.terms)) == ["fulfilled"]
    assert len(greedy.declined.counter_offers) == 2
    audited(cluster)


def test_a_hold_that_no_period_could_afford_is_offered_shorter():
    cluster = Cluster([LINK])
    long = cluster.app("a").order("b", replace(Terms.standing(2, 0.9, 60_000, 5), hold_ms=60_000))
    run_to_end(cluster, long)
    (offer,) = long.declined.counter_offers
    order = cluster.app("a").order("b", offer.terms)
    cluster.run(1)
    assert order.chance and (offer.terms.pairs, offer.terms.period_ms) == (2, 60_000)


@pytest.mark.parametrize("rate", [1, 0.3])
def test_a_newcomer_gets_the_reserve_even_on_a_link_that_has_gone_dim(rate):
    cluster = lossy()
    cluster.app("a").order("b", loop(300))
    cluster.inject("dim", "a:b", for_s=100, value=rate)
    cluster.run(5)
    orders = keep_ordering(cluster, replace(ONE_PAIR, deadline_ms=2000), 5, for_s=10)
    run_to_end(cluster, *orders)
    assert fulfilled(orders) >= 0.95 * len(orders)
    audited(cluster)


def test_it_waits_out_a_noisy_spell_in_which_no_other_is_admitted():
    cluster = Cluster([LINK], ["app", "other"], seed=1)
    order = cluster.app("a").order("b", Terms.standing(8, 0.9, 1000, 300))
    cluster.inject("noisy", "a:b", for_s=150, value=0.3)
    cluster.run(140)
    other = cluster.app("b", "other").order("a", loop(10))
    assert run_to_end(cluster, order, other, within_s=200)[0] == "fulfilled"
    assert other.declined.reason is Reason.LINK_NOISY
    served = [is_served for _, is_served in reports(cluster, "a", order)]
    assert not any(served[100:150]) and all(served[-20:])
    audited(cluster)


def test_a_second_loop_that_does_not_fit_is_refused_until_the_first_is_cancelled():
    cluster = Cluster([LINK], ["app", "other"])
    first = cluster.app("a").order("b", loop(1000))
    cluster.run(1)
    second = cluster.app("b", "other").order("a", loop(20))
    run_to_end(cluster, second)
    assert second.declined.retry_after_ms is not None
    cluster.app("a").cancel(first)
    assert run_to_end(cluster, first) == ["failed: cancelled"]
    assert run_to_end(cluster, cluster.app("b", "other").order("a", loop(20))) == ["fulfilled"]
    audited(cluster)


def test_a_receiver_that_sets_no_limit_on_periods_gets_no_standing_order():
    """As a client that was written before there were any."""
    cluster = Cluster([LINK])
    receiver = cluster.app("b")
    receiver.post(lambda: receiver.session.accept(["*/app"], receiver.now()))
    cluster.run(0.1)
    order = cluster.app("a").order("b", loop(10))
    run_to_end(cluster, order)
    assert order.declined.reason is Reason.OVER_RECEIVER_LIMIT


@pytest.mark.parametrize(
    ("changes", "complaint"),
    [
        ({"period_ms": None}, "needs both"),
        ({"period_ms": 1}, "period_ms"),
        ({"together": False}, "together"),
        ({"hold_ms": 101}, "at most its `period_ms`"),
        ({"deadline_ms": 1000}, "at least 1260 "),
    ],
)
def test_terms_that_make_no_sense_are_an_error(changes, complaint):
    with pytest.raises(InvalidRequest, match=complaint):
        Cluster([LINK]).app("a").order("b", loop(10, **changes))


@pytest.mark.parametrize("late", "ab")
def test_a_late_readers_standing_order_leaves_a_key_order_the_reserve(late):
    cluster = Cluster([link_with(qubits=1, success_prob=2e-3, decay_ms=300)], ("late", "key"))
    cluster.app(late, "late").player.habits = Habits(brink=1)
    cluster.app("a", "late").order("b", Terms.standing(1, 0.45, 35, 200, hold_ms=5))
    cluster.run(0.05)
    order = cluster.app("b", "key").order("a", key(140, 30_000))
    cluster.run(7)  # It may be 5 s behind its pace.
    assert len(delivered(cluster, "b", order)) >= 5
    cluster.run(1)
    audited(cluster)


@pytest.mark.parametrize("late", "ab")
def test_a_reader_that_is_always_late_leaves_a_key_order_the_reserve_for_good(late):
    cluster = Cluster([link_with(qubits=1, success_prob=5e-3)], ("late", "key"))
    cluster.app(late, "late").player.habits = Habits(brink=1)
    cluster.run(0.5)
    order = cluster.app("a", "key").order("b", Terms("measure", 1000, 0.8, 10_000))
    cluster.run(0.05)
    cluster.app("a", "late").order("b", Terms.standing(1, 0.8, 50, 240, hold_ms=5))
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


@pytest.mark.parametrize("late", "ab")
@pytest.mark.parametrize("hold_ms", [49, 50])
def test_the_rest_for_a_set_that_is_kept_for_two_periods_comes_once_it_is_free(late, hold_ms):
    hardware = link_with(qubits=1, success_prob=1e-3, decay_ms=1e6)
    cluster = Cluster([hardware], ("late", "other"), timing=Timing(timer_lateness=Span(US, US)))
    cluster.app(late, "late").player.habits = Habits(brink=1)
    cluster.app("a", "late").order("b", Terms.standing(1, 0.8, 100, 200, hold_ms=hold_ms))
    cluster.run(0.02)
    order = cluster.app("a", "other").order("b", Terms("keep", 40, 0.8, 8000, hold_ms=0))
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)
