"""The rules for who may read an order, on scenes drawn at random."""

from random import Random

import pytest
from msgspec.structs import replace

from entlink.link import stages
from entlink.link.order import LinkOrder
from entlink.model.time import SECOND
from entlink.node.service.seat import Scene, Seating, offered_at, place_for
from entlink.wire.client_messages import Resume
from entlink.wire.records import RECEIVER, Notes, Record, RecordedVerdict, Seat, Ticket
from tests.support.virtual import SENSING, key

CLIENTS = "x", "y", "z"
READING = Seating.SEAT, Seating.TAKE_OVER, Seating.READ_ON


def drawn(rng):
    def flip():
        return rng.random() < 0.5

    ticket = Ticket("a/app/k", "app", rng.choice([SENSING, key(10)]), (), 1)
    record = Record(
        ticket, 0.99, 1, 1, 0, Seat(client="x"), ended=flip(), both_ends_restarted=flip()
    )
    record.notes = Notes((Seat(), Seat(1, rng.choice(CLIENTS))), released=int(flip()))
    if record.ended and flip():
        record.verdict = RecordedVerdict("fulfilled")
    order = LinkOrder.at(rng.choice("ab"), record)
    order.left_at = rng.choice([0, SECOND])
    scene = Scene(
        now=rng.choice([1, 9]) * SECOND,
        stage=stages.stage_of(record),
        state="fulfilled" if record.verdict else "running",
        reader=rng.choice(["", *CLIENTS]),
        is_alive=rng.choice([True, False, None]),
        may_be_fulfilled=record.both_ends_restarted and flip(),
    )
    request = Resume(order.name, "b", 0, take_over=flip(), claim=1, watching=flip(), now=0)
    return rng.choice(CLIENTS), request, order, scene


@pytest.mark.parametrize("seed", range(4))
def test_the_rules_keep_one_reader_and_one_holder(seed):
    rng, seen = Random(seed), set()
    for _ in range(2000):
        client, request, order, scene = drawn(rng)
        seen.add(place := place_for(client, request, order.seat, order, scene))
        record, is_holder = order.record, order.side != RECEIVER and client == order.holder
        if is_holder and not record.verdict:  # It must be able to decide the outcome.
            assert place is Seating.SEAT
        elif not request.take_over and scene.reader not in ("", client):
            assert place not in READING
        if place is Seating.SEAT:
            assert is_holder or order.side == RECEIVER
        if place is Seating.TAKE_OVER:
            assert request.take_over and record.ticket.terms.is_resumable
            assert record.ended or not scene.may_be_fulfilled
        if order.side == RECEIVER and request.take_over:
            assert place is Seating.SEAT
    assert seen == {*Seating} - {Seating.WAIT}


def test_a_seat_is_kept_for_longer_if_its_client_was_not_seen_to_leave():
    order = LinkOrder.at(
        "b", Record(Ticket("a/app/k", "app", key(10), (), 1), 0.99, 1, 1, 0, Seat(client="x"))
    )
    taken = replace(empty := order.seat, client="y")
    assert offered_at(empty, order, SECOND, is_newcomer=False) == 0
    assert offered_at(taken, order, SECOND, is_newcomer=True) == 4 * SECOND
    order.left_at = 2 * SECOND
    assert offered_at(taken, order, SECOND, is_newcomer=False) == 2.5 * SECOND
    assert offered_at(taken, order, SECOND, is_newcomer=True) == 0
