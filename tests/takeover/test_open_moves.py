"""Where `entlink move` still loses outcomes, or holds orders up. Each is a known issue."""

import subprocess
import sys

from entlink.runtime.config import upkeep
from entlink.runtime.config.board import Board
from entlink.runtime.config.etcd import EtcdDown
from tests.support.cluster import eventually
from tests.support.commands import await_link, command
from tests.support.open_bugs import fails_if
from tests.support.sites import A, B, C
from tests.takeover.test_lost_hosts import TRIANGLE, finished_order, state_of

KILLED_AT = """
import os, sys
from unittest.mock import patch
from entlink import cli
with patch("entlink.runtime.config." + sys.argv[1], lambda *_: os._exit(9)):
    cli.main(sys.argv[2:])
"""


@fails_if("at_its_write", "the node cannot tell that from a write that is still to come")
def test_a_move_that_is_killed_leaves_no_lasting_drain(site, at_its_write):
    step = "board.Board.append" if at_its_write else "generations.keep_removals"
    words = sys.executable, "-c", KILLED_AT, step, "move", "c", "--dir", site.first.directory
    assert subprocess.run(words, check=False).returncode == 9
    assert not eventually(lambda: site.report("c")).is_moving


@fails_if("disk_fails", "with etcd, a move goes ahead without its note for a restart")
def test_a_node_that_restarts_while_etcd_holds_its_move_up_is_drained(
    site, monkeypatch, disk_fails
):
    def time_out(*_):
        raise EtcdDown("etcd does not answer")

    monkeypatch.setattr(Board, "append", time_out)
    note = site.layout(C).move_note("c", upkeep.life_of(site.layout(C), site.latest, "c"))
    if disk_fails:
        note.mkdir()  # It cannot be written as a file.
    command(site.first, "move", "c")
    site.running[C].kill("c")
    if disk_fails:
        note.rmdir()
    site.running[C].start("c")
    assert eventually(lambda: site.report("c")).draining


@fails_if("are_both", "only the lost hosts' disks have that link's records")
def test_a_removed_links_orders_outlast_the_take_over_of_its_nodes(make_site, are_both):
    site = make_site(TRIANGLE)
    await_link(site.first, "a", "b")
    earlier = finished_order(site, "a", "b")
    assert command(site.first, "link", "remove", "a:b") == 0
    for node in "ab":
        await_link(site.first, node, "c")
    site.lose(*((A, B) if are_both else (A,)))
    await_link(site.first, "a", "c")
    eventually(lambda: are_both or state_of(site, "a", earlier) == "fulfilled")
    assert state_of(site, "a", earlier) == "fulfilled"
