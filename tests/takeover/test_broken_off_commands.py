"""A command is killed, or gets no answer, on its way to etcd."""

import subprocess
import sys

from tests.support.commands import command
from tests.support.sites import C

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
    kill_at_etcd(site, "move", "c", "--now")
    assert command(site.first, "reload") == 0
    assert site.latest.nodes["c"].host == C


def test_the_repeat_of_a_killed_removal_brings_it_to_etcd(site, capsys):
    kill_at_etcd(site, "app", "remove", "alice")
    said = site.said(capsys, "app", "remove", "alice", status=0)
    assert "alice" not in site.latest.nodes["c"].applications
    assert f"4 of 4 hosts have version {site.latest.revision.number}" in said


def test_the_repeat_of_a_killed_edit_is_refused_and_brings_it_to_etcd(site, capsys):
    kill_at_etcd(site, "link", "remove", "b:c")
    said = site.said(capsys, "link", "remove", "b:c", status=2)
    assert "b:c" not in site.latest.links
    assert "An earlier edit" in said
