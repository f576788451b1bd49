"""Bits flip in the files of a real node, which mends them with no help from an operator."""

from contextlib import suppress
from random import Random

import pytest

from entlink import Client, Refused
from tests.support.cluster import eventually
from tests.support.ledgers import flip_bits


@pytest.mark.parametrize("stopped", [False, True])
def test_no_finished_order_is_lost(cluster, stopped):
    def place():
        with suppress(Refused):  # as on a busy machine
            return alice.create_keep("b", "bob", pairs=1, min_fidelity=0.5, deadline_ms=10_000)

    def state_of(name):
        state = alice.look_up(name).state
        return state != "catching_up" and state

    disk, names = cluster.layout.node_disk("a"), []
    with (
        Client(cluster.credential("a", "alice")) as alice,
        Client(cluster.credential("b", "bob")) as bob,
    ):
        bob.accept("*/alice")
        while len(names) < 40 or not any(path.stat().st_size for path in disk.glob("archive-*")):
            order = eventually(place)
            for client, side in ((bob, bob.receive()), (alice, order)):
                if not (block := next(side)).lost:
                    client.release(block)
            names += [order.name] * order.outcome().fulfilled
        if stopped:
            cluster.supervisor.stop("a")
        flip_bits(disk.glob("archive*"), Random(1), 30)
        flip_bits(disk.glob("log.*"), Random(1), 1)
        if stopped:
            cluster.supervisor.start("a")
            cluster.supervisor.wait_ready()
        assert {eventually(lambda name=name: state_of(name)) for name in names} == {"fulfilled"}
    assert "damaged" in cluster.layout.log("a").read_text()
