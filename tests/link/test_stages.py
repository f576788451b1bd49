"""What holds for every record, whichever facts have befallen it."""

from itertools import pairwise, product
from random import Random

import pytest

from entlink.link import stages
from entlink.link.history import rules
from entlink.link.order import LinkOrder
from entlink.link.stages import Stage, Trust, distrusted, stage_of, trust_in
from entlink.model.names import origin_of
from entlink.model.time import SECOND
from entlink.wire.records import REQUESTER
from tests.support.books import copy, order_history


@pytest.fixture(scope="module")
def lives():
    """Of each of many orders, its record after each fact."""
    rng, lives = Random(1), []
    for _ in range(400):
        first, changes = order_history(rng)
        lives.append([first])
        for change in changes:
            rules.apply(record := copy(lives[-1][-1]), change)
            lives[-1].append(record)
    return lives


def views(lives):
    """Each record with each trust, at both ends, with and without a witness."""
    for record, trust in product((record for life in lives for record in life[::3]), Trust):
        record = record if trust is Trust.LIVE else distrusted(record, trust)
        for node, is_shown in product((origin_of(record.ticket.name), "other"), (False, True)):
            order = LinkOrder.at(node, record)
            order.expires, order.seen_unfulfilled = 100 * SECOND, is_shown
            yield order


def test_an_order_never_returns_to_an_earlier_stage(lives):
    steps = {step for life in lives for step in pairwise(map(stage_of, life))}
    assert all(before.value <= after.value for before, after in steps)
    assert {after for _, after in steps} == set(Stage) - {Stage.PROPOSED, Stage.ARCHIVED}


def test_an_order_is_proposed_until_both_disks_have_it_and_archived_once_it_is_closed(lives):
    record = lives[0][0]
    assert stage_of(record, record.opened - 1) is Stage.PROPOSED
    assert stage_of(record, record.opened) is Stage.ACKNOWLEDGED
    assert stage_of(record, record.opened, is_open=False) is Stage.ARCHIVED


@pytest.mark.parametrize("trust", [Trust.RESTARTED, Trust.RESTORED])
def test_no_merge_brings_trust_back(lives, trust):
    for first, *_, last in filter(lambda life: len(life) > 1, lives):
        assert trust_in(rules.merge(distrusted(first, trust), last)) is trust


def test_a_node_gives_only_a_verdict_that_the_holder_cannot_contradict(lives):
    given = set()
    for order, has_heir, now in product(views(lives), (False, True), (0, 200 * SECOND)):
        record, trust = order.record, trust_in(order.record)
        if (verdict := stages.verdict_without_holder(order, now, has_heir=has_heir)) is None:
            continue
        given.add((verdict.state, trust))
        assert record.ended and stage_of(record) is not Stage.DECIDED
        if verdict.state == "failed":
            is_witnessed = order.seen_unfulfilled and (order.side == REQUESTER or order.standing)
            assert record.failure and (trust is Trust.LIVE or is_witnessed)
        elif verdict.state == "fulfilled":
            assert has_heir and now < order.expires and stages.is_complete(order)
        else:
            assert bool(verdict.reason) == (trust is Trust.RESTORED)
    assert given == set(product(("failed", "fulfilled", "unconfirmed"), Trust))


def test_every_ended_order_gets_a_verdict_once_its_holder_is_lost(lives):
    for order in views(lives):
        if order.record.ended and not order.record.verdict:
            assert stages.verdict_without_holder(order, 0)
