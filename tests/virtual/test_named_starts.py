"""Sets that are fresh or name their start, and standing orders that share a phase."""

from random import Random

import pytest
from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.audit.promises.chances import tail
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.loop import SystemClock
from entlink.lab.virtual.search.draw import DRAWS
from entlink.lab.virtual.search.trial import run_case
from entlink.lab.virtual.timing import Timing
from entlink.link.lead.standing import StandingOrders
from entlink.model.orders import Reason, Terms
from entlink.model.time import MS
from tests.node.test_small_print import answer, greeted
from tests.support.defects import wrap
from tests.support.virtual import SENSING, audited, key, link, recorded, run_to_end

LINK = link(success_prob=1e-4, decay_ms=517)
"""200 pairs a second, which stay above 0.9 for 60 ms."""


def timed(start_ms, window_ms, **changes):
    return replace(SENSING, start_ms=start_ms, deadline_ms=start_ms + window_ms, **changes)


def births(cluster, order):
    (batch,) = recorded(cluster, records.Stored, "a", order)
    born = (each for each in cluster.truth if isinstance(each, records.Born))
    return [each.t for each in born if each.prefix == batch.prefix and each.seq in batch.seqs]


def assert_chances_hold(orders):
    admitted = [order for order in orders if order.chance]
    failures = sum(not order.outcome.fulfilled for order in admitted)
    assert tail([1 - order.chance for order in admitted], failures) > 1e-3
    return failures / len(admitted), 1 - sum(order.chance for order in admitted) / len(admitted)


@pytest.mark.parametrize("fresh", [False, True])
def test_only_a_fresh_set_does_without_the_pairs_of_a_warm_memory(fresh):
    cluster = Cluster([link()], seed=1)
    run_to_end(cluster, cluster.app("a").order("b", SENSING))
    cluster.run(0.5)
    placed_at = cluster.loop.now
    order = cluster.app("a").order("b", replace(SENSING, fresh=fresh))
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)
    assert (min(births(cluster, order)) > placed_at) == fresh


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("idle_s", [0, 9])
def test_a_set_begins_at_its_start_however_long_the_link_was_idle(node, idle_s):
    cluster = Cluster([link(success_prob=1e-2)], seed=2)
    cluster.run(idle_s)
    start = cluster.loop.now + 300 * MS
    order = cluster.app(node).order("ba"[node == "b"], timed(300, 100, fresh=True))
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)
    assert abs(min(births(cluster, order)) - start) < MS


def test_other_orders_are_served_while_a_set_waits_for_its_start():
    cluster = Cluster([LINK], seed=3)
    app = cluster.app("a")
    sleeper = app.order("b", timed(600, 300))
    sooner, later = app.order("b", SENSING), app.order("b", replace(SENSING, deadline_ms=910))
    assert run_to_end(cluster, sooner, later) == ["fulfilled"] * 2
    assert cluster.now_s < 0.6
    assert run_to_end(cluster, sleeper) == ["fulfilled"]
    audited(cluster)


@pytest.mark.parametrize("deadline_ms", [250, 1000])
def test_a_later_order_cannot_hold_the_qubits_that_a_waiting_set_needs(deadline_ms):
    cluster = Cluster([link(success_prob=1e-3)], ["app", "other"], seed=4)
    sleeper = cluster.app("a").order("b", timed(300, 100))
    cluster.run(0.01)
    hoard = Terms("keep", 15, 0.9, deadline_ms, together=True, hold_ms=600)
    hoarder = cluster.app("a", "other").order("b", hoard)
    run_to_end(cluster, sleeper, hoarder)
    assert sleeper.outcome.fulfilled
    assert hoarder.declined if deadline_ms == 250 else hoarder.outcome.fulfilled


@pytest.mark.parametrize("fault", [("kill", "a"), ("kill", "b"), ("kill_station", "a:b")])
def test_a_set_keeps_its_start_across_a_restart(fault):
    cluster = Cluster([link()], seed=5)
    start = cluster.loop.now + 900 * MS
    order = cluster.app("a").order("b", timed(900, 300, fresh=True))
    cluster.run(0.05)
    cluster.inject(*fault, for_s=0.05)
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)
    assert min(births(cluster, order)) > start - MS


def test_a_window_that_is_too_short_gets_an_offer_that_works():
    cluster = Cluster([LINK], seed=6)
    run_to_end(cluster, order := cluster.app("a").order("b", timed(500, 40, fresh=True)))
    assert order.declined.reason is Reason.HOPELESS
    offer = order.declined.counter_offers[0].terms
    assert (offer.start_ms, offer.fresh, offer.pairs) == (500, True, 8)
    assert run_to_end(cluster, cluster.app("a").order("b", offer)) == ["fulfilled"]


@pytest.mark.parametrize("start_ms", [None, 50])
def test_a_fresh_sets_chance_is_neither_too_high_nor_too_low(start_ms):
    cluster, orders = Cluster([LINK], seed=7), []
    terms = replace(timed(start_ms or 0, 63, fresh=True, confidence=0), start_ms=start_ms)
    for _ in range(500):
        orders.append(cluster.app("a").order("b", terms))
        cluster.run(0.2)
    failed, stated = assert_chances_hold(orders)
    assert stated - 0.08 < failed


@pytest.mark.parametrize("beside", [key(3000, 600_000), Terms.standing(2, 0.9, 150, 400)])
def test_timed_and_ordinary_orders_keep_each_others_chances(beside):
    cluster, rng = Cluster([LINK], ["app", "other", "long"], seed=8), Random(8)
    cluster.app("b", "long").order("a", beside)
    sleepers, others = [], []
    while cluster.now_s < 60:
        cluster.run(rng.expovariate(14))
        if rng.random() < 0.5:
            shape = {"pairs": rng.choice((1, 4, 8)), "fresh": rng.random() < 0.5}
            terms = timed(rng.choice((5, 60, 200, 900)), rng.choice((70, 150)), **shape)
            sleepers.append(cluster.app("a").order("b", replace(terms, confidence=0.5)))
        else:
            lone = Terms("keep", 10, 0.9, 400, hold_ms=40)
            terms = rng.choice((SENSING, SENSING, lone, key(20, 500)))
            others.append(cluster.app("b", "other").order("a", terms))
    run_to_end(cluster, *sleepers, *others)
    for orders in sleepers, others:
        assert_chances_hold(orders)
        assert sum(bool(order.chance) for order in orders) > 0.3 * len(orders)
    audited(cluster)


def phase_spreads_ms(cluster, orders):
    """By period, how far apart the hub got its sets. Warm memories deliver as a period starts."""
    times = [{r.period: r.t for r in recorded(cluster, records.Stored, "h", o)} for o in orders]
    periods = set.intersection(*map(set, times))
    assert len(periods) > 0.95 * orders[0].terms.periods
    return {n: (max(t[n] for t in times) - min(t[n] for t in times)) / MS for n in periods}


@pytest.mark.parametrize(
    ("seed", "period_ms", "restarted"),
    [
        (1, 100, None),
        (2, 1000, None),
        (3, 200, None),
        (4, 100, "s"),
        (5, 100, "h"),
        (6, 5000, None),
        (7, 20_000, None),
    ],
)
def test_standing_orders_share_a_phase_although_their_links_clocks_drift(
    seed, period_ms, restarted
):
    links = [link(*sorted(("h", peer)), success_prob=1e-3) for peer in "abst"]
    cluster, orders = Cluster(links, seed=seed, timing=Timing(max_drift_ppm=200)), []
    cluster.run(9)
    for number, peer in enumerate("abst"):
        terms = Terms.standing(1, 0.9, period_ms, 40_000 // period_ms)
        orders.append(cluster.app("h").order(peer, replace(terms, start_ms=400 - 37 * number)))
        cluster.run(0.037)
    if restarted:
        cluster.run(5)
        cluster.inject("kill", restarted, for_s=0.1)
    assert run_to_end(cluster, *orders) == ["fulfilled"] * 4
    audited(cluster)
    apart = [period for period, ms in phase_spreads_ms(cluster, orders).items() if ms >= 2]
    # The restart empties a memory, so the first set after it can come later in its period.
    assert not apart or (restarted and len(apart) == 1 and 47 <= apart[0] <= 50)


@pytest.mark.parametrize("period_ms", [20, 100, 1000])
def test_a_corrected_phase_does_not_wait_for_the_next_grant(period_ms, monkeypatch):
    stale = []

    def rephased(original, standing, order, now):
        def look():
            grants = standing._end.grants.queue.values()
            stale.extend(each.slot.cadence.starts != order.record.starts for each in grants)

        original(standing, order, now)
        cluster.at(cluster.now_s + 0.15, look)

    wrap(monkeypatch, StandingOrders, "rephased", rephased)
    links = [link(peer, "h") for peer in "abc"]
    cluster = Cluster(links, seed=1, timing=Timing(max_drift_ppm=200))
    terms = replace(Terms.standing(1, 0.9, period_ms, 10_000 // period_ms), start_ms=400)
    run_to_end(cluster, *(cluster.app("h").order(peer, terms) for peer in "abc"))
    audited(cluster)
    assert stale and not any(stale)


NO_COMMON_CLOCK = pytest.mark.xfail(
    reason="nothing has the first holder's clock", raises=AssertionError, strict=True
)


@pytest.mark.parametrize("has_moved", [False, pytest.param(True, marks=NO_COMMON_CLOCK)])
def test_resumed_standing_orders_keep_their_phase_through_the_nodes_restarts(has_moved):
    links = [link(*sorted(("h", peer)), success_prob=1e-3) for peer in "abst"]
    cluster = Cluster(links, seed=1, timing=Timing(max_drift_ppm=200))
    app, terms = cluster.app("h"), replace(Terms.standing(1, 0.9, 200, 250), start_ms=400)
    orders = [app.order(peer, terms) for peer in "abst"]
    cluster.run(2)
    cluster.inject("kill_app", "h/app", for_s=0.05)
    if has_moved:
        app.clock = SystemClock(app.new_clock())
    for _ in range(10):
        cluster.run(4)
        cluster.inject("kill", "h", for_s=0.1)
    cluster.run(12)
    assert phase_spreads_ms(cluster, orders)[249] < 2


def test_a_standing_order_that_cannot_be_ready_for_its_start_is_refused():
    cluster = Cluster([LINK], seed=9)
    terms = Terms.standing(2, 0.9, 100, 5).starting_in(100)
    cluster.inject("pause", "a", for_s=0.099)
    run_to_end(cluster, order := cluster.app("a").order("b", terms))
    assert (order.declined.reason, order.declined.cause) == ("overloaded", "delay")


@pytest.mark.parametrize(
    ("terms", "words"),
    [
        (replace(key(5), start_ms=10), "need stored pairs"),
        (replace(SENSING, together=False, fresh=True), "need stored pairs"),
        (timed(1001, 100), "within 1000 ms"),
        (timed(100, 0), "after the start"),
        (replace(SENSING, round=0), "needs `start_ms`"),
        (replace(Terms.standing(1, 0.9, 100, 5), fresh=True), "neither `fresh`"),
        (replace(Terms.standing(1, 0.9, 100, 5), start_ms=1101), "and one period"),
        (replace(Terms.standing(1, 0.9, 5000, 5), start_ms=4000), "must be at least"),
    ],
)
def test_terms_that_make_no_sense_are_rejected(terms, words):
    assert words in terms.objection


@pytest.mark.parametrize("terms", [timed(20, 300), timed(20, 300, fresh=True)])
def test_the_audit_notices_a_set_that_came_before_its_start(terms):
    cluster = Cluster([link()], seed=10)
    run_to_end(cluster, cluster.app("a").order("b", terms))
    cluster.finish()
    for record in recorded(cluster, records.Submitted | records.Incoming):
        record.terms = replace(record.terms, start_ms=200)
    assert {violation.kind for violation in cluster.audit().violations} == {"before_start"}


@pytest.mark.parametrize("accepts", [False, True])
@pytest.mark.parametrize("terms", [timed(20, 300), replace(SENSING, fresh=True)])
def test_only_a_receiver_that_asks_for_them_hears_of_the_new_terms(terms, accepts):
    cluster = Cluster([link()], ["app", "raw"], seed=11)
    receiver = greeted(cluster, "b", steady=True)
    answer(receiver, "accept", senders=["*"], **{"timed": True} if accepts else {})
    run_to_end(cluster, order := cluster.app("a").order("b", terms, receiver="raw"))
    assert bool(receiver.of_type("incoming")) == accepts
    assert accepts or order.declined.reason is Reason.OVER_RECEIVER_LIMIT


@pytest.mark.parametrize("draw", ["starts", "groups"])
@pytest.mark.parametrize("first", range(0, 40, 10))
def test_the_search_finds_nothing(draw, first):
    for seed in range(first, first + 10):
        assert run_case(DRAWS[draw](seed)).failures == []
