"""Where `entlink move` still loses outcomes, or holds orders up. Each is a known issue."""

import subprocess
import sys

from entlink.cli import steering
from entlink.runtime.config.board import Board
from entlink.runtime.config.etcd import EtcdDown
from entlink.runtime.parts import locks
from tests.runtime.test_moves import NEW, OLD, OTHER, answers, client, make_hosts
from tests.support.cluster import FAST, eventually
from tests.support.commands import await_link, command
from tests.support.open_bugs import fails_if
from tests.support.sites import A, C

__all__ = ["make_hosts"]

KILLED_AT = """
import os, sys
from unittest.mock import patch
from entlink import cli
with patch("entlink.runtime.config." + sys.argv[1], lambda *_: os._exit(9)):
    cli.main(sys.argv[2:])
"""


@fails_if("loses_power", "the note of a move is not synced")
def test_a_moved_node_that_restarts_with_its_old_files_stays_drained(make_hosts, loses_power):
    hosts = make_hosts({("a", "b"): FAST}, a=OTHER, b=OLD)
    assert command(hosts.first, "move", "b", "--to", NEW) == 0
    former = hosts.layout(OLD)
    eventually((note := former.directory / "holds" / "b.moving").exists)
    hosts.kill(OLD)
    if loses_power:
        note.unlink()
    hosts.start(OLD, with_old_files=True)
    eventually(lambda: answers(former, "b"))
    with client(former, "b", "operator") as operator:
        assert operator.inspect().draining


@fails_if("restarts", "with take-over, a move leaves no note for a restart")
def test_a_node_stays_drained_while_etcd_holds_its_move_up(site, monkeypatch, restarts):
    def time_out(*_):
        raise EtcdDown("etcd does not answer")

    monkeypatch.setattr(Board, "append", time_out)
    assert command(site.first, "move", "c") == 2
    if restarts:
        site.running[C].kill("c")
        site.running[C].start("c")
    assert eventually(lambda: site.report("c")).draining


@fails_if("at_its_write", "the node cannot tell that from a write that is still to come")
def test_a_move_that_is_killed_leaves_no_lasting_drain(site, at_its_write):
    step = "board.Board.append" if at_its_write else "generations.keep_removals"
    words = sys.executable, "-c", KILLED_AT, step, "move", "c", "--dir", site.first.directory
    assert subprocess.run(words, check=False).returncode == 9
    assert not eventually(lambda: site.report("c")).is_moving


@fails_if("together", "each node is paused as soon as its own drain is done")
def test_no_nodes_orders_stand_still_while_another_node_drains(site, monkeypatch, together):
    def watched_drain(operator, *args, **options):
        if operator.credential.node == "c":
            was_paused.append(eventually(lambda: site.report("a")).links[0].is_paused)
        return drain(operator, *args, **options)

    drain, was_paused = steering.drain, []
    monkeypatch.setattr(steering, "drain", watched_drain)
    if not together:
        assert command(site.first, "move", "a") == 0
        eventually(lambda: (report := site.report("a")) and not report.draining)
        eventually(lambda: not locks.is_running(site.layout(A), "a"))
        await_link(site.first, "a", "b")
    assert command(site.first, "move", *("ac" if together else "c")) == 0
    assert was_paused == [False]
