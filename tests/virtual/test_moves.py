"""A link never serves in two places, and serves on wherever one end stays and keeps running."""

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.injector import IS_PAUSED, REBOOTS, RUNS_ON
from entlink.lab.virtual.search.sweep import sweep
from entlink.link.history.succession import Succession
from entlink.model.orders import Reason, Terms
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS
from tests.support.virtual import ONE_PAIR, audited, key, link, recorded, run_to_end

either_end = pytest.mark.parametrize("node", "ab")


def without_operator(*links):
    cluster = Cluster(links or [link()], seed=1)
    cluster.moves.on_waiting = None
    return cluster


def move(cluster, *nodes, back=False, kills=False):
    """Every part that is still current gets the new files at once. Returns the former processes."""
    moves, former = cluster.moves, [cluster.nodes[node] for node in nodes]
    for process in former if kills else ():
        process.kill()
    successors = [moves.move(node, back=back) for node in nodes]
    for name in (*cluster.nodes, *cluster.stations):
        moves.reload(name)
    for successor in successors:
        successor.start()
        for client in moves.clients(successor.name):
            moves.redirect(client)
    return former


def end_report(cluster, node, peer):
    return next(each for each in cluster.inspect(node).links if each.peer == peer)


def copy_of_files(cluster, node):
    """Unlike a snapshot, this has the unsynced mark of a clean stop."""
    disk = cluster.nodes[node].disk
    return {name: disk.read(name) for name in disk.names()}


def waits(cluster):
    cluster.run(1)
    ends = end_report(cluster, "a", "b"), end_report(cluster, "b", "a")
    assert ends[0].awaits_operator == ends[1].awaits_operator
    assert {end.state for end in ends} == {"down" if ends[0].awaits_operator else "idle"}
    return ends[0].awaits_operator


def fulfilled(cluster):
    order = cluster.app("a").order("b", ONE_PAIR)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(3)
    return order


def told(cluster, order):
    return {cluster.app(node).ask(wire.LookUp, order=order.name).state for node in "ab"}


@ENDS
@pytest.mark.parametrize("fate", [REBOOTS, IS_PAUSED, RUNS_ON])
def test_a_key_order_outlives_a_move_of_each_part_and_the_move_back(requester, receiver, fate):
    cluster = without_operator()
    order = cluster.app(requester).order(receiver, key(10_000, 120_000))
    moves = ("move", "a"), ("move", "b"), ("move_station", "a:b"), ("move_back", "a")
    for action, target in moves:
        cluster.run(4)
        cluster.inject(action, target, for_s=0.5, value=fate)
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert not any(each.alive for former in cluster.moves.former.values() for each in former)
    audited(cluster, unverified={"pairs_without_truth"})


def test_a_link_waits_when_both_ends_move_and_refuses_orders_until_the_operator_vouches():
    cluster = without_operator()
    move(cluster, "a", "b")
    assert waits(cluster)
    order = cluster.app("a").order("b", ONE_PAIR)
    run_to_end(cluster, order)
    assert order.declined.reason is Reason.LINK_DOWN
    cluster.moves.vouch("a:b")
    assert not waits(cluster)
    fulfilled(cluster)
    assert not cluster.moves.served_twice


@either_end
def test_a_link_waits_if_the_end_that_stays_restarts_first_and_vouching_keeps_its_orders(node):
    cluster = without_operator()
    order = fulfilled(cluster)
    (survivor,) = (process for name, process in cluster.nodes.items() if name != node)
    survivor.kill()
    move(cluster, node)
    survivor.revive()
    assert waits(cluster)
    cluster.moves.vouch("a:b")
    assert not waits(cluster)
    assert told(cluster, order) == {"fulfilled"}


def test_a_link_waits_if_the_second_end_moves_before_the_first_has_caught_up():
    cluster = without_operator()
    cluster.inject("cut", "a:b", for_s=1)
    move(cluster, "a")
    cluster.run(0.5)
    move(cluster, "b")
    cluster.run(1)
    assert waits(cluster)


@either_end
@pytest.mark.parametrize("checkpoints", [False, True])
def test_ends_that_have_met_need_no_operator_though_both_restart_and_one_disk_is_lost(
    node, checkpoints
):
    cluster = without_operator()
    order = fulfilled(cluster)
    for each in "ab":
        move(cluster, each)
        assert not waits(cluster)
    cluster.run(100 * checkpoints)
    for each in "ab":
        cluster.inject("wipe" if each == node else "power_cut", each, for_s=0.1)
    cluster.run(1)
    assert not waits(cluster)
    assert told(cluster, order) == {"fulfilled"}


def test_disks_that_were_left_behind_do_not_revive_an_order_that_has_failed_since():
    cluster = without_operator()
    order = cluster.app("a").order("b", key(2_000, 600_000), id="key")
    cluster.run(1)
    for back in (False, True):
        for name in ("a/app", "b/app") if back else ():
            cluster.applications[name].restart()
        cluster.inject("kill_station", "a:b", for_s=0.1)
        move(cluster, "a", "b", back=back, kills=True)
        cluster.moves.vouch("a:b")
        cluster.run(2)
        assert order.outcome.state == "failed"
    revived = cluster.nodes["a"].node.links.get("a:b").end.book.find(order.name)
    assert revived.record.failure is Reason.HISTORY_LOST
    assert end_report(cluster, "a", "b").open_orders == 0


@either_end
def test_a_replaced_node_that_was_cut_off_stops_soon_after_it_is_heard_again(node):
    cluster = without_operator()
    cluster.inject("cut", "*", for_s=1)
    cluster.inject("device_loss", "a:b", for_s=1, value=1)
    (former,) = move(cluster, node)
    cluster.run(0.9)
    assert former.alive
    cluster.run_until(lambda: not former.alive, within_s=20)
    assert not waits(cluster)


def test_a_replaced_node_resets_no_qubit_of_its_successor():
    cluster = without_operator()
    (former,) = move(cluster, "a", kills=True)
    assert not waits(cluster)
    order = cluster.app("a").order("b", Terms("keep", 4, 0.5, 1000, together=True, hold_ms=5000))
    assert run_to_end(cluster, order) == ["fulfilled"]
    former.revive()
    cluster.run(1)
    assert not former.alive
    assert cluster.stations["a:b"].occupied() == (4, 4)
    assert end_report(cluster, "b", "a").replaced_heard_s < 1


def test_the_qubits_in_a_station_that_moves_are_gone():
    cluster = without_operator()
    order = cluster.app("a").order("b", Terms("keep", 4, 0.5, 1000, together=True, hold_ms=5000))
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert end_report(cluster, "a", "b").held_qubits == 4
    cluster.inject("move_station", "a:b", for_s=0.1, value=RUNS_ON)
    cluster.run(0.5)
    assert [end_report(cluster, *ends).held_qubits for ends in ("ab", "ba")] == [0, 0]


def test_a_moved_station_does_not_count_its_start_as_a_test_of_the_link():
    cluster = without_operator(link(success_prob=1e-6))
    cluster.inject("move_station", "a:b", for_s=0.1)
    move(cluster, "a", "b", kills=True)
    cluster.moves.vouch("a:b")
    cluster.run(1)
    assert end_report(cluster, "a", "b").state == "noisy"


def test_a_removed_link_does_not_wait_and_its_moved_end_learns_its_orders():
    cluster = without_operator()
    order = fulfilled(cluster)
    for node, peer in ("ab", "ba"):
        cluster.nodes[node].unlink(cluster.nodes[peer])
    cluster.run(1)
    cluster.nodes["b"].kill()
    move(cluster, "a")
    cluster.nodes["b"].revive()
    cluster.run(1)
    assert told(cluster, order) == {"fulfilled"}


def test_the_audit_allows_a_doubt_while_the_station_has_yet_to_hear_of_a_move():
    cluster = without_operator(link(success_prob=1e-5))
    order = cluster.app("b").order("a", Terms("keep", 20, 0.9, 5000))
    cluster.run(0.2)
    cluster.moves.neighbours = lambda _: []
    cluster.inject("move", "a", for_s=3)
    cluster.moves.reload("b")
    cluster.moves.redirect(cluster.app("a"))
    cluster.app("b").cancel(order)
    cluster.run(3)
    cluster.moves.reload("a:b")
    cluster.run(3)
    assert any(each.in_doubt for each in recorded(cluster, records.Lost))
    audited(cluster)


def failures(seeds):
    return {each.kind for result in sweep(seeds, jobs=1, draw="moves") for each in result.failures}


def test_no_move_breaks_a_promise():
    assert failures(range(60)) == set()


def test_the_search_finds_a_link_that_starts_afresh_beside_its_former_ends(monkeypatch):
    monkeypatch.setattr(Succession, "may_serve", lambda *_, **__: True)
    assert "served_in_two_places" in failures(range(40))


@pytest.mark.parametrize(("stays", "moves"), ["ab", "ba"])
@pytest.mark.parametrize(
    ("faults", "is_sure"),
    [
        (["restart"], True),
        (["restart", "restart"], True),
        (["restart", "kill"], False),
        (["kill", "restart"], False),
        (["restart", "restart with the disk of the last stop"], False),
    ],
)
def test_an_end_that_has_only_restarted_cleanly_still_vouches(stays, moves, faults, is_sure):
    cluster, disks = without_operator(), []
    run_to_end(cluster, order := cluster.app("a").order("b", ONE_PAIR))
    cluster.run(3)
    cluster.nodes[moves].kill()
    for fault in faults:
        cluster.inject(fault.split()[0], stays, for_s=0.1)
        disks.append(copy_of_files(cluster, stays))
        if "disk" in fault:
            cluster.nodes[stays].disk.restore(disks[0])
        cluster.run(0.7)
    move(cluster, moves)
    assert waits(cluster) != is_sure
    if is_sure:
        assert cluster.operator(moves).ask(wire.LookUp, order=order.name).state == "fulfilled"


@pytest.mark.parametrize(("stays", "moves"), ["ab", "ba"])
@pytest.mark.parametrize("damage", ["none", "deleted", "flipped"])
@pytest.mark.parametrize("restarts", [1, 2])
def test_an_end_that_restarts_with_a_damaged_archive_does_not_vouch(stays, moves, damage, restarts):
    cluster = without_operator()
    run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR))
    cluster.run(100)
    cluster.nodes[moves].kill()
    cluster.inject("restart", stays, for_s=0.1)
    files = copy_of_files(cluster, stays)
    archive = bytearray(files.pop(name := "archive-0000000000000000"))
    archive[60] ^= damage == "flipped"
    cluster.nodes[stays].disk.restore(files if damage == "deleted" else files | {name: archive})
    cluster.run(0.7)
    for _ in range(restarts - 1):
        cluster.run(100)
        cluster.inject("restart", stays, for_s=0.1)
        cluster.run(0.7)
    move(cluster, moves)
    assert waits(cluster) == (damage != "none")
