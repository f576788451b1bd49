"""A real node's read does not end, because this process has a lease on the file."""

import fcntl
import signal
from contextlib import ExitStack, contextmanager, suppress

import pytest

from entlink import Client, Refused
from tests.support.cluster import eventually


@pytest.fixture
def fulfil(cluster):
    def attempt():
        with suppress(Refused):  # as on a busy machine
            order = alice.create_keep("b", "bob", pairs=1, min_fidelity=0.5, deadline_ms=10_000)
            for client, side in ((bob, bob.receive()), (alice, order)):
                if not (block := next(side)).lost:
                    client.release(block)
            return order.outcome().fulfilled and order.name

    with (
        Client(cluster.credential("a", "alice")) as alice,
        Client(cluster.credential("b", "bob")) as bob,
    ):
        bob.accept("*/alice")
        yield lambda: eventually(attempt)


def takes_lease(file):
    with suppress(BlockingIOError):  # The node has it open.
        return fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0


@contextmanager
def leased(paths):
    """Another process's `open` of such a file waits."""
    with ExitStack() as stack:
        for path in paths:
            file = stack.enter_context(path.open("r+b"))
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # which is ignored
            eventually(lambda file=file: takes_lease(file))
        yield


def archive_an_order(cluster, fulfil):
    """Returns its name, and the archive's files."""
    disk, name = cluster.layout.node_disk("a"), fulfil()
    while not (paths := [path for path in disk.glob("archive-*") if path.stat().st_size]):
        fulfil()
    fulfil()  # Its sync follows the checkpoint's, without which a start would drop the file.
    return name, paths


def test_a_node_goes_on_and_names_the_file(cluster, fulfil):
    name, paths = archive_an_order(cluster, fulfil)
    for _ in range(2):  # Its memory and its logs then lack the order.
        cluster.kill_and_restart("a")
        fulfil()
    with Client(cluster.credential("a", "operator"), timeout_s=30) as operator:
        with leased(paths):
            eventually(lambda: operator.look_up(name).state == "fulfilled")
            complaint = operator.inspect().disk_trouble or ""
            assert any(f"a read of {path} has not ended" in complaint for path in paths)
            fulfil()
        eventually(lambda: not operator.inspect().disk_trouble)
    assert "has not ended" in cluster.layout.log("a").read_text()


def test_a_starting_node_names_the_file_too(cluster):
    cluster.supervisor.stop("a")
    with leased(cluster.layout.node_disk("a").glob("log.*")):
        cluster.supervisor.start("a")
        complaint = f"reading {cluster.layout.node_disk('a')} has not ended"
        eventually(lambda: complaint in cluster.layout.log("a").read_text())
    cluster.supervisor.wait_ready()
