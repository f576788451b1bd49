"""What the planner leaves to hardware with cut-off timers, and the chances that it states then."""

from dataclasses import replace as replace_fields

import pytest
from msgspec.structs import replace

from benchmarks.planner.calibration import hardware, surprise
from benchmarks.planner.link_model import Delays, LinkModel
from entlink.model.orders import Terms
from entlink.model.time import MS, SECOND
from entlink.planner.interface import Unheralded
from tests.support.planning import (
    NOW,
    ONE_PAIR,
    SENSING,
    admitted,
    fulfilled,
    job,
    planner,
    traffic,
    view,
)

WEAK = hardware(17, 17, 80)


def timed_view(now=NOW, unheralded=None, **state):
    return replace_fields(view(now, **state), has_cutoffs=True, unheralded=unheralded)


def decision_for(terms, at, link=WEAK):
    policy = planner(link)
    admitted(policy, terms, at)
    return policy.decide(at)


def test_a_lone_set_is_left_to_the_hardware_for_as_long_as_it_could_be_handed_over():
    decision = decision_for(SENSING, timed_view())
    assert (decision.gather, decision.stock) == (True, 8)
    assert 75 * MS < decision.cutoff_ns < 77 * MS


def test_nothing_is_left_to_hardware_without_timers():
    decision = decision_for(SENSING, view())
    assert (decision.gather, decision.cutoff_ns) == (False, 0)


@pytest.mark.parametrize("state", [{"ages_ms": [10]}, {"held": [(500, 1)]}], ids=str)
def test_the_lead_gathers_a_set_itself_beside_known_halves_or_long_holds(state):
    assert not decision_for(SENSING, timed_view(**state)).gather


def test_a_set_that_needs_most_qubits_starts_from_an_empty_memory():
    decision = decision_for(replace(SENSING, pairs=16), timed_view(), hardware(16, 16, 80, 80))
    assert (decision.gather, decision.cutoff_ns) == (False, 0)


def test_a_lenient_order_gets_no_older_pairs_than_it_has_use_for():
    decision = decision_for(replace(ONE_PAIR, min_fidelity=0.3), timed_view())
    assert 0 < decision.cutoff_ns < 10 * SECOND / 170


def test_an_idle_memory_is_kept_warm_only_while_another_order_is_likely():
    policy = planner(WEAK)
    order = admitted(policy, SENSING, timed_view())
    cutoff_ns = policy.decide(timed_view()).cutoff_ns
    policy.remove(order)
    assert policy.decide(timed_view(NOW + 20 * SECOND)).cutoff_ns == cutoff_ns
    assert policy.decide(timed_view(NOW + 40 * SECOND)).cutoff_ns == 0


def test_a_chance_counts_on_warmth_only_if_it_is_old_enough_and_of_the_right_kind():
    def chance(unheralded):
        return planner(WEAK).quote(job(SENSING), timed_view(unheralded=unheralded)).chance

    cutoff_ns, cold = decision_for(SENSING, timed_view()).cutoff_ns, chance(None)
    assert chance(Unheralded(NOW - SECOND, cutoff_ns)) > cold
    assert chance(Unheralded(NOW, cutoff_ns)) == chance(Unheralded(0, cutoff_ns // 2)) == cold


def test_a_chance_does_not_count_on_halves_that_are_still_in_step():
    link, terms = hardware(20, 1, 300, 500), replace(SENSING, pairs=20, deadline_ms=60)

    def chance(unheralded):
        return planner(link).quote(job(terms), timed_view(unheralded=unheralded)).chance

    cutoff_ns = decision_for(replace(terms, confidence=0.5), timed_view(), link).cutoff_ns
    assert chance(Unheralded(NOW - 2 * cutoff_ns, cutoff_ns)) == chance(None)
    assert chance(Unheralded(0, cutoff_ns)) > chance(None)


def test_an_order_is_not_failed_early_while_unheard_halves_may_complete_it():
    policy = planner(WEAK)
    order = admitted(policy, SENSING, timed_view())
    policy.decide(timed_view())
    assert policy.decide(timed_view(order.deadline - 8 * MS)).fail == []


@pytest.mark.parametrize(
    ("link", "terms"),
    [
        (WEAK, SENSING),
        (hardware(20, 20, 45), replace(SENSING, confidence=0.5)),
        (hardware(12, 1, 50, 40), Terms("keep", 3, 0.9, 300, together=True, confidence=0.5)),
    ],
)
def test_warmth_fulfils_more_with_fewer_messages_and_true_chances(link, terms):
    def play(cutoffs):
        requests = traffic(1500, app=(terms, 1.5))
        model = LinkModel(link, planner(link), 1, Delays(), cutoffs=cutoffs)
        model.run(requests, 1501 * SECOND)
        return requests, model.costs.counts["reports"] + model.costs.counts["drops"]

    (warm, few), (cold, many) = play(True), play(False)
    assert fulfilled(warm) > fulfilled(cold)
    assert few < many * 2 / 3
    assert surprise([r for r in warm if r.admitted and r.ended])[0] < 3
