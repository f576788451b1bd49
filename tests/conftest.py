"""Fixtures, most of them for tests on real processes."""

import gc
import itertools
import logging
import socket
from contextlib import ExitStack

import pytest

from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor
from tests.support import scheduling
from tests.support.cluster import APPS, CHAIN, Cluster


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers():
    return scheduling.processes()


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if worker := getattr(config, "workerinput", None):
        items[:] = scheduling.long_ones_first(items, worker["workercount"])


def pytest_collection_finish():
    """Garbage collection would take 0.2 s over the collected tests, and so stall their clients."""
    gc.freeze()


@pytest.fixture(autouse=True)
def planning_faults():
    """A node survives an exception in its policy, but the test fails."""
    faults, handler, logger = [], logging.Handler(), logging.getLogger("entlink.policy")
    handler.emit = faults.append
    logger.addHandler(handler)
    yield faults
    logger.removeHandler(handler)
    assert not [repr(fault.exc_info[1]) for fault in faults]


@pytest.fixture
def make_cluster(tmp_path):
    """Starts networks, given `create_network`'s arguments. A part that crashes fails the test."""
    gc.collect()  # Otherwise an earlier test's garbage could stall a hand-over.
    numbers = itertools.count()
    supervisors = []

    def make(links=CHAIN, applications=None, *, seed=1, **settings) -> Cluster:
        if applications is None:
            applications = {node: APPS for ends in links for node in ends}
        folder = tmp_path / f"network{next(numbers)}"
        layout = create_network(folder, links, applications, **settings)
        supervisor = stack.enter_context(Supervisor(layout, seed=seed))
        supervisors.append(supervisor)
        supervisor.wait_ready()
        return Cluster(layout, supervisor)

    with ExitStack() as stack:
        yield make
        crashes = [str(death) for s in supervisors for death in s.deaths() if death.status > 0]
    assert not crashes


@pytest.fixture
def closed_sockets(monkeypatch):
    """A part's sockets close only with its process. Left open, they would warn in a later test."""
    create = socket.socket.__init__

    def create_and_keep(self, *arguments, **options):
        create(self, *arguments, **options)
        stack.callback(self.close)

    with ExitStack() as stack:
        monkeypatch.setattr(socket.socket, "__init__", create_and_keep)
        yield


@pytest.fixture
def cluster(make_cluster) -> Cluster:
    """Nodes a, b and c in a chain of fast links, each with the applications alice and bob."""
    cluster = make_cluster()
    cluster.wait_until_quick()
    return cluster
