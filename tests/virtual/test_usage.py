"""Each order is billed once, whatever happens to its link's disks and clocks."""

from random import Random

import pytest
from msgspec.structs import replace

from entlink.lab.usage_check import disagreements
from entlink.lab.virtual.bills import bill
from entlink.lab.virtual.search.sweep import case_of
from entlink.lab.virtual.search.trial import run_case
from entlink.lab.virtual.timing import Timing
from entlink.link.hardware.grants import Withdrawn
from entlink.link.history import deferral
from entlink.link.lead.epochs import Epochs
from entlink.model.time import NEVER, SECOND
from entlink.wire import client_messages as wire
from entlink.wire.records import Notes
from entlink.wire.usage import HOUR_NS, Figures
from tests.support.bills import (
    DAY_NS,
    agreed,
    checkpointed,
    fulfil,
    recorded_cluster,
    restart,
    state,
    step_clocks,
    total,
)
from tests.support.disks import acknowledged
from tests.support.virtual import ONE_PAIR, key, run_to_end
from tests.virtual.test_archive_copy import end_of, filed

either_end = pytest.mark.parametrize("node", "ab")


def order_daily(cluster, days):
    for _ in range(days):
        fulfil(cluster)
        step_clocks(cluster, DAY_NS)


def use_for_days(cluster, days):
    order_daily(cluster, days)
    filed(cluster)


def rot(cluster, node, prefix):
    disk = cluster.nodes[node].disk
    names = [name for name in disk.names() if name.startswith(prefix)]
    assert names
    for name in names:
        disk.open(name).put(0, bytes(disk.size(name)))


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("skew_ns", [0, 365 * DAY_NS], ids=["overruled", "no_clock_agrees"])
def test_days_of_orders_and_faults_are_counted_as_the_clients_recorded_them(seed, skew_ns):
    rng, timing = Random(seed), replace(Timing(), workers=1 + seed % 2)
    cluster = recorded_cluster(seed=seed, timing=timing, retention_s=20, wall_skew_ns=skew_ns)
    old_disks = []
    for _ in range(25):
        cluster.nodes["a"].skews_ns.append(rng.choice((0, 1, 9, 30, -5)) * HOUR_NS)
        for _ in range(rng.randrange(5)):
            node, peer = rng.sample("ab", 2)
            cluster.app(node).order(peer, rng.choice((ONE_PAIR, key(50), key(1000, 3000))))
        cluster.run(rng.choice((0.005, 0.05, 1, 3)))
        node, action = rng.choice("ab"), rng.choice(("kill", "power_cut", "wipe", "corrupt", ""))
        old_disks.append({node: cluster.nodes[node].disk.snapshot()})
        if action:
            cluster.inject(action, node, for_s=0.1)
        else:
            restart(cluster, **rng.choice(old_disks))
        cluster.run(rng.choice((2, 2, 90)))
    cluster.run(70)
    found = bill(cluster)
    assert [*disagreements(cluster.history, found.accounts)] == []
    assert len(found.rows) > 10 if skew_ns else len({row.period for row in found.rows}) == 1
    assert skew_ns or found.links["a:b"].state == "complete"
    assert end_of(cluster, "a").book.archive_size // 3 < 10


def test_an_order_that_late_news_opens_again_counts_once():
    cluster = recorded_cluster()
    (order,) = fulfil(cluster)
    use_for_days(cluster, 3)
    for end in end_of(cluster, "a"), end_of(cluster, "b"):
        before = end.book.filed(order.name)
        end.replica.note(end.book.find(order.name), Notes(waived=1 + end.leads))
        assert total(cluster).fulfilled == 4
        cluster.run(35)
        assert end.book.filed(order.name).position > before.position
    agreed(cluster)


def archive_at_the_lead_alone(cluster):
    """Returns disks from before and after. The follower is cut off before it hears."""
    before = checkpointed(cluster, "a")
    fulfil(cluster)
    cluster.run_until(lambda: not end_of(cluster, "a").book.open)
    assert end_of(cluster, "b").book.open
    cluster.inject("cut", "a:b", for_s=0.5)
    return before, checkpointed(cluster, "a")


@pytest.mark.parametrize("others", [0, 1])
def test_a_disk_that_archived_an_order_alone_may_return_while_it_is_open(others, monkeypatch):
    cluster = recorded_cluster()
    before, after = archive_at_the_lead_alone(cluster)
    (name,), lead = end_of(cluster, "b").book.open, type(end_of(cluster, "a").role)
    with monkeypatch.context() as patch:
        file = lead._file
        patch.setattr(
            lead, "_file", lambda s, order, now: order.name == name or file(s, order, now)
        )
        restart(cluster, a=before)
        fulfil(cluster, others)
        cluster.run(20)
        assert [*end_of(cluster, "a").book.open] == [*end_of(cluster, "b").book.open] == [name]
    restart(cluster, a=after)
    agreed(cluster)


def test_an_order_whose_only_archived_copy_is_damaged_counts_once():
    cluster = recorded_cluster()
    archive_at_the_lead_alone(cluster)
    cluster.inject("kill", "a", for_s=0.01)
    rot(cluster, "a", "archive-")
    cluster.run(1)
    agreed(cluster)


def test_an_uncopied_order_that_an_old_disk_brings_back_counts_once(monkeypatch):
    monkeypatch.setattr(deferral, "BOUNDS", deferral.CopyBounds(1, 1, 10 * SECOND))
    cluster = recorded_cluster()
    fulfil(cluster)
    cluster.run(0.1)
    old_disk = checkpointed(cluster, "b")
    filed(cluster)
    cluster.inject("wipe", "a", for_s=0.01)
    cluster.run(1)
    assert end_of(cluster, "a").book.lacks.uncopied
    restart(cluster, b=old_disk)
    agreed(cluster)


@pytest.mark.parametrize(
    "seed",
    [
        4500145,  # Only one end finishes the catch-up that brings an uncopied order back.
        4502690,  # The order comes back after both ends have lost its entry.
        4500466,  # Two histories that have each counted the order are merged.
    ],
)
def test_no_order_counts_twice_after_both_ends_have_lost_disks(seed):
    assert run_case(case_of(seed, "archives", False)).failures == []


@pytest.mark.parametrize("nodes", ["a", "b", "ab"])
def test_a_restart_of_both_ends_shows_although_the_clock_has_gone_back_decades(nodes):
    cluster = recorded_cluster()
    use_for_days(cluster, 1)
    step_clocks(cluster, -20_000 * DAY_NS, nodes)
    restart(cluster, **{node: checkpointed(cluster, node) for node in "ab"})
    agreed(cluster, "incomplete" if nodes == "ab" else "presumed")  # as before the link began


def test_two_empty_disks_leave_a_gap_although_their_first_catch_up_breaks_off(monkeypatch):
    cluster = recorded_cluster()
    agreed(cluster)
    with monkeypatch.context() as patch:
        patch.setattr(Epochs, "open_if_due", lambda *_: None)
        for action in "wipe", "kill":
            for node in "ab":
                cluster.inject(action, node, for_s=0.01)
            cluster.run(2)
    cluster.inject("kill", "a", for_s=0.01)
    cluster.run(1)
    fulfil(cluster)
    agreed(cluster, "incomplete")


@pytest.mark.parametrize("twin_is_down", [False, True])
def test_an_emptied_store_calls_no_hour_complete_whose_orders_only_its_twin_has(twin_is_down):
    cluster = recorded_cluster(stores=2)
    emptied, twin = cluster.recorders
    fulfil(cluster, 3)
    agreed(cluster, store=1)
    for node in "ab":
        cluster.inject("wipe", node, for_s=0.1)
    cluster.run(3)
    fulfil(cluster)
    emptied.kill()
    emptied.replace_store()
    emptied.revive()
    cluster.run(1)
    if not twin_is_down:
        emptied.take_from(twin)
    (row,) = bill(cluster).rows
    assert row.state != "complete" or row.fulfilled == 4


def test_an_emptied_store_needs_no_twin_for_a_link_whose_beginning_the_stores_have_confirmed():
    cluster = recorded_cluster(stores=2)
    fulfil(cluster)
    agreed(cluster)
    cluster.inject("wipe", "a", for_s=0.1)
    cluster.run(3)
    cluster.inject("kill", "b", for_s=1000)
    (emptied := cluster.recorders[0]).kill()
    emptied.replace_store()
    emptied.revive()
    cluster.run(3)
    agreed(cluster)


def test_an_order_that_was_admitted_and_then_refused_is_not_counted():
    cluster = recorded_cluster()
    cluster.inject("pause", "b", for_s=2)
    order = cluster.app("a").order("b", ONE_PAIR)
    cluster.run(5)
    assert order.declined and end_of(cluster, "b").book.has(order.name)
    found = agreed(cluster)
    assert found.rows == [] and [row.outcome for row in found.orders] == ["refused"]


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
@pytest.mark.parametrize("down_s", [0.1, 100])
def test_a_refusal_that_no_disk_has_is_not_counted_as_a_failure(node, peer, down_s):
    cluster = recorded_cluster()
    cluster.inject("pause", peer, for_s=2)
    order = cluster.app(node).order(peer, replace(ONE_PAIR, deadline_ms=5000))
    cluster.run_until(lambda: order.declined)
    cluster.inject("kill_app", node, for_s=1000)
    cluster.inject("power_cut", node, for_s=2 + down_s)
    cluster.run(200)
    agreed(cluster)
    assert total(cluster)[:5] == Figures(failed_or_refused=1)[:5]


def test_an_acknowledged_order_has_failed_even_if_its_holder_is_lost():
    cluster = recorded_cluster()
    order = cluster.app("a").order("b", replace(ONE_PAIR, pairs=8, together=True))
    cluster.run_until(lambda: order.chance)
    cluster.inject("kill_app", "a", for_s=1000)
    cluster.run(100)
    assert total(cluster)[:5] == Figures(failed=1)[:5]


def test_pairs_that_a_lost_client_never_confirmed_are_in_doubt():
    cluster = recorded_cluster()
    cluster.app("a").order("b", replace(ONE_PAIR, pairs=8, together=True))
    cluster.run_until(lambda: end_of(cluster, "b").qubits.by_pair)
    cluster.inject("kill_app", "b/app", for_s=1000)
    cluster.run(10)
    assert total(cluster)[:8] == (0, 1, 0, 0, 0, 0, 8, 0)


def test_an_order_whose_holder_dies_before_its_verdict_is_unconfirmed():
    cluster = recorded_cluster()
    name = cluster.app("a").order("b", key(20)).name
    cluster.run_until(lambda: (o := end_of(cluster, "a").book.open.get(name)) and o.record.ended)
    cluster.inject("kill_app", "a/app", for_s=1000)
    cluster.run(150)
    assert total(cluster) == Figures(unconfirmed=1, pairs=20)


@pytest.mark.parametrize("is_store_up", [False, True])
@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_an_end_whose_peer_has_left_keeps_the_orders_that_it_drops(node, peer, is_store_up):
    cluster = recorded_cluster(retention_s=5)
    cluster.app("a").order("b", key(10_000))
    cluster.run(3)
    fulfil(cluster)
    cluster.run(0.1)
    running = total(cluster)
    assert (running.running, running.fulfilled) == (1, 1) and running.pairs > 1
    if not is_store_up:
        cluster.recorders[0].kill()
        cluster.at(cluster.now_s + 150.5, cluster.recorders[0].revive)
    cluster.inject("kill", peer, for_s=1000)
    cluster.nodes[node].unlink(cluster.nodes[peer], with_peer=True)
    cluster.run(150)
    cluster.inject("kill", node, for_s=0.01)
    cluster.run(1)
    assert not end_of(cluster, node).book.open
    assert total(cluster)[:4] == (1, 1, 0, 0) and total(cluster).pairs >= running.pairs
    assert state(cluster) == "complete"


def test_qubit_time_runs_until_each_release_and_a_kill_leaves_it_unknown():
    cluster, terms = recorded_cluster(), replace(ONE_PAIR, pairs=2, together=True, hold_ms=5000)
    run_to_end(cluster, cluster.app("a").order("b", terms))
    cluster.run(1)
    qubits = end_of(cluster, "b").qubits
    qubits.release("app", [*qubits.by_pair][:1], cluster.nodes["b"].now())
    cluster.run(10)
    agreed(cluster)
    first = total(cluster)
    assert first._replace(held_us=0) == Figures(fulfilled=1, pairs=2, booked_us=20_000_000)
    assert first.held_us == pytest.approx(16_000_000, rel=0.01)
    run_to_end(cluster, cluster.app("a").order("b", terms))
    cluster.inject("kill", "b", for_s=0.01)
    cluster.run(10)
    agreed(cluster)
    assert total(cluster).qubits_untimed == 2


@pytest.mark.parametrize(("ceiling", "timed"), [(NEVER, 0), (0, 0), (1, 1)])
def test_a_spare_qubit_is_timed_only_if_its_own_grant_is_known_to_have_it(ceiling, timed):
    cluster = recorded_cluster()
    run_to_end(cluster, cluster.app("a").order("b", replace(ONE_PAIR, hold_ms=1000)))
    end = end_of(cluster, "b")
    (later,) = end.qubits.by_pair.values()
    cluster.run(20)
    earlier = Withdrawn(later.order, replace(later.grant, stamp=1), 0, ceiling)
    end.qubits.spare(earlier, later.herald, now := cluster.nodes["b"].now())
    end.qubits.lose_all(now)
    news = end.host.totals.take_news(lambda _: 0)
    assert sum(each.qubits for each in news.holds) == 1 + timed if timed else not news


@pytest.mark.parametrize("had_failed", [False, True])
def test_no_order_counts_twice_when_disks_of_two_histories_meet(had_failed):
    cluster = recorded_cluster()
    first, _ = (cluster.app("a").order("b", key(100_000, 3_000_000)) for _ in range(2))
    cluster.run(0.1)
    if had_failed:  # Its unread pairs keep it open.
        cluster.inject("pause_app", "b", for_s=20)
        cluster.run(10)
        cluster.app("a").cancel(first)
        cluster.run(1)
    old = {node: checkpointed(cluster, node) for node in "ab"}
    cluster.inject("kill_app", "a", for_s=1000)
    cluster.operator("a").ask(wire.Cancel, order=first.name)
    cluster.run_until(lambda: first.name not in end_of(cluster, "a").book.open, within_s=200)
    for _ in range(2):
        restart(cluster, b=checkpointed(cluster, "b"))
    of_first_history = checkpointed(cluster, "a")
    restart(cluster, **old)
    restart(cluster, a=of_first_history, b=checkpointed(cluster, "b"))
    cluster.run(5)
    assert sum(total(cluster)[:5]) <= 2


@either_end
def test_months_of_expired_orders_are_billed_and_no_node_keeps_them(node):
    cluster = recorded_cluster(retention_s=1)
    use_for_days(cluster, 100)
    cluster.run(130)
    assert end_of(cluster, node).book.archive_size == 0
    cluster.inject("wipe", node, for_s=0.01)
    cluster.run(1)
    assert len(agreed(cluster).rows) == 100


@pytest.mark.parametrize("years", [-50, 70])
@pytest.mark.parametrize("nodes", ["a", "b", "ab"])
def test_a_clock_that_is_decades_wrong_loses_no_order(years, nodes):
    cluster = recorded_cluster()
    use_for_days(cluster, 3)
    for sign in 1, -1:
        for node in nodes:
            step_clocks(cluster, sign * years * 365 * DAY_NS, node)
        use_for_days(cluster, 2)
        cluster.run(70)
    found = agreed(cluster, "incomplete" if (nodes, years) == ("ab", -50) else "complete")
    hours = sorted(row.hour for row in found.orders)
    assert len(hours) == 7 and (hours[-1] - hours[0] == 6 * 24) == (nodes != "ab")


@pytest.mark.parametrize(
    ("disks", "expected"), [("empty", "incomplete"), ("backups", "incomplete"), ("old", "presumed")]
)
def test_the_orders_that_two_disks_took_with_them_are_named(disks, expected):
    cluster = recorded_cluster()
    use_for_days(cluster, 2)
    old = {node: {} if disks == "empty" else checkpointed(cluster, node) for node in "ab"}
    use_for_days(cluster, 1)
    agreed(cluster)
    cluster.recorders[0].kill()
    cluster.run(2)
    lost_at_s = cluster.recorders[0].wall_s
    use_for_days(cluster, 1)
    for node in cluster.nodes.values():
        node.is_restored = disks == "backups"
    restart(cluster, **old)
    cluster.recorders[0].revive()
    cluster.run(0.5)  # Orders with IDs of their own are refused until it has answered.
    step_clocks(cluster, DAY_NS)
    use_for_days(cluster, 1)
    found = bill(cluster, per="day")
    ((start_s, end_s),) = found.links["a:b"].gaps + found.links["a:b"].presumed
    assert start_s < lost_at_s < end_s and found.links["a:b"].state == expected
    assert [row.state for row in found.rows] == ["complete"] * 4


def test_the_loss_of_each_disk_in_turn_is_a_gap_if_it_takes_orders_that_have_expired():
    cluster = recorded_cluster(retention_s=1)
    agreed(cluster)
    cluster.recorders[0].kill()
    fulfil(cluster)
    for node in "ab":
        cluster.run(130)
        cluster.inject("wipe", node, for_s=0.01)
    cluster.run(1)
    cluster.recorders[0].revive()
    cluster.run(1)
    assert state(cluster) == "incomplete"


@pytest.mark.parametrize("is_second_disk_lost", [False, True])
def test_a_disk_that_is_lost_later_makes_no_gap_of_a_restart(is_second_disk_lost):
    cluster = recorded_cluster()
    fulfil(cluster)
    cluster.run(5)
    cluster.inject("wipe", "a", for_s=0.5)
    cluster.inject("kill", "b", for_s=0.5)
    cluster.run(5)
    if is_second_disk_lost:
        cluster.inject("wipe", "b", for_s=0.01)
    cluster.run(5)
    assert len(bill(cluster).orders) == 1
    agreed(cluster, "presumed")


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_only_an_end_that_has_kept_running_vouches_for_the_time_without_its_peer(node, peer):
    cluster = recorded_cluster()
    fulfil(cluster)
    running = acknowledged(cluster, "a", "b", key(10_000))
    cluster.inject("kill", peer, for_s=20)
    found = bill(cluster)
    assert found.links["a:b"].state == "complete"
    assert sorted(row.outcome for row in found.orders) == ["fulfilled", "running"]
    cluster.inject("kill", node, for_s=0.01)
    cluster.run(1)
    assert state(cluster) == "unverified"
    assert run_to_end(cluster, running, within_s=100) == ["fulfilled"]
    agreed(cluster, "presumed")
