"""Nodes open the ledgers that earlier versions wrote, and lose nothing."""

import json
import logging
import shutil
from pathlib import Path

import pytest

from entlink.storage.disk import FORMAT_VERSION
from tests.fixtures import write_ledger as fixture
from tests.fixtures import write_stored_orders as stored
from tests.support.raw_client import RawClient

FIXTURES = Path(fixture.__file__).parent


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


def test_every_version_of_the_format_has_a_kept_ledger():
    assert all((FIXTURES / f"ledger-{n}").is_dir() for n in range(1, FORMAT_VERSION + 1))


def test_the_script_still_writes_one(tmp_path):
    fixture.write(tmp_path / "new")
    settled = json.loads((tmp_path / "new" / "expected.json").read_text())["settled"]
    listed = [[at, 1] for at in range(239, 280, 2)]
    assert [*settled.values()] == [[s, 540, 240, 120, listed] for s in ("fulfilled", "running")]
    assert_opens_whole(tmp_path / "new", "ab", tmp_path)
