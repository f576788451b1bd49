"""Disks that `entlink restore` has put back, whether or not the other end runs."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.link.stages import Trust, trust_in
from entlink.wire import client_messages as wire
from tests.fixtures.write_ledger import pairs_read
from tests.support.disks import ENDS, acknowledged, copy_disks, restart
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import ONE_PAIR, key, link, run_to_end

ORDER = "a/key/unsaved"
IN_TURN = pytest.mark.parametrize("turns", ["ab", "ba"])


def with_raw_clients():
    cluster = Cluster([link(), link("a", "c"), link("b", "c")], ("app", "key"), seed=1)
    for node in "ab":
        cluster.app(node, "key").kill()  # Raw clients stand in, which acknowledge nothing.
    return cluster


@pytest.fixture
def cluster():
    return with_raw_clients()


def restore(cluster, backups, nodes):
    for node in nodes:
        cluster.nodes[node].is_restored = True
    restart(cluster, {node: backups[node] for node in nodes})
    cluster.run(2)


def lose_both_disks(cluster):
    restart(cluster, dict.fromkeys("ab"))
    cluster.run(1)
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]


def begin_unsaved(cluster, pairs):
    ends = {node: RawClient(cluster, node, "key") for node in "ab"}
    ends["b"].send("accept", ref=1, senders=["*"])
    cluster.run(0.1)
    asked, now = terms(pairs=pairs, deadline_ms=600_000), cluster.loop.now
    ends["a"].send("order", id="unsaved", peer="b", receiver="key", terms=asked, submitted=now)
    cluster.run_until(lambda: all(len(pairs_read(end)) >= 100 for end in ends.values()))
    return ends


def hang_up(cluster, ends):
    for client in ends.values():
        client.close()
    cluster.run(3)
    return {node: pairs_read(client) for node, client in ends.items()}


def resumed(cluster, node):
    heir = RawClient(cluster, node, "key", "heir")
    heir.send(
        "resume", order=ORDER, peer="ab".replace(node, ""), through=0, take_over=True, claim=1
    )
    cluster.run(1)
    return pairs_read(heir)


@IN_TURN
@pytest.mark.parametrize("pairs", [100, 10_000])
def test_running_ends_that_have_lost_their_disks_get_back_unsaved_outcomes(cluster, turns, pairs):
    unsaved = hang_up(cluster, begin_unsaved(cluster, pairs))
    backups = copy_disks(cluster)
    lose_both_disks(cluster)
    for node in turns:
        restore(cluster, backups, node)
    for node in "ab":
        assert len(unsaved[node]) >= 100
        assert resumed(cluster, node)[: len(unsaved[node])] == unsaved[node]
        assert not forgone(cluster, node)
    assert cluster.operator("a").ask(wire.LookUp, order=ORDER).state != "fulfilled"


@IN_TURN
def test_both_ends_learn_of_an_order_that_only_the_later_backup_has(cluster, turns):
    first, second = turns
    earlier = copy_disks(cluster)
    order = cluster.app("a").order("b", ONE_PAIR)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(5)
    later = copy_disks(cluster)
    lose_both_disks(cluster)
    restore(cluster, earlier, first)
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]
    cluster.run(5)
    restore(cluster, later, second)
    for node in "ab":
        assert cluster.operator(node).ask(wire.LookUp, order=order.name).state == "fulfilled"


def lose_history(cluster, earlier, forks):
    """The link begins anew, or goes on from two earlier backups."""
    restore(cluster, earlier, "ab") if forks else lose_both_disks(cluster)


@pytest.mark.parametrize("restored", "ab")
@pytest.mark.parametrize("forks", [False, True])
def test_a_backup_of_a_lost_history_takes_no_order_from_the_new_one(restored, forks):
    cluster = Cluster([link()], seed=1, retention_s=5)
    earlier = copy_disks(cluster)
    for _ in range(3):  # so that its stamps are higher
        cluster.inject("kill", "*", for_s=0.1)
        cluster.run(1)
    run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR))
    cluster.run(200)
    backups = copy_disks(cluster)
    lose_history(cluster, earlier, forks)
    order = acknowledged(cluster, "a", "b", key(3000))
    cluster.run(3)
    cluster.inject("kill", "ab".replace(restored, ""), for_s=0.1)
    restore(cluster, backups, restored)
    assert run_to_end(cluster, order) == ["fulfilled"]


@pytest.mark.parametrize("restored", "ab")
@pytest.mark.parametrize("forks", [False, True])
def test_a_history_that_began_apart_is_no_witness_for_a_backup(cluster, restored, forks):
    earlier = copy_disks(cluster)
    restart(cluster, {node: earlier[node] for node in "ab"})
    cluster.run(1)
    hang_up(cluster, begin_unsaved(cluster, 10_000))
    backups = copy_disks(cluster)
    lose_history(cluster, earlier, forks)
    cluster.inject("kill", "ab".replace(restored, ""), for_s=0.1)
    restore(cluster, backups, restored)
    for node in "ab":
        record = cluster.nodes[node].node.links.get("a:b").end.book.open[ORDER].record
        assert trust_in(record) is Trust.RESTORED and record.failure == "history_lost"


@IN_TURN
@pytest.mark.parametrize("restarts", [False, True])
def test_a_later_backup_brings_its_own_orders_to_a_link_that_went_on(cluster, turns, restarts):
    first, second = turns
    earlier = copy_disks(cluster)
    finished = cluster.app("a").order("b", ONE_PAIR)
    unsaved = hang_up(cluster, begin_unsaved(cluster, 100))
    later = copy_disks(cluster)
    restore(cluster, earlier, "ab")
    run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR))
    cluster.run(5)
    if restarts:
        cluster.inject("kill", first, for_s=0.1)
    restore(cluster, later, second)
    assert resumed(cluster, second) == unsaved[second]
    assert cluster.operator(first).ask(wire.LookUp, order=finished.name).state == "fulfilled"


def test_an_order_that_had_reached_only_the_disk_that_is_restored_goes_on(cluster):
    cluster.inject("pause", "b", for_s=0.05)
    order = cluster.app("a").order("b", key(100))
    cluster.run(0.01)
    cluster.inject("kill", "b", for_s=0.1)
    restore(cluster, copy_disks(cluster), "a")
    assert run_to_end(cluster, order) == ["fulfilled"]


def backups_of_two_ages(cluster):
    """Then both disks are lost. Also returns the pairs that each application had been sent."""
    ends = begin_unsaved(cluster, 10_000)
    earlier, so_far = copy_disks(cluster), len(pairs_read(ends["b"]))
    cluster.run_until(lambda: all(len(pairs_read(end)) > so_far + 50 for end in ends.values()))
    unsaved, later = hang_up(cluster, ends), copy_disks(cluster)
    lose_both_disks(cluster)
    return earlier, later, unsaved


def forgone(cluster, node):
    return cluster.nodes[node].node.links.get("a:b").end.replica.forgone


def run_until_catching_up(cluster, name):
    process = cluster.nodes[name]
    cluster.run_until(lambda: process.node and process.node.links.get("a:b").end.replica.catch_up)


def committed(cluster, node):
    return cluster.operator(node).ask(wire.LookUp, order=ORDER).committed


@IN_TURN
@pytest.mark.parametrize("restarts", [False, True])
def test_ends_get_back_the_outcomes_that_only_the_later_backup_has(cluster, turns, restarts):
    first, second = turns
    earlier, later, unsaved = backups_of_two_ages(cluster)
    restore(cluster, earlier, first)
    if restarts:
        cluster.inject("kill", first, for_s=0.1)
    restore(cluster, later, second)
    assert committed(cluster, first) == committed(cluster, second) >= len(unsaved[second])
    assert resumed(cluster, second)[: len(unsaved[second])] == unsaved[second]
    assert not forgone(cluster, second)


@IN_TURN
@pytest.mark.parametrize("killed", "ab")
def test_no_kill_during_the_second_restore_loses_its_outcomes(turns, killed):
    first, second = turns
    for after_us in range(0, 3000, 250):
        cluster = with_raw_clients()
        earlier, later, unsaved = backups_of_two_ages(cluster)
        restore(cluster, earlier, first)
        cluster.nodes[second].is_restored = True
        restart(cluster, {second: later[second]})
        run_until_catching_up(cluster, second)
        cluster.run(after_us / 1e6)
        cluster.inject("kill", killed, for_s=0.1)
        cluster.run(2)
        assert resumed(cluster, second)[: len(unsaved[second])] == unsaved[second], after_us


@IN_TURN
def test_a_node_names_an_order_whose_outcomes_were_reported_lost_before_its_restore(cluster, turns):
    first, second = turns
    earlier, later, unsaved = backups_of_two_ages(cluster)
    restore(cluster, earlier, first)
    so_far = committed(cluster, first)
    lost = [{"position": 0, "count": so_far, "first_pair": "", "last_pair": ""}]
    for node in "ab":
        heir = RawClient(cluster, node, "key", "early")
        about = {"order": ORDER, "peer": "ab".replace(node, "")}
        heir.send("resume", **about, through=0, take_over=True, claim=1)
        cluster.run(1)
        heir.send("ack", order=ORDER, through=so_far, lost=lost if node == second else [])
        cluster.run(1)
        heir.close()
    restore(cluster, later, second)
    assert forgone(cluster, second) == {ORDER}
    rest = unsaved[second][so_far:]
    assert rest and resumed(cluster, second)[: len(rest)] == rest


def test_a_backup_from_before_both_ends_restarted_keeps_its_unsaved_outcomes(cluster):
    unsaved = hang_up(cluster, begin_unsaved(cluster, 100))
    backups = copy_disks(cluster)
    restart(cluster, backups)
    cluster.run(2)
    restore(cluster, backups, "b")
    assert resumed(cluster, "b") == unsaved["b"]


def test_a_backup_does_not_bring_back_an_order_that_has_expired():
    cluster = Cluster([link()], seed=1, retention_s=5)
    order = acknowledged(cluster, "a", "b", key(1000))
    cluster.run(3)
    backups = copy_disks(cluster)
    assert run_to_end(cluster, order) == ["fulfilled"]
    restart(cluster, copy_disks(cluster))
    cluster.run(200)
    restore(cluster, backups, "a")
    for node in "ab":
        assert cluster.operator(node).ask(wire.LookUp, order=order.name).state == "unknown"


@ENDS
def test_a_link_that_has_caught_up_is_not_old_while_another_has_yet_to(
    cluster, requester, receiver
):
    cluster.inject("kill", "c", for_s=1000)
    for node in "ab":
        restore(cluster, copy_disks(cluster), node)
    order = acknowledged(cluster, requester, receiver, key(1000))
    restart(cluster, {node: cluster.nodes[node].disk.snapshot() for node in "ab"})
    assert run_to_end(cluster, order) == ["fulfilled"]


@IN_TURN
def test_a_key_order_outlives_a_restore_of_each_end_at_different_restarts(cluster, turns):
    order = acknowledged(cluster, "a", "b", key(3000))
    for node in turns:
        cluster.inject("kill", "*", for_s=0.1)
        cluster.nodes[node].is_restored = True
        cluster.run(2)
    assert run_to_end(cluster, order) == ["fulfilled"]


def test_a_backup_is_still_known_to_be_old_after_a_restart_with_no_catch_up(cluster):
    order = acknowledged(cluster, "a", "b", key(3000))
    cluster.run(3)
    backups = copy_disks(cluster)
    cluster.inject("kill", "b", for_s=5)
    restore(cluster, backups, "a")
    assert not cluster.nodes["a"].is_restored
    cluster.inject("kill", "a", for_s=0.1)
    cluster.nodes["b"].is_restored = True
    assert run_to_end(cluster, order) == ["failed: history_lost"]


@ENDS
def test_two_backups_ask_a_holder_for_its_verdict_long_before_the_deadline(requester, receiver):
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, requester, receiver, key(400, 3_600_000))
    cluster.run(0.3)
    backups = copy_disks(cluster)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(1)
    restore(cluster, backups, "ab")
    cluster.run(5)
    found = [cluster.operator(node).ask(wire.LookUp, order=order.name) for node in "ab"]
    assert [status.state for status in found] == ["fulfilled"] * 2
