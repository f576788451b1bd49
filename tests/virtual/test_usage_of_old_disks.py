"""An old disk outranks no newer one, and usage is only called complete with proof."""

from random import Random

import pytest

from entlink.lab.usage_check import disagreements
from entlink.lab.virtual.bills import bill
from entlink.link.history import catch_up
from entlink.link.history.catch_up import CatchUp
from tests.support.bills import (
    agreed,
    checkpointed,
    fulfil,
    recorded_cluster,
    restart,
    state,
    total,
)
from tests.support.tickets import crash, place, stall, with_a_book
from tests.support.virtual import ONE_PAIR, key
from tests.virtual.test_archive_copy import end_of, filed
from tests.virtual.test_usage import archive_at_the_lead_alone, use_for_days

either_end = pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
AWAY_S = 150


def remove_peer(cluster, node, peer):
    cluster.inject("kill", peer, for_s=AWAY_S)
    for each in node, peer:
        cluster.reload(each, without=["a:b"])


def forget_and_add_again(cluster, node, peer):
    cluster.run(AWAY_S - 10)
    assert not end_of(cluster, node).book.open
    for each in node, peer:
        cluster.reload(each)
    cluster.run(60)
    filed(cluster)


@either_end
@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("pairs", [400, 20_000], ids=["finished", "running"])
def test_an_old_disk_that_was_alone_erases_none_of_its_peers_usage(node, peer, is_restored, pairs):
    cluster = recorded_cluster(retention_s=5)
    cluster.app("a").order("b", key(pairs, 100_000))
    cluster.run(0.1)
    backup = checkpointed(cluster, node)
    fulfil(cluster, 3)
    cluster.run(8)
    before = total(cluster)
    assert before.running == (pairs > 400) and before.pairs > 400
    remove_peer(cluster, node, peer)
    cluster.nodes[node].is_restored = is_restored
    restart(cluster, **{node: backup})
    forget_and_add_again(cluster, node, peer)
    after = total(cluster)
    assert (sum(after[:5]), after.fulfilled, after.running) == (4, before.fulfilled, 0)
    assert after.pairs + after.pairs_in_doubt >= before.pairs


@pytest.mark.parametrize("seed", range(12))
def test_orders_that_an_end_forgot_alone_count_once_when_its_peer_is_back(seed):
    rng = Random(seed)
    cluster, disks = recorded_cluster(seed=seed, retention_s=5), {"a": [], "b": []}
    orders = []
    for _ in range(6):
        requester, receiver = rng.sample("ab", 2)
        terms = rng.choice((ONE_PAIR, key(50, 60_000), key(1000, 60_000)))
        orders.append(cluster.app(requester).order(receiver, terms))
        cluster.run(rng.choice((0.02, 0.05, 1, 3)))
        for each, copies in disks.items():
            copies.append(cluster.nodes[each].disk.snapshot())
    (node, peer), old = rng.sample("ab", 2), rng.choice("ab")
    remove_peer(cluster, node, peer)
    if old == node:
        restart(cluster, **{node: rng.choice(disks[node])})
    else:
        cluster.nodes[peer].disk.restore(rng.choice([{}, *disks[peer]]))
    forget_and_add_again(cluster, node, peer)
    for _ in range(2):
        accounts = bill(cluster).accounts
        assert sum(sum(f[:5]) for f in accounts.values()) == sum(not o.declined for o in orders)
        assert [*disagreements(cluster.history, accounts, lossy_links=["a:b"])] == []
        restart(cluster, **{(again := rng.choice("ab")): rng.choice(disks[again])})
        cluster.run(100)


@either_end
def test_waiting_out_the_retention_time_does_not_verify_an_old_disk(node, peer):
    cluster = recorded_cluster(retention_s=5)
    use_for_days(cluster, 1)
    old_disk = checkpointed(cluster, node)
    assert state(cluster) == "complete"
    cluster.recorders[0].kill()
    use_for_days(cluster, 1)
    cluster.inject("kill", peer, for_s=30)
    for one, other in "ab", "ba":
        cluster.nodes[one].unlink(cluster.nodes[other], with_peer=False)
    restart(cluster, **{node: old_disk})
    cluster.recorders[0].revive()
    cluster.run(20)
    assert state(cluster) == "unverified"
    cluster.run(30)
    cluster.inject("kill", peer, for_s=30)
    restart(cluster, **{node: checkpointed(cluster, node)})
    assert state(cluster) in ("complete", "presumed") and total(cluster).fulfilled == 2


def remove_peer_while_down(cluster, node, peer):
    cluster.inject("power_cut", peer, for_s=10_000)
    cluster.inject("power_cut", node, for_s=1)
    cluster.run(0.5)
    cluster.nodes[node].unlink(cluster.nodes[peer], with_peer=True)
    cluster.run(10)


@either_end
@pytest.mark.parametrize("is_old", [False, True])
def test_an_end_that_misses_its_peers_removal_only_presumes_the_bill(node, peer, is_old):
    cluster = recorded_cluster()
    fulfil(cluster)
    cluster.run(5)
    old_disk = checkpointed(cluster, node)
    cluster.recorders[0].kill()
    fulfil(cluster)
    cluster.run(5)
    remove_peer_while_down(cluster, node, peer)
    if is_old:
        restart(cluster, **{node: old_disk})
    cluster.recorders[0].revive()
    cluster.run(5)
    first = bill(cluster).links["a:b"]
    assert first.state == "presumed" and total(cluster).fulfilled == 2 - is_old
    cluster.inject("power_cut", node, for_s=1)
    cluster.run(10)
    assert bill(cluster).links["a:b"].presumed == first.presumed


@either_end
def test_such_an_end_names_a_gap_if_it_may_lack_a_ticket(node, peer):
    cluster = with_a_book(node, stores=1)
    stall(cluster)
    order = place(cluster, node)
    cluster.run_until(lambda: order.is_over)
    crash(cluster, for_s=10_000)
    cluster.run(0.5)
    cluster.nodes[node].unlink(cluster.nodes[peer], with_peer=True)
    cluster.nodes[node].revive()
    cluster.run(10)
    assert state(cluster) == "incomplete"


def test_an_order_counts_although_both_ends_restart_before_the_disk_that_archived_it_is_back(
    monkeypatch,
):
    cluster = recorded_cluster()
    before, after = archive_at_the_lead_alone(cluster)
    with monkeypatch.context() as patch:
        patch.setattr(type(end_of(cluster, "a").role), "_file", lambda *_: None)
        restart(cluster, a=before, b=checkpointed(cluster, "b"))
        cluster.run(2)
    restart(cluster, a=after)
    agreed(cluster, "presumed")
    assert total(cluster).fulfilled == 1


def orders_after_two_histories(monkeypatch, count, first_epochs, second_epochs):
    """Both histories have these orders open at first, and only the first archives one of them."""

    def open_epochs(epochs):
        for _ in range(epochs):
            restart(cluster, b=checkpointed(cluster, "b"))

    cluster = recorded_cluster()
    with monkeypatch.context() as patch:
        lead = type(end_of(cluster, "a").role)
        file, filing = lead._file, set()
        patch.setattr(lead, "_file", lambda s, o, now: o.name in filing and file(s, o, now))
        one, *_ = fulfil(cluster, count)
        cluster.run(3)
        old = {node: checkpointed(cluster, node) for node in "ab"}
        filing.add(one.name)
        open_epochs(first_epochs)
        filing.clear()
        of_first_history = checkpointed(cluster, "a")
        restart(cluster, **old)
        open_epochs(second_epochs)
    restart(cluster, a=of_first_history)
    filed(cluster)
    return total(cluster).fulfilled


@pytest.mark.parametrize("first", range(1, 5))
@pytest.mark.parametrize("second", range(4))
@pytest.mark.parametrize("count", [1, 2])
def test_each_order_counts_once_when_two_histories_meet(monkeypatch, count, first, second):
    assert orders_after_two_histories(monkeypatch, count, first, second) == count


@pytest.mark.parametrize("are_empty", [False, True])
def test_a_row_has_the_orders_of_both_histories_that_have_added_to_it(are_empty):
    cluster = recorded_cluster()
    old = {node: {} if are_empty else checkpointed(cluster, node) for node in "ab"}
    fulfil(cluster, 3)
    filed(cluster)
    backup = checkpointed(cluster, "a")
    restart(cluster, **old)
    fulfil(cluster, 2)
    filed(cluster)
    restart(cluster, a=backup)
    assert total(cluster).fulfilled == 5


def break_off_next_catch_up(monkeypatch, node, after_messages):
    receive, heard = CatchUp.receive, []

    def receive_some(self, message):
        if self._book.leads == (node == "a") and self is (heard or [self])[0]:
            heard.append(self)
            if len(heard) > after_messages:
                return
        receive(self, message)

    monkeypatch.setattr(CatchUp, "receive", receive_some)


@pytest.mark.parametrize("seed", [*range(40), 73, 101, 321, 494])
def test_each_order_counts_once_whichever_history_archived_it(monkeypatch, seed):
    rng, cluster = Random(seed), recorded_cluster(seed=seed)

    def serve():
        filing.update(order.name for order in rng.sample(orders, rng.randrange(5)))
        for _ in range(rng.randrange(3)):
            restart(cluster, b=checkpointed(cluster, "b"))
        cluster.run(2)
        filing.clear()

    monkeypatch.setattr(catch_up, "_PAIRS_A_MESSAGE", 1)
    with monkeypatch.context() as patch:
        lead = type(end_of(cluster, "a").role)
        file, filing = lead._file, set()
        patch.setattr(lead, "_file", lambda s, o, now: o.name in filing and file(s, o, now))
        orders = fulfil(cluster, 5)
        cluster.run(3)
        old = {node: checkpointed(cluster, node) for node in "ab"}
        serve()
        back, other = rng.sample("ab", 2)
        disks = {back: checkpointed(cluster, back)}
        restart(cluster, **old)
        serve()
        if rng.random() < 0.5:
            disks[other] = checkpointed(cluster, other)
        break_off_next_catch_up(patch, rng.choice("ab"), rng.randrange(1, 8))
        restart(cluster, **disks)
        again = rng.choice(("a", "b", "ab"))
        restart(cluster, **{node: checkpointed(cluster, node) for node in again})
    restart(cluster, b=checkpointed(cluster, "b"))
    filed(cluster)
    assert total(cluster).fulfilled == 5


def test_an_order_that_has_expired_in_one_history_counts_once(
    monkeypatch,
):
    cluster = recorded_cluster(retention_s=5)
    with monkeypatch.context() as patch:
        patch.setattr(type(end_of(cluster, "a").role), "_file", lambda *_: None)
        (order,) = fulfil(cluster)
        cluster.run(3)
        old = {node: checkpointed(cluster, node) for node in "ab"}
        for _ in range(4):
            restart(cluster, b=checkpointed(cluster, "b"))
        of_first_history = checkpointed(cluster, "a")
    restart(cluster, **old)
    cluster.run_until(lambda: not end_of(cluster, "b").book.has(order.name), within_s=300)
    restart(cluster, a=of_first_history)
    filed(cluster)
    assert total(cluster).fulfilled == 1


@pytest.mark.parametrize("disk", ["own", "empty", "restored"])
def test_a_removed_link_s_bill_is_settled_though_its_last_end_has_lost_its_disk(disk):
    cluster = recorded_cluster()
    fulfil(cluster)
    cluster.run(8)
    cluster.inject("power_cut", "b", for_s=10_000)
    cluster.inject("power_cut", "a", for_s=1)
    cluster.run(0.5)
    cluster.nodes["a"].unlink(cluster.nodes["b"], with_peer=True)
    cluster.nodes["a"].is_restored = disk == "restored"
    if disk == "empty":
        cluster.nodes["a"].disk.wipe()
    cluster.run(30)
    assert state(cluster) == ("presumed" if disk == "own" else "incomplete")


def test_a_disk_that_is_lost_after_a_removal_leaves_the_bill_complete():
    cluster = recorded_cluster()
    fulfil(cluster)
    cluster.inject("power_cut", "b", for_s=10_000)
    cluster.nodes["a"].unlink(cluster.nodes["b"], with_peer=True)
    cluster.run(30)
    cluster.inject("wipe", "a", for_s=0.1)
    cluster.run(30)
    assert state(cluster) == "complete"
