"""A host is lost, and its parts serve elsewhere with no operator."""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from entlink import Client
from entlink.runtime import linux
from entlink.runtime.config import publishing
from entlink.runtime.config.board import Board, Version
from entlink.runtime.config.etcd import EtcdDown
from entlink.runtime.faults import UNREACHABLE, Fault
from entlink.runtime.parts import locks
from entlink.runtime.takeover import returns, rules
from tests.support.cluster import CHAIN, FAST, PATIENCE_S, eventually
from tests.support.commands import await_link, await_ready, command
from tests.support.hosts import as_0_5_0_left_it, leave_mark
from tests.support.sites import AN_HOUR, SPARE, A, B, C
from tests.support.traffic import KEY_CHAIN, KEY_PAIRS, key_order

TRIANGLE = CHAIN | {("a", "c"): FAST}


def finished_order(site, node, peer):
    await_ready(site.first, node, peer)
    with (
        Client(site.first.credential(node, "alice"), timeout_s=PATIENCE_S) as alice,
        Client(site.first.credential(peer, "bob"), timeout_s=PATIENCE_S) as bob,
    ):
        bob.accept("*/alice")
        order = alice.create_measure(peer, "bob", pairs=5, min_fidelity=0.9, deadline_ms=60_000)
        with ThreadPoolExecutor() as pool:
            assert all(pool.map(list, (order, bob.receive(timeout_s=PATIENCE_S))))
    eventually(lambda: state_of(site, node, order.name) == "fulfilled")
    return order.name


def state_of(site, node, order):
    with Client(site.first.credential(node, "operator"), timeout_s=PATIENCE_S) as client:
        return client.look_up(order).state


def waits(site, node):
    return (report := site.report(node)) and any(end.awaits_operator for end in report.links)


@pytest.mark.parametrize("host", [A, B])
def test_a_key_order_outlives_the_host_of_either_end(make_site, host):
    site = make_site(KEY_CHAIN)
    earlier, parts = finished_order(site, "a", "b"), site.latest.parts_on(host)
    with key_order(site.first, KEY_PAIRS, restarts=True) as key:
        key.await_progress()
        site.lose(host)
    assert site.latest.parts_on(SPARE) == parts
    assert [state_of(site, node, earlier) for node in "ab"] == ["fulfilled"] * 2


def test_a_removal_that_only_the_lost_host_had_marked_holds_after_a_take_over(make_site):
    site = make_site()
    site.running.pop(B).close()
    as_0_5_0_left_it(site.first, {"generation": 5})
    site.export(B, SPARE)
    leave_mark(site.layout(B), "alice.4")
    site.start(B)
    site.await_reports(lambda report: report.removal_marks)
    await_link(site.first, "a", "b")
    site.lapse(B, what="resting")
    site.lose(B)
    assert site.report("b").first_generations == {"alice": 4}


def test_a_lease_lapses_by_itself(make_site):
    site = make_site(lease_s=2)
    site.kill(B)
    eventually(lambda: B not in site.board.notices().leased)


def test_a_host_that_most_others_cannot_reach_loses_its_parts_in_spite_of_its_lease(make_site):
    def cut_off_from(*hosts):
        for host in hosts:
            site.running[host].set_faults([Fault(0, UNREACHABLE, C, AN_HOUR)], linux.now_ns())

    site = make_site(lease_s=10)
    await_link(site.first, "b", "c")
    cut_off_from(SPARE, B)
    eventually(lambda: all(site.board.notices().reports[at].silent == [C] for at in (SPARE, B)))
    assert rules.obstacles(site.latest, site.board.notices()) == {}
    cut_off_from(A)
    eventually(lambda: site.latest.nodes["c"].host == SPARE)
    eventually(lambda: not site.running[C].pids())  # Until then, its copy may seem to serve.
    await_link(site.first, "b", "c")


def test_a_paused_host_wakes_up_as_the_standby(make_site):
    site = make_site(KEY_CHAIN)
    with key_order(site.first, KEY_PAIRS, restarts=True) as key:
        key.await_progress()
        site.running[A].signal_host(signal.SIGSTOP)
        site.await_take_over(A)
    site.running[A].signal_host(signal.SIGCONT)
    eventually(lambda: not site.running[A].pids())
    eventually(lambda: A in site.board.notices().leased)
    await_link(site.first, "a", "b")
    assert site.latest.nodes["a"].hosts == [SPARE, A, C]


def test_without_a_spare_the_other_hosts_take_the_parts(make_site):
    site = make_site(spares=())
    site.lose(A)
    assert site.latest.nodes["a"].host == C
    await_link(site.first, "a", "b")


@pytest.mark.parametrize("spares", [(SPARE,), ()])
def test_a_key_order_outlives_a_host_that_is_lost_with_its_first_standby(make_site, spares):
    links = KEY_CHAIN | {("c", "d"): FAST, ("d", "e"): FAST}
    site = make_site(links, hosts=(A, B, C, "127.0.1.5", "127.0.1.6"), spares=spares)
    earlier, first = finished_order(site, "a", "b"), site.latest.nodes["a"].standby
    assert first != site.latest.nodes["b"].host
    with key_order(site.first, KEY_PAIRS, restarts=True) as key:
        key.await_progress()
        site.lose(A, first)
    assert [state_of(site, node, earlier) for node in "ab"] == ["fulfilled"] * 2


def test_programs_run_on_the_processor_that_was_taken_over(site, capsys):
    site.lose(A)
    assert site.latest.processors["processor.0"].host == SPARE
    eventually(lambda: '"processor.0":"up"' in site.said(capsys, "status", "--json"))


def test_a_planned_move_back_loses_no_pair(make_site, capsys):
    site = make_site()
    site.lose(B)
    site.start(B)
    await_link(site.first, "a", "b")
    await_link(site.first, "b", "c")
    site.await_reports(lambda report: report.revision.number == site.latest.revision.number)
    with key_order(site.first, KEY_PAIRS) as key:
        key.may_end.set()
        key.await_progress()
        assert "b moves from" in site.said(capsys, "move", "--from", SPARE, status=0)
    assert site.latest.nodes["b"].hosts == [B, SPARE, A]


def test_a_node_moves_to_a_third_host_once_that_stands_by_for_it(site, capsys):
    move = "move", "b", "--to", (new := "127.0.1.5")
    with key_order(site.first, KEY_PAIRS) as key:
        key.may_end.set()
        assert "is now the standby" in site.said(capsys, *move, status=2)
        assert f"First export to {new}" in site.said(capsys, *move, status=2)
        site.export(new)
        site.start(new)
        eventually(lambda: new in site.board.notices().leased)
        assert "b cannot be drained" in site.said(capsys, *move, status=2)
    site.export(B)
    eventually(lambda: site.report("b"))
    site.said(capsys, *move, status=0)
    assert site.latest.nodes["b"].hosts == [new, B, A] and site.latest.incarnations == {"b": 1}


def test_a_host_that_is_gone_for_good_leaves_the_network(site, capsys):
    site.lose(B)
    site.said(capsys, "takeover", "setup", "--capacity", 7, status=0)
    assert site.latest.nodes["b"].standby == B
    site.said(capsys, "takeover", "setup", "--standby", "", status=0)
    assert {host: at.capacity for host, at in site.latest.hosts.items()} == {A: 7, C: 7, SPARE: 7}
    assert all(part.standby for part in site.latest.parts.values())


def test_a_link_serves_on_once_its_node_has_lost_its_way_back(site):
    site.lose(A)
    await_link(site.first, "a", "b")
    assert command(site.first, "takeover", "setup", "--standby", "") == 0
    site.export(B, C, SPARE)
    site.await_reports(lambda report: report.revision.number == 3 and not report.lacks)
    for host in (SPARE, B):
        assert command(site.layout(host), "reload") == 0
    await_link(site.first, "a", "b")


def test_a_network_with_one_standby_gets_a_second_and_needs_it(make_site, capsys):
    site = make_site(standbys=1)
    assert "Hand out" in site.said(capsys, "takeover", "setup", "--survive", 2, status=0)
    site.export(*site.running)
    site.await_reports(lambda report: report.revision.number == 2 and not report.lacks)
    assert site.latest.nodes["a"].hosts == [A, SPARE, C]
    site.lose(A, SPARE)
    await_link(site.first, "a", "b")


def test_a_further_standby_locks_out_no_credential(make_site, tmp_path):
    site = make_site(standbys=1)
    await_link(site.first, "a", "b")
    former = shutil.copy(rewritten := site.first.credential("a", "alice"), tmp_path)

    def assert_both_connect():
        for credential in former, rewritten:
            with Client(credential, timeout_s=PATIENCE_S) as alice:
                assert alice.links()

    assert command(site.first, "takeover", "setup", "--survive", 2) == 0
    assert_both_connect()
    site.export(*site.running)
    site.await_reports(lambda report: not (report.lacks or report.lagging))
    assert_both_connect()
    assert command(site.first, "move", "a", "--to", site.latest.nodes["a"].standbys[-1]) == 0
    await_link(site.first, "a", "b")


def test_a_node_moves_to_its_second_standby_with_no_export(site):
    await_link(site.first, "a", "b")
    assert command(site.first, "move", "a", "--to", C) == 0
    assert site.latest.nodes["a"].hosts == [C, A, SPARE]
    await_link(site.first, "a", "b")


def test_a_clean_stop_suspends_the_take_over(site, capsys):
    site.running.pop(B).close()
    assert rules.obstacles(site.latest, site.board.notices()) == {}
    site.lapse(B, what="resting")
    site.await_take_over(B)
    await_link(site.first, "a", "b")


def test_a_slow_boot_after_a_power_cut_moves_nothing(site, capsys):
    site.kill(A, B, C, SPARE)
    site.lapse(A, B, C, SPARE)
    site.start(A, C, SPARE)
    site.await_reports(lambda report: report.missing == [B])
    eventually(lambda: "as no neighbour runs with" in site.said(capsys, "status"))
    site.start(B)
    await_link(site.first, "a", "b")
    assert site.latest.incarnations == {}


def test_a_stopped_node_stays_stopped_on_its_standby(site):
    assert command(site.layout(C), "stop", "c") == 0
    eventually(lambda: site.board.notices().reports[C].holds)
    site.lose(C)
    eventually(site.layout(SPARE).hold("c", "stopped").exists)
    assert not locks.is_running(site.layout(SPARE), "c")
    site.await_reports(lambda report: report.revision.number == site.latest.revision.number)
    assert command(site.layout(SPARE), "start", "c") == 0
    await_link(site.first, "b", "c")


def test_a_node_that_was_started_on_its_standby_still_runs_when_it_moves_back(site):
    assert command(site.layout(C), "stop", "c") == 0
    eventually(lambda: site.board.notices().reports[C].holds)
    site.lose(C)
    site.start(C)
    site.await_reports(lambda report: report.revision.number == site.latest.revision.number)
    assert command(site.layout(SPARE), "start", "c") == 0
    await_link(site.first, "b", "c")
    assert command(site.first, "move", "--from", SPARE) == 0
    assert not site.layout(C).holds()
    await_link(site.first, "b", "c")


def test_a_return_does_not_await_the_orders_of_a_link_that_waits(make_site):
    """The standby has unsaved outcomes from the node's earlier stay there."""
    site = make_site(TRIANGLE)
    assert command(site.first, "move", "a", "--to", SPARE) == 0
    for peer in "bc":
        await_link(site.first, "a", peer)
    with (
        Client(site.first.credential("a", "bob"), timeout_s=PATIENCE_S) as bob,
        Client(site.first.credential("b", "alice"), timeout_s=PATIENCE_S) as alice,
    ):
        alice.accept("*/bob")
        next(bob.create_measure("b", "alice", pairs=5, min_fidelity=0.9, deadline_ms=1e6))
        bob.close(detach=True)
    assert command(site.first, "move", "a", "--to", A, "--now") == 0
    for peer in "bc":
        await_link(site.first, "a", peer)
    site.lose(A, B)
    await_link(site.first, "a", "c")
    with Client(site.first.credential("a", "operator"), timeout_s=PATIENCE_S) as operator:
        operator.drain(pause=True)
        eventually(lambda: operator.inspect().links[0].unsaved_outcomes)
        eventually(lambda: returns.has_nothing_to_lose(operator.inspect()))


def test_neighbours_that_were_lost_together_return_to_their_disks(make_site, capsys):
    site = make_site(TRIANGLE)
    earlier = finished_order(site, "a", "b")
    site.lose(A, B)
    await_link(site.first, "a", "c")
    eventually(lambda: waits(site, "a"))
    advice = f"if {A} and {B} can come back, wait"
    eventually(lambda: advice in " ".join(site.said(capsys, "status").split()))
    eventually(lambda: advice in site.layout(SPARE).log("a").read_text())
    site.start(A, B)
    eventually(lambda: [site.latest.nodes[node].host for node in "ab"] == [A, B])
    await_link(site.first, "a", "b")
    await_link(site.first, "a", "c")
    assert state_of(site, "b", earlier) == "fulfilled"


def test_a_link_waits_for_its_disk_through_a_second_take_over(make_site):
    site = make_site(TRIANGLE)
    earlier = finished_order(site, "a", "b")
    site.kill(A, B)
    site.start(B)
    site.await_take_over(A)
    eventually(lambda: site.board.notices().reports[SPARE].unserved == {"a": ["a:b"]})
    await_link(site.first, "a", "c")
    site.lapse(site.latest.revision.number, what="cooling")
    site.lose(SPARE)
    await_link(site.first, "a", "c")
    assert site.latest.lost_hosts_of("a:b") == (A,)
    site.start(A)
    eventually(lambda: site.latest.nodes["a"].host == A)
    await_link(site.first, "a", "b")
    assert state_of(site, "a", earlier) == "fulfilled"


def test_a_move_is_given_up_if_a_neighbour_changes_hosts_just_before_it(site, capsys, monkeypatch):
    def publish_too_late(layout, unmoved=None, *moves):
        if unmoved:
            site.lose(B)
        return publish(layout, unmoved, *moves)

    publish = publishing.publish
    monkeypatch.setattr(publishing, "publish", publish_too_late)
    assert "b has just moved" in site.said(capsys, "move", "c", "--now", status=2)
    assert command(site.first, "reload") == 0
    assert site.latest.nodes["c"].hosts == [C, SPARE, A] and not site.report("c").draining
    await_link(site.first, "b", "c")


def test_a_move_that_etcd_fails_to_take_is_not_made_later(site, capsys, monkeypatch):
    def fail(*_):
        raise EtcdDown("etcd is full")

    with monkeypatch.context() as patch:
        patch.setattr(Board, "append", fail)
        assert "etcd is full" in site.said(capsys, "move", "c", "--now", status=2)
    assert command(site.first, "reload") == 0
    assert site.latest.nodes["c"].host == C


def test_a_kept_drain_goes_with_a_planned_move(site):
    assert command(site.layout(C), "drain", "c", "--keep") == 0
    eventually(lambda: site.board.notices().reports[C].holds)
    assert command(site.first, "move", "c") == 0
    eventually(site.layout(SPARE).hold("c", "drained").exists)


def test_a_warden_that_dies_is_replaced(site):
    launcher = locks.holder(site.layout(SPARE), locks.supervisor_name(SPARE))
    _, warden = linux.family_of(launcher)
    os.kill(warden, signal.SIGKILL)
    site.lose(B)
    await_link(site.first, "a", "b")


def test_a_move_succeeds_if_etcd_takes_it_and_refuses_the_repeat(site, monkeypatch, capsys):
    append = Board.append
    monkeypatch.setattr(Board, "append", lambda *args, **how: append(*args, **how) and False)
    assert "b moves from" in site.said(capsys, "move", "b", "--force", "--now")
    assert site.latest.incarnation("b").number == 1


@pytest.mark.parametrize("restarted", ["node", "host"])
@pytest.mark.parametrize("is_in_turn", [False, True])
def test_neighbours_return_to_their_disks_after_a_restart(make_site, restarted, is_in_turn):
    site = make_site(TRIANGLE)
    finished_order(site, "a", "b")
    site.lose(A, B)
    await_link(site.first, "a", "c")
    eventually(lambda: waits(site, "a"))
    if is_in_turn:  # Only the standby's reports then show that the link has not served.
        eventually(lambda: site.board.notices().reports[SPARE].unserved.keys() >= {*"ab"})
        network = site.latest
        after = rules._with_hosts_swapped(network, [])
        after.arrivals = {node: replace(at, unserved={}) for node, at in after.arrivals.items()}
        assert site.board.append(Version.of(after), network.revision)
    if restarted == "node":
        assert command(site.layout(SPARE), "restart", "a") == 0
    else:
        site.running.pop(SPARE).close()
        site.start(SPARE)
    site.start(A, B)
    eventually(lambda: [site.latest.nodes[node].host for node in "ab"] == [A, B])
