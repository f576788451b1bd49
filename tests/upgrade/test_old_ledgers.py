"""Nodes open the ledgers that earlier versions wrote, and lose nothing."""

import itertools
import json
import logging
import shutil
import sqlite3
from contextlib import closing, suppress
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import fields

from entlink.model.reservation import Reservation
from entlink.storage import directory, log
from entlink.storage.disk import FORMAT_VERSION
from entlink.storage.interface import DiskError
from entlink.storage.ledger import open_ledger
from entlink.storage.stub import declared_version
from entlink.upgrade.folder import convert_folder
from tests.fixtures import write_ledger as fixture
from tests.fixtures import write_standing_orders as standing
from tests.fixtures import write_stored_orders as stored
from tests.fixtures import write_usage as usage
from tests.support.ledgers import flip_bits
from tests.support.raw_client import RawClient

FIXTURES = Path(fixture.__file__).parent
RELEASED_DISK = max(FIXTURES.glob("network-*")) / "network" / "data" / "a"
RELEASED_FORMAT = declared_version((RELEASED_DISK / directory.DATABASE).read_bytes())


def assert_opens_whole(ledgers, kept, folder):
    """The ends that are not `kept` start empty, so all that they say comes from the others."""
    expected = json.loads((ledgers / "expected.json").read_text())
    for node in kept:
        shutil.copytree(ledgers / node, folder / node)
    cluster = fixture.cluster_on(folder)
    for node in "ab":
        found = {name: fixture.account_of(cluster, node, name) for name in expected["finished"]}
        assert found == expected["finished"]
        settled = expected.get("settled", {})
        assert {name: fixture.losses_of(cluster, node, name) for name in settled} == settled

    ends = {node: RawClient(cluster, node, "key", "successor") for node in "ab"}
    cursor = {"order": fixture.OPEN_ORDER, "through": fixture.ACKNOWLEDGED, "take_over": True}
    for node, client in ends.items():
        client.send("resume", peer=fixture.PEER[node], **cursor)
    cluster.run(30)
    for node in kept:
        read, saved = fixture.pairs_read(ends[node]), expected["unacknowledged"][node]
        assert saved and read[: len(saved)] == saved
        assert len(read) == fixture.OPEN_PAIRS - fixture.ACKNOWLEDGED > len(saved)
    fixture.shut_down(cluster)


@pytest.mark.parametrize("kept", ["ab", "a", "b"])
@pytest.mark.parametrize("name", sorted(path.name for path in FIXTURES.glob("ledger-*")))
def test_a_kept_ledger_opens_whole(name, kept, tmp_path, caplog):
    assert_opens_whole(FIXTURES / name, kept, tmp_path)
    assert not [record for record in caplog.records if record.levelno >= logging.WARNING]


def assert_stored_orders_go_on(ledgers, kept, folder):
    """One is fulfilled. The other's pairs, which no client acknowledged, are reported lost."""
    told = json.loads((ledgers / "expected.json").read_text())
    for node in kept:
        shutil.copytree(ledgers / node, folder / node)
    cluster = fixture.cluster_on(folder)
    for name, is_taken in stored.ORDERS.items():
        ends = [RawClient(cluster, node, "key", name.split("/")[2]) for node in "ab"]
        start = len(told[name]) * is_taken
        for client in ends:
            client.send("resume", order=name, peer=fixture.PEER[client.node], through=start)
        for _ in range(100):
            for client in ends:
                client.send("ack", order=name, through=is_taken * stored.PAIRS)
            cluster.run(0.005)
        here, there = (stored.pairs_told(client, name) for client in ends)
        assert here == there
        if is_taken:
            assert len(here) == stored.PAIRS - start and ends[0].of_type("complete")
        else:
            assert here[: len(told[name])] == told[name]
            assert not any(client.of_type("stored_pairs") for client in ends)
    fixture.shut_down(cluster)


@pytest.mark.parametrize("kept", ["ab", "a", "b"])
@pytest.mark.parametrize("name", sorted(path.name for path in FIXTURES.glob("stored-*")))
def test_a_kept_ledgers_stored_orders_go_on(name, kept, tmp_path):
    assert_stored_orders_go_on(FIXTURES / name, kept, tmp_path)


def test_the_script_still_writes_stored_orders(tmp_path):
    stored.write(tmp_path / "new")
    assert_stored_orders_go_on(tmp_path / "new", "ab", tmp_path)


def assert_a_standing_order_goes_on(ledgers, kept, folder):
    """Both ends know how far it got, and get the same new sets from there on."""
    expected = json.loads((ledgers / "expected.json").read_text())
    for node in kept:
        shutil.copytree(ledgers / node, folder / node)
    cluster = fixture.cluster_on(folder, expected["written_s"])
    for node in "ab":
        found = {name: fixture.account_of(cluster, node, name) for name in expected["finished"]}
        assert found == expected["finished"]
        assert standing.cursor_of(cluster, node) == expected["open"]

    period, position, ids = expected["sets"][-1]
    cursor = {"order": standing.OPEN_ORDER, "through": position + len(ids), "period": period + 1}
    ends = {node: RawClient(cluster, node, "key", "standing") for node in "ab"}
    for node, client in ends.items():
        client.send("resume", peer=fixture.PEER[node], **cursor)
    standing.take_sets(cluster, ends, 5)
    here, there = map(standing.sets_told, ends.values())
    assert here == there and len(here) >= 8
    assert here[0][0] > period and here[0][1] >= cursor["through"] and here[0][2][0] > ids[-1]
    fixture.shut_down(cluster)


@pytest.mark.parametrize("kept", ["ab", "a", "b"])
@pytest.mark.parametrize("name", sorted(path.name for path in FIXTURES.glob("standing-*")))
def test_a_kept_ledgers_standing_order_goes_on(name, kept, tmp_path):
    assert_a_standing_order_goes_on(FIXTURES / name, kept, tmp_path)


def test_the_script_still_writes_standing_orders(tmp_path):
    standing.write(tmp_path / "new")
    assert_a_standing_order_goes_on(tmp_path / "new", "ab", tmp_path)


def assert_usage_and_reservations_are_kept(ledgers, kept, folder):
    """The link stays drained too, although the nodes' configuration says nothing of that."""
    expected = json.loads((ledgers / "expected.json").read_text())
    for node in kept:
        shutil.copytree(ledgers / node, folder / node)
    cluster = fixture.cluster_on(folder, expected["written_s"], stores=1)
    assert len(expected["usage"]["rows"]) == usage.ORDERS
    assert len(expected["reservations"]) == len(usage.OPEN_TERMS)
    assert usage.usage_of(cluster) == expected["usage"]
    later = {each.name: each.default for each in fields(Reservation)}  # for fields added since
    reservations = {name: later | each for name, each in expected["reservations"].items()}
    for node in "ab":
        assert usage.reservations_of(cluster, node) == reservations
        assert cluster.inspect(node).links[0].rests
    fixture.shut_down(cluster)


@pytest.mark.parametrize(
    ("name", "kept"),
    [(path.name, "ab") for path in sorted(FIXTURES.glob("usage-*"))]
    + [(name, node) for name in ("usage-4", "usage-5") for node in "ab"],
)
def test_a_kept_ledgers_usage_and_reservations_are_all_there(name, kept, tmp_path):
    """From format 6, an end has only its own hold times."""
    assert_usage_and_reservations_are_kept(FIXTURES / name, kept, tmp_path)


def test_the_script_still_writes_usage(tmp_path):
    usage.write(tmp_path / "new")
    assert_usage_and_reservations_are_kept(tmp_path / "new", "ab", tmp_path)


def with_a_wal(source, target):
    """As a killed node of format 1 leaves it: its last commit is only in the WAL."""
    scratch = shutil.copytree(source, target.with_name("scratch"))
    with closing(sqlite3.connect(scratch / "archive.db", isolation_level=None)) as db:
        tables = {
            name: db.execute(f"SELECT * FROM {name}").fetchall() for name in ("filed", "head")
        }
        db.executescript("DELETE FROM filed; DELETE FROM head; PRAGMA wal_checkpoint(TRUNCATE)")
        db.execute("BEGIN")
        for name, rows in tables.items():
            db.executemany(f"INSERT INTO {name} VALUES ({', '.join('?' * len(rows[0]))})", rows)
        db.execute("COMMIT")
        shutil.copytree(scratch, target, ignore=shutil.ignore_patterns("*-shm"), dirs_exist_ok=True)
    shutil.rmtree(scratch)


@pytest.fixture
def killed(tmp_path):
    ledgers = shutil.copytree(FIXTURES / "ledger-1.2", tmp_path / "killed")
    with_a_wal(FIXTURES / "ledger-1.2" / "a", ledgers / "a")
    return ledgers


def test_so_does_one_of_format_1_whose_node_was_killed(killed, tmp_path):
    assert_opens_whole(killed, "a", tmp_path)
    assert not (tmp_path / "a" / "archive.db-wal").exists()


def test_a_migration_can_stop_at_any_step(killed, tmp_path, monkeypatch):
    def flush_or_fail(fd):
        if next(steps) >= stop_at:
            raise OSError("the power is off")

    for stop_at in itertools.count():
        ledgers, steps = shutil.copytree(killed, tmp_path / str(stop_at)), itertools.count()
        with monkeypatch.context() as patch, suppress(DiskError):
            patch.setattr(directory, "_flush", flush_or_fail)
            convert_folder(ledgers / "a")
            open_ledger(ledgers / "a", 3600).close()
        assert_opens_whole(ledgers, "a", ledgers / "running")
        if next(steps) <= stop_at:
            break
    assert stop_at >= 4


@pytest.mark.parametrize("seed", range(60))
def test_a_flipped_bit_in_format_1_is_healed_from_the_peer(killed, tmp_path, seed):
    name = ("archive.db", "archive.db-wal", "log.*")[seed % 3]
    flip_bits((killed / "a").glob(name), Random(seed), 1 if seed < 45 else 30)
    for node in "ab":
        shutil.copytree(killed / node, tmp_path / node)
    cluster = fixture.cluster_on(tmp_path)
    expected = json.loads((killed / "expected.json").read_text())["finished"]
    assert {name: fixture.account_of(cluster, "a", name) for name in expected} == expected
    fixture.shut_down(cluster)


@pytest.mark.parametrize("name", ["ledger-3.4", "ledger-4"])
def test_the_release_before_refuses_a_ledger_that_this_one_has_opened(name, tmp_path, monkeypatch):
    ledger = shutil.copytree(FIXTURES / name / "a", tmp_path / "a")
    convert_folder(ledger)
    monkeypatch.setattr(log, "FORMAT_VERSION", FORMAT_VERSION - 1)
    with pytest.raises(DiskError, match=f"format {FORMAT_VERSION}"):
        open_ledger(ledger, 3600)


def test_every_format_has_a_kept_ledger():
    assert all((FIXTURES / f"ledger-{n}").is_dir() for n in range(1, RELEASED_FORMAT + 1))


def test_the_script_still_writes_one(tmp_path):
    fixture.write(tmp_path / "new")
    settled = json.loads((tmp_path / "new" / "expected.json").read_text())["settled"]
    listed = [[at, 1] for at in range(239, 280, 2)]
    assert [*settled.values()] == [[s, 540, 240, 120, listed] for s in ("fulfilled", "running")]
    assert_opens_whole(tmp_path / "new", "ab", tmp_path)
