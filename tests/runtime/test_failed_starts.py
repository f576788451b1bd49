"""A stopped node that cannot start again is a fault, and its attempts are no restarts."""

import shlex
import socket
import subprocess
from pathlib import Path

import pytest

from entlink.cli import main
from entlink.runtime.config.network_file import load_network
from tests.runtime.test_moves import OLD, OTHER, client, make_hosts
from tests.support.cluster import CHAIN, eventually
from tests.support.commands import await_link, command

__all__ = ["make_hosts"]


@pytest.mark.parametrize("witness", "ac")
def test_neighbours_hear_that_a_node_should_run_although_it_cannot_start(make_hosts, witness):
    def is_stopped():
        with client(hosts.first, witness, "operator") as operator:
            return operator.inspect().links[0].peer_is_stopped

    def starts():
        with client(hosts.first, "b", "operator") as operator:
            return {key: n for key, n in operator.inspect().counters.items() if "starts" in key}

    hosts = make_hosts(CHAIN, a=OTHER, b=OLD, c=OTHER)
    own, before = hosts.layout(OLD), starts()
    assert command(own, "stop", "b") == 0
    eventually(is_stopped)
    with socket.create_server((OLD, load_network(own).nodes["b"].port)):
        assert command(own, "start", "b", "--timeout", 0) == 2
        eventually(lambda: not is_stopped())
        eventually(lambda: sum(bool(death.error) for death in hosts.running[OLD].deaths()) > 2)
    assert command(own, "start", "b") == 0
    await_link(hosts.first, "b", witness)
    assert starts() == before | {"clean_starts": 1}


@pytest.mark.parametrize("unit", ["node", "station", "recorder"])
def test_a_unit_pauses_after_a_failed_start_only(tmp_path, unit):
    def pauses(status):
        script = "sleep() { echo $1; }; " + shlex.split(line.replace("$$", "$"))[-1]
        return subprocess.check_output(["/bin/sh", "-c", script], env={"EXIT_STATUS": status})

    text = (Path(__file__).parents[2] / "deploy" / f"entlink-{unit}@.service").read_text()
    (line,) = (line for line in text.splitlines() if line.startswith("ExecStopPost="))
    failed = main([unit, f"{unit}.0", "--dir", str(tmp_path)])
    assert [bool(pauses(status)) for status in (str(failed), "0", "KILL")] == [True, False, False]
