from random import Random

import pytest
from msgspec.structs import replace

from entlink.model.orders import Reason, Terms
from entlink.model.time import MS, US, Reach
from entlink.planner import policies
from entlink.planner.admitting.admission import MAX_QUEUE
from tests.support.planning import (
    GOOD,
    KEY,
    NOW,
    ONE_PAIR,
    SENSING,
    SERIAL,
    admitted,
    hardware,
    job,
    planner,
    view,
)

NO_DELAY = view(handover_ms=0, slow_ms=0)
ONE_BY_ONE = replace(SENSING, together=False, hold_ms=0)


@pytest.mark.parametrize(
    ("link", "terms", "low", "high"),
    [
        (hardware(20, 1, 80), ONE_BY_ONE, 0.0008, 0.0012),
        (hardware(20, 1, 80), SENSING, 0, 0.00005),
        (hardware(8, 8, 80), ONE_BY_ONE, 0.98, 0.995),
        (hardware(8, 8, 80), SENSING, 0, 0.05),
        (hardware(20, 20, 40), SENSING, 0.92, 0.945),
        (hardware(20, 20, 60), SENSING, 0.99, 0.996),
        (hardware(20, 20, 80), SENSING, 0.997, 0.999),
    ],
)
def test_an_idle_link_quotes_the_chance_that_its_physics_gives(link, terms, low, high):
    assert low <= planner(link).quote(job(terms), NO_DELAY).chance <= high


@pytest.mark.parametrize(
    ("link", "terms", "reason"),
    [
        (SERIAL, SENSING, Reason.HOPELESS),
        (hardware(8, 8, 30), SENSING, Reason.HOPELESS),
        (hardware(4, 1, 30), SENSING, Reason.TOO_FEW_QUBITS),
        (GOOD, replace(SENSING, min_fidelity=0.99), Reason.FIDELITY_UNREACHABLE),
        (GOOD, replace(KEY, min_fidelity=1), Reason.FIDELITY_UNREACHABLE),
        (GOOD, replace(SENSING, min_fidelity=0.98), Reason.HOPELESS),
        (GOOD, replace(SENSING, confidence=1), Reason.HOPELESS),
        (GOOD, replace(SENSING, deadline_ms=0.5), Reason.HOPELESS),
        (SERIAL, replace(KEY, pairs=1_000_000_000), Reason.HOPELESS),
    ],
)
def test_an_order_that_can_never_work_gets_offers_that_do(link, terms, reason):
    quote = planner(link).admit(job(terms), view())
    assert (quote.reason, quote.retry_after_ms) == (reason, None)
    assert quote.counter_offers
    for offer in quote.counter_offers:
        admitted(planner(link), offer.terms)


IMPOSSIBLE = [
    replace(ONE_PAIR, min_fidelity=0.999),
    replace(SENSING, pairs=21),
    replace(SENSING, deadline_ms=1),
]


@pytest.mark.parametrize("terms", IMPOSSIBLE)
def test_a_link_with_slow_hand_overs_offers_what_outlives_them(terms):
    slow = view(handover_ms=25, slow_ms=60)
    offers = planner().admit(job(terms), slow).counter_offers
    assert offers
    for offer in offers:
        admitted(planner(), offer.terms, slow)


@pytest.mark.parametrize("terms", IMPOSSIBLE[:2])
def test_a_link_that_can_admit_nothing_now_offers_what_it_would_once_recovered(terms):
    full = planner()
    for _ in range(MAX_QUEUE):
        admitted(full, replace(ONE_PAIR, deadline_ms=60_000))
    for policy, at in (full, view()), (planner(), view(handover_ms=500, slow_ms=2000)):
        (offer, *_) = policy.admit(job(terms), at).counter_offers
        admitted(planner(), offer.terms)


def test_a_hopeless_set_is_offered_in_every_way_that_would_work():
    offers = planner(hardware(14, 14, 50)).quote(job(SENSING), view()).counter_offers
    changed = {
        field
        for offer in offers
        for field in Terms.__struct_fields__
        if getattr(offer.terms, field) != getattr(SENSING, field)
    }
    assert changed == {"deadline_ms", "pairs", "min_fidelity", "together"}


def test_a_flood_of_hopeless_orders_still_gets_an_offer_each():
    policy = planner(SERIAL)
    assert all(policy.admit(job(SENSING), view()).counter_offers for _ in range(50))


def busy_planner():
    policy = planner()
    admitted(policy, SENSING)
    admitted(policy, SENSING)
    return policy


def test_a_busy_link_refuses_with_a_time_to_retry_and_offers_that_it_would_admit():
    quote = busy_planner().admit(job(SENSING), view())
    assert quote.reason is Reason.OVERLOADED
    assert 0.6 < quote.chance < 0.9
    assert 10 < quote.retry_after_ms < 100
    assert any(offer.terms.deadline_ms > 200 for offer in quote.counter_offers)
    assert any(offer.terms.pairs < 8 for offer in quote.counter_offers)
    for offer in quote.counter_offers:
        admitted(busy_planner(), offer.terms)


def test_stored_halves_make_room_and_old_ones_less():
    fresh, old = (view(ages_ms=range(start, start + 7)) for start in (1, 70))
    assert busy_planner().quote(job(SENSING), fresh).reason is None
    assert busy_planner().quote(job(SENSING), old).reason is Reason.OVERLOADED


def test_held_qubits_count_for_as_long_as_they_are_held():
    assert planner().quote(job(SENSING), view(held=[(20, 14)])).reason is None
    assert planner().quote(job(SENSING), view(held=[(150, 14)])).reason is Reason.OVERLOADED


def test_slow_messages_make_an_order_wait_but_not_hopeless():
    quote = planner().admit(job(SENSING), view(handover_ms=50, slow_ms=90))
    assert quote.reason is Reason.OVERLOADED
    assert quote.retry_after_ms <= 1000


def test_a_quote_changes_no_answer():
    policy = planner()
    quotes = [policy.quote(job(SENSING), view()) for _ in range(5)]
    assert quotes == [policy.admit(job(SENSING), view())] * 5


def test_an_urgent_order_passes_one_that_can_afford_it():
    policy = planner()
    admitted(policy, replace(SENSING, deadline_ms=5000))
    urgent = admitted(policy, replace(ONE_PAIR, deadline_ms=30))
    assert policy.decide(view(ages_ms=[1])).assign == [(urgent, [NOW - MS])]


def test_an_urgent_order_is_refused_rather_than_falsify_a_stated_chance():
    urgent = replace(SENSING, pairs=4, deadline_ms=80)
    assert planner().quote(job(urgent), view()).reason is None
    assert busy_planner().quote(job(urgent), view()).reason is Reason.OVERLOADED


def test_bookings_leave_a_quarter_of_the_link_to_newcomers():
    policy = planner(SERIAL)
    admitted(policy, KEY)
    quote = policy.admit(job(KEY), view())
    assert quote.reason is Reason.OVER_SHARE
    assert any(offer.terms.pairs < KEY.pairs for offer in quote.counter_offers)


def test_the_queue_is_bounded():
    policy, patient = planner(), replace(ONE_PAIR, deadline_ms=60_000)
    reasons = [policy.admit(job(patient), view()).reason for _ in range(MAX_QUEUE + 1)]
    assert set(reasons) == {None, Reason.TOO_MANY_ORDERS}


def test_an_unknown_policy_is_named_with_the_choices():
    with pytest.raises(ValueError, match=r"'fifo'.*fcfs"):
        planner(name="fifo")
    assert policies.NAMES[0] == "entlink"


def test_a_slow_application_lowers_its_own_chances_most_and_one_stall_counts_once():
    def risks(gap_ms):
        policy = planner(hardware(12, 12, 7, 50))
        policy.remove(admitted(policy, ONE_PAIR, flow="a/slow"))
        for i in range(5):
            policy.missed("a/slow", NOW + i * gap_ms * MS)
        at = view(NOW + 5 * gap_ms * MS)
        return [1 - policy.quote(job(ONE_PAIR, at.now, f), at).chance for f in ("a/slow", "a/b")]

    own, others = risks(gap_ms=500)
    assert own > 0.05 > 0.01 > others
    assert risks(gap_ms=1)[0] < 0.005


@pytest.mark.parametrize(("life_ms", "reason"), [(6, Reason.OVERLOADED), (80, None)])
def test_the_way_to_a_far_application_comes_off_the_life_of_its_pairs(life_ms, reason):
    policy, terms = planner(hardware(12, 12, life_ms, 50)), replace(ONE_PAIR, deadline_ms=5000)
    far = job(terms)
    far.reach = Reach(3 * MS, 4 * MS)
    assert policy.admit(far, view()).reason is reason
    assert policy.admit(job(terms), view()).reason is None


@pytest.mark.parametrize(("late", "reason"), [("lag_ns", None), ("overstay_ns", Reason.OVER_SHARE)])
def test_an_application_that_is_a_little_slow_is_not_taken_for_a_hoarder(late, reason):
    policy = planner(hardware(20, 20, 80))
    policy.remove(admitted(policy, replace(ONE_PAIR, deadline_ms=30), flow="a/urgent"))
    for _ in range(20):
        policy.remove(admitted(policy, SENSING))
    slow = job(SENSING)
    setattr(slow, late, 3 * MS)
    assert policy.admit(slow, view()).reason is reason


def test_doubt_about_the_delays_gives_no_hope_to_a_queue_that_has_none():
    policy = planner(hardware(4, 4, 8, 250))
    terms = Terms("keep", 4, 0.9, 12, together=True, hold_ms=1, confidence=0)
    chances = [policy.admit(job(terms), view(handover_ms=3, slow_ms=5)).chance for _ in range(30)]
    assert max(chances[3:]) < 0.01


def test_an_order_whose_halves_are_too_old_once_heralded_is_taken_to_block_the_link():
    policy, distant = planner(hardware(1, 1, 80, 1000)), view()
    distant.station_rtt_ns = 600 * US
    fleeting = job(replace(ONE_PAIR, deadline_ms=200, confidence=0))
    fleeting.reach = Reach(0, GOOD.life_ns(0.9) - 1500 * US)
    policy.admit(fleeting, distant)
    assert policy.admit(job(replace(ONE_PAIR, deadline_ms=201)), distant).chance < 0.5


def test_chances_never_rise_along_a_queue_with_one_deadline():
    policy = planner(hardware(1, 1, 10_000, 200))
    terms = replace(ONE_PAIR, together=True, deadline_ms=60, hold_ms=5, confidence=0)
    slow = view(handover_ms=12, slow_ms=25)
    chances = [policy.admit(job(terms), slow).chance for _ in range(40)]
    assert chances[0] > 0.9
    assert max(chances[10:]) < 0.05


@pytest.mark.parametrize("missed_by", ["b/app", "a/other{}"])
def test_missed_hand_overs_lower_the_chances_for_a_while(missed_by):
    policy, terms = planner(hardware(12, 12, 7, 50)), replace(ONE_BY_ONE, pairs=12)
    calm = policy.quote(job(terms), view()).chance
    troubled, later = view(), view(NOW + 100_000 * MS)
    for ago_ms in range(500, 0, -100):
        policy.missed(missed_by.format(ago_ms), NOW - ago_ms * MS)
    assert 1 - policy.quote(job(terms), troubled).chance > 4 * (1 - calm)
    assert policy.quote(job(terms, later.now), later).chance == pytest.approx(calm, abs=1e-4)


def test_one_applications_misses_at_both_ends_do_not_lower_anothers_chance():
    policy = planner(hardware(20, 20, 61))
    calm = policy.quote(job(SENSING), view())
    for n in range(6, 0, -1):
        policy.missed(f"{'ab'[n % 2]}/slow", NOW - n * 100 * MS)
    assert policy.quote(job(SENSING), view()) == calm


def test_a_stall_is_forgotten_as_soon_as_a_slow_spell_is():
    policy, at = planner(hardware(20, 20, 61)), view(NOW + 8000 * MS, slow_ms=10)
    calm = policy.quote(job(SENSING, at.now), at)
    policy = planner(hardware(20, 20, 61))
    policy.decide(view(slow_ms=2000))
    policy.decide(view(NOW + 750 * MS, slow_ms=10))
    assert policy.quote(job(SENSING, at.now), at) == calm


def test_one_miss_on_a_crowded_machine_hardly_lowers_a_tight_orders_chance():
    policy, slow = planner(hardware(20, 20, 61)), view(slow_ms=18, crowded_ms=24)
    policy.remove(admitted(policy, SENSING, at=slow))
    before = policy.quote(job(SENSING), slow).chance
    policy.missed("a/app", NOW)
    assert before > policy.quote(job(SENSING), slow).chance > before - 0.004


def test_two_misses_that_luck_explains_do_not_close_a_link_to_tight_orders():
    policy, slow = planner(hardware(20, 20, 61)), view(handover_ms=3, slow_ms=7, crowded_ms=18)
    for _ in range(40):
        policy.remove(admitted(policy, SENSING, at=slow, flow="a/other"))
    for ago_ms in 300, 200, 100:  # one application's are left out
        policy.missed(f"b/{ago_ms}", NOW - ago_ms * MS)
    assert policy.quote(job(SENSING), slow).reason is None


def test_a_bad_spell_on_a_crowded_machine_shuts_no_application_out_but_many_misses_do():
    def reason(misses):
        policy, slow = planner(hardware(20, 20, 61)), view(handover_ms=3, slow_ms=7, crowded_ms=18)
        for _ in range(15):
            policy.remove(admitted(policy, SENSING, at=slow))
        for n in range(misses, 0, -1):
            policy.missed("a/app", NOW - n * 100 * MS)
        return policy.quote(job(SENSING), slow).reason

    assert (reason(misses=2), reason(misses=5)) == (None, Reason.OVERLOADED)


def test_waits_for_a_cpu_lower_a_chance_before_any_hand_over_has_been_slow():
    link = hardware(20, 20, 61)
    calm, crowded = (planner(link).quote(job(SENSING), view(crowded_ms=ms)) for ms in (0, 30))
    assert calm.chance > 0.98 > 0.9 > crowded.chance


def test_a_crowded_link_commits_with_less_margin_where_that_raises_the_chance():
    def chance(crowded_ms):
        at = view(handover_ms=4, slow_ms=24, crowded_ms=crowded_ms)
        return planner(hardware(20, 20, 61)).quote(job(SENSING), at).chance

    assert chance(crowded_ms=25) > chance(crowded_ms=0) + 0.05


def test_every_impossible_order_gets_an_offer_however_short_the_memory():
    for seed in range(1500):
        rng, now = Random(seed), NOW
        qubits, km = rng.choice((1, 4, 12)), rng.choice((1, 10, 100))
        policy = planner(replace(hardware(qubits, qubits, 80), km=km, fidelity=0.97, decay_ms=6))
        for _ in range(3):
            now += rng.choice((1, 2000)) * MS
            usual_ms = rng.choice((0.9, 1.2, 2, 5))
            at = view(now, handover_ms=usual_ms, slow_ms=usual_ms * rng.choice((1.5, 2.5, 8)))
            pairs, deadline_ms = rng.choice((1, 2, 8)), rng.choice((10, 200, 1500))
            terms = Terms("keep", pairs, 0.98, deadline_ms, hold_ms=5, confidence=0.9)
            assert policy.admit(job(terms, now), at).counter_offers, seed


def test_a_strained_node_keeps_its_memory_warm_only_while_a_modest_order_waits_for_pairs():
    policy, at = planner(hardware(20, 20, 61)), view()
    at.held, at.strained = [(NOW + 85 * MS, 16)], True
    for _ in range(200):
        assert policy.admit(job(SENSING, flow="a/flood"), at).reason
    assert not policy.decide(at).stock
    first, second = (job(SENSING, NOW + n, "b/modest") for n in range(2))
    first.patience_ns = second.patience_ns = 80 * MS
    assert policy.admit(first, at) is first
    assert policy.decide(at).stock
    assert policy.admit(second, at).reason is Reason.OVERLOADED
    at.now = at.heard_until = NOW + 30 * MS
    assert not policy.decide(at).stock
