"""The flat path is a short cut: an order can leave it after any step, and nobody sees a change."""

from collections import Counter
from zlib import crc32

import pytest

from entlink.lab.virtual.search.sweep import case_of
from entlink.lab.virtual.search.trial import run_case
from entlink.node.node import Node
from entlink.node.service.flat import FlatPath
from entlink.wire.records import RECEIVER
from tests.support.defects import wrap

STEPS = 8
"""No ordinary order takes more at one end."""


def stage(end, order):
    """It changes with each of the order's steps."""
    record, is_safe = order.record, end.replica.is_safe(order)
    queued = end.grants.queue.get(record.opened)
    said = record.receiver_bases, record.cursors, record.verdict
    return is_safe, order.acknowledged, bool(queued and queued.armed), order.heralded, *said


def play(case, monkeypatch, steps_of=None):
    """Each order is inflated once it has taken `steps_of(node and name)` steps at that node.

    Returns the time of every turn, line and sync, and how many orders were inflated at each step.
    """
    trace, stages, inflated = [], {}, Counter()

    def advance(usual, node, now):
        output = usual(node, now)
        for end in () if output.more else [link.end for link in node.links]:
            for order in [each for each in end.book.open.values() if each.is_flat]:
                (seen := stages.setdefault(order, set())).add(stage(end, order))
                if len(seen) >= steps_of(end.host.node + order.name):
                    inflated[len(seen)] += 1
                    end.changed(order, now)
        return output

    with monkeypatch.context() as patch:
        if steps_of:
            wrap(patch, Node, "advance", advance)
        result = run_case(case, lambda *line: trace.append(line))
    trace += result.failures
    return trace, inflated


def first_difference(seed, draw, split, monkeypatch, inflated):
    case = case_of(seed, draw, split)
    flat, _ = play(case, monkeypatch)
    for steps_of in lambda _: 1, lambda key: 1 + crc32(f"{seed}{key}".encode()) % STEPS:
        general, counts = play(case, monkeypatch, steps_of)
        inflated += counts
        for one, other in zip([*flat, None], [*general, None], strict=False):
            if one != other:
                return seed, one, other
    return None


@pytest.mark.parametrize(
    ("draw", "split"), [("tickets", False), ("tickets", True), ("mixed", False), ("groups", False)]
)
def test_an_order_is_inflated_after_any_step_and_every_line_and_turn_stays_the_same(
    draw, split, monkeypatch
):
    inflated = Counter()
    differences = [first_difference(seed, draw, split, monkeypatch, inflated) for seed in range(4)]
    assert [*filter(None, differences)] == []
    assert len(inflated) >= 4


@pytest.mark.parametrize("step", ["shared", "fulfilled"])
def test_it_finds_a_flat_step_that_tells_a_receiver_nothing(step, monkeypatch):
    def for_requesters(usual, flat, order, now):
        return None if order.side == RECEIVER else usual(flat, order, now)

    wrap(monkeypatch, FlatPath, step, for_requesters)
    assert any(first_difference(n, "tickets", False, monkeypatch, Counter()) for n in range(8))
