"""A network under what Linux allows: limits on threads, root, containers and terminals."""

import ast
import os
import signal
import subprocess
import sys
import termios
from contextlib import contextmanager, suppress
from pathlib import Path
from shutil import which

import pytest

import entlink
from entlink.runtime import linux
from entlink.runtime.config import files
from entlink.runtime.parts import locks
from entlink.runtime.setup import create_network
from entlink.system.paths import exists, matching
from tests.support.cluster import APPS, FAST, PATIENCE_S, eventually
from tests.support.commands import await_link

NOBODY = 65534
WITHOUT_THREADS = """
import sys, threading
from entlink.cli import main
from entlink.node.node import Node

def refuse(thread):
    raise RuntimeError("can't start new thread")

threading.Thread.start = refuse
sys.exit(main())
"""
DENYING = """
import ctypes, os, struct, sys

# A seccomp filter that fails one system call with EPERM, as systemd's SystemCallFilter can.
steps = (0x20, 0, 0, 0), (0x15, 0, 1, int(sys.argv[1])), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
prctl, program = ctypes.CDLL(None).prctl, struct.pack("HP", len(steps), ctypes.addressof(code))
assert prctl(38, 1, 0, 0, 0) == prctl(22, 2, program, 0, 0) == 0
os.execv(sys.argv[2], sys.argv[2:])
"""
SYS_SETPRIORITY = {"x86_64": 141, "aarch64": 140}.get(os.uname().machine)


@pytest.fixture
def layout(tmp_path):
    return create_network(tmp_path / "network", {("a", "b"): FAST}, dict.fromkeys("ab", APPS))


@contextmanager
def running(layout, *words, prefix=(), python=("-m", "entlink"), **streams):
    line = [*prefix, sys.executable, *python, *words, "--dir", layout.directory]
    with subprocess.Popen(line, text=True, **streams) as process:
        try:
            yield process
        finally:
            process.kill()


@contextmanager
def parts_by_themselves(layout, **how):
    with (
        running(layout, "station", "station.0"),
        running(layout, "node", "a", **how) as a,
        running(layout, "node", "b", **how) as b,
    ):
        yield a, b


def test_nodes_that_can_start_no_thread_serve_without(layout):
    with parts_by_themselves(layout, python=("-c", WITHOUT_THREADS)) as nodes:
        await_link(layout, "a", "b")
        assert [node.poll() for node in nodes] == [None, None]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
@pytest.mark.parametrize("under_up", [True, False])
def test_what_a_network_writes_as_root_belongs_to_the_folders_owner(layout, under_up):
    try:
        for path in (layout.directory, *layout.directory.rglob("*")):
            os.chown(path, NOBODY, NOBODY)
    except OSError:
        pytest.skip("this root knows no other user")
    with running(layout, "up") if under_up else parts_by_themselves(layout):
        await_link(layout, "a", "b")
        owners = {(each.st_uid, each.st_gid) for each in statuses(layout.directory)}
    assert owners == {(NOBODY, NOBODY)} and exists(layout.node_disk("a"))
    eventually(lambda: not locks.running(layout))


def statuses(folder):
    for path in folder.rglob("*"):
        with suppress(FileNotFoundError):  # It was a draft.
            yield path.lstat()


def test_a_containers_first_process_obeys_sigterm(layout):
    container = "unshare", "--user", "--map-root-user", "--pid", "--fork", "--kill-child"
    if not which("unshare") or subprocess.run([*container, "true"], capture_output=True).returncode:
        pytest.skip("this user can make no PID namespace")
    files.write(layout.hold("a", "stopped"), b"", files.PRIVATE)
    with running(layout, "node", "a", prefix=container, stderr=subprocess.PIPE) as box:
        assert box.stderr.readline().startswith("Waiting")
        os.kill(child_of(box.pid), signal.SIGTERM)
        assert box.wait(PATIENCE_S) == 128 + signal.SIGTERM


def serves_under(layout, *prefix):
    if subprocess.run([*prefix, which("true")], capture_output=True).returncode:
        pytest.skip("this user cannot confine a process so")
    with running(layout, "up", prefix=prefix, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as up:
        assert any(line.startswith("Ready") for line in up.stdout)
        await_link(layout, "a", "b")
        up.kill()
        assert "Traceback" not in up.stderr.read()


@pytest.mark.skipif(not SYS_SETPRIORITY, reason="the call's number is not listed for this CPU")
def test_a_network_serves_where_it_may_not_lower_a_priority(layout):
    serves_under(layout, sys.executable, "-c", DENYING, str(SYS_SETPRIORITY))


@pytest.mark.skipif(not which("unshare"), reason="it gives `up` a /proc of its own")
def test_a_network_serves_where_proc_shows_only_processes(layout):
    container = "unshare", "--user", "--map-root-user", "--mount", "--pid", "--fork", "--kill-child"
    mount = 'mount -t proc -o subset=pid proc /proc && exec "$0" "$@"'
    serves_under(layout, *container, "sh", "-c", mount)


def test_up_says_what_it_needs_where_it_may_not_watch_processes(layout):
    prefix = sys.executable, "-c", DENYING, str(linux.SYS_PIDFD_OPEN)
    with running(layout, "up", prefix=prefix, stderr=subprocess.PIPE) as up:
        assert up.wait(PATIENCE_S) == 2 and "must allow pidfd_open" in up.stderr.read()


def child_of(parent):
    for path in Path("/proc").glob("[0-9]*/status"):
        with suppress(OSError):
            if f"\nPPid:\t{parent}\n" in path.read_text():
                return int(path.parent.name)
    raise LookupError(f"process {parent} has no child")


@pytest.mark.skipif(not which("setsid"), reason="it gives `up` a terminal of its own")
def test_a_terminal_that_stops_background_writers_stops_no_part(layout):
    screen, terminal = os.openpty()
    modes = termios.tcgetattr(terminal)
    modes[3] |= termios.TOSTOP
    termios.tcsetattr(terminal, termios.TCSANOW, modes)
    streams = dict.fromkeys(("stdin", "stdout", "stderr"), terminal)
    with open(screen) as lines, running(layout, "up", prefix=("setsid", "--ctty"), **streams):
        os.close(terminal)
        assert any(line.startswith("Ready") for line in lines)
        os.kill(killed := locks.holder(layout, "a"), signal.SIGKILL)
        eventually(lambda: locks.holder(layout, "a") not in (None, killed))
        await_link(layout, "a", "b")
    eventually(lambda: not locks.running(layout))


def test_a_node_does_not_start_while_its_holds_cannot_be_seen(layout):
    """No Python's `Path.exists` tells of a loop, and even root cannot read through one."""
    (layout.directory / "holds").symlink_to("holds")
    with running(layout, "node", "a", stderr=subprocess.PIPE) as node:
        assert node.wait(PATIENCE_S) == 2 and "holds/a.stopped" in node.stderr.read()


def test_only_a_missing_file_counts_as_missing(tmp_path):
    (tmp_path / "a").mkdir()
    for name in ("a/2.json", "a/1.json", "a/3.txt", "file"):
        (tmp_path / name).touch()
    assert [path.name for path in matching(tmp_path, "*/*.json")] == ["1.json", "2.json"]
    assert matching(tmp_path / "none", "*") == []
    assert [exists(tmp_path / name) for name in ("file", "file/a", "none")] == [True, False, False]
    (loop := tmp_path / "loop").symlink_to("loop")
    for look in (lambda: exists(loop), lambda: matching(tmp_path, "*/*.json")):
        with pytest.raises(OSError, match="loop"):
            look()


@pytest.mark.parametrize("package", ["cli", "runtime", "storage", "upgrade"])
def test_a_networks_files_are_never_looked_for_in_a_way_that_hides_errors(package):
    uses = [
        f"{path.name}:{node.lineno}"
        for path in (Path(entlink.__file__).parent / package).rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Attribute)
        and node.attr in ("exists", "glob")
        and ast.unparse(node.value) != "os.path"  # which never raises, and is chosen for that
    ]
    assert uses == [], "use entlink.system.paths"


def test_a_part_that_is_killed_for_memory_does_not_make_systemd_stop_the_others():
    unit = Path(__file__).parents[2] / "deploy" / "entlink@.service"
    assert "\nOOMPolicy=continue\n" in unit.read_text()
