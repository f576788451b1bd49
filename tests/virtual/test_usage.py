"""Each order is counted once, at both ends alike, whatever happens to their disks and clocks."""

from random import Random

import pytest
from msgspec.structs import replace

from entlink.lab.usage_check import disagreements
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.sweep import case_of, sweep
from entlink.lab.virtual.search.trial import run_case
from entlink.lab.virtual.search.usage import accounts_of, usage_at
from entlink.lab.virtual.timing import Timing
from entlink.link.hardware.grants import Withdrawn
from entlink.link.history import deferral
from entlink.link.lead.epochs import Epochs
from entlink.link.usage import meter
from entlink.model.time import NEVER, SECOND
from entlink.monitor.usage_report import UsageReport
from entlink.storage import shelf
from entlink.wire import client_messages as wire
from entlink.wire.channel import KEEPALIVE_NS
from entlink.wire.records import Notes
from entlink.wire.usage import DAY_S, HOUR_NS, Figures
from tests.support.defects import wrap
from tests.support.ledgers import checkpoint
from tests.support.virtual import ONE_PAIR, key, link, run_to_end
from tests.virtual.test_archive_copy import end_of, filed

DAY_NS = 24 * HOUR_NS
either_end = pytest.mark.parametrize("node", "ab")


@pytest.fixture(autouse=True)
def small_files(monkeypatch):
    monkeypatch.setattr(shelf, "MAX_UNWRITTEN_BYTES", 0)


def step_clocks(cluster, step_ns, nodes="ab"):
    for node in nodes:
        cluster.nodes[node].skews_ns.append(step_ns)


def fulfil(cluster, count=1):
    orders = [cluster.app("a").order("b", ONE_PAIR) for _ in range(count)]
    assert run_to_end(cluster, *orders) == ["fulfilled"] * count
    return orders


def total(cluster, node):
    (figures,) = accounts_of(usage_at(cluster, node, "a:b")).values()
    return figures


def agreed(cluster, state="complete"):
    """The usage of both ends, which must be the same, complete, and what the clients recorded."""
    filed(cluster)
    cluster.run(KEEPALIVE_NS / SECOND + 8)
    lead, follower = (usage_at(cluster, node, "a:b") for node in "ab")
    assert lead.amounts() == follower.amounts() and lead.state == follower.state == state
    assert [*disagreements(cluster.history, accounts_of(lead))] == []
    return lead


def restart(cluster, **disks):
    for node, disk in disks.items():
        cluster.inject("kill", node, for_s=0.01)
        cluster.nodes[node].disk.restore(disk)
    cluster.run(1)


def checkpointed(cluster, node):
    checkpoint(cluster, node)
    return cluster.nodes[node].disk.snapshot()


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
    cluster = Cluster([link()], seed=seed, timing=timing, retention_s=20, wall_skew_ns=skew_ns)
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
    rows = agreed(cluster).amounts()
    assert len(rows) > 10 if skew_ns else len({hour for hour, *_ in rows}) == 1
    assert end_of(cluster, "a").book.archive_size // 3 < 10


@either_end
def test_an_emptied_end_gets_months_of_expired_orders_and_no_more_are_kept(node):
    cluster = Cluster([link()], retention_s=1)
    use_for_days(cluster, meter.KEPT_DAYS + 20)
    cluster.run(130)
    assert end_of(cluster, node).book.archive_size == 0
    cluster.inject("wipe", node, for_s=0.01)
    cluster.run(1)
    usage = usage_at(cluster, node, "a:b")
    hours = sorted(hour for hour, *_ in usage.amounts())
    assert len(hours) == total(cluster, node).fulfilled == meter.KEPT_DAYS >= 90
    assert usage.since_s // 86_400 == hours[0] // 24
    assert hours[-1] + 24 == usage_at(cluster, "a", "a:b").pages[0].wall_s // 3600


def test_days_are_dropped_in_turn_although_an_order_has_run_through_several(monkeypatch):
    monkeypatch.setattr(meter, "KEPT_DAYS", 6)
    cluster = Cluster([link()])
    first = end_of(cluster, "a").book.wall_s // DAY_S
    long = cluster.app("a").order("b", key(100_000, 3_000_000))
    for day in range(11):
        if day == 4:
            cluster.app("a").cancel(long)
        order_daily(cluster, 1)
        cluster.run(5)
        usage = usage_at(cluster, "a", "a:b")
        days = sorted({hour // 24 for hour, *_ in usage.amounts()})
        assert days == [*range(usage.since_s // DAY_S, first + day + 1)]
        assert len(days) >= min(6, day + 1) and usage.state == "complete"
    restart(cluster, a={})
    usage = usage_at(cluster, "a", "a:b")
    assert usage.since_s == usage.pages[0].days[0] * DAY_S
    usage.hours = range(24 * days[0] - 1, 24 * days[-1])
    assert usage.state == "incomplete"


def test_a_day_that_a_wrong_clock_has_dropped_out_of_turn_is_a_gap(monkeypatch):
    monkeypatch.setattr(meter, "KEPT_DAYS", 4)
    cluster = Cluster([link()])
    first = end_of(cluster, "a").book.wall_s // DAY_S
    for day in 0, 1, 2, 0, 3, 4, 5:
        step_clocks(cluster, day * DAY_NS - sum(cluster.nodes["a"].skews_ns))
        fulfil(cluster)
        cluster.run(5)
    usage = usage_at(cluster, "a", "a:b")
    assert usage.gaps == [((first + 1) * DAY_S, (first + 2) * DAY_S)]


@pytest.mark.parametrize("years", [-60, 70])
@pytest.mark.parametrize("nodes", ["a", "b", "ab"])
def test_a_clock_that_is_decades_wrong_expires_nothing(years, nodes):
    cluster = Cluster([link()])
    use_for_days(cluster, 3)
    for sign in 1, -1:
        step_clocks(cluster, sign * years * 365 * DAY_NS, nodes)
        use_for_days(cluster, 2)
        cluster.run(70)
    hours = sorted(hour for hour, *_ in agreed(cluster).amounts())
    assert len(hours) == 7 and (hours[-1] - hours[0] == 6 * 24) == (nodes != "ab")


def test_an_order_that_late_news_opens_again_counts_once():
    cluster = Cluster([link()])
    (order,) = fulfil(cluster)
    use_for_days(cluster, 3)
    for end in end_of(cluster, "a"), end_of(cluster, "b"):
        before = end.book.filed(order.name)
        end.replica.note(end.book.find(order.name), Notes(waived=1 + end.leads))
        assert total(cluster, end.host.node).fulfilled == 4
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
    cluster = Cluster([link()])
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
    cluster = Cluster([link()])
    archive_at_the_lead_alone(cluster)
    cluster.inject("kill", "a", for_s=0.01)
    rot(cluster, "a", "archive-")
    cluster.run(1)
    agreed(cluster)


def test_an_uncopied_order_that_an_old_disk_brings_back_counts_once(monkeypatch):
    monkeypatch.setattr(deferral, "BOUNDS", deferral.CopyBounds(1, 1, 10 * SECOND))
    cluster = Cluster([link()])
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


@either_end
def test_a_damaged_day_is_named_and_then_fetched_from_the_peer(node):
    cluster = Cluster([link()])
    use_for_days(cluster, 3)
    cluster.run(70)
    rot(cluster, node, "usage-")
    assert usage_at(cluster, node, "a:b").state == "incomplete"
    cluster.run(3)
    agreed(cluster)


def test_an_emptied_end_knows_of_the_days_that_its_peer_cannot_read():
    cluster = Cluster([link()], retention_s=1)
    use_for_days(cluster, 3)
    cluster.run(130)
    rot(cluster, "b", "usage-")
    cluster.inject("wipe", "a", for_s=0.01)
    cluster.run(1)
    assert usage_at(cluster, "a", "a:b").gaps == usage_at(cluster, "b", "a:b").gaps != []


def test_a_lead_adds_to_a_day_that_it_cannot_read_without_losing_it():
    cluster = Cluster([link()])
    use_for_days(cluster, 3)
    cluster.run(70)
    step_clocks(cluster, -3 * DAY_NS)
    rot(cluster, "a", "usage-")
    fulfil(cluster, 3)
    cluster.run(5)
    agreed(cluster)


def test_what_two_backups_have_lost_is_shown_as_a_gap():
    cluster = Cluster([link()])
    use_for_days(cluster, 2)
    backups = {node: checkpointed(cluster, node) for node in "ab"}
    lost_at_s = end_of(cluster, "a").book.wall_s
    use_for_days(cluster, 1)
    for node in cluster.nodes.values():
        node.is_restored = True
    restart(cluster, **backups)
    for node in "ab":
        usage = usage_at(cluster, node, "a:b")
        ((start_s, end_s),) = usage.gaps
        assert usage.since_s + 3600 < start_s < lost_at_s < end_s
        assert usage.state == "incomplete" and total(cluster, node).fulfilled == 2


@pytest.mark.parametrize("is_b_empty", [False, True])
def test_rows_that_two_old_disks_may_lack_orders_of_are_not_called_complete(is_b_empty):
    cluster = Cluster([link()])
    use_for_days(cluster, 1)
    cluster.app("a").order("b", key(100_000, 3_000_000))  # It adds to the second day throughout.
    order_daily(cluster, 2)
    old = {node: checkpointed(cluster, node) for node in "ab"}
    fulfil(cluster)
    restart(cluster, a=old["a"], b={} if is_b_empty else old["b"])
    order_daily(cluster, 2)
    restart(cluster, b={})
    restart(cluster, a=checkpointed(cluster, "a"))
    for node in "ab":
        usage = usage_at(cluster, node, "a:b")
        rows = UsageReport([usage], "day", lambda *_: True).rows(usage)
        assert [row.state for row in rows] == ["complete", *["presumed"] * 3, "complete"]


@pytest.mark.parametrize("nodes", ["a", "b", "ab"])
def test_a_restart_of_both_ends_shows_although_the_clock_has_gone_back_decades(nodes):
    cluster = Cluster([link()])
    use_for_days(cluster, 1)
    step_clocks(cluster, -20_000 * DAY_NS, nodes)
    restart(cluster, **{node: checkpointed(cluster, node) for node in "ab"})
    agreed(cluster, "presumed")


def test_records_begin_anew_once_both_disks_are_empty():
    cluster = Cluster([link()])
    use_for_days(cluster, 1)
    lost_at_s = end_of(cluster, "a").book.wall_s
    for node in "ab":
        cluster.inject("wipe", node, for_s=0.01)
    cluster.run(1)
    assert usage_at(cluster, "b", "a:b").since_s >= lost_at_s


def test_a_first_catch_up_that_breaks_off_leaves_no_gap(monkeypatch):
    cluster = Cluster([link()])
    with monkeypatch.context() as patch:
        patch.setattr(Epochs, "open_if_due", lambda *_: None)
        for action in "wipe", "kill":
            for node in "ab":
                cluster.inject(action, node, for_s=0.01)
            cluster.run(2)
    cluster.inject("kill", "a", for_s=0.01)
    cluster.run(1)
    fulfil(cluster)
    agreed(cluster, "presumed")


def test_an_order_that_was_admitted_and_then_refused_is_not_counted():
    cluster = Cluster([link()])
    cluster.inject("pause", "b", for_s=2)
    order = cluster.app("a").order("b", ONE_PAIR)
    cluster.run(5)
    assert order.declined and end_of(cluster, "b").book.has(order.name)
    assert agreed(cluster).amounts() == {}
    assert [usage_at(cluster, node, "a:b").pages[0].days for node in "ab"] == [[], []]


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
@pytest.mark.parametrize("down_s", [0.1, 100])
def test_a_refusal_that_no_disk_has_is_not_counted_as_a_failure(node, peer, down_s):
    cluster = Cluster([link()])
    cluster.inject("pause", peer, for_s=2)
    order = cluster.app(node).order(peer, replace(ONE_PAIR, deadline_ms=5000))
    cluster.run_until(lambda: order.declined)
    cluster.inject("kill_app", node, for_s=1000)
    cluster.inject("power_cut", node, for_s=2 + down_s)
    cluster.run(200)
    agreed(cluster)
    assert total(cluster, "a")[:5] == Figures(failed_or_refused=1)[:5]


def test_an_acknowledged_order_has_failed_even_if_its_holder_is_lost():
    cluster = Cluster([link()])
    order = cluster.app("a").order("b", replace(ONE_PAIR, pairs=8, together=True))
    cluster.run_until(lambda: order.chance)
    cluster.inject("kill_app", "a", for_s=1000)
    cluster.run(100)
    assert total(cluster, "a")[:5] == Figures(failed=1)[:5]


def test_pairs_that_a_lost_client_never_confirmed_are_in_doubt():
    cluster = Cluster([link()])
    cluster.app("a").order("b", replace(ONE_PAIR, pairs=8, together=True))
    cluster.run_until(lambda: end_of(cluster, "b").qubits.by_pair)
    cluster.inject("kill_app", "b/app", for_s=1000)
    cluster.run(10)
    assert total(cluster, "a")[:8] == total(cluster, "b")[:8] == (0, 1, 0, 0, 0, 0, 8, 0)


def test_an_order_whose_holder_dies_before_its_verdict_is_unconfirmed():
    cluster = Cluster([link()])
    name = cluster.app("a").order("b", key(20)).name
    cluster.run_until(lambda: (o := end_of(cluster, "a").book.open.get(name)) and o.record.ended)
    cluster.inject("kill_app", "a/app", for_s=1000)
    cluster.run(150)
    assert total(cluster, "a") == total(cluster, "b") == Figures(unconfirmed=1, pairs=20)


@pytest.mark.parametrize("factor", [0, 2])
def test_the_search_finds_orders_that_are_not_counted_once(monkeypatch, factor):
    wrap(monkeypatch, meter, "amount_of", lambda of, *args: tuple(factor * n for n in of(*args)))
    failures = (each for result in sweep(range(3), 1, "mixed") for each in result.failures)
    assert "wrong_usage" in {failure.kind for failure in failures}


def test_an_end_that_has_yet_to_catch_up_does_not_vouch_for_its_figures():
    cluster = Cluster([link()])
    use_for_days(cluster, 1)
    cluster.inject("kill", "b", for_s=5)
    cluster.run(1)
    assert usage_at(cluster, "a", "a:b").state == "complete"
    cluster.inject("kill", "a", for_s=0.01)
    cluster.run(1)
    assert usage_at(cluster, "a", "a:b").state == "unverified"
    cluster.run(5)
    agreed(cluster, "presumed")


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_an_end_whose_peer_has_left_the_network_keeps_the_orders_that_it_drops(node, peer):
    cluster = Cluster([link()], retention_s=5)
    cluster.app("a").order("b", key(10_000))
    cluster.run(3)
    fulfil(cluster)
    cluster.run(0.1)
    running = total(cluster, node)
    assert (running.running, running.fulfilled) == (1, 1) and running.pairs > 1
    cluster.inject("kill", peer, for_s=1000)
    cluster.nodes[node].unlink(cluster.nodes[peer], with_peer=True)
    cluster.run(150)
    cluster.inject("kill", node, for_s=0.01)
    cluster.run(1)
    assert not end_of(cluster, node).book.open
    assert total(cluster, node)[:4] == (1, 1, 0, 0) and total(cluster, node).pairs >= running.pairs
    assert usage_at(cluster, node, "a:b").state == "complete"


def test_qubit_time_runs_until_each_release_and_a_kill_leaves_it_unknown():
    cluster, terms = Cluster([link()]), replace(ONE_PAIR, pairs=2, together=True, hold_ms=5000)
    run_to_end(cluster, cluster.app("a").order("b", terms))
    cluster.run(1)
    qubits = end_of(cluster, "b").qubits
    qubits.release("app", [*qubits.by_pair][:1], cluster.nodes["b"].now())
    cluster.run(10)
    agreed(cluster)
    first = total(cluster, "a")
    assert first._replace(held_us=0) == Figures(fulfilled=1, pairs=2, booked_us=20_000_000)
    assert first.held_us == pytest.approx(16_000_000, rel=0.01)
    run_to_end(cluster, cluster.app("a").order("b", terms))
    cluster.inject("kill", "b", for_s=0.01)
    cluster.run(10)
    agreed(cluster)
    assert total(cluster, "a").qubits_untimed == 2


@pytest.mark.parametrize(("ceiling", "timed"), [(NEVER, 0), (0, 0), (1, 1)])
def test_a_spare_qubit_is_timed_only_if_its_own_grant_is_known_to_have_it(ceiling, timed):
    cluster = Cluster([link()])
    run_to_end(cluster, cluster.app("a").order("b", replace(ONE_PAIR, hold_ms=1000)))
    end = end_of(cluster, "b")
    (later,) = end.qubits.by_pair.values()
    cluster.run(20)
    earlier = Withdrawn(later.order, replace(later.grant, stamp=1), 0, ceiling)
    end.qubits.spare(earlier, later.herald, now := cluster.nodes["b"].now())
    end.qubits.lose_all(now)
    assert sum(qubits for qubits, _ in end.hold_times.unsaved.values()) == timed


def test_only_the_operator_may_read_usage():
    cluster, fields = Cluster([link()]), {"first_day": 0, "last_day": 10**6, "hourly": True}
    fulfil(cluster)
    assert cluster.app("a").ask(wire.GetUsage, peer="b", **fields).code == "denied"
    assert cluster.operator("a").ask(wire.GetUsage, peer="b", **fields).page
    assert not cluster.operator("a").ask(wire.GetUsage, peer="z", **fields).page


@pytest.mark.parametrize("had_failed", [False, True])
def test_no_order_counts_twice_when_disks_of_two_histories_meet(had_failed):
    cluster = Cluster([link()])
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
    assert sum(total(cluster, "a")[:5]) <= 2


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_a_deleted_file_of_usage_is_mended_before_anyone_reads_it(node, peer):
    cluster = Cluster([link()], retention_s=1)
    use_for_days(cluster, 3)
    cluster.run(130)
    before, disk = total(cluster, node), cluster.nodes[node].disk
    names = [name for name in disk.names() if name.startswith("usage-")]
    assert names
    for name in names:
        disk.remove(name)
    cluster.run(3)
    cluster.inject("wipe", peer, for_s=0.01)
    cluster.run(3)
    assert total(cluster, node) == total(cluster, peer) == before
