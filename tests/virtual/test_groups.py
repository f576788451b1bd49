"""Groups state a true chance, keep to their share, and leave nothing behind."""

import itertools
import math
from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from entlink.client.errors import GroupFailed, Refused, Unanswered
from entlink.client.groups import rounds
from entlink.client.groups.handing import Group
from entlink.client.leg import Leg
from entlink.lab.audit import records
from entlink.lab.audit.promises.chances import tail
from entlink.lab.audit.report import Doubt
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.node import NodeProcess
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.search.group_checks import groups_are_true
from entlink.lab.virtual.timing import Span, Timing
from entlink.link.ration import Ration
from entlink.model.orders import Cause, Quote, Reason, Terms, group_of
from entlink.model.time import MS
from entlink.node.service.choices import Choices
from entlink.wire import client_messages as wire
from entlink.wire.records import REQUESTER
from tests.support.defects import wrap
from tests.support.groups import (
    chances,
    group_terms,
    make_busy,
    run_group,
    run_groups,
    star,
    successes,
)
from tests.support.virtual import SENSING, audited, link, recorded, run_to_end, tunable


def checked(cluster, unverified=()):
    cluster.run(0.1)
    audited(cluster, unverified)
    assert list(groups_are_true(cluster)) == []


def assert_true_chances(results, most_too_low=0.1):
    stated, failures = chances(results), sum(isinstance(each, GroupFailed) for each in results)
    assert tail([1 - chance for chance in stated], failures) > 1e-3
    luck = 3 * math.sqrt(sum(chance * (1 - chance) for chance in stated))
    assert successes(results) < sum(stated) + most_too_low * len(stated) + luck


def held_qubits(cluster):
    return sum(sum(station.occupied()) for station in cluster.stations.values())


@pytest.mark.parametrize(
    ("links", "deadline_ms", "least"), [(3, 200, 0.60), (3, 600, 0.97), (5, 200, 0.35)]
)
def test_large_sets_on_idle_links_have_the_chance_that_is_stated(links, deadline_ms, least):
    cluster, peers = star(links, seed=1)
    results = run_groups(cluster, peers, group_terms(8, deadline_ms), 50, pause_s=0.08)
    assert sum(chances(results)) > least * len(results)
    assert_true_chances(results, most_too_low=0.04)
    checked(cluster)


@pytest.mark.parametrize(("pairs", "least"), [(4, 0.90), (1, 0.98)])
def test_groups_on_busy_links_break_no_promise(pairs, least):
    cluster, peers = star(5, seed=2)
    others = make_busy(cluster, peers, 40)
    results = run_groups(cluster, peers, group_terms(pairs, 200), 40, pause_s=0.25)
    assert sum(chances(results)) > least * len(results)
    assert_true_chances(results)
    checked(cluster)
    admitted = [order for order in others if order.chance]
    failures = sum(not order.outcome.fulfilled for order in admitted)
    assert tail([1 - order.chance for order in admitted], failures) > 1e-3


def beside_floods(apps, terms, seed):
    """How many of a modest application's orders are fulfilled, and each flood's groups."""
    cluster, peers = star(2, seed)
    others = make_busy(cluster, peers, 30, with_keys=False)
    floods = {app: [] for app in apps}
    while cluster.now_s < 30:
        for app, groups in floods.items():
            if not groups or groups[-1].result is not None:
                groups.append(cluster.app("h", app).group(peers, terms))
        cluster.run(0.02 * max(len(apps), 1) ** 2)
    cluster.run(1)
    checked(cluster)
    served = sum(bool(order.outcome and order.outcome.fulfilled) for order in others)
    return served, [[group.result for group in groups] for groups in floods.values()]


@pytest.mark.parametrize(
    ("apps", "pairs", "deadline_ms", "least", "runs"),
    [(["app"], 8, 600, 20, 4), (["app"], 1, 200, 100, 1), (["app", "key"], 4, 200, 30, 4)],
)
def test_floods_of_groups_hardly_affect_a_modest_application(apps, pairs, deadline_ms, least, runs):
    """The runs must pass the bars on average, as luck moves a run's share by 0.025."""
    counts, shares = [], []
    for seed in range(3, 3 + runs):
        served, floods = beside_floods(apps, group_terms(pairs, deadline_ms), seed)
        shares.append(served / beside_floods([], None, seed)[0])
        counts.append(min(map(successes, floods)))
        for results in floods:
            refusals = Counter((r.reason, r.cause) for r in results if isinstance(r, Refused))
            assert refusals["over_share", "share"] > 0.9 * refusals.total()
    assert sum(shares) > 0.9 * runs and min(shares) > 0.85
    assert sum(counts) > least * runs and min(counts) > 0.8 * least


@pytest.mark.parametrize("links", [1, 2])
@pytest.mark.parametrize("blames_others", [False, True])
def test_the_audit_finds_a_hubs_node_that_withholds_chosen_sets(links, blames_others, monkeypatch):
    def send_again(original, choices, order, *more):
        is_withheld = order.side == REQUESTER and sum(group_of(order.name).encode()) % 2
        return is_withheld or original(choices, order, *more)

    wrap(monkeypatch, Choices, "_send_again", send_again)
    if blames_others:
        monkeypatch.setattr(
            Leg, "_has_waited_for_other_legs", lambda leg, why: why and leg.is_complete
        )
    cluster, peers = star(links, seed=1)
    run_groups(cluster, peers, group_terms(1, 70), 5, pause_s=0.05)
    reasons = {outcome.reason for outcome in recorded(cluster, records.Outcome, "h")}
    assert ("unmatched" in reasons) == blames_others
    cluster.finish()
    assert "chances_overstated" in {violation.kind for violation in cluster.audit().violations}


@pytest.mark.parametrize("one_way_ns", [MS // 10, 20 * MS])
def test_a_slow_sets_chance_allows_for_a_far_sensor_on_another_link(one_way_ns, monkeypatch):
    def accept(original, node, client):
        if (stream := original(node, client)) and node.name == "c":
            stream._latency = Span(one_way_ns, one_way_ns)
        return stream

    wrap(monkeypatch, NodeProcess, "accept", accept)
    wide = {"qubits": 128, "emitters": 20, "decay_ms": 60_000}
    links = [link("a", "h", success_prob=2e-4, **wide), link("c", "h", success_prob=2e-3, **wide)]
    cluster, terms = Cluster(links, seed=1), replace(group_terms(64, 215, 0.2), min_fidelity=0.8)
    cluster.run(3)
    assert_true_chances(run_groups(cluster, ["a", "c"], terms, 60, pause_s=0.3))


def test_groups_can_follow_each_other_on_links_that_nobody_else_wants():
    cluster, peers = star(3, seed=4, timing=Timing(workers=2))
    results = run_groups(cluster, peers, group_terms(4, 400, 0.95), 5, pause_s=0)
    assert successes(results) == len(results) > 60
    checked(cluster)


@pytest.mark.parametrize(
    "beside", [Terms("keep", 3000, 0.9, 45_000, hold_ms=20), Terms.standing(4, 0.9, 200, 100)]
)
def test_groups_get_in_beside_a_long_order(beside):
    cluster, peers = star(2, seed=13)
    others = [cluster.app("h", "other").order(peer, beside) for peer in peers]
    results = run_groups(cluster, peers, group_terms(6, 200), 20, pause_s=0.3)
    assert successes(results) > 0.8 * len(results)
    assert_true_chances(results, most_too_low=0.4)
    assert run_to_end(cluster, *others) == ["fulfilled"] * 2
    checked(cluster)


def test_each_receiver_hears_that_only_the_winning_round_counted():
    cluster, peers = star(3, seed=5)
    results = run_groups(cluster, peers, group_terms(8, 200), 8, pause_s=0.1)
    checked(cluster)
    won = {(each.name, each.round) for each in results if isinstance(each, Group)}
    assert len({number for _, number in won}) == 3 and len(won) < len(results)
    for peer in peers:
        terms = {each.order: each.terms for each in recorded(cluster, records.Incoming, peer)}
        ends = recorded(cluster, records.Outcome, peer)
        assert len(ends) == len(terms)
        heard = [end.order for end in ends if end.state == "fulfilled"]
        assert {(group_of(leg), terms[leg].round) for leg in heard} == won


def test_a_group_stays_good_for_its_time_of_use():
    cluster, peers = star(3, seed=6)
    terms = replace(group_terms(4, 300, use_within_ms=20), hold_ms=20)
    assert_true_chances(run_groups(cluster, peers, terms, 10, pause_s=0.1))
    checked(cluster)
    left = [
        g.good_until - g.ended_at for g in cluster.app("h").groups if isinstance(g.result, Group)
    ]
    assert min(left) >= 20 * MS


def test_a_group_is_good_only_until_the_first_receivers_hold_ends():
    cluster, peers = star(2, seed=15)
    cluster.app(peers[0]).habits = Habits(hoard=1)  # Its node then resets its set.
    group = cluster.app("h").group(peers, replace(group_terms(1, 150), min_fidelity=0.5))
    cluster.run(0.004)
    cluster.inject("pause_app", "h/app", for_s=0.035)  # The receivers get their sets far sooner.
    cluster.run(0.5)
    assert isinstance(group.result, Group)
    checked(cluster)


def test_tunable_links_make_pairs_that_last_for_the_round():
    links = [replace(tunable(), a="h", b=peer) for peer in "xyz"]
    cluster = Cluster(links, seed=7)
    results = run_groups(cluster, "xyz", group_terms(10, 200), 30, pause_s=0.1)
    assert successes(results) > 0.7 * len(results)
    assert_true_chances(results)
    checked(cluster)


@pytest.mark.parametrize(
    ("change", "reason"),
    [
        ({}, "hopeless"),
        ({"hold_ms": 1000}, "hopeless"),
        ({"pairs": 18}, "hopeless"),
        ({"pairs": 30}, "too_few_qubits"),
        ({"min_fidelity": 0.99}, "fidelity_unreachable"),
    ],
)
def test_every_counter_offer_is_admitted(change, reason):
    cluster, peers = star(3, seed=8)
    refusal = run_group(cluster, peers, replace(group_terms(8, 200, 0.95), **change))
    assert refusal.reason == reason and refusal.quote.counter_offers
    cluster.run(0.3)
    assert held_qubits(cluster) == 0
    for offer in refusal.quote.counter_offers:
        result = run_group(cluster, peers, offer.terms)
        assert result.chance == pytest.approx(offer.chance, abs=0.03)
        cluster.run(1 + (offer.terms.hold_ms > 100))
    checked(cluster)


@pytest.mark.parametrize("seed", range(8))
def test_idle_links_admit_the_offers_to_random_groups(seed):
    rng = Random(seed)
    cluster, peers = star(rng.randint(1, 4), seed)
    terms = group_terms(rng.randint(10, 16), rng.choice((50, 100)), rng.choice((0.9, 0.99)))
    refusal = run_group(cluster, peers, replace(terms, hold_ms=rng.choice((5, 200, 1000, 1500))))
    assert refusal.quote.counter_offers
    for offer in refusal.quote.counter_offers:
        cluster.run(8)
        assert isinstance(run_group(cluster, peers, offer.terms), Group | GroupFailed)


@pytest.mark.parametrize("peer", "az")
def test_a_hopeless_group_is_refused_although_its_first_round_was_too_short_for_an_answer(peer):
    far = replace(link(*sorted((peer, "h")), success_prob=1e-4, decay_ms=40), km=600)
    cluster = Cluster([far], seed=1)
    results = run_groups(cluster, [peer], group_terms(8, 1000, 0.95), 3)
    assert {(type(each), each.reason) for each in results} == {(Refused, "hopeless")}


@pytest.mark.parametrize("workers", [1, 2])
def test_a_receiver_is_described_only_to_those_that_it_accepts(workers):
    cluster, (peer, _) = star(2, seed=1, timing=Timing(workers=workers))
    sensor, question = cluster.app(peer), {"peer": peer, "receiver": "app"}
    sensor.post(lambda: sensor.session.accept(["h/app"], sensor.now(), max_open=3))
    cluster.run(0.1)
    told, untold = (cluster.app("h", a).ask(wire.GetReceiver, **question) for a in ("app", "other"))
    assert (told.places, untold.places, untold.trip_ms) == (3, None, 0) and told.trip_ms > 0
    cluster.inject("kill", peer, for_s=5)
    assert cluster.app("h").ask(wire.GetReceiver, **question).code == "busy"


def test_an_offer_allows_for_the_receivers_places():
    cluster, peers = star(3, seed=8)
    sensor = cluster.app(peers[0])
    sensor.post(lambda: sensor.session.accept(["h/app"], sensor.now(), timed=True, max_open=3))
    cluster.run(0.1)
    offer = run_group(cluster, peers, group_terms(8, 200, 0.95)).quote.counter_offers[0]
    cluster.run(1)
    assert not isinstance(run_group(cluster, peers, offer.terms), Refused)


@pytest.mark.parametrize("gap_s", [0, 0.1])
def test_long_holds_do_not_together_take_the_qubits_of_a_set_that_sleeps(gap_s):
    cluster = Cluster([link(qubits=4, emitters=1, success_prob=2e-3)], seed=1)
    terms = replace(group_terms(2, 800, 0.95, start_ms=600), min_fidelity=0.5)
    timed = cluster.app("a").order("b", terms)
    for pairs in 2, 1:
        cluster.run(0.001 + gap_s)
        hoard = replace(terms, pairs=pairs, start_ms=10, deadline_ms=2500, hold_ms=2500)
        cluster.app("a").order("b", hoard)
    assert run_to_end(cluster, timed) == ["fulfilled"]


def test_rounds_whose_sets_are_all_kept_leave_the_reserve_free():
    cluster, (peer,) = star(1, seed=8)
    for node in "h", peer:
        cluster.app(node).habits = Habits(hoard=1, reads_legs=1)
    terms = replace(group_terms(6, 5000, fresh=True), min_fidelity=0.25, hold_ms=5000)
    for number in range(3):
        leg = replace(terms, start_ms=10 + 150 * number, round=number)
        cluster.app("h").order(peer, leg, id=f"g.{number}")
    cluster.run(2)
    assert len(recorded(cluster, records.Acknowledged, "h")) == 3
    assert held_qubits(cluster) == 2 * 12


def test_a_large_group_stops_asking_for_offers_when_its_time_is_up():
    cluster, peers = star(64, seed=1)
    group = cluster.app("h").group(peers, group_terms(12, 100, 0.95))
    cluster.run_until(lambda: asked(group) > 1 + 2 * 64)  # The search for offers has begun.
    before = asked(group)
    cluster.inject("pause", "h", for_s=0.3)
    cluster.run(0.1)
    assert isinstance(group.result, Refused) and asked(group) <= before + 64


def asked(group):
    return len(group.gathering._asker._refs)


def test_groups_own_questions_count_towards_no_limit(monkeypatch):
    monkeypatch.setattr("entlink.client.questions.MAX_QUESTIONS", 2)
    cluster, peers = star(3, seed=1)
    assert isinstance(run_group(cluster, peers, group_terms(1, 200)), Group)


def test_a_hopeless_group_is_called_so_although_a_leg_met_a_stalled_node(monkeypatch):
    cluster, peers = star(2, seed=1)
    stalls = [Quote(0.0, Reason.OVERLOADED, 50, cause=Cause.CPU)]

    def objection(original, ration, ticket, *args):
        return stalls.pop() if stalls and ticket.receiver else original(ration, ticket, *args)

    wrap(monkeypatch, Ration, "objection", objection)
    assert run_group(cluster, peers, group_terms(18, 200, 0.95)).reason == "hopeless"
    assert not stalls


def test_a_group_behind_a_long_hold_is_offered_a_later_deadline():
    cluster, peers = star(2, seed=9)
    hoard = replace(group_terms(15, 900), min_fidelity=0.6, hold_ms=400)
    order = cluster.app("h", "other").order(peers[1], hoard)
    cluster.run_until(lambda: order.is_over)
    refusal = run_group(cluster, peers, group_terms(6, 200, 0.95))
    assert (refusal.reason, refusal.peer) == ("overloaded", peers[1])
    offer = refusal.quote.counter_offers[0].terms
    assert offer.pairs == 6 and isinstance(run_group(cluster, peers, offer), Group)


def test_a_group_that_only_slow_messages_keep_out_is_not_called_hopeless():
    cluster, peers = star(3, seed=14, timing=Timing(stream=Span(4 * MS, 5 * MS)))
    run_groups(cluster, peers, group_terms(1, 300), 3, pause_s=0.1)
    refusal = run_group(cluster, peers, group_terms(6, 200, 0.95))
    assert (refusal.reason, refusal.cause) == ("overloaded", "delay")
    assert refusal.quote.retry_after_ms


def test_a_group_whose_receivers_have_read_late_is_not_called_hopeless():
    cluster, peers = star(2, seed=16)
    for peer in peers:
        cluster.app(peer).habits = Habits(dawdle=1, dawdle_ns=600 * MS)
    terms = replace(group_terms(2, 900, 0.6), min_fidelity=0.4)
    results = run_groups(cluster, peers, terms, 30, pause_s=0.2)
    assert {each.reason for each in results if isinstance(each, Refused)} == {"overloaded"}


def test_a_group_whose_quotes_met_a_stalled_node_is_not_called_hopeless(monkeypatch):
    """One link is too poor for an equal part of the risk, but the other makes up for that."""
    links = [
        link("h", peer, success_prob=p, decay_ms=517) for peer, p in (("x", 1e-4), ("y", 1e-3))
    ]
    cluster, terms = Cluster(links, ["app", "other"], seed=17), group_terms(7, 75, 0.6)
    assert run_group(cluster, "xy", terms).chance >= 0.6
    cluster.run(0.5)
    stalls = [Quote(0.0, Reason.OVERLOADED, 50, cause=Cause.CPU)] * 2

    def objection(original, ration, ticket, *args):
        return stalls.pop() if stalls and not ticket.receiver else original(ration, ticket, *args)

    wrap(monkeypatch, Ration, "objection", objection)
    cluster.app("h", "other").order("x", replace(SENSING, fresh=True))
    cluster.run(0.002)
    assert run_group(cluster, "xy", terms).reason == "overloaded" and not stalls


def test_a_group_of_one_round_that_only_a_queue_keeps_out_is_not_called_hopeless():
    cluster, peers = star(2, seed=1)
    terms, results = replace(group_terms(4, 90, 0.99), min_fidelity=0.8), []
    for pairs in range(1, 9):
        cluster.app("h", "other").order(peers[0], replace(SENSING, pairs=pairs, fresh=True))
        cluster.run(0.003)
        results.append(run_group(cluster, peers, terms))
        cluster.run(1)
    assert successes(results)
    assert {each.reason for each in results if isinstance(each, Refused)} == {"overloaded"}


@pytest.mark.parametrize("deadline_ms", [900, 5000])
def test_a_group_whose_legs_fail_before_it_is_judged_goes_on_or_fails_for_their_reason(deadline_ms):
    cluster, peers = star(2, seed=1)
    terms = replace(group_terms(4, deadline_ms, 0.5), min_fidelity=0.3)
    group = cluster.app("h").group(peers, terms)
    cluster.run_until(lambda: group.gathering.legs)
    cluster.inject("pause_app", "h/app", for_s=0.6)
    cluster.run(deadline_ms / 1000 + 0.1)
    assert "handover_missed" in {leg.outcome.reason for leg in group.legs[:2]}
    if deadline_ms > 1000:
        assert isinstance(group.result, Group) and group.result.round == 1
    else:
        assert isinstance(group.result, GroupFailed) and group.result.reason == "handover_missed"


def test_a_group_whose_node_is_down_is_unanswered_by_its_deadline():
    cluster, peers = star(2, seed=10)
    cluster.inject("kill", "h", for_s=1)
    assert isinstance(run_group(cluster, peers, group_terms(1, 200)), Unanswered)
    assert cluster.now_s < 0.2


FAULTS = [
    *((action, node) for action in ("kill", "pause", "disconnect") for node in ("h", "a0", "s1")),
    *((action, "h:s1") for action in ("cut", "dark", "kill_station")),
    ("wipe", "s1"),
    ("pause_app", "h/app"),
    ("pause_app", "a0/app"),
]


@pytest.mark.parametrize("fault", FAULTS, ids=" ".join)
def test_a_fault_in_mid_round_leaves_nothing_false_and_no_qubit_held(fault):
    """The applications never release, and their hold is long, so only the library frees qubits."""
    failures = 0
    for seed in range(6):
        rng, (cluster, peers) = Random(seed), star(3, seed)
        for application in cluster.applications.values():
            application.habits = Habits(hoard=1)
        group = cluster.app("h").group(peers, replace(group_terms(8, 200), hold_ms=10_000))
        cluster.run(rng.uniform(0.02, 0.13))
        cluster.inject(*fault, for_s=rng.choice((0.01, 0.3)))
        cluster.run(3)
        if not isinstance(group.result, Group):
            assert isinstance(group.result, GroupFailed) and held_qubits(cluster) == 0
            failures += 1
        assert held_qubits(cluster) <= 2 * 3 * 8
        cluster.run(8)
        checked(cluster, Doubt)
    assert failures


def test_the_check_notices_a_stale_group_and_a_wrong_round():
    cluster, peers = star(2, seed=11)
    run_group(cluster, peers, replace(group_terms(2, 400), hold_ms=500))
    checked(cluster, Doubt)
    (group,) = cluster.app("h").groups
    group.good_until += 2 * MS
    group.result = replace(group.result, round=5)
    assert {failure.kind for failure in groups_are_true(cluster)} == {"stale_group", "wrong_round"}


def test_every_timetable_has_valid_rounds_that_fit_a_life_and_do_not_overlap():
    rng = Random(12)
    for _ in range(3000):
        life_ms, deadline_ms = 10 ** rng.uniform(0, 4.5), 6 * 10 ** rng.uniform(0, 4)
        free_ms = 0
        for leg in rounds.timetable(group_terms(2, deadline_ms), life_ms, rng.randint(1, 64)):
            assert leg.objection is rounds.on_a_free_link(leg).objection is None
            assert free_ms <= leg.start_ms and leg.deadline_ms <= deadline_ms
            free_ms = leg.deadline_ms - leg.verdict_margin_ns / MS
            assert 0 < free_ms - leg.start_ms <= life_ms + 0.01


@pytest.mark.parametrize("deadline_ms", [6, 6.5, 7, 12])
def test_the_shortest_rounds_are_valid(deadline_ms):
    for life_ms, links in itertools.product((1, 1.04, 1.4, 2.5), (1, 2, 64)):
        table = rounds.timetable(group_terms(1, deadline_ms), life_ms, links)
        assert all(leg.objection is None and leg.deadline_ms <= deadline_ms for leg in table)


def test_rounds_that_one_order_may_hold_up_are_not_taken_as_independent():
    assert rounds.chance_of([0.5, 0.5], if_free=0.5) == 0.75
    assert rounds.chance_of([0.5, 0.5], if_free=1) == 0.5
