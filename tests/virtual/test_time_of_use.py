"""Pairs that must still be good some time after their delivery."""

import pytest
from msgspec.structs import replace

from entlink.client import events
from entlink.client.errors import InvalidRequest
from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.orders import Reason, Terms
from entlink.model.physics import Z, werner_fidelity
from entlink.model.time import MS, US
from entlink.wire import client_messages as wire
from tests.support.virtual import audited, link, run_to_end

LINK = link(success_prob=1e-4)
PUNCTUAL = Timing(timer_lateness=Span(US, US), max_drift_ppm=0)
TERMS = Terms("keep", 8, 0.9, 300, together=True, hold_ms=20, use_within_ms=10)


def blocks_in(seen):
    return [e.block for e in seen if isinstance(e, events.PairsReported) and not e.block.lost]


@pytest.mark.parametrize("steady", [True, False])
def test_a_handle_s_bound_holds_at_any_time_and_is_the_minimum_until_its_use(steady):
    cluster = Cluster([LINK], timing=replace(PUNCTUAL, steady_clients=steady))
    receiver = cluster.app("b")
    receiver.habits, seen = Habits(brink=1), receiver.watch()
    for _ in range(10):
        cluster.app("a").order("b", TERMS)
        cluster.run(0.4)
    audited(cluster)
    born = {r.seq: r.t for r in cluster.truth if isinstance(r, records.Born)}
    pairs = [pair for block in blocks_in(seen) for pair in block]
    at_use = [pair.fidelity_at(pair.delivered_ns + 10 * MS) for pair in pairs]
    assert len(pairs) >= 16 and 0.9 <= min(at_use) < 0.902
    for pair in pairs:
        for at in (pair.delivered_ns, pair.delivered_ns + 100 * MS):
            age_ns = receiver.clock.time_of(at) - born[int(pair.id[-12:], 16)]
            assert pair.fidelity_at(at) <= werner_fidelity(0.98, 700, age_ns)
            assert pair.age_ms(at) == pytest.approx(age_ns / MS, abs=1 if steady else 15)


def test_a_time_of_use_beyond_a_pair_s_life_is_refused_with_a_fidelity_that_would_do():
    cluster = Cluster([LINK])
    order = cluster.app("a").order("b", replace(TERMS, hold_ms=90, use_within_ms=90))
    run_to_end(cluster, order)
    assert order.declined.reason is Reason.FIDELITY_UNREACHABLE
    terms = order.declined.counter_offers[0].terms
    assert terms.use_within_ms == 90
    assert run_to_end(cluster, cluster.app("a").order("b", terms)) == ["fulfilled"]
    audited(cluster)


@pytest.mark.parametrize("change", [{"hold_ms": 5}, {"use_within_ms": float("nan")}])
def test_pairs_must_be_held_until_their_use(change):
    with pytest.raises(InvalidRequest, match="use_within_ms"):
        Cluster([LINK]).app("a").order("b", replace(TERMS, **change))


@pytest.mark.parametrize("term", ["use_within_ms", "period_ms", "start_ms"])
def test_an_endless_term_is_not_taken_for_one_that_was_left_out(term):
    application, terms = Cluster([LINK]).app("a"), replace(TERMS, use_within_ms=None)
    application.order("b", terms)
    with pytest.raises(InvalidRequest, match=term):
        application.order("b", replace(terms, **{term: float("inf")}))


def measure_on_arrival(application, after_ms, answers):
    def on_event(event):
        for block in blocks_in([event]):
            actions = [wire.Measurement(pair, Z) for pair in block.ids]
            application.player.ask(wire.Operate, answers.append, actions=actions, after_ms=after_ms)
            answers.append(application.clock.time_of(block.heralded_ns))

    application.on_event = on_event


def test_both_ends_measure_at_one_instant_though_one_gets_its_pairs_later():
    cluster, near, far = Cluster([LINK]), [], []
    cluster.app("b").habits = Habits(dawdle=1, dawdle_ns=5 * MS)
    measure_on_arrival(cluster.app("a"), 10, near)
    measure_on_arrival(cluster.app("b"), 10, far)
    cluster.app("a").order("b", TERMS)
    cluster.run(1)
    born = next(r for r in cluster.truth if isinstance(r, records.Born))
    heralded = born.t + born.timed_ns
    ends = [r.t for r in cluster.truth if isinstance(r, records.HalvesEnded)]
    assert len(ends) == 16 and all(0 <= t - heralded - 10 * MS < MS for t in ends)
    for told, answer in (near, far):
        assert 0 <= heralded - told < MS
        assert None not in answer.results
    audited(cluster)


def test_an_instant_past_the_hold_is_an_error():
    cluster, answers = Cluster([LINK]), []
    measure_on_arrival(cluster.app("a"), 21, answers)
    cluster.app("a").order("b", TERMS)
    cluster.run(1)
    assert answers[1].code == "invalid" and "hold_ms" in answers[1].message


def test_each_pair_of_a_timed_request_counts_from_its_own_herald():
    cluster, answers = Cluster([link()]), []
    app = cluster.app("a")
    app.habits, seen = Habits(hoard=1), app.watch()
    for wait_s in 0.6, 0.1:
        app.order("b", Terms("keep", 1, 0.8, 300, hold_ms=1000))
        cluster.run(wait_s)
    actions = [wire.Measurement(block.ids[0], Z) for block in blocks_in(seen)]
    app.post(lambda: app.player.ask(wire.Operate, answers.append, actions=actions, after_ms=900))
    cluster.run(1)
    assert len(answers[0].results) == 2 and None not in answers[0].results


def test_a_time_of_use_does_not_lengthen_a_hold():
    cluster = Cluster([link(qubits=8, success_prob=1e-3, decay_ms=20_000)], ["app", "other"])
    for node in "ab":
        cluster.app(node).habits = Habits(hoard=1)
    held = Terms("keep", 4, 0.8, 300, together=True, hold_ms=500, use_within_ms=500)
    assert run_to_end(cluster, cluster.app("a").order("b", held)) == ["fulfilled"]
    behind = cluster.app("b", "other").order("a", Terms("keep", 6, 0.8, 650, together=True))
    assert run_to_end(cluster, behind) == ["fulfilled"]
    audited(cluster)
