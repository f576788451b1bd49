"""Orders that show a real network to be serving."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from msgspec.structs import replace

from entlink import Client
from tests.support.cluster import CHAIN, FAST, PATIENCE_S, eventually

KEY_CHAIN = dict.fromkeys(CHAIN, replace(FAST, success_prob=0.005))
KEY_PAIRS = 10_000
"""Five batches, and a second's work for a link of `KEY_CHAIN`."""


class KeyOrder:
    """A measured order from alice at one node to bob at another, read in the background."""

    def __init__(self, size):
        self.size = size
        self.pairs = [], []
        self.lost = set(), set()
        self.may_end = threading.Event()

    def read(self, end, order):
        for block in order:
            self.pairs[end].extend(zip(block.ids, block.bells, strict=True))
            if block.lost:
                self.lost[end].update(block.ids)
            if block.end >= self.size:
                self.may_end.wait()  # Asking for the next block would acknowledge this one.
        return order.outcome()

    def await_progress(self):
        """Until both ends have more pairs, or all."""
        wanted = min(max(map(len, self.pairs)) + 1, self.size)
        eventually(lambda: min(map(len, self.pairs)) >= wanted)


@contextmanager
def key_order(layout, pairs=10, node="a", peer="b", *, restarts=False):
    """Is open throughout the body, and must end fulfilled with the same pairs at both ends.

    Only with `restarts` may any be lost: a node that stops takes the batch that it was reading.
    """
    key = KeyOrder(pairs)
    with (
        ThreadPoolExecutor() as pool,
        Client(layout.credential(node, "alice"), timeout_s=PATIENCE_S) as alice,
        Client(layout.credential(peer, "bob"), timeout_s=PATIENCE_S) as bob,
    ):
        bob.accept("*/alice")
        placed = alice.create_measure(peer, "bob", pairs=pairs, min_fidelity=0.9, deadline_ms=120e3)
        received = bob.receive(timeout_s=PATIENCE_S)
        ends = [pool.submit(key.read, 0, placed), pool.submit(key.read, 1, received)]
        try:
            yield key
        finally:
            key.may_end.set()
        assert [end.result().state for end in ends] == ["fulfilled"] * 2
    assert key.pairs[0] == key.pairs[1]
    ids, lost = [pair for pair, _ in key.pairs[0]], key.lost[0] | key.lost[1]
    assert ids == sorted(set(ids))
    assert len(ids) - len(lost) == pairs, f"{len(ids)} were reported, and {len(lost)} lost"
    assert restarts or not lost
    for order, ours, theirs in zip((placed, received), key.lost, key.lost[::-1], strict=True):
        void = {pair for run in order.void for pair in ids[run.position : run.end]}
        assert theirs - ours <= void <= theirs


def assert_serves(layout, node="a", peer="b"):
    with key_order(layout, node=node, peer=peer):
        pass


def link_state(layout, node, peer):
    with Client(layout.credential(node, "operator"), timeout_s=PATIENCE_S) as client:
        return next((link.state for link in client.links() if link.peer == peer), None)
