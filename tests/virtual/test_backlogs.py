"""All that a node has for the stores gets there in bounded lines, or the node says so."""

from collections import Counter

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from entlink.lab.virtual.timing import Timing
from entlink.model.orders import Reason
from entlink.model.time import SECOND
from entlink.node.recording import questions, shipment
from entlink.storage import archive
from entlink.storage.interface import ArchivedOrder
from entlink.wire import notes, recording
from entlink.wire.queries import GetLevels, ListWindows
from entlink.wire.recording import HoldTotal, Note, OldUsage, RefusalTotal, Totals
from entlink.wire.usage import HOUR_S, NOTHING
from tests.support.bills import agreed, checkpointed, fulfil, recorded_cluster, restart
from tests.support.disks import acknowledged
from tests.support.raw_client import RawClient
from tests.support.virtual import key, link
from tests.support.windows import APPS, DAY_S, Desk, network
from tests.virtual.test_archive_copy import end_of

FLOWS = 20_000


def storm(hour):
    kind = 0, Reason.OVERLOADED, None, 1, []
    return Totals(1, [], [RefusalTotal("a:b", hour, f"a/app{n}", *kind) for n in range(FLOWS)])


@pytest.mark.parametrize("is_on_disk", [False, True])
def test_a_long_note_comes_in_short_lines_even_if_a_disk_has_it_whole(monkeypatch, is_on_disk):
    cluster, sizes, read = recorded_cluster(), [], recording.from_node
    monkeypatch.setattr(recording, "from_node", lambda line: sizes.append(len(line)) or read(line))
    recorder, log = cluster.recorders[0], end_of(cluster, "a").host.log
    note = storm(recorder.wall_s // HOUR_S)
    recorder.kill()
    if is_on_disk:
        log.ledger.file(ArchivedOrder.note("", msgpack.encode(note)))
    else:
        log.spool(note)
        assert max(len(each.body) for each in log.ledger.spool(()).read(1)) < 2 * notes.NOTE_BYTES
    fulfil(cluster)
    restart(cluster, a=checkpointed(cluster, "a"))

    def stop_within_the_note(_, batch):
        if batch.notes and len(sizes) > 3:
            recorder.watch = lambda *_: None
            recorder.core.commit(recorder.wall_s)
            cluster.loop.call_at(cluster.loop.now, recorder.restart)

    recorder.watch = stop_within_the_note
    recorder.revive()
    cluster.run(20)
    assert [level.refused for level in recorder.ask(GetLevels()).levels] == [FLOWS]
    assert max(sizes) < 200_000 < len(msgpack.encode(note)) / 2


def test_parts_keep_every_item_and_only_the_last_vouches_for_them():
    def parts_of(note):
        return [msgpack.decode(each, type=Note) for each in notes.parts_of(msgpack.encode(note))]

    holds = [HoldTotal("a:b", 1, f"a/app{n}", 0, "bob", 0, 8, 1) for n in range(FLOWS)]
    parts = parts_of(totals := replace(storm(1), holds=holds))
    assert [each for part in parts for each in part.holds] == totals.holds
    assert [each for part in parts for each in part.refusals] == totals.refusals
    rows = [((1, f"a/app{n}", "bob", 0), (1, tuple(NOTHING))) for n in range(FLOWS)]
    *others, last = parts = parts_of(OldUsage("a:b", rows, (0, 9)))
    assert [row for part in parts for row in part.rows] == rows
    assert ({part.covered for part in others}, last.covered) == ({None}, (0, 9))


@pytest.mark.parametrize("workers", [1, 2])
def test_a_node_that_drops_what_a_store_lacks_says_so(monkeypatch, caplog, workers):
    links, timing = [link("a", "b"), link("a", "c")], replace(Timing(), workers=workers)
    cluster = recorded_cluster(links, stores=2, retention_s=1, timing=timing)
    fulfil(cluster, 3)
    cluster.run(130)
    (absent := cluster.recorders[1]).kill()
    fulfil(cluster, 3)
    cluster.run(130)
    assert not cluster.inspect("a").store_troubles and "dropped records" not in caplog.text
    monkeypatch.setattr(archive, "MAX_KEPT_BYTES", 0)
    cluster.run(70)
    ((store, said),) = cluster.inspect("a").store_troubles.items()
    assert store == absent.name and "has dropped records" in said
    assert f"which {store} had not confirmed" in caplog.text


def test_a_node_names_a_store_for_which_it_has_a_backlog(monkeypatch):
    monkeypatch.setattr(shipment, "MAX_UNCONFIRMED_BYTES", 2000)
    monkeypatch.setattr(shipment, "BATCH_BYTES", 500)
    cluster = recorded_cluster()
    cluster.recorders[0].slow_commits_ns.append(30 * SECOND)
    fulfil(cluster, 20)
    cluster.run(25)
    assert "backlog" in cluster.inspect("a").store_troubles[cluster.recorders[0].name]
    cluster.recorders[0].slow_commits_ns.clear()
    cluster.run(60)
    assert not cluster.inspect("a").store_troubles and len(agreed(cluster).orders) == 20


def test_each_link_gets_its_turn_although_others_have_more_news_than_fits(monkeypatch):
    monkeypatch.setattr(shipment, "MAX_UNCONFIRMED_BYTES", 1)
    monkeypatch.setattr(shipment, "BATCH_BYTES", 1)
    cluster, spoken = recorded_cluster([link("a", peer) for peer in "bcd"]), set()
    recorder = cluster.recorders[0]
    for peer in "bcd":
        acknowledged(cluster, "a", peer, key(10_000))
    cluster.run(5)
    recorder.slow_commits_ns.append(4 * SECOND)
    cluster.run(5)
    recorder.watch = lambda node, batch: spoken.update((node.name, k) for k, _ in batch.open)
    cluster.run(25)
    assert {k for node, k in spoken if node == "a"} == {"a:b", "a:c", "a:d"}


def test_an_emptied_store_gets_the_windows_whose_notes_have_expired():
    cluster = network(stores=1, retention_s=1)
    recorder = cluster.recorders[0]
    (window,) = Desk(cluster).reserve(from_s=DAY_S, until_s=2 * DAY_S).windows
    cluster.run(200)
    recorder.kill()
    recorder.replace_store()
    recorder.revive()
    cluster.run(10)
    assert recorder.ask(ListWindows()).rows == [("a:b", window)]


def test_one_applications_look_ups_leave_places_for_anothers(monkeypatch):
    monkeypatch.setattr(questions, "MAX_LOOK_UPS", 8)
    cluster, read, asked = network(stores=1), recording.from_node, []
    monkeypatch.setattr(recording, "from_node", lambda data: asked.append(read(data)) or asked[-1])
    cluster.run(1)
    flood, other = (RawClient(cluster, "a", app) for app in APPS[:2])
    cluster.recorders[0].pause()
    for client, names in (flood, ["\0", *range(20)]), (other, ["mine"]):
        for ref, name in enumerate(names):
            client.write(client.line("look_up", ref=ref, order=f"a/app/{name}"))
        cluster.run(0.05)
    cluster.recorders[0].resume()
    cluster.run(0.5)
    states = Counter(each["state"] for each in flood.of_type("status"))
    assert states == {"unknown": 5, "catching_up": 16}
    names = [each.name for each in asked if isinstance(each, recording.AskName)]
    assert names == [f"a/app/{name}" for name in (*range(4), "mine")]
