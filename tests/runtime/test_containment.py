"""One link's, name's or part's trouble stays its own, is explained, and is tried again."""

import contextlib
import fcntl
import os
import signal
import socket
import subprocess
import sys
import time
from threading import Event

import pytest
from msgspec.structs import replace

from entlink.cli import steering
from entlink.model.time import MS, NEVER
from entlink.runtime import linux
from entlink.runtime.config import changes, files
from entlink.runtime.config.addresses import Endpoint
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network, save_network
from entlink.runtime.errors import PartFailed
from entlink.runtime.io.loop import Loop
from entlink.runtime.parts import locks, name_book
from entlink.runtime.parts.control import PartOptions
from entlink.runtime.parts.name_book import NOWHERE, NameBook
from entlink.runtime.setup import create_network
from entlink.runtime.supervision import fleet
from entlink.runtime.supervisor import Supervisor
from entlink.simulator.clock import LinkClock, MachineClocks
from entlink.simulator.midpoint import Midpoint
from entlink.simulator.store import NatureSnapshot, NatureStore
from tests.support.cluster import CHAIN, FAST, PATIENCE_S, eventually
from tests.support.commands import await_link, command
from tests.support.midpoint import link_config
from tests.support.traffic import link_state


def test_a_link_keeps_its_driver_if_the_new_options_are_refused(cluster, capsys):
    with changes.editing(cluster.layout) as network:
        network.stations["station.0"].options = {"poll_ms": 0.5}
        save_network(cluster.layout, network)
    assert command(cluster.layout, "reload") == 2
    assert "station.0: " in capsys.readouterr().err
    cluster.supervisor.wait_ready()
    await_link(cluster.layout, "a", "b")


@pytest.mark.parametrize("at_start", [False, True])
def test_a_link_that_cannot_open_keeps_no_other_down_and_is_tried_again(cluster, at_start):
    layout, path = cluster.layout, cluster.layout.nature / "a:b.nature"
    path.unlink()
    with path.open("w") as busy:
        fcntl.flock(busy, fcntl.LOCK_EX)
        if at_start:
            cluster.supervisor.restart("a:b")
        else:
            changes.match_links(layout, CHAIN | {("a", "b"): replace(FAST, km=3)}, None, approve)
            assert command(layout, "reload") == 0
        with pytest.raises(PartFailed, match=r"cannot open a:b.*in use"):
            cluster.supervisor.wait_ready()
        eventually(lambda: link_state(layout, "a", "b") == "down")
        await_link(layout, "b", "c")
    await_link(layout, "a", "b")


def approve(*_):
    return True


def test_a_station_follows_its_name_to_another_port(make_cluster):
    layout = make_cluster({("a", "b"): FAST}).layout
    changes.remove_link(layout, "a:b")
    changes.add_links(layout, {("a", "b"): FAST})
    assert command(layout, "reload") == 0
    await_link(layout, "a", "b")


@pytest.fixture
def loop():
    with contextlib.closing(Loop()) as loop:
        yield loop


def turn_until(loop, condition, tend=lambda: NEVER):
    eventually(lambda: loop.wait(min(tend(), linux.now_ns() + MS)) or condition())


def test_a_slow_or_lost_name_delays_no_other_and_keeps_its_last_address(loop, monkeypatch):
    known, answering, changes_seen = {"near.test": "192.0.2.1"}, Event(), []

    def look_up(host, *_):
        if host == "far.test":
            answering.wait()
        if host not in known:
            raise socket.gaierror("no such name")
        return [(None, None, None, None, (known[host], 0))]

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    monkeypatch.setattr(name_book, "RETRY_S", 0.01)
    names = NameBook(loop, "near.test", lambda: changes_seen.append(True))
    near, far = Endpoint("near.test", 7), Endpoint("far.test", 7)
    names.look_up({near.host, far.host})
    turn_until(loop, lambda: changes_seen)
    assert (names(near), names(far)) == (("192.0.2.1", 7), NOWHERE)
    del known[near.host]
    names.look_up({near.host, far.host})
    answering.set()
    known[far.host] = "192.0.2.2"
    turn_until(loop, lambda: names(far) == ("192.0.2.2", 7))
    assert names(near) == ("192.0.2.1", 7)
    known[near.host] = "192.0.2.3"
    turn_until(loop, lambda: names(near) == ("192.0.2.3", 7))


@pytest.fixture
def make_fleet(loop, tmp_path, monkeypatch):
    """Its parts run `main` in place of their own."""
    with contextlib.ExitStack() as stack:

        def make(main):
            monkeypatch.setattr(fleet, "run_part", main)
            made = fleet.Fleet(
                loop, create_network(tmp_path, CHAIN), None, PartOptions(), pin=False
            )
            stack.callback(made.end_all, 0)
            return made

        yield make


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_start_that_cannot_fork_is_tried_again(loop, make_fleet, monkeypatch):
    def refuse():
        raise BlockingIOError("no more processes")

    parts = make_fleet(lambda *_: time.sleep(PATIENCE_S))
    with monkeypatch.context() as patch:
        patch.setattr(os, "fork", refuse)
        parts.start("a")
    assert "no more processes" in str(parts.deaths()[0])
    turn_until(loop, lambda: "a" in parts.pids(), parts.tend)


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_drivers_worker_neither_hides_its_stations_death_nor_outlives_it(
    loop, make_fleet, tmp_path
):
    def leave_a_worker(*_):
        if worker := os.fork():
            (tmp_path / "worker").write_text(str(worker))
        else:
            time.sleep(2 * PATIENCE_S)

    parts = make_fleet(leave_a_worker)
    parts.start("station.0")
    turn_until(loop, parts.deaths)
    eventually(lambda: linux.stands_still(int((tmp_path / "worker").read_text())))


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_node_starts_with_the_number_of_nodes_as_it_is_now(loop, make_fleet, tmp_path):
    parts = make_fleet(lambda _layout, _part, options, _reports: os._exit(options.machine.nodes))
    changes.add_links(Layout(tmp_path), {("c", "d"): FAST})
    assert parts.rearrange() == ["d"]
    turn_until(loop, parts.deaths)
    assert parts.deaths()[0].status == 4


def test_a_network_survives_an_early_reload_and_a_parent_that_ignores_its_children(tmp_path):
    layout = create_network(tmp_path, {("a", "b"): FAST}, {"a": ["alice"], "b": ["bob"]})
    ignoring = (
        "import os, signal, sys; signal.signal(signal.SIGCHLD, signal.SIG_IGN); "
        "os.execv(sys.executable, [sys.executable, '-m', 'entlink', 'up', '-d', sys.argv[1]])"
    )
    with subprocess.Popen([sys.executable, "-c", ignoring, tmp_path], stdout=subprocess.PIPE) as up:
        try:
            assert up.stdout.readline().startswith(b"Starting")
            up.send_signal(signal.SIGHUP)
            assert any(line.startswith(b"Ready") for line in up.stdout)
            os.kill(old := locks.holder(layout, "b"), signal.SIGKILL)
            eventually(lambda: locks.holder(layout, "b") not in (None, old))
            await_link(layout, "a", "b")
        finally:
            up.terminate()


@pytest.mark.parametrize("was_saved", [False, True])
def test_a_links_clock_starts_from_no_date_past_the_end_of_time(was_saved):
    config, far = link_config(), MachineClocks("boot", NEVER + NEVER // 3)
    store = NatureStore.in_memory(config)
    if was_saved:
        store.save(
            NatureSnapshot(LinkClock("boot", 0, far.wall_ns), far.wall_ns, 1, False, {}, ({}, {}))
        )
    Midpoint(config, store, seed=1, host=far, random_bytes=os.urandom, now=MS)
    assert 0 <= store.load().saved_at < NEVER // 2


def test_a_damaged_header_of_a_nature_file_is_mended(tmp_path):
    snapshot = NatureSnapshot(LinkClock("boot", 0, 0), 7, 1, False, {}, ({}, {}))
    with contextlib.closing(NatureStore.open(tmp_path, link_config())) as store:
        store.save(snapshot)
    path = tmp_path / "a:b.nature"
    path.write_bytes(b"E" + path.read_bytes()[1:])
    with contextlib.closing(NatureStore.open(tmp_path, link_config())) as store:
        assert store.load() == snapshot


def test_a_log_that_nobody_reads_stops_no_part():
    code = (
        "import logging; from entlink.runtime.logs import start_logging; start_logging('a', None); "
        "[logging.error('x' * 1500) for _ in range(100)]"
    )
    with subprocess.Popen([sys.executable, "-c", code], stderr=subprocess.PIPE) as part:
        try:
            assert part.wait(PATIENCE_S) == 0
            assert b"x" * 1500 in part.stderr.readline()
        finally:
            part.kill()


def test_a_node_that_was_stopped_as_it_was_started_does_not_serve(tmp_path):
    layout = create_network(tmp_path, CHAIN)
    files.write(layout.hold("a", "stopped"), b"", files.PRIVATE)
    code = (
        "import pathlib, sys; from entlink.runtime.parts.part import *; "
        "run_part(Layout(pathlib.Path(sys.argv[1])), 'a', PartOptions())"
    )
    subprocess.run([sys.executable, "-c", code, tmp_path], check=True, timeout=PATIENCE_S)
    assert not layout.node_disk("a").exists()


def test_each_reload_names_a_new_node_for_as_long_as_it_cannot_start(tmp_path, capsys):
    layout = create_network(tmp_path / "network", {("a", "b"): FAST})
    with Supervisor(layout) as supervisor:
        supervisor.wait_ready()
        changes.match_links(layout, CHAIN, None, approve)
        with socket.socket(type=socket.SOCK_DGRAM) as taken:
            taken.bind(("127.0.0.1", load_network(layout).nodes["c"].port))
            for _ in range(3):
                assert command(layout, "reload") == 2
                assert "c: " in capsys.readouterr().err
        eventually(lambda: locks.is_running(layout, "c") and steering.report(layout, "c", 0))
        assert command(layout, "reload") == 0
