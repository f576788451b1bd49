"""What the virtual cluster cannot show, as its hubs are one process and read all that they get."""

import json
from contextlib import nullcontext
from random import Random

import pytest

from entlink.hub import messages
from entlink.hub.front import Front
from entlink.hub.seats import Seats, SharedIncoming
from entlink.hub.shares import worker_of, workers_for
from entlink.hub.worker import Worker
from entlink.model.time import NEVER
from entlink.node.strain import CpuUse
from entlink.storage.ledger import DiskLedger
from entlink.storage.memory import MemoryDisk
from entlink.virtual.cluster import Cluster
from tests.support.virtual import link


@pytest.fixture
def cluster():
    return Cluster([link()])


def new_worker(config):
    seats = Seats([0], nullcontext())
    return Worker(
        config, DiskLedger(MemoryDisk(), 1), seats, Random(0).randbytes, 0, CpuUse, lambda *_: None
    )


def run_alone(worker, now):
    """Returns when it last woke."""
    while (out := worker.advance(now)).sync or out.wake_at != NEVER:
        assert now < 100 * messages.LEASE_NS
        if out.sync:
            worker.node.sync()
        else:
            now = out.wake_at
    return now


def test_a_worker_stands_still_while_its_front_is_silent(cluster):
    worker = new_worker(cluster.nodes["a"].config)  # which keeps dialling its peer
    assert 0 < run_alone(worker, 0) < messages.LEASE_NS
    worker.receive(messages.Beat(), later := 10 * messages.LEASE_NS)
    assert later < run_alone(worker, later) < later + messages.LEASE_NS


def test_a_client_is_not_read_while_it_is_ahead_of_a_worker(cluster):
    config, token = cluster.nodes["a"].config, cluster.app("a").credential.token
    front, worker = Front(config, 2, 0), new_worker(config)
    hello = {"type": "hello", "now": 0, "version": 1, "app": "app", "token": token, "client": "c"}
    release = {"type": "release", "now": 0, "pairs": ["a:b/" + "0" * (messages.WINDOW_BYTES // 3)]}
    front.client_connected(1, 0)
    front.client_data(
        1, b"".join(json.dumps(r).encode() + b"\n" for r in [hello, *[release] * 3]), 0
    )
    out = front.advance(0)
    assert out.reading == [(1, False)]

    owner = worker_of("a:b", 2)
    for message in dict(out.to_workers)[owner]:
        worker.receive(message, 0)
    for reply in worker.advance(0).to_front:
        front.receive(owner, reply)
    assert front.advance(0).reading == [(1, True)]


def test_two_workers_cannot_both_take_a_receivers_last_place():
    seats = Seats([0] * 8, nullcontext())
    one, other = SharedIncoming(seats, 3), SharedIncoming(seats, 3)
    assert one.add("x", limit=1) and one.add("x", limit=1) and not other.add("y", limit=1)
    one.clear()
    assert other.add("y", limit=1) and one.count == 1


def test_only_a_large_node_has_workers_and_no_more_than_cores():
    assert [workers_for(links, cores=64) for links in (1, 24, 25, 120, 5000)] == [1, 1, 4, 16, 32]
    assert [workers_for(120, cores) for cores in (1, 2, 7, 8)] == [1, 2, 4, 8]


def test_links_stay_with_the_workers_whose_ledgers_have_them():
    assert [worker_of(name, 4) for name in ("a:b", "b:c", "a:c", "a:d")] == [2, 0, 1, 2]
