"""A command is killed, or gets no answer, on its way to etcd."""

import subprocess
import sys

from entlink.cli import steering
from entlink.runtime.config.board import Board
from entlink.runtime.config.etcd import EtcdDown
from tests.support.cluster import eventually
from tests.support.commands import await_link, command
from tests.support.sites import SPARE, C

KILLED_AT_ETCD = """
import os, sys
from entlink import cli
from entlink.runtime.config.board import Board
Board.append = lambda *_: os._exit(9)
cli.main(sys.argv[1:])
"""


def kill_at_etcd(site, *words):
    words = sys.executable, "-c", KILLED_AT_ETCD, *words, "--dir", site.first.directory
    assert subprocess.run(words, check=False).returncode == 9


def test_no_later_command_makes_a_move_that_was_killed(site):
    kill_at_etcd(site, "move", "c")
    assert command(site.first, "reload") == 0
    assert site.latest.nodes["c"].host == C


def test_the_repeat_of_a_killed_removal_brings_it_to_etcd(site, capsys):
    kill_at_etcd(site, "app", "remove", "alice")
    said = site.said(capsys, "app", "remove", "alice", status=2)
    assert "alice" not in site.latest.nodes["c"].applications
    assert "An earlier edit" in said


def test_a_node_stays_drained_while_etcd_may_still_write_its_move(site, capsys, monkeypatch):
    def time_out(*request):
        late.extend(request)
        raise EtcdDown("etcd does not answer")

    late = []
    with monkeypatch.context() as patch:
        patch.setattr(Board, "append", time_out)
        assert command(site.first, "move", "c") == 2
    assert all(link.is_paused for link in site.report("c").links)
    assert "c stays drained" in capsys.readouterr().out
    assert Board.append(*late) and site.latest.nodes["c"].host == SPARE
    site.await_reports(lambda report: report.revision.number == site.latest.revision.number)
    eventually(lambda: (report := site.report("c")) and not report.draining)
    await_link(site.first, "b", "c")


def test_a_move_that_is_overtaken_leaves_the_successor_undrained(site, capsys, monkeypatch):
    def drain_the_successor(ends, *args, **options):
        monkeypatch.setattr(steering, "drain", drain)
        (client,) = ends
        before = client.inspect().links[0].incarnation
        assert command(site.first, "move", "c", "--now") == 0
        eventually(lambda: client.inspect().links[0].incarnation > before)
        await_link(site.first, "b", "c")
        return drain(ends, *args, **options)

    drain = steering.drain
    monkeypatch.setattr(steering, "drain", drain_the_successor)
    assert "c has just moved" in site.said(capsys, "move", "c", status=2)
    assert not site.report("c").is_moving
    eventually(lambda: not site.report("c").draining)
