"""The guide's program for measured pairs saves the same pairs as its receiver, after any fault."""

import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from entlink import Client
from tests.test_docs import blocks

DIES_AFTER_SAVING = "saved.commit(); __import__('os')._exit(0)"


def positions_of(bob):
    order, kept = bob.receive_measure(timeout_s=30), set()
    for block in order:
        if not block.lost:
            kept.update(range(block.position, block.end))
    assert order.outcome().fulfilled
    return kept - {at for run in order.void for at in range(run.position, run.end)}


@pytest.mark.parametrize("disk_is_lost", [False, True])
def test_it_keeps_no_pair_that_its_receiver_discards(cluster, tmp_path, disk_is_lost):
    (tmp_path / "network").symlink_to(cluster.layout.directory)
    (code,) = [text for _, text in blocks("docs/applications.md") if text.startswith("# stream.py")]

    def run(code):
        subprocess.run([sys.executable, "-c", code], cwd=tmp_path, check=True, timeout=60)

    with Client(cluster.credential("b", "bob")) as bob, ThreadPoolExecutor() as threads:
        bob.accept("a/alice")
        received = threads.submit(positions_of, bob)
        run(code.replace("saved.commit()", DIES_AFTER_SAVING, 1))
        if disk_is_lost:
            cluster.supervisor.wipe("a")
            cluster.supervisor.start("a")
            cluster.supervisor.wait_ready()
        run(code)
        with closing(sqlite3.connect(tmp_path / "bits.db")) as saved:
            (count,) = saved.execute("SELECT count(*) FROM bits").fetchone()
            assert count == len(received.result(30)) == 2000
            assert {at for (at,) in saved.execute("SELECT position FROM bits")} == received.result()
