"""What nodes send to the record stores, and what they keep for one that is away."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.bills import bill
from entlink.lab.virtual.timing import Timing
from entlink.model.orders import Reason, Terms
from entlink.model.time import SECOND
from entlink.node.recording import shipment
from entlink.storage import archive
from entlink.wire import recording
from entlink.wire.queries import GetRefusals, GetUsage, ListOrders
from tests.support.bills import agreed, checkpointed, fulfil, recorded_cluster, restart, total
from tests.support.disks import acknowledged
from tests.support.virtual import ONE_PAIR, key, link, run_to_end
from tests.virtual.test_archive_copy import end_of

STAR = [link("a", peer) for peer in "bcd"]
either_end = pytest.mark.parametrize("node", "ab")
HOPELESS = replace(ONE_PAIR, min_fidelity=0.999)


def rows(cluster, store=0):
    """What the store has without being asked to hurry."""
    return {row.order: row for row in cluster.recorders[store].ask(ListOrders()).rows}


def archive_bytes(cluster, node):
    disk = cluster.nodes[node].disk
    return sum(disk.size(name) for name in disk.names() if name.startswith("archive-"))


def expire(cluster, *orders):
    books = [end_of(cluster, node).book for node in "ab"]
    cluster.run(130)
    assert not any(book.has(order.name) for book in books for order in orders)


@pytest.mark.parametrize("workers", [1, 3])
def test_each_order_has_its_row_within_seconds(workers):
    cluster = recorded_cluster(STAR, stores=2, timing=replace(Timing(), workers=workers))
    orders = [cluster.app("a").order(peer, ONE_PAIR) for peer in "bcd"]
    orders += [cluster.app(peer).order("a", key(20)) for peer in "bcd"]
    long = acknowledged(cluster, "a", "b", key(10_000))
    assert set(run_to_end(cluster, *orders)) == {"fulfilled"}
    cluster.run(9)
    wanted = {order.name: "fulfilled" for order in orders} | {long.name: "running"}
    for store in range(2):
        assert {name: row.outcome for name, row in rows(cluster, store).items()} == wanted
    run_to_end(cluster, long)
    for store in range(2):
        assert len(agreed(cluster, store=store).links) == 3


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_a_row_has_the_times_that_the_client_saw(node, peer):
    cluster = recorded_cluster()
    began_s, began_ms = cluster.now_s, cluster.recorders[0].wall_s * 1000
    order = cluster.app(node).order(peer, replace(ONE_PAIR, pairs=8, together=True))
    run_to_end(cluster, order)
    took_ms = (cluster.now_s - began_s) * 1000
    (row,) = bill(cluster).orders
    assert row.wait_ms == pytest.approx(took_ms, abs=3)
    assert 0 <= row.admitted_ms - began_ms < 1010
    record = end_of(cluster, peer).book.find(order.name).record
    assert record.decided_after_us > 3000


def test_a_standing_order_s_row_has_the_periods_that_were_served():
    cluster = recorded_cluster()
    order = acknowledged(cluster, "a", "b", Terms.standing(2, 0.8, 100, 30))
    cluster.run(1)
    cluster.inject("dark", "a:b", for_s=1)
    run_to_end(cluster, order)
    (row,) = bill(cluster).orders
    assert row.periods_due == 30 and 15 <= row.periods_served == row.pairs // 2 <= 22


def test_the_verdict_of_a_measured_order_goes_at_once():
    cluster = recorded_cluster()
    order = acknowledged(cluster, "a", "b", key(100_000, 3_000_000))
    cluster.run(0.5)
    cluster.inject("pause_app", "b", for_s=100)  # Its unread pairs keep the order open.
    cluster.run(10)
    cluster.app("a").cancel(order)
    run_to_end(cluster, order)
    cluster.run(0.05)
    cluster.recorders[0].core.commit(cluster.recorders[0].wall_s)
    assert rows(cluster)[order.name].reason is Reason.CANCELLED
    assert order.name in end_of(cluster, "a").book.open


@either_end
def test_an_open_order_is_sent_only_as_both_disks_have_it(node):
    cluster = recorded_cluster()
    order = acknowledged(cluster, "a", "b", key(100_000, 3_000_000))
    bill(cluster)
    cluster.inject("disk_slow", node, for_s=30, value=20_000)
    cluster.run(0.2)
    cluster.app("a").cancel(order)
    assert [row.outcome for row in bill(cluster).orders] == ["running"]
    cluster.run(45)
    assert [row.outcome for row in bill(cluster).orders] == ["failed"]


def test_expired_orders_are_kept_until_both_stores_have_them():
    cluster = recorded_cluster(stores=2, retention_s=1)
    cluster.recorders[1].kill()
    orders = fulfil(cluster, 3)
    expire(cluster, *orders)
    restart(cluster, a=checkpointed(cluster, "a"))
    cluster.inject("wipe", "b", for_s=0.01)
    cluster.run(130)
    assert archive_bytes(cluster, "a")
    cluster.recorders[1].revive()
    assert len(agreed(cluster, store=1).orders) == 3
    cluster.run(130)
    assert archive_bytes(cluster, "a") == archive_bytes(cluster, "b") == 0


@pytest.mark.parametrize("cause", ["bound", "full_disk", "damage"])
def test_what_the_ends_could_not_keep_is_named_as_a_gap(monkeypatch, cause):
    if cause == "bound":
        monkeypatch.setattr(archive, "MAX_KEPT_BYTES", 0)
    cluster = recorded_cluster(retention_s=1)
    agreed(cluster)
    cluster.recorders[0].kill()
    cluster.run(5)
    lost_at_s = cluster.recorders[0].wall_s
    expire(cluster, *fulfil(cluster, 3))
    for node in "ab" if cause != "bound" else "":
        disk = cluster.nodes[node].disk
        if cause == "full_disk":
            cluster.nodes[node].node.links.log.hurry()
            cluster.inject("disk_full", node, for_s=5)
            cluster.app("a").order("b", ONE_PAIR)
            cluster.run(6)
        for name in disk.names() if cause == "damage" else ():
            if name.startswith("archive-"):
                disk.remove(name)
    cluster.run(10)
    fulfil(cluster)
    cluster.recorders[0].revive()
    for _ in range(2):
        found = bill(cluster)
        ((start_s, end_s),) = found.links["a:b"].gaps
        assert start_s < lost_at_s < end_s
        assert sum(row.outcome == "fulfilled" for row in found.orders) == 1
        cluster.recorders[0].restart()


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_restored_store_fills_itself_from_the_nodes(is_lost):
    cluster = recorded_cluster()
    recorder = cluster.recorders[0]
    fulfil(cluster, 2)
    cluster.run(70)
    backup = recorder.backup()
    fulfil(cluster, 3)
    cluster.run(70)
    for node in "ab":
        restart(cluster, **{node: checkpointed(cluster, node)})
    recorder.kill()
    recorder.replace_store(None if is_lost else backup)
    recorder.revive()
    assert len(agreed(cluster).orders) == 5
    assert total(cluster).qubits_untimed == 0


@pytest.mark.parametrize("sync_ms", [30, 100])
@pytest.mark.parametrize("workers", [1, 3])
def test_each_of_a_stream_of_questions_gets_its_proof(workers, sync_ms):
    """On the slower disk, no mark counts before the last question has come."""
    cluster = recorded_cluster(STAR, timing=replace(Timing(), workers=workers))
    recorder, refs = cluster.recorders[0], []
    for peer in "bcd":
        acknowledged(cluster, "a", peer, key(10_000))
    cluster.inject("disk_slow", "a", for_s=30, value=sync_ms)
    for _ in range(40):
        recorder.post(lambda: refs.append(recorder.hurry()))
        cluster.run(0.001)
    cluster.run(0.5)
    assert recorder.core.proof(refs[-1]).keys() >= cluster.links.keys() and len(cluster.links) == 3
    assert len(recorder.core.proof(refs[-1])) == 9  # Each link's two ends have answered too.


def test_a_store_that_is_up_to_date_is_sent_nothing_again(monkeypatch):
    cluster = recorded_cluster()
    fulfil(cluster, 3)
    cluster.run(70)
    sent, read = [], recording.from_node
    monkeypatch.setattr(recording, "from_node", lambda line: sent.append(read(line)) or sent[-1])
    cluster.recorders[0].restart()
    restart(cluster, **{node: checkpointed(cluster, node) for node in "ab"})
    agreed(cluster, "presumed")
    batches = [each for each in sent if isinstance(each, recording.Batch)]
    assert batches and not any(batch.finished for batch in batches)


@either_end
def test_an_old_disk_s_new_orders_are_sent_although_the_store_has_read_further(node):
    cluster = recorded_cluster(retention_s=1)
    old = checkpointed(cluster, node)
    expire(cluster, *fulfil(cluster, 5))
    cluster.recorders[0].kill()
    restart(cluster, **{node: old})
    fulfil(cluster, 2)
    cluster.run(70)
    cluster.inject("kill", "ab".replace(node, ""), for_s=1000)
    cluster.recorders[0].revive()
    assert total(cluster).fulfilled == 7


def test_a_slow_store_stops_no_order_and_is_sent_only_so_much(monkeypatch):
    monkeypatch.setattr(shipment, "MAX_UNCONFIRMED_BYTES", 2000)
    monkeypatch.setattr(shipment, "BATCH_BYTES", 500)
    cluster = recorded_cluster()
    cluster.recorders[0].slow_commits_ns.append(1000 * SECOND)
    for _ in range(20):
        fulfil(cluster, 2)
        cluster.run(5)
    assert len(cluster.recorders[0]._inbox) < 20
    cluster.recorders[0].slow_commits_ns.clear()
    cluster.run(1000)
    assert len(agreed(cluster).orders) == 40


def test_totals_that_start_again_at_their_limit_lose_nothing(monkeypatch):
    monkeypatch.setattr("entlink.link.usage.totals.MAX_TOTALS", 0)
    cluster = recorded_cluster()
    for _ in range(3):
        cluster.app("a").order("b", HOPELESS)
        fulfil(cluster)
        cluster.run(7)
    assert [row.qubits_untimed for row in bill(cluster).rows] == [0]
    assert [group.count for group in cluster.recorders[0].ask(GetRefusals()).groups] == [3]


@pytest.mark.parametrize("is_store_up", [False, True])
def test_refusals_are_counted_through_restarts(is_store_up):
    cluster = recorded_cluster()
    if not is_store_up:
        cluster.recorders[0].kill()
    for _ in range(3):
        orders = [cluster.app("a").order("b", HOPELESS) for _ in range(5)]
        cluster.run(7)
        cluster.inject("power_cut", "a", for_s=0.1)
        cluster.run(1)
    if not is_store_up:
        cluster.recorders[0].revive()
    bill(cluster)
    (group,) = cluster.recorders[0].ask(GetRefusals()).groups
    assert (group.link, group.reason, group.count) == ("a:b", Reason.FIDELITY_UNREACHABLE, 15)
    assert orders[-1].name in {each.order for each in group.recent}


@pytest.mark.parametrize("workers", [1, 3])
def test_an_id_in_use_and_an_unknown_neighbour_count_as_refusals(workers):
    cluster = recorded_cluster(STAR, timing=replace(Timing(), workers=workers))
    run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR, id="mine"))
    other = cluster.app("a").second_client(lambda _: None)
    run_to_end(cluster, other.order("c", ONE_PAIR, id="mine"), other.order("nobody", ONE_PAIR))
    bill(cluster)
    groups = cluster.recorders[0].ask(GetRefusals()).groups
    counted = {each.reason: each.count for each in groups}
    assert counted == {Reason.ID_IN_USE: 1, Reason.NO_SUCH_LINK: 1}


def test_an_idle_link_s_time_is_covered_once_a_minute():
    cluster = recorded_cluster()
    cluster.run(600)
    (covered,) = cluster.recorders[0].ask(GetUsage()).links
    assert cluster.recorders[0].wall_s - covered.through_s < 90


class Caller:
    """Says raw lines on a node's client port."""

    def __init__(self, cluster, *lines):
        self.heard, self.is_closed = b"", False
        self.stream = cluster.nodes["a"].accept(self)
        for line in lines:
            self.stream.write(self, line)
        cluster.run(0.1)

    def stream_data(self, _, data):
        self.heard += data

    def stream_closed(self, _):
        self.is_closed = True


GOOD_HELLO = recording.line_of(recording.Hello("recorder.0", "virtual", [b"nonsense"]))


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize(
    ("lines", "why"),
    [
        ([recording.line_of(recording.Hello("recorder.0", "wrong", []))], "wrong recorder or"),
        ([recording.line_of(recording.Hello("app", "virtual", []))], "wrong recorder or"),
        ([recording.line_of(recording.Hurry(1))], "must come first"),
        ([b'"not base64"\n'], "cannot read"),
        ([b'"' + bytes(1 << 20)], "a line is at most"),
        ([GOOD_HELLO, b'{"type":"inspect","ref":1,"now":0}\n'], "cannot read"),
    ],
)
def test_a_recorder_s_connection_needs_its_token_and_allows_nothing_else(workers, lines, why):
    cluster = recorded_cluster(timing=replace(Timing(), workers=workers))
    cluster.recorders[0].kill()
    caller = Caller(cluster, *lines)
    said = [recording.from_node(line) for line in caller.heard.splitlines()]
    assert caller.is_closed and any(why in getattr(each, "why", "") for each in said)
    assert len(said) == 1 or lines[0] is GOOD_HELLO
    fulfil(cluster)


@pytest.mark.parametrize("workers", [1, 2])
def test_a_withdrawn_token_ends_its_connection(workers):
    cluster = recorded_cluster(timing=replace(Timing(), workers=workers))
    cluster.recorders[0].kill()
    caller, node = Caller(cluster, GOOD_HELLO[:9], GOOD_HELLO[9:]), cluster.nodes["a"]
    assert caller.heard and not caller.is_closed
    withdrawn = replace(node.config.recorders["recorder.0"], token_digests=())
    node.reload(replace(node.config, recorders={"recorder.0": withdrawn}))
    cluster.run(0.1)
    assert caller.is_closed


@pytest.mark.parametrize("for_s", [5, 100])
def test_a_file_that_cannot_be_read_is_given_up_only_after_a_while(for_s):
    cluster = recorded_cluster(retention_s=1)
    agreed(cluster)
    cluster.recorders[0].kill()
    expire(cluster, *fulfil(cluster, 3))
    for node in cluster.nodes.values():
        node.disk.failing_reads = range(1 << 30)
        cluster.at(cluster.now_s + for_s, setattr, node.disk, "failing_reads", range(0))
    cluster.recorders[0].revive()
    cluster.run(50)
    found = bill(cluster)
    expected = (3, "complete") if for_s == 5 else (0, "incomplete")
    assert (len(found.orders), found.links["a:b"].state) == expected


@pytest.mark.parametrize("is_split", [False, True])
def test_a_recorder_that_restarts_while_a_node_is_paused_is_not_turned_away(is_split):
    for life in range(20):
        cluster = recorded_cluster(seed=life, timing=Timing(workers=1 + is_split))
        cluster.inject("pause", "a", for_s=2)
        for _ in range(2):
            cluster.recorders[0].kill()
            cluster.recorders[0].revive()
            cluster.run(0.5)
        cluster.run(2)  # The virtual recorder asserts that it is never denied.
        agreed(cluster)
