"""A void is marked in doubt unless the other application is known to lack the pairs."""

import msgspec
import pytest
from msgspec.structs import replace

from entlink.client import events
from entlink.client.session import Session
from entlink.client.unrecorded import Unrecorded
from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.search.sweep import run_seed
from entlink.model.orders import Terms
from entlink.node.connection import MAX_AWAITED_LINKS
from entlink.node.service import losses
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS, acknowledged, restart
from tests.support.raw_client import RawClient
from tests.support.virtual import ONE_PAIR, audited, delivered, key, link, recorded, run_to_end
from tests.virtual.test_last_words import die_for_good, failed_unread, other, voided
from tests.virtual.test_settling_removed_links import remove

SETS = Terms.standing(2, 0.8, 100, 30, hold_ms=5)


@pytest.fixture
def cluster():
    return Cluster([link()], seed=1, retention_s=30)


def doubts(cluster, node, order):
    """Whether each void that the application was told of is in doubt."""
    return {void.in_doubt for void in recorded(cluster, records.Void, node, order)}


@ENDS
@pytest.mark.parametrize("late", "ab")
def test_a_pair_that_the_only_client_missed_is_surely_void(cluster, requester, receiver, late):
    order = acknowledged(cluster, requester, receiver, Terms("keep", 40, 0.9, 3000))
    cluster.inject("pause_app", late, for_s=1)
    cluster.run(5)
    assert doubts(cluster, other(late), order) == {False}
    status = cluster.operator(other(late)).ask(wire.LookUp, order=order.name)
    assert status.void and not status.void_in_doubt
    audited(cluster)


def test_so_are_sets_that_were_made_while_its_node_was_down(cluster):
    order = acknowledged(cluster, "a", "b", SETS)
    cluster.run(1)
    cluster.inject("kill", "b", for_s=0.5)
    run_to_end(cluster, order)
    assert doubts(cluster, "a", order) == {False}


@ENDS
@pytest.mark.parametrize("sleeper", "ab")
@pytest.mark.parametrize("ordered", [key(400, 3000), Terms("keep", 4, 0.9, 1000)])
@pytest.mark.parametrize("restarts", ["", "*"])
def test_pairs_that_were_sent_and_never_acknowledged_are_in_doubt(
    cluster, requester, receiver, sleeper, ordered, restarts
):
    order = failed_unread(cluster, requester, receiver, sleeper, ordered, 10_000)
    die_for_good(cluster, sleeper)
    if restarts:
        cluster.inject("kill", restarts, for_s=0.1)
    cluster.run(200)
    assert doubts(cluster, other(sleeper), order) == {True}
    cluster.finish()
    assert cluster.audit().violations == []


def test_a_json_client_and_a_look_up_are_told_which_runs_are_in_doubt(cluster):
    order = failed_unread(cluster, "a", "b", "b", key(400, 3000), 10_000)
    die_for_good(cluster, "b")
    reader = RawClient(cluster, "a", "app")
    cluster.app("a").kill()
    cluster.run(4)
    reader.send("resume", order=order.name, peer="b", through=400, claim=1, take_over=True)
    cluster.run(40)
    told = [void for void in reader.of_type("void") if void["lost"]]
    assert told and all(void["in_doubt"] == void["lost"] for void in told)
    assert set(told[0]["lost"][0]) == {"position", "count", "first_pair", "last_pair"}
    status = cluster.operator("a").ask(wire.LookUp, order=order.name)
    assert status.void == status.void_in_doubt != ()


def test_sets_that_a_removed_node_missed_are_void(cluster):
    sets = Terms("keep", 2, 0.8, 60_000, together=True, hold_ms=5, period_ms=100, periods=500)
    order = acknowledged(cluster, "a", "b", sets)
    cluster.run(1)
    cluster.inject("kill", "a", for_s=2)
    cluster.run(1)
    remove(cluster, with_peer=1)
    cluster.run(200)
    here, there = ({pair for pair, *_ in delivered(cluster, node, order)} for node in "ba")
    runs = recorded(cluster, records.Void, "b", order)
    assert here - there and doubts(cluster, "b", order) == {True}
    assert all(any(r.first_pair <= pair <= r.last_pair for r in runs) for pair in here - there)


def test_so_are_those_of_a_node_that_leaves_while_it_waits_for_its_client(cluster):
    order = failed_unread(cluster, "a", "b", "b", key(400, 3000), 10_000)
    cluster.run(60)
    assert doubts(cluster, "a", order) == set()
    remove(cluster, with_peer=1)
    cluster.run(60)
    assert doubts(cluster, "a", order) == {True} == voided(cluster, "a", order)


@pytest.mark.parametrize("ordered", [key(4000), Terms.standing(2, 0.8, 100, 100, hold_ms=5)])
def test_a_successor_s_word_is_no_proof_for_pairs_that_its_predecessor_had(cluster, ordered):
    order, app = acknowledged(cluster, "a", "b", ordered), cluster.app("b")
    app.habits = Habits(resumes=False)
    cluster.run(0.1)
    app.session.data_to_send = bytes  # Its acknowledgements no longer get out.
    had = len(delivered(cluster, "b", order))
    cluster.run_until(lambda: len(delivered(cluster, "b", order)) > had)
    cluster.inject("kill_app", "b", for_s=0.1)
    restart(cluster, {"b": None})
    run_to_end(cluster, order)
    assert doubts(cluster, "a", order) == {True}
    assert recorded(cluster, records.Lost, "b", order)[0].in_doubt


def test_unsaved_pairs_are_void_after_a_removal_and_one_lost_disk(cluster):
    order = failed_unread(cluster, "a", "b", "b", key(400, 3000), 10_000)
    die_for_good(cluster, "b")
    remove(cluster)
    cluster.run(1)
    restart(cluster, {"b": None})
    cluster.run(200)
    assert voided(cluster, "a", order) == {True}


def test_a_client_that_is_cut_off_past_the_retention_time_leaves_its_pairs_in_doubt():
    cluster = Cluster([link()], seed=1, retention_s=10)
    order = acknowledged(cluster, "a", "b", key(400, 3000))
    cluster.inject("pause_app", "b", for_s=100)
    cluster.run(5)
    cluster.inject("disconnect", "b", for_s=0.001)
    cluster.run(100)
    assert doubts(cluster, "a", order) == {True}
    audited(cluster)


def closed_unheard(cluster, node, *, hands_in):
    """The application saves what it has while its node is dead, and closes. Returns its reports."""
    app = cluster.app(node)
    app.habits = Habits(resumes=False, hands_in=hands_in)
    app.accept_orders(accepting=False)
    cluster.inject("kill", node, for_s=2)
    cluster.run(0.5)
    cluster.inject("kill_app", node, for_s=4, value=1)
    cluster.run(1)
    return app.notebook.unrecorded


def with_slow_saver(cluster, requester, receiver, saver):
    """Returns a failed key order of which that application has every pair, and has saved none."""
    player, unsaved = cluster.app(saver).player, []
    save, player._save = player._save, lambda *block: unsaved.append(block)
    order = acknowledged(cluster, requester, receiver, key(400, 3000))
    cluster.run(5)
    cluster.at(cluster.now_s + 0.2, cluster.app(saver).post, save, *unsaved[-1])
    return order


@ENDS
@pytest.mark.parametrize("hands_in", [True, False])
def test_pairs_that_were_saved_unheard_are_not_void_once_that_is_handed_in(
    cluster, requester, receiver, hands_in
):
    order = with_slow_saver(cluster, requester, receiver, requester)
    (report,) = closed_unheard(cluster, requester, hands_in=hands_in)
    assert (report.order, report.ack.through) == (order.name, 400)
    cluster.run(200)
    assert doubts(cluster, receiver, order) == (set() if hands_in else {True})
    cluster.finish()
    assert cluster.audit().violations == []


@ENDS
def test_a_cancel_can_be_handed_in(cluster, requester, receiver):
    order = acknowledged(cluster, requester, receiver, key(100_000, 1_000_000))
    (report,) = closed_unheard(cluster, requester, hands_in=True)
    assert report.cancel
    cluster.run(80)
    assert [told.reason for told in recorded(cluster, records.Outcome, receiver, order)] == [
        "cancelled"
    ]


def test_a_cancel_that_is_handed_in_spares_a_later_order_of_that_name(cluster):
    order, app = acknowledged(cluster, "a", "b", key(1000)), cluster.app("a")
    answer = app.ask(wire.Cancel, order=order.name, peer="b", opened=order.opened - 1)
    assert isinstance(answer, wire.Ok) and run_to_end(cluster, order) == ["fulfilled"]


@ENDS
@pytest.mark.parametrize(("hands_in", "state"), [(True, "fulfilled"), (False, "unconfirmed")])
def test_a_verdict_can_be_handed_in(cluster, requester, receiver, hands_in, state):
    order = cluster.app(requester).order(receiver, ONE_PAIR)
    cluster.run_until(lambda: order.outcome)
    (report,) = closed_unheard(cluster, requester, hands_in=hands_in)
    assert report.verdict.outcome == "fulfilled"
    cluster.run(80)
    assert [told.state for told in recorded(cluster, records.Outcome, receiver, order)] == [state]


def test_a_node_that_has_yet_to_catch_up_does_not_pass_for_having_recorded_anything(cluster):
    order = failed_unread(cluster, "a", "b", "b", key(400, 3000), 6)
    cluster.run_until(lambda: delivered(cluster, "b", order))
    cluster.inject("pause", "a", for_s=5)
    restart(cluster, {"b": None})
    app, seen = cluster.app("b"), cluster.app("b").watch()
    cluster.run_until(lambda: events.Connected in map(type, seen))
    app.post(lambda: app.player.close(detach=False))
    cluster.run(0.5)
    assert app.session.settled
    assert [report.ack.through for report in app.session.unrecorded(app.now())] == [400]


def test_nor_does_one_that_dropped_an_acknowledgement_before_it_caught_up(cluster):
    order = failed_unread(cluster, "a", "b", "b", key(400, 3000), 10_000)
    die_for_good(cluster, "b")
    cluster.inject("pause", "a", for_s=2)
    restart(cluster, {"b": None})
    cluster.run(1)
    later = RawClient(cluster, "b", "app")
    for ref, behind in (1, {"behind": ["a"]}), (2, {}):
        later.send("ack", order=order.name, through=400, opened=order.opened)
        cluster.run(3)
        assert later.answer_to(later.line("sync", ref=ref)) == {"type": "ok", "ref": ref, **behind}
    assert cluster.operator("b").ask(wire.LookUp, order=order.name).acknowledged[1] == 400


def test_the_audit_finds_a_void_that_should_be_in_doubt(cluster, monkeypatch):
    monkeypatch.setattr(losses, "in_doubt", lambda *_: ())
    with_slow_saver(cluster, "a", "b", "a")
    closed_unheard(cluster, "a", hands_in=False)
    cluster.run(200)
    cluster.finish()
    assert [str(violation.kind) for violation in cluster.audit().violations] == ["false_void"]


def test_the_search_finds_a_hand_in_that_has_no_effect(monkeypatch):
    monkeypatch.setattr(Session, "hand_in", lambda *_: None)
    failures = (each for seed in range(1000) for each in run_seed(seed, "closing").failures)
    assert any(failure.kind == "handed_in_pair_voided" for failure in failures)


def test_each_client_that_hands_in_a_verdict_hears_that_it_is_recorded(cluster):
    order = cluster.app("a").order("b", ONE_PAIR)
    cluster.run_until(lambda: order.outcome)
    (report,) = closed_unheard(cluster, "a", hands_in=False)
    cluster.run(2)
    cluster.inject("pause", "b", for_s=1)
    later = [RawClient(cluster, "a", "app", client) for client in ("one", "other")]
    for client in later:
        client.write(msgspec.json.encode(replace(report.verdict, now=cluster.loop.now)) + b"\n")
    cluster.run(3)
    assert [len(client.of_type("recorded")) for client in later] == [1, 1]


@pytest.mark.parametrize("kind", ["ack", "cancel", "verdict"])
def test_a_node_whose_file_lacks_the_link_does_not_pass_for_having_recorded_a_report(cluster, kind):
    name, app = "a/app/1", cluster.app("a")
    lines = {
        "ack": wire.Ack(name, 400, opened=7, now=0),
        "cancel": wire.Cancel(name, peer="c", opened=7, ref=0, now=0),
        "verdict": wire.Verdict(name, "c", "fulfilled", opened=7, client="gone", now=0),
    }
    reports = [Unrecorded(name, "c", "a/app", **{kind: lines[kind]})]
    app.post(lambda: app.session.hand_in(reports, app.now()))
    cluster.run(1)
    assert app.session.still_unrecorded(reports) == reports


def test_one_connection_can_wait_for_only_so_many_links(cluster):
    client = RawClient(cluster, "a", "app")
    for number in range(MAX_AWAITED_LINKS + 1):
        assert not client.closed
        client.send("ack", order="a/app/1", through=1, peer=f"n{number}")
        cluster.run(0.01)
    assert client.closed and client.of_type("error")[0]["code"] == "busy"
