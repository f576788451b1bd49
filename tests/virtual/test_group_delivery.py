"""A group's sets are delivered only where a call returns them, and only while they exist."""

import pytest
from msgspec.structs import replace

from entlink.client.errors import GroupFailed
from entlink.client.groups import handing, rounds
from entlink.client.groups.handing import Group
from entlink.client.leg import Leg
from entlink.lab.audit import records
from entlink.lab.audit.report import Doubt
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits, QuirkyPlayer
from entlink.lab.virtual.search.draw import DRAWS
from entlink.lab.virtual.search.group_checks import groups_are_true
from entlink.lab.virtual.search.trial import run_case
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.time import MS, US
from entlink.node.service import choices, readers
from entlink.node.service.waits import DiskWaits
from entlink.wire import client_messages as wire
from tests.support.defects import wrap
from tests.support.groups import group_terms, run_groups, star, successes
from tests.support.virtual import audited, link, recorded

LONG = replace(group_terms(12, 8000), min_fidelity=0.8, hold_ms=50)


def waiting_group(reads_legs=0, fast="a", **timing):
    """The fast link's set has waited past its first T, and the slow link needs two seconds more."""
    slow = link("h", "s", emitters=1, success_prob=4e-5, decay_ms=60_000)
    links = [link(*sorted((fast, "h")), decay_ms=60_000), slow]
    cluster = Cluster(links, seed=1, timing=Timing(**timing))
    cluster.app(fast).habits = Habits(reads_legs=reads_legs)
    group = cluster.app("h").group([fast, "s"], LONG)
    cluster.run(0.4)
    assert group.gathering.legs[0].waiting_set and not recorded(cluster, records.Stored, "h")
    return cluster, group


def result_of(cluster, group):
    cluster.run_until(lambda: group.result is not None)
    cluster.run(0.1)
    audited(cluster, Doubt)
    assert list(groups_are_true(cluster)) == []
    return group.result


@pytest.mark.parametrize("reads_legs", [0, 1])
@pytest.mark.parametrize("timing", [{}, {"workers": 2}, {"steady_clients": False}], ids=str)
def test_a_set_can_wait_for_seconds_and_through_new_sessions(reads_legs, timing):
    cluster, group = waiting_group(reads_legs, **timing)
    for fault in ("rekey", "a"), ("disconnect", "a"), ("disconnect", "h"), ("kill_station", "a:h"):
        cluster.inject(*fault, for_s=0.01)
        cluster.run(0.2)
    assert isinstance(result_of(cluster, group), Group)
    assert len(cluster.app("a").notebook.received) == 1 - reads_legs


@pytest.mark.parametrize("reads_legs", [0, 1])
@pytest.mark.parametrize(
    "fault",
    [("kill", "a"), ("kill", "h"), ("power_cut_station", "a:h"), ("move_station", "a:h")],
    ids=" ".join,
)
def test_a_set_that_was_reset_while_it_waited_is_never_returned(fault, reads_legs):
    cluster, group = waiting_group(reads_legs)
    cluster.inject(*fault, for_s=0.1)
    assert isinstance(result_of(cluster, group), GroupFailed)
    assert not cluster.app("a").notebook.received


@pytest.mark.parametrize("value", [0, 1], ids=["is killed", "closes"])
def test_a_group_fails_if_a_receiver_goes_while_its_set_waits(value):
    cluster, group = waiting_group()
    cluster.inject("kill_app", "a/app", for_s=0.1, value=value)
    assert result_of(cluster, group).reason == "handover_missed"


@pytest.mark.parametrize("reads_legs", [0, 1])
@pytest.mark.parametrize(("fast", "node"), ["aa", "ah", "zz", "zh"])
def test_a_leg_that_is_cancelled_while_its_set_waits_fails_at_once(fast, node, reads_legs):
    cluster, group = waiting_group(reads_legs, fast)
    answers, leg = [], group.gathering.legs[0]
    operator = cluster.operator(node)
    operator.post(operator.player.cancel_by_name, leg.name, answers.append)
    cluster.run_until(lambda: answers, within_s=0.1)
    assert isinstance(answers[0], wire.Ok) and str(leg.outcome) == "failed: cancelled"
    assert isinstance(result_of(cluster, group), GroupFailed)


@pytest.mark.parametrize("habits", [Habits(), Habits(brink=0.3), Habits(dawdle=1, dawdle_ns=10**7)])
def test_receivers_get_no_decayed_set_however_late_they_call(habits):
    cluster, peers = star(3, seed=2)
    cluster.app(peers[0]).habits = habits
    results = run_groups(cluster, peers, group_terms(8, 600), 8, pause_s=0.05)
    audited(cluster)
    assert list(groups_are_true(cluster)) == [] and successes(results) > 10


def test_a_round_counts_although_a_receivers_word_overtook_the_hubs_herald():
    cluster, peers = star(2, seed=3, timing=Timing(datagram=Span(50 * US, 2 * MS)))
    for peer in peers:
        cluster.app(peer).habits = Habits(reads_legs=1)
    results = run_groups(cluster, peers, group_terms(1, 300), 12, pause_s=0.05)
    reasons = [outcome.reason for outcome in recorded(cluster, records.Outcome, "h")]
    assert successes(results) > 100 and reasons.count("handover_missed") <= 2


def test_only_the_holder_can_choose_a_round():
    cluster, group = waiting_group()
    for node, peer in ("h", "a"), ("a", "h"):
        for process in cluster.operator(node), cluster.app("a"):
            choice = wire.Choose(group.gathering.legs[0].name, peer, now=process.now())
            process.post(process.session.outbox.send, choice)
    cluster.run(0.1)
    assert not cluster.app("a").notebook.received


@pytest.mark.parametrize("workers", [1, 2])
def test_a_holder_that_takes_its_set_at_once_has_chosen_the_round(workers, monkeypatch):
    monkeypatch.setattr("entlink.lab.virtual.player._awaits_its_round", lambda _: False)
    monkeypatch.setattr("entlink.lab.virtual.player._is_for_a_group", lambda o: not o.is_requester)
    cluster, peers = star(2, seed=1, timing=Timing(workers=workers))
    hub, terms = cluster.app("h"), group_terms(1, 500, fresh=True, start_ms=20, round=0)
    terms = replace(terms, min_fidelity=0.3, hold_ms=500)
    legs = [hub.order(peer, terms, id=f"g.{peer}") for peer in peers]
    cluster.run(0.2)
    assert all(hub.session.known_order(leg.name).is_complete for leg in legs)
    assert all(cluster.app(peer).notebook.received for peer in peers)


def test_a_receiver_that_two_groups_need_gets_no_set_before_its_turn():
    cluster, peers = star(2, seed=1)
    cluster.inject("pause_app", f"{peers[0]}/app", for_s=0.5)
    groups = [
        cluster.app("h").group(peers, replace(group_terms(1, 400), min_fidelity=0.3)) for _ in "12"
    ]
    cluster.run(1)
    assert [type(group.result) for group in groups] == [GroupFailed] * 2
    assert not cluster.app(peers[1]).notebook.received
    assert {group.gathering.legs[1].outcome.reason for group in groups} == {"unmatched"}
    groups = [cluster.app("h").group(peers, group.terms) for group in groups]
    cluster.run(1)
    assert successes(group.result for group in groups) == 2
    audited(cluster)


def test_a_receiver_that_takes_no_turns_gets_its_sets_at_once(monkeypatch):
    wrap(monkeypatch, handing, "next_chosen", lambda call, inbox: call(inbox, takes_turns=False))
    cluster, peers = star(2, seed=1)
    cluster.inject("pause_app", f"{peers[0]}/app", for_s=0.5)
    for _ in "12":
        cluster.app("h").group(peers, replace(group_terms(1, 400), min_fidelity=0.3))
    cluster.run(1)
    assert len(cluster.app(peers[1]).notebook.received) == 2
    audited(cluster)


def test_the_turns_of_many_far_receivers_fit_in_the_hand_over():
    cluster, peers = star(8, seed=1, timing=Timing(stream=Span(7 * MS, 8 * MS)))
    terms = replace(group_terms(1, 800), min_fidelity=0.3)
    groups = [cluster.app("h").group(peers, terms) for _ in "12"]
    cluster.run(1.5)
    assert successes(group.result for group in groups) == 2
    audited(cluster)


def test_the_audit_finds_a_groups_hold_cut_short_although_its_legs_had_theirs(monkeypatch):
    wrap(monkeypatch, rounds, "_leg", lambda original, *args: replace(original(*args), hold_ms=90))
    cluster, peers = star(2, seed=1)
    cluster.app("h").group(peers, replace(group_terms(1, 200), hold_ms=1000))
    cluster.run(2)
    cluster.finish()
    assert {each.kind for each in cluster.audit().violations} == {"reset_within_hold"}


def acknowledged_on_arrival(patch):
    def announce(original, leg, now):
        original(leg, now)
        if leg.waiting_set and not leg.is_requester:
            leg.take(now)

    wrap(patch, Leg, "_announce_pairs", announce)


def returned_by_a_later_call(patch):
    kept = {}

    def hand_over(original, session, *args):
        earlier, kept[session] = kept.get(session), original(session, *args)
        return earlier and replace(earlier, round=args[0][0].terms.round)

    wrap(patch, handing, "hand_over", hand_over)


def resets_go_unheard(patch):
    def choose(original, leg, now, **how):
        original(leg, now, **how)
        leg.receive(replace(leg.waiting_set, chosen=True, deliver_by=leg.fail_at), now)

    def take_at_once(original, player, event):
        player.habits = replace(player.habits, reads_legs=1)
        original(player, event)

    for module in readers, choices:
        patch.setattr(module, "is_called_off", lambda *_: False)
    wrap(patch, QuirkyPlayer, "handle", take_at_once)
    wrap(patch, Leg, "choose", choose)


def cancels_go_unheard(patch):
    def add(original, waits, order, connection, is_done, *more):
        original(waits, order, connection, lambda o: o.record.ended or is_done(o), *more)

    resets_go_unheard(patch)
    wrap(patch, DiskWaits, "add", add)


@pytest.mark.parametrize(
    ("defect", "kind"),
    [
        (acknowledged_on_arrival, "false_fulfilment"),
        (returned_by_a_later_call, "below_minimum"),
        (resets_go_unheard, "below_claimed_bound"),
        (cancels_go_unheard, "cancelled_leg_fulfilled"),
    ],
)
def test_the_search_finds_each_way_of_delivering_too_soon(defect, kind, monkeypatch):
    defect(monkeypatch)
    trials = (run_case(DRAWS["groups"](seed)) for seed in range(400))
    assert any(failure.kind == kind for trial in trials for failure in trial.failures)
