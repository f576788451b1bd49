"""An order is refused for another application's sake only where that helps."""

from statistics import fmean

import pytest
from msgspec.structs import replace

from benchmarks.policy.lines import violations_of
from benchmarks.policy.replay import USUAL
from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import as_measured
from entlink.model.names import pair_id
from entlink.model.orders import Terms
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import SENSING, key, link, recorded, run_to_end
from tests.virtual.test_modest import MARGINAL
from tests.virtual.test_workloads import LARGE, MOST_BEHIND_S, Request, Run, traffic

HELD = replace(SENSING, hold_ms=50)
SLOW = as_measured(4.6, 6.9, 13.8)
"""As on a full machine. With no rival, about 80% of sensing orders are then fulfilled."""


@pytest.mark.parametrize("deadline_ms", [60, 95])
def test_one_tight_order_does_not_empty_an_overloaded_link(deadline_ms):
    tight = Request(3, "tight", replace(SENSING, deadline_ms=deadline_ms))
    run = Run([tight, *traffic(10, flood=(HELD, 30))], 10)
    assert run.fulfilled("flood", after_s=4) > 6 * 9


def test_one_refused_order_does_not_shut_out_a_light_holder():
    holds = [Request(2 * n, "holder", Terms("keep", 1, 0.9, 1000, False, 1000)) for n in range(10)]
    run = Run([*holds, Request(3, "tight", replace(SENSING, deadline_ms=60))], 20)
    assert run.orders("tight")[0].declined
    assert run.share_fulfilled("holder") == 1


def test_an_application_that_orders_in_bursts_is_expected_back():
    bursts = [Request(8 * n + at_s, "rare", SENSING) for n in range(5) for at_s in (0, 0.3)]
    run = Run(bursts + traffic(34, flood=(replace(SENSING, deadline_ms=2000), 40)), 34)
    assert run.share_fulfilled("rare", after_s=8) > 0.7


def test_a_flood_that_never_fits_beside_a_modest_order_makes_way_for_it():
    run = Run(
        traffic(60, modest=(SENSING, 2), flood=(LARGE, 12)),
        61,
        link(success_prob=1e-4, decay_ms=600),
    )
    assert run.share_fulfilled("modest") > 0.85
    assert run.fulfilled("flood") > 80


def test_a_set_that_fits_in_no_gap_may_go_before_a_standing_order_that_can_afford_it():
    terms = Terms.standing(8, 0.9, 100, 600, use_within_ms=10, confidence=0.9)
    run = Run(
        [Request(0, "standing", terms), *traffic(58, new=(SENSING, 1))],
        62,
        link(success_prob=1e-4, decay_ms=775),
    )
    (standing,) = run.orders("standing")
    assert run.share_fulfilled("new") > 0.8
    assert run.pairs(standing) >= standing.chance * 8 * 600


def test_newcomers_may_have_the_periods_that_a_standing_order_has_really_earned():
    terms = Terms.standing(8, 0.9, 100, 300, use_within_ms=10, confidence=0.9)
    requests = [Request(0, "standing", terms), *traffic(29, new=(SENSING, 2))]
    run = Run(requests, 32, link(success_prob=1e-4, decay_ms=775), timing=USUAL)
    (standing,) = run.orders("standing")
    assert run.share_fulfilled("new") > 0.88
    assert run.pairs(standing) >= standing.chance * 8 * 300


@pytest.mark.parametrize(("periods", "every_s"), [(30, 4), (300, 32)])
def test_small_standing_orders_do_not_keep_a_modest_application_out(periods, every_s):
    terms = Terms.standing(2, 0.7, 100, periods)
    standing = [Request(at_s, "standing", terms) for at_s in range(2, 34, every_s)]
    run = Run(standing + traffic(33, modest=(SENSING, 2)), 35, MARGINAL, timing=USUAL)
    assert run.share_fulfilled("modest") > 0.75
    assert sum(map(run.pairs, run.orders("standing"))) >= 0.95 * 2 * periods * len(standing)


@pytest.mark.parametrize(("flood", "per_s"), [(LARGE, 12), (key(160, 990), 5)])
def test_a_flood_that_can_be_neither_passed_nor_waited_for_rests(flood, per_s):
    requests = traffic(60, modest=(SENSING, 2), flood=(flood, per_s))
    hardware = link(success_prob=1e-4, decay_ms=600)
    runs = [Run(requests, 61, hardware, seed=seed) for seed in range(5)]  # Each varies by 0.03.
    assert sum(run.share_fulfilled("modest", after_s=6) for run in runs) / len(runs) > 0.9
    assert min(run.share_fulfilled("modest", after_s=6) for run in runs) > 0.84
    refusals = [order.declined for order in runs[0].orders("flood", after_s=6) if order.declined]
    assert max(refusal.retry_after_ms for refusal in refusals) > 1000


def test_a_flow_that_retries_is_still_offered_what_would_get_in():
    orders = [Request(1 + n / 4, "stored", Terms("keep", 5000, 0.8, 100_000)) for n in range(8)]
    run = Run([Request(0, "key", key(40_000, 400_000)), *orders], 4)
    for order in run.orders("stored"):
        (offer,) = order.declined.counter_offers
        assert offer.terms.deadline_ms <= 250_000
    later = run.cluster.app("a", "stored").order("b", offer.terms)
    run.cluster.run(0.1)
    assert later.chance


def test_the_released_qubits_of_a_set_are_free_for_others():
    cluster = Cluster([link()], ["app", "other"])
    run_to_end(cluster, cluster.app("a").order("b", Terms("keep", 15, 0.8, 3000, True, 60_000)))
    for node in "ab":
        (stored,) = recorded(cluster, records.Stored, node)
        app, pairs = cluster.app(node), [pair_id(stored.prefix, seq) for seq in stored.seqs[1:]]
        app.post(app.session.release, pairs, app.now())
    cluster.run(0.1)
    order = cluster.app("a", "other").order("b", replace(SENSING, deadline_ms=1000))
    assert run_to_end(cluster, order) == ["fulfilled"]


def test_a_sender_that_acknowledges_nothing_does_not_fill_its_receiver():
    cluster = Cluster([link()], ["app", "mute"])
    receiver = cluster.app("b")
    receiver.post(lambda: receiver.session.accept(["*/*"], receiver.now(), max_open=3))
    cluster.run(0.1)
    mute = RawClient(cluster, "a", "mute")
    for number in range(3):
        placed = {"id": f"o{number}", "terms": terms(pairs=1), "submitted": cluster.loop.now}
        mute.send("order", peer="b", receiver="app", **placed)
        cluster.run(0.2)
    assert len(mute.of_type("acknowledged")) == 3
    assert run_to_end(cluster, cluster.app("a").order("b", SENSING)) == ["fulfilled"]


def test_room_is_kept_for_an_order_that_only_a_narrow_margin_admits():
    requests = traffic(60, modest=(SENSING, 2), flood=(SENSING, 50))
    run = Run(requests, 61, MARGINAL, timing=SLOW)
    assert run.share_fulfilled("modest", after_s=10) > 0.65


def test_another_flows_easy_orders_do_not_excuse_a_flood():
    easy = Terms("keep", 1, 0.9, 2000, hold_ms=0)
    requests = traffic(60, modest=(SENSING, 2), flood=(SENSING, 30), easy=(easy, 15))
    run = Run(requests, 61, MARGINAL, timing=as_measured(3, 4.5, 9))
    assert run.share_fulfilled("modest", after_s=10) > 0.78
    assert run.share_fulfilled("easy") > 0.99
    assert run.fulfilled("flood") > 200


def share_beside_a_patient_order(seed):
    """In many seeds, the measured delays put the chance just under the confidence."""
    patient = Request(0, "patient", Terms("keep", 2500, 0.8, 60_000, hold_ms=0))
    requests = [Request(1 + n / 2, "modest", SENSING) for n in range(24)]
    run = Run([patient, *requests], 13.5, MARGINAL, timing=as_measured(4, 6, 12), seed=seed)
    return run.share_fulfilled("modest")


def test_a_patient_order_in_the_queue_does_not_deny_another_its_narrow_margin():
    shares = [share_beside_a_patient_order(seed) for seed in range(96)]
    assert fmean(shares[:5]) > 0.8 and fmean(shares) > 0.88
    assert sum(share <= 0.8 for share in shares) <= 26  # The mean is 13.
    assert min(shares) > 0.1


@pytest.mark.xfail(
    reason="beside the patient order, its chance stays just under its confidence",
    raises=AssertionError,
    strict=True,
)
def test_it_denies_that_margin_in_no_life():
    """It does in one life of seven."""
    for seed in range(96):
        assert share_beside_a_patient_order(seed) > 0.8


def test_a_set_that_needs_luck_can_still_be_passed():
    lucky = Terms("keep", 8, 0.951, 3000, True, 10, confidence=0.5)
    requests = [Request(4 * n, "lucky", lucky) for n in range(8)]
    requests += [Request(4 * n + 1.5, "modest", SENSING) for n in range(8)]
    run = Run(requests, 33, MARGINAL)
    assert all(order.chance for order in run.orders())


@pytest.mark.parametrize(("pairs", "deadline_s"), [(400_000, 3600), (3300, 30)])
def test_bookings_leave_a_light_flow_the_time_that_it_is_using(pairs, deadline_s):
    """Only the brief ones can borrow the reserve."""
    requests = [Request(n * 0.4, "modest", SENSING) for n in range(150)]
    for at_s, app in enumerate("wxyz", 6):
        for n in range(20):
            requests.append(Request(at_s + n / 50, app, key(pairs >> n // 2, 1000 * deadline_s)))
    run = Run(requests, 61, link(success_prob=1e-4))
    assert run.orders("w")[0].chance
    assert min(run.share_fulfilled("modest", after_s=after_s) for after_s in (10, 40)) > 0.9


@pytest.mark.parametrize("seed", [50552, 50734])
def test_patient_orders_leave_enough_for_those_that_must_pass_them(seed):
    assert violations_of(seed, unruly=True) == []


@pytest.mark.parametrize("together", [False, True])
@pytest.mark.parametrize("hoard_at_s", [0, 3])
def test_a_patient_order_that_renews_its_holds_leaves_the_qubits_that_others_need(
    together, hoard_at_s
):
    hoard = Request(hoard_at_s, "hoard", Terms("keep", 100_000, 0.8, 86_400_000, hold_ms=700))
    modest = [Request(2 + n / 4, "modest", replace(SENSING, together=together)) for n in range(60)]
    run = Run([hoard, *modest], 18)
    assert run.share_fulfilled("modest", after_s=3) > 0.9
    assert run.pairs(*run.orders("hoard")) > (30 if together else 100)


def test_it_still_gets_those_that_it_was_promised_but_is_not_promised_those_in_use():
    urgent = Terms("keep", 150, 0.8, 16_000, hold_ms=700)
    requests = [Request(1 + n / 4, "modest", SENSING) for n in range(70)]
    run = Run([Request(0, "hoard", urgent), Request(17.5, "hoard", urgent), *requests], 18)
    first, second = run.orders("hoard")
    assert (str(first.outcome), second.declined.cause) == ("fulfilled", "share")


def test_a_flood_that_always_comes_first_gets_little_more_than_the_other():
    turns = ("first", 0), ("second", 0.001)
    run = Run([Request(n / 25 + s, app, SENSING) for n in range(500) for app, s in turns], 21)
    assert run.fulfilled("first") < 0.58 * run.fulfilled()


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_a_sender_that_floods_leaves_another_a_place_at_their_receiver(node, peer):
    cluster, orders = Cluster([link(success_prob=1e-4)], ["app", "flood"]), []
    receiver = cluster.app(peer)
    receiver.post(lambda: receiver.session.accept(["*/*"], receiver.now(), max_open=4))
    for step in range(1, 300):
        cluster.run(0.02)
        cluster.app(node, "flood").order(peer, key(50, 20_000), receiver="app")
        if step % 20 == 0:
            orders.append(cluster.app(node).order(peer, Terms("keep", 1, 0.8, 500, hold_ms=5)))
    assert set(run_to_end(cluster, *orders[2:])) == {"fulfilled"}


def test_that_place_is_not_kept_for_a_sender_that_has_gone():
    cluster = Cluster([link(success_prob=1e-4)], ["app", "gone"])
    sender, receiver = cluster.app("a"), cluster.app("b")
    receiver.post(lambda: receiver.session.accept(["*/*"], receiver.now(), max_open=2))
    cluster.run(0.1)
    sender.order("b", key(100_000, 3_600_000))
    second = sender.order("b", key(100, 3000))
    cluster.run(0.1)
    refused = cluster.app("a", "gone").order("b", key(1, 3000), receiver="app")
    cluster.run(6)
    assert refused.declined.reason == "over_receiver_limit" and second.is_over
    assert run_to_end(cluster, sender.order("b", key(1, 3000))) == ["fulfilled"]


def assert_a_key_order_gets_a_third_beside(flood, per_s):
    run = Run([Request(5, "key", key(2000, 30_000)), *traffic(35, flood=(flood, per_s))], 36)
    assert run.fulfilled("key")
    assert run.longest_silence_s("key") < 5
    assert run.most_behind_s("key") < MOST_BEHIND_S
    assert run.surprise() < 3


@pytest.mark.parametrize("deadline_ms", [4900, 5500])
def test_a_key_order_can_book_its_share_beside_a_flood_of_patient_sets(deadline_ms):
    assert_a_key_order_gets_a_third_beside(replace(SENSING, deadline_ms=deadline_ms), 58)


@pytest.mark.parametrize("is_queue_long", [False, True])
def test_a_key_order_can_book_its_share_beside_a_flood_of_large_orders(is_queue_long):
    flood = Terms("keep", 100, 0.9, 10_000 if is_queue_long else 5500, hold_ms=5)
    assert_a_key_order_gets_a_third_beside(flood, 6)


@pytest.mark.parametrize("is_burst", [False, True])
def test_a_burst_of_long_orders_leaves_room_for_steady_short_ones(is_burst):
    short = {f"short{n}": (Terms("keep", 4, 0.8, 300), 7) for n in range(3)}  # 42% of the link
    long = Terms("keep", 60, 0.8, 3000)
    burst = [Request(8 + n / 10, f"long{n % 2}", long) for n in range(8 if is_burst else 2)]
    assert Run(burst + traffic(11, **short), 14).share_fulfilled("short", after_s=8) > 0.9


def test_a_set_that_goes_before_the_turns_costs_patient_orders_only_its_own_time():
    terms = Terms.standing(2, 0.7, 100, 200, confidence=0.9)
    requests = [Request(2, "standing0", terms), Request(2.03, "standing1", terms)]
    requests += traffic(22, modest=(SENSING, 1.5), patient=(key(60, 2000), 1))
    runs = [Run(requests, 25, MARGINAL, timing=USUAL, seed=seed) for seed in range(8)]
    assert fmean(run.share_fulfilled("modest") for run in runs) > 0.9
    assert all(run.surprise() < 3 for run in runs)
