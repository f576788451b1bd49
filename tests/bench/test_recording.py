from random import Random

import pytest

from entlink.client.stream import Cursor
from entlink.lab.audit import records
from entlink.lab.audit.records import VERSION, Asked, Header
from entlink.lab.bench.errors import BenchError
from entlink.lab.bench.load.player import Player
from entlink.lab.bench.load.succession import read_legacy
from entlink.lab.bench.recording import (
    Recorder,
    join,
    next_part,
    pack,
    parts_in,
    read_part,
)
from entlink.lab.scenario import Order
from entlink.model.names import pair_id
from entlink.model.orders import Lost
from entlink.wire import client_messages as wire
from tests.support.scripted_node import Script, measured

KEY = Asked("measure", 100, 0.9, 1000)


def record(folder, clock, *lines, torn=b""):
    path = next_part(folder)
    with Recorder(path, clock) as recorder:
        for line in lines:
            recorder.write(line)
    with path.open("ab") as file:
        file.write(torn)
    return path


def test_parts_join_in_order_whether_packed_or_not_and_without_a_torn_line(tmp_path):
    parts = tmp_path / "parts"
    first = record(parts, "one", records.RunStarted(1), torn=b'{"type":"run_en')
    record(parts, "two", records.RunEnded(2))
    pack(first, parts, lambda clock: f"host/{clock}")
    join(parts_in(parts), tmp_path / "all.jsonl")
    assert list(read_part(tmp_path / "all.jsonl")) == [
        Header(VERSION, "host/one"),
        records.RunStarted(1),
        Header(VERSION, "two"),
        records.RunEnded(2),
    ]
    assert (tmp_path / "all.jsonl").stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("seed", range(3))
def test_a_recorder_that_is_never_closed_loses_nothing(tmp_path, seed):
    rng, path, written = Random(seed), next_part(tmp_path), [Header(VERSION, "one")]
    with Recorder(path, "one") as recorder:
        for t in range(100):
            written.append(records.Started(t, "a", "x" * int(2 ** rng.uniform(0, 16))))
            recorder.write(written[-1])
            assert list(read_part(path)) == written
    assert list(read_part(path)) == written and list(tmp_path.iterdir()) == [path]


def test_held_records_are_written_once_by_a_flush_or_at_the_end(tmp_path):
    path, held = next_part(tmp_path), [records.RunStarted(1), records.RunEnded(2)]
    with Recorder(path, "one") as recorder:
        recorder.held.append(held[0])
        recorder.flush()
        recorder.held.append(held[1])
        assert list(read_part(path))[1:] == held[:1]
    assert list(read_part(path))[1:] == held


def test_a_player_saves_a_streams_records_before_the_node_hears_of_them():
    script, held, saved = Script(), [], []
    player = Player(script.session, "a", "alice", held.append, lambda: script.now)
    player.save_records = lambda: saved.__setitem__(slice(None), held)
    player.submit(0, Order(0, "alice", "a", "b", "measure", 6, 0.9, 1000, False, 0))
    assert [type(each) for each in saved] == [records.Submitted]
    name = saved[0].order
    for line in wire.Acknowledged(name, 0.99), measured(name, 0, 2), wire.Ended(name, "failed"):
        script.say(line)
        for event in iter(script.session.next_event, None):
            player.handle(event)
            assert saved == held
    assert {records.Measured, records.Outcome} < set(map(type, saved))


def test_a_part_that_was_not_copied_whole_is_named(tmp_path):
    pack(record(tmp_path, "one"), tmp_path)
    (packed,) = parts_in(tmp_path)
    packed.write_bytes(packed.read_bytes()[:-9])
    with pytest.raises(BenchError, match=r"00000\.jsonl\.gz is damaged"):
        join([packed], tmp_path / "all")


def test_a_successor_carries_on_from_what_its_predecessor_recorded(tmp_path):
    def about(t, order):
        return t, "a", "key", order

    record(
        tmp_path,
        "boot",
        records.Started(1, "a", "key"),
        records.Started(1, "a", "someone-else"),
        records.Submitted(*about(2, "a/key/0"), "b", "key", KEY),
        records.Submitted(*about(2, "a/key/1"), "b", "key", KEY),
        records.Submitted(*about(2, "a/key/2"), "b", "key", Asked("keep", 1, 0.9, 10)),
        records.Incoming(*about(3, "c/key/3"), KEY),
        records.Measured(*about(4, "a/key/0"), "p/", [1, 2, 3], b"...", b"...", b"..."),
        records.Lost(*about(5, "a/key/0"), "p/", [7, 9], b".."),
        records.Outcome(*about(6, "a/key/1"), "failed", "deadline"),
    )
    legacy = read_legacy(parts_in(tmp_path), [("a", "key"), ("a", "new")])
    assert legacy.obituaries == [Header(VERSION, "boot"), records.Killed(6, "a", "key")]
    lost = Lost(3, 2, pair_id("p/", 7), pair_id("p/", 9))
    assert legacy.cursors == {
        ("a", "key"): [Cursor("a/key/0", "b", 5, (lost,)), Cursor("c/key/3", "c")]
    }
