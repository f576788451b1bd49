"""The commands that run a network, as real processes."""

import contextlib
import os
import select
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from entlink.cli import COMMANDS, main
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import UNREADY_STATES
from entlink.runtime.config.network_file import load_network
from entlink.runtime.linux import pidfd_open
from entlink.runtime.parts import locks
from tests.support.cluster import PATIENCE_S, eventually
from tests.support.traffic import assert_serves, link_state

LINKS = """\
a,b,qubits,emitters,km,attempt_hz,success_prob,fidelity,decay_ms
a,b,20,20,2,100000,0.001,0.98,5000
"""
APPS = ("--app", "a/alice", "--app", "bob")
OTHER_PROCESSES = "station.0", "processor.0", "recorder.0", "recorder.1", "supervisor.all"


@pytest.fixture
def layout(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("ENTLINK_DIR", raising=False)
    (tmp_path / "links.csv").write_text(LINKS)
    return Layout(tmp_path / "network")


@pytest.fixture
def spawn():
    with contextlib.ExitStack() as stack:

        def spawn(*arguments):
            command = [sys.executable, "-m", "entlink", *arguments]
            process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, process_group=0)
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        yield spawn


def await_ready(up):
    assert any(line.startswith("Ready") for line in up.stdout)


def ctrl_c(up, _layout):
    os.killpg(up.pid, signal.SIGINT)


@pytest.mark.parametrize(
    ("end", "status"),
    [
        (ctrl_c, 0),
        (lambda up, _: up.terminate(), 0),
        (lambda up, _: up.kill(), -signal.SIGKILL),
        (lambda _, layout: os.kill(locks.holder(layout, "supervisor.all"), signal.SIGKILL), 2),
    ],
    ids=["ctrl-c", "sigterm", "sigkill", "launcher killed"],
)
def test_up_leaves_nothing_behind_not_even_a_paused_node(layout, spawn, end, status):
    up = spawn("up", "links.csv", *APPS)
    await_ready(up)
    running = locks.running(layout)
    assert running.keys() == {"a", "b", *OTHER_PROCESSES}
    processes = [pidfd_open(pid) for pid in running.values()]
    os.kill(running["b"], signal.SIGSTOP)
    end(up, layout)
    assert up.wait() == status
    for process in processes:
        assert select.select([process], [], [], PATIENCE_S)[0]
        os.close(process)
    assert locks.running(layout) == {}


def test_up_carries_on_with_the_same_folder(layout, spawn):
    for arguments in (("links.csv", *APPS), ("links.csv", *APPS), ("links.csv",), ()):
        up = spawn("up", *arguments)
        await_ready(up)
        assert_serves(layout)
        up.terminate()
        assert up.wait() == 0


def test_the_command_that_made_a_network_starts_it_again_but_not_twice_at_once(layout, spawn):
    options = "--weight bob=2 --hosts 127.0.0.2,127.0.0.3 --tls --links-per-station 1 --policy wfq"
    arguments = "links.csv", *APPS, *options.split(), "--retention", "5"
    assert main(["init", *arguments]) == 0
    assert main(["app", "add", "carol"]) == 0
    await_ready(spawn("up", *arguments))
    command = [sys.executable, "-m", "entlink", "up", *arguments]
    second = subprocess.run(command, capture_output=True, text=True)
    assert (second.returncode, second.stdout) == (2, "")
    assert "network is already running" in second.stderr


def test_single_parts_run_from_their_own_exported_files(layout, spawn):
    hosts = {"127.0.0.2": [("node", "a"), ("station", "b:a")], "127.0.0.3": [("node", "b")]}
    assert main(["init", "links.csv", "--hosts", ",".join(hosts), "--tls", *APPS]) == 0
    processes = []
    for host, parts in hosts.items():
        assert main(["export", host, host]) == 0
        processes += [spawn(*part, "--dir", host) for part in parts]
    for node, peer in ("ab", "ba"):
        eventually(lambda n=node, p=peer: link_state(layout, n, p) not in UNREADY_STATES)
    assert main(["reload", "--dir", "127.0.0.2"]) == 0
    assert_serves(layout)
    for process in processes:
        process.terminate()
    assert [process.wait() for process in processes] == [0, 0, 0]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("frobnicate", "no command 'frobnicate'"),
        ("up -d elsewhere", "holds no network"),
        ("up other.csv", "other links"),
        ("status -d elsewhere", "elsewhere holds no network"),
        ("up links.csv --tls", "already set up otherwise: drop --tls,"),
        ("up links.csv --app app --policy wfq", "drop --policy,"),
        ("up links.csv --app a/x --retention 5", "drop --app and --retention,"),
        ("up --weight app=2 --base-port 7000", "drop --weight and --base-port,"),
        ("up --hosts 127.0.0.2 --links-per-station 0", "drop --hosts and --links-per-station,"),
        ("up --host 127.0.0.9", "nothing is placed on '127.0.0.9'"),
        ("init links.csv", "already holds"),
        ("init missing.csv -d new", "missing.csv"),
        ("init wrong.csv -d new", "wrong.csv, row 2, column fidelity"),
        ("init links.csv -d new --app z/x", "no node 'z'"),
        ("init links.csv -d new --weight x=2", "no --app"),
        ("station a", "a is a node"),
        ("station a:z", "no node, link or station 'a:z'"),
        ("link add links.csv", "already has the link a:b"),
        ("link remove a:z", "no link 'a:z'"),
        ("app remove nobody", "no node has"),
        ("app remove operator", "needs its 'operator'"),
        ("app add x -d elsewhere", "elsewhere"),
        ("rotate retire", "no rotation"),
        ("reload", "no process"),
        ("restart a", "does not run"),
        ("stop a", "do this on its own machine"),
        ("remove z", "no node 'z'"),
        ("restore a links.csv", "not a backup"),
        ("apply other.csv", "add --yes"),
        ("link add cased.csv", "'B' differs only in case from 'b'"),
        ("app add App", "'App' differs only in case from 'app'"),
        ("drain z", "no node 'z'"),
        ("drain a --timeout nan", "--timeout: 'nan' is not a number"),
        ("order b --as a/nobody", "a has no application 'nobody'"),
        ("order b --as a/app", "nothing listens there"),
        ("order b --as a/app --bases X", "only with --measure"),
        ("receive --as a/app --orders -1", "--orders: '-1' is not a whole number"),
        ("scenario demo links.csv", "scenario: links.csv: File exists"),
        ("link add", "required: LINKS_CSV; see `entlink link add --help`"),
    ],
)
def test_a_mistake_gets_one_clear_message(layout, tmp_path, capsys, arguments, message):
    (tmp_path / "other.csv").write_text(LINKS.replace("a,b,20", "a,c,20"))
    (tmp_path / "cased.csv").write_text(LINKS.replace("a,b,20", "B,c,20"))
    (tmp_path / "wrong.csv").write_text(LINKS.replace("0.98", "1.5"))
    assert main(["init", "links.csv"]) == 0
    handlers = {number: signal.getsignal(number) for number in (signal.SIGINT, signal.SIGTERM)}
    try:
        assert main(arguments.split()) == 2
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)
    assert message in capsys.readouterr().err
    assert not (tmp_path / "new").exists()


@pytest.mark.parametrize("name", [name for group in COMMANDS.values() for name in group])
def test_every_command_has_help(name, capsys):
    for arguments in ([name, "--help"], ["help", name]):
        with pytest.raises(SystemExit) as exit_:
            main(arguments)
        assert exit_.value.code == 0
        assert f"usage: entlink {name}" in capsys.readouterr().out


@pytest.mark.parametrize("unbuffered", ["", "1"])
@pytest.mark.parametrize("arguments", ["--help", "--version", "up --help", "init links.csv"])
def test_output_that_nobody_reads_ends_a_command_quietly(layout, arguments, unbuffered):
    reader, writer = os.pipe()
    os.close(reader)
    command = [sys.executable, "-m", "entlink", *arguments.split()]
    environment = os.environ | {"PYTHONUNBUFFERED": unbuffered}
    with open(writer) as pipe:
        ended = subprocess.run(command, stdout=pipe, stderr=subprocess.PIPE, env=environment)
    assert ended.stderr == b""
    assert ended.returncode in (0, 128 + signal.SIGPIPE)  # argparse may ignore its own failed write


def test_output_to_a_full_disk_gets_one_message():
    command = [sys.executable, "-m", "entlink", "--help"]
    environment = os.environ | {"PYTHONUNBUFFERED": ""}
    with open("/dev/full", "w") as full:
        ended = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, env=environment)
    assert (ended.returncode, ended.stderr.count(b"\n")) == (2, 1)


def test_up_stops_when_its_terminal_closes(layout):
    terminal, side = os.openpty()
    command = [sys.executable, "-m", "entlink", "up", "links.csv"]
    with subprocess.Popen(command, stdout=side, stderr=side) as up:
        try:
            os.close(side)
            with open(terminal) as lines:
                assert any(line.startswith("Ready") for line in lines)
            up.send_signal(signal.SIGHUP)
            up.wait(PATIENCE_S)
        finally:
            up.kill()
    assert locks.running(layout) == {}


def test_sighup_makes_up_start_a_new_node(layout, spawn, tmp_path):
    up = spawn("up", "links.csv")
    await_ready(up)
    (tmp_path / "more.csv").write_text(LINKS.replace("a,b,20", "b,c,20"))
    assert main(["link", "add", "more.csv"]) == 0
    up.send_signal(signal.SIGHUP)
    eventually(lambda: link_state(layout, "c", "b") not in UNREADY_STATES)
    assert up.poll() is None


def test_a_part_that_cannot_start_holds_up_no_other(layout, spawn, tmp_path):
    (tmp_path / "links.csv").write_text(LINKS + "b,c,20,20,2,100000,0.001,0.98,5000\n")
    assert main(["init", "links.csv", *APPS]) == 0
    c = load_network(layout).nodes["c"]
    with socket.create_server((c.host, c.port)):
        up = spawn("up", "--no-pin")
        eventually(lambda: layout.log("c").exists() and layout.log("c").read_text().count("\n") > 3)
        eventually(lambda: link_state(layout, "a", "b") not in UNREADY_STATES)
        assert_serves(layout)
    await_ready(up)


def test_a_stopped_node_stays_stopped_however_it_is_run(layout, spawn):
    up = spawn("up", "links.csv", *APPS)
    await_ready(up)
    assert main(["stop", "b"]) == 0
    up.terminate()
    up.wait()
    up = spawn("up")
    await_ready(up)
    assert locks.running(layout).keys() == {"a", *OTHER_PROCESSES}
    up.terminate()
    up.wait()
    alone = spawn("node", "b")
    with pytest.raises(subprocess.TimeoutExpired):
        alone.wait(1)
    assert locks.running(layout) == {}
    assert main(["start", "b"]) == 0
    assert locks.running(layout) == {"b": alone.pid}
    spawn("recorder", "recorder.0")  # A running node is removed only once a store has its records.
    eventually(lambda: main(["remove", "b"]) == 0)
    assert main(["reload"]) == 0 and alone.wait() == 0


def test_links_and_applications_are_listed(layout, capsys):
    assert main(["init", "links.csv", *APPS, "--weight", "bob=2.5"]) == 0
    assert main(["link", "list"]) == main(["app", "list"]) == 0
    rows = [" ".join(line.split()) for line in capsys.readouterr().out.splitlines()]
    assert rows[2].startswith("a:b station.0 20 20 2 100000 0.001 0.98 5000")
    assert rows[4:] == ["alice 1 a", "bob 2.5 (all)", "operator 1 (all)"]


def test_the_manuals_example_runs(layout, capsys):
    manual = (Path(__file__).parents[2] / "docs" / "operations.md").read_text()
    exec(manual.partition("```python\n")[2].partition("```")[0], {})
    assert "serving after" in capsys.readouterr().out
