"""The policy by itself, on a clock that the test moves."""

from random import Random

import pytest
from msgspec.structs import replace

from entlink.model.delays import Delay, Delays
from entlink.model.orders import Cause, Reason, Terms
from entlink.model.time import MS, SECOND, US
from entlink.policy import policies
from entlink.policy.admission import PLACES, Admission
from entlink.policy.calendar import FOR_SMALL_FLOWS
from entlink.policy.job import Job
from tests.support.virtual import SENSING, link

NOW = 100 * SECOND
HOUR_MS = 3_600_000
HOP = Delay(200 * US, 300 * US)
QUICK = Delays(HOP, HOP, HOP, 400 * US, HOP, 0, 100 * US)
GOOD = link(success_prob=1e-4)
SERIAL = link(emitters=1, success_prob=1e-4)


def policy_for(hardware=GOOD, reserve=0.25):
    policy = Admission(hardware.calibration, reserve)
    policy.begin(1, hardware.calibration, hardware.calibration, NOW)
    return policy


def job(terms, flow="a/app", now=NOW, delays=QUICK):
    deadline = now + terms.deadline_ns - terms.verdict_margin_ns
    return Job(flow, 1.0, terms, deadline, terms.pairs, delays)


def key(pairs, deadline_ms):
    return Terms("measure", pairs, 0.9, deadline_ms)


@pytest.mark.parametrize(
    ("hardware", "together", "low", "high"),
    [
        (SERIAL, False, 0.0003, 0.002),
        (SERIAL, True, 0, 0.0001),
        (link(qubits=8, success_prob=1e-4), True, 0, 0.08),
        (link(success_prob=1e-4, decay_ms=345), True, 0.88, 0.95),
        (link(success_prob=1e-4, decay_ms=517), True, 0.985, 0.997),
        (GOOD, False, 0.998, 1),
    ],
)
def test_an_idle_link_quotes_the_chance_that_its_physics_gives(hardware, together, low, high):
    terms = replace(SENSING, together=together, confidence=0)
    assert low <= policy_for(hardware).quote(job(terms), NOW).chance <= high


@pytest.mark.parametrize(
    ("hardware", "terms", "reason"),
    [
        (SERIAL, SENSING, Reason.HOPELESS),
        (link(qubits=4), SENSING, Reason.TOO_FEW_QUBITS),
        (GOOD, replace(SENSING, min_fidelity=0.99), Reason.FIDELITY_UNREACHABLE),
        (link(qubits=4, decay_ms=20), replace(SENSING, deadline_ms=10), Reason.TOO_FEW_QUBITS),
        (GOOD, Terms("keep", 20, 0.5, 5000, together=True, hold_ms=60_000), Reason.OVER_SHARE),
    ],
)
def test_an_order_that_can_never_work_gets_offers_that_do(hardware, terms, reason):
    quote = policy_for(hardware).admit(job(terms), NOW)
    assert (quote.reason, quote.retry_after_ms) == (reason, None)
    assert quote.counter_offers
    for offer in quote.counter_offers:
        assert policy_for(hardware).admit(job(offer.terms), NOW).reason is None


@pytest.mark.parametrize("minutes", [60, 90])
def test_a_key_order_that_is_too_tight_is_offered_about_the_time_that_it_needs(minutes):
    quote = policy_for(SERIAL).admit(job(key(50_000, minutes * 60_000)), NOW)
    assert quote.reason and quote.retry_after_ms is None
    later = [offer.terms for offer in quote.counter_offers if offer.terms.pairs == 50_000]
    assert [148 < terms.deadline_ms / 60_000 <= 160 for terms in later] == [True]


def test_a_busy_link_refuses_with_a_time_to_retry_and_an_offer_that_it_would_admit():
    policy = policy_for()
    while (quote := policy.admit(job(SENSING), NOW)).reason is None:
        pass
    assert quote.cause is Cause.QUEUE
    assert 50 < quote.retry_after_ms < 300
    (offer,) = quote.counter_offers
    assert policy.admit(job(offer.terms), NOW).reason is None


@pytest.mark.parametrize(
    ("delays", "rate", "cause"),
    [
        (QUICK, 0.05, Cause.DIM),
        (QUICK._replace(sync=Delay(90 * MS, 90 * MS)), 1, Cause.DISK),
        (QUICK._replace(taking=Delay(90 * MS, 90 * MS)), 1, Cause.DELAY),
        (QUICK._replace(taking=Delay(90 * MS, 90 * MS), queueing_ns=2 * MS), 1, Cause.DELAY),
        (QUICK._replace(herald=Delay(90 * MS, 90 * MS), queueing_ns=90 * MS), 1, Cause.CPU),
    ],
)
def test_a_refusal_names_its_cause_and_ends_with_it(delays, rate, cause):
    policy = policy_for()
    policy.set_rate(rate)
    quote = policy.admit(job(SENSING, delays=delays), NOW)
    assert (quote.reason, quote.cause) == (Reason.OVERLOADED, cause)
    policy.set_rate(1)
    assert policy.admit(job(SENSING), NOW).reason is None


def test_an_urgent_order_passes_one_that_can_afford_it_and_no_other():
    for deadline_ms, passes in ((3000, True), (1190, False)):
        policy, long = policy_for(), job(key(200, deadline_ms))
        assert policy.admit(long, NOW).reason is None
        urgent = job(SENSING, "b/other")
        quote = policy.admit(urgent, NOW)
        assert (quote is not None and quote.reason is None and urgent.rank < long.rank) == passes


@pytest.mark.parametrize("reserve", [0.1, 0.25, 0.5])
def test_bookings_leave_the_reserve_to_newcomers(reserve):
    policy, percent = policy_for(reserve=reserve), key(7200, HOUR_MS)

    def booked(flow):
        return sum(policy.admit(job(percent, flow), NOW).reason is None for _ in range(60))

    first, second = booked("a/first") + booked("a/first"), booked("a/second")
    assert first >= 100 * (1 - reserve) ** 2 - 1
    assert second >= 100 * reserve * (1 - reserve - FOR_SMALL_FLOWS) - 2
    assert first + second >= 100 * (1 - reserve - FOR_SMALL_FLOWS * reserve) - 2
    third = booked("a/third")
    assert third >= 1
    assert first + second + third + booked("a/next") <= 100 * (1 - reserve)
    brief = key(int(0.75 * reserve * (1 - reserve) * 200 * 20), 20_000)
    assert policy.admit(job(brief, "a/fourth"), NOW).reason is None


LASTING = {
    "measured": lambda part: key(int(part * 200 * 3600), HOUR_MS),
    "stored": lambda part: Terms("keep", int(part * 190 * 3600), 0.8, HOUR_MS, hold_ms=1),
    "standing": lambda part: Terms.standing(2, 0.7, 12 / part, int(300_000 * part), confidence=0.5),
}


@pytest.mark.parametrize("seed", range(12))
def test_long_orders_of_any_kinds_leave_a_newcomer_the_reserve(seed):
    policy, rng = policy_for(), Random(seed)
    for flow in "uvwxyz":
        terms_for = LASTING[rng.choice(list(LASTING))]
        for part in 0.72, 0.5, 0.3, 0.15, 0.08, 0.04, 0.02, 0.01, 0.005:
            policy.admit(job(terms_for(part), f"a/{flow}"), NOW)
    queued = sum(entry.work.time[0] / (entry.expires - NOW) for entry in policy.queue.entries)
    booked = sum(policy.calendar.booked(job(SENSING), NOW))
    assert booked + queued < 0.75 + 7.5 / 3600  # The reserve may be lent for 30 s.
    assert policy.admit(job(key(500, 20_000), "a/new"), NOW).reason is None


def test_a_key_order_that_would_keep_the_reserve_for_hours_is_offered_a_part_of_its_pairs():
    policy = policy_for()
    assert policy.admit(job(key(1_200_000, 3 * HOUR_MS), "a/first"), NOW).reason is None
    assert policy.admit(job(key(330_000, 3 * HOUR_MS), "a/second"), NOW).reason is None
    quote = policy.admit(job(key(150_000, 3 * HOUR_MS)), NOW)
    (offer,) = quote.counter_offers
    assert quote.cause is Cause.RESERVE and offer.terms.pairs > 800
    assert policy.admit(job(offer.terms), NOW).reason is None


def test_holds_of_a_minute_leave_most_of_the_reserve_however_many_flows_have_them():
    policy, held = policy_for(), Terms("keep", 1, 0.5, 900, hold_ms=60_000)
    quotes = [policy.admit(job(held, f"a/app{n // 5}"), NOW) for n in range(20)]
    assert [quote.reason is None for quote in quotes] == [True] * 17 + [False] * 3


def test_a_hoarder_leaves_a_newcomer_a_small_long_hold():
    policy = policy_for()

    def is_admitted(pairs, flow):
        return (
            policy.admit(job(Terms("keep", pairs, 0.5, 900, False, 60_000), flow), NOW).reason
            is None
        )

    assert is_admitted(15, "a/hoarder")
    assert not is_admitted(1, "a/hoarder") and not is_admitted(3, "a/new")
    assert is_admitted(1, "a/new") and is_admitted(1, "a/next")


@pytest.mark.parametrize("kind", LASTING)
def test_two_bookings_leave_a_newcomer_a_small_long_order(kind):
    policy = policy_for()
    for flow, part in ("a/first", 0.5), ("a/second", 0.215):
        assert policy.admit(job(key(int(part * 2_160_000), 3 * HOUR_MS), flow), NOW).reason is None
    assert policy.admit(job(key(30_000, 3 * HOUR_MS), "a/second"), NOW).cause is Cause.RESERVE
    for flow, part in ("a/third", 0.015), ("a/fourth", 0.008):
        assert policy.admit(job(LASTING[kind](part), flow), NOW).reason is None


def test_a_chance_allows_for_the_heralds_flight():
    """Each pair keeps one of the four qubits for 4.9 ms longer."""
    far = policy_for(replace(link(qubits=4, success_prob=0.01), km=1000))
    assert far.quote(job(Terms("keep", 100, 0.9, 150)), NOW).reason
    assert far.quote(job(Terms("keep", 100, 0.9, 300)), NOW).reason is None


def test_the_queue_is_bounded():
    policy, terms = policy_for(), key(1, HOUR_MS)
    quotes = [policy.admit(job(terms, f"a/app{n}"), NOW) for n in range(2 * PLACES)]
    assert 0.95 * PLACES <= sum(quote.reason is None for quote in quotes) <= PLACES
    assert quotes[-1].reason is Reason.TOO_MANY_ORDERS


def test_an_unknown_policy_is_named_with_the_choices():
    with pytest.raises(ValueError, match=r"'best'.*entlink, short-queue"):
        policies.create("best", GOOD.calibration, 0.25)


def any_terms(rng):
    mode, deadline_ms = rng.choice(("keep", "keep", "measure")), 6 * 10 ** rng.uniform(0, 7)
    together, hold_ms = rng.random() < 0.5, rng.choice((0, 5, 500, 60_000))
    stored = (together, hold_ms) if mode == "keep" else (False, 0)
    pairs, confidence = (
        int(10 ** rng.uniform(0, rng.choice((1, 9)))),
        rng.choice((0, 0.95, 0.999, 1)),
    )
    return Terms(mode, pairs, rng.choice((0, 0.5, 0.9, 0.979)), deadline_ms, *stored, confidence)


def any_link(rng):
    qubits = rng.choice((1, 2, 20, 400))
    success, decay_ms = 10 ** rng.uniform(-7, 0), 10 ** rng.uniform(0, 6)
    return link(
        qubits=qubits, emitters=rng.randint(1, qubits), success_prob=success, decay_ms=decay_ms
    )


@pytest.mark.parametrize("seed", range(40))
def test_any_orders_on_any_link_get_sound_answers_which_a_quote_does_not_change(seed):
    rng, now, admitted = Random(seed), NOW, []
    hardware = any_link(rng)
    plain, quoted = policy_for(hardware), policy_for(hardware)
    for _ in range(30):
        now += int(10 ** rng.uniform(3, 9))
        terms, flow = any_terms(rng), rng.choice(("a/one", "b/two"))
        quoted.quote(job(any_terms(rng), flow, now), now)
        jobs = job(terms, flow, now), job(terms, flow, now)
        quote, same = plain.admit(jobs[0], now), quoted.admit(jobs[1], now)
        assert (quote and quote.reason) == (same and same.reason)
        if quote is None or (admitted and rng.random() < 0.3):
            gone = jobs if quote is None else admitted.pop(0)
            plain.remove(gone[0], now)
            quoted.remove(gone[1], now)
        if quote:
            assert 0 <= quote.chance <= 1
            assert all(offer.chance >= offer.terms.confidence for offer in quote.counter_offers)
        if quote and quote.reason is None:
            assert quote.chance >= terms.confidence
            admitted.append(jobs)


@pytest.mark.parametrize("reserve", [0.25, 0.5, 0.9])
@pytest.mark.parametrize("flows", [4, 40])
def test_flows_that_fill_the_queue_leave_the_next_a_place(flows, reserve):
    policy, terms, places = policy_for(reserve=reserve), key(1, 24 * HOUR_MS), 0
    for number in range(flows):
        while not policy.admit(job(terms, f"a/app{number}"), NOW).reason:
            places += 1
    assert places < 3 * PLACES
    assert policy.admit(job(SENSING, "a/sensor"), NOW).reason is None
    assert policy.admit(job(terms, "a/newcomer"), NOW).reason is None


def test_flows_that_take_all_places_for_standing_orders_leave_the_next_one(monkeypatch):
    monkeypatch.setattr("entlink.policy.standing_admission.PLACES", 32)  # or qubits run out first
    policy = policy_for(link(qubits=128, decay_ms=1e5))

    def admit(flow, number):
        terms = Terms.standing(1, 0.8, 100_000 + 1000 * number, 100, confidence=0.5)
        quote = policy.admit(asked := job(terms, flow), NOW)
        return policy.admit(asked, NOW) if asked.steps else quote  # The lead asks again too.

    for flow in "wxy":
        number = 0
        while not (quote := admit(f"a/{flow}", number)).reason:
            number += 1
        assert quote.cause is Cause.PLACES
    assert admit("a/z", 0).reason is None


@pytest.mark.parametrize(("step_ms", "sync_ms"), [(7, 15), (3, 5)])
def test_a_node_that_is_short_of_cpu_blames_neither_its_disk_nor_a_brief_queue(step_ms, sync_ms):
    policy = policy_for(link(qubits=100, success_prob=5e-4, decay_ms=700))
    step, sync = (Delay(ms * MS * 2 // 3, ms * MS) for ms in (step_ms, sync_ms))
    delays = Delays(step, step, step, 2 * step.usual_ns, sync, 0, 100 * US, is_cpu_short=True)
    terms = replace(SENSING, deadline_ms=60, hold_ms=2)
    while not (quote := policy.quote(job(terms, now=NOW - 15 * MS, delays=delays), NOW)).reason:
        assert policy.admit(job(replace(terms, deadline_ms=45)), NOW).reason is None
    assert quote.cause is Cause.CPU


def test_a_link_that_only_spends_time_on_test_pairs_is_not_called_dim():
    policy = policy_for()
    policy.set_rate(1, toll=0.6)
    quote = policy.quote(job(SENSING), NOW)
    assert (quote.cause, quote.retry_after_ms) == (Cause.QUEUE, 250)


def test_a_booking_that_the_gaps_keep_just_on_its_line_is_seldom_reviewed():
    policy, now = policy_for(), NOW
    for flow, weight in ("a/slight", 1e-6), ("a/heavy", 1):
        booking = replace(job(key(40_000, 600_000), flow), weight=weight)
        assert policy.admit(booking, NOW).reason is None
    for booking in list(policy.bookings.lines):
        policy.pace(booking, True, NOW)
    for _ in range(50):
        policy.review(now := min(policy.review_at(), NOW + SECOND))
    assert now == NOW + SECOND


def test_a_booking_of_hours_is_not_refused_for_the_sake_of_an_order_of_seconds():
    policy, hours = policy_for(SERIAL), job(key(50_000, 10_800_000), "a/key")
    for flow in "a/one", "a/two":
        assert policy.admit(job(Terms("keep", 2, 0.9, 5000, True, 5), flow), NOW).reason is None
    assert policy.admit(hours, NOW).reason is None
    assert policy.bookings.lines[hours].starts > policy.queue.entries[-1].expires


@pytest.mark.parametrize(("booked", "wanted"), [(0.55, 0.3), (0.55, 0.5), (0.3, 0.5)])
def test_beside_a_booking_of_a_week_the_offer_is_about_the_nearest_deadline(booked, wanted):
    policy, week = policy_for(), key(int(booked * 720_000 * 168), 168 * HOUR_MS)
    assert policy.admit(job(week, "a/first"), NOW).reason is None
    terms = key(int(wanted * 720_000), HOUR_MS)
    (offer,) = policy.quote(job(terms), NOW).counter_offers
    assert policy.quote(job(offer.terms), NOW).reason is None
    nearer = replace(terms, deadline_ms=offer.terms.deadline_ms / 1.35)
    assert policy.quote(job(nearer), NOW).reason


@pytest.mark.parametrize("mode", ["measure", "keep"])
@pytest.mark.parametrize("seconds", [10, 35, 45, 60, 120, 600, 86_400])
def test_an_order_that_would_leave_others_too_little_gets_offers_that_are_admitted(mode, seconds):
    terms = Terms(mode, int(0.78 * 200 * seconds), 0.8, 1000 * seconds)
    quote = policy_for().admit(job(terms), NOW)
    assert (quote.cause, quote.retry_after_ms) == (Cause.RESERVE, None) and quote.counter_offers
    for offer in quote.counter_offers:
        assert policy_for().admit(job(offer.terms), NOW).reason is None
