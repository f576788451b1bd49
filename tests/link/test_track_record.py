"""A debt of failures lowers chances and refuses orders, and never raises a chance."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from entlink.link.lead.track_record import TrackRecord
from entlink.model.time import MS, SECOND
from entlink.wire.records import Ticket
from tests.support.virtual import ONE_PAIR


@pytest.mark.parametrize(
    ("confidence", "failures", "is_refused"),
    [(0.95, 5, False), (0.95, 9, True), (0.99, 5, True), (0.999, 1, False), (0.999, 2, True)],
)
def test_a_debt_refuses_the_orders_whose_confidence_it_rules_out(confidence, failures, is_refused):
    record, now = TrackRecord(), 10 * SECOND
    ticket = Ticket("a/app/1", "app", replace(ONE_PAIR, confidence=confidence), (), 1.0)
    for number in range(failures):
        now += 10 * SECOND
        failed = SimpleNamespace(opened=number, ticket=ticket, deadline=now)
        assert record.failed(failed, now, by_the_link=True)
    refusal = record.objection(ticket, now)
    assert bool(refusal) == is_refused
    if refusal:
        assert refusal.chance == record.stated(ticket, 1, now, is_admitted=False) < confidence
        now += int(refusal.retry_after_ms * MS)
        assert not record.objection(ticket, now)
    assert record.stated(ticket, 1, now, is_admitted=True) >= confidence


def test_failed_long_shots_cost_surer_orders_nothing():
    record = TrackRecord()
    risky, sure = (
        Ticket("a/app/1", "app", replace(ONE_PAIR, confidence=each), (), 1.0)
        for each in (0.2, 0.99)
    )
    for now in range(10 * SECOND, 200 * SECOND, 10 * SECOND):
        record.failed(
            SimpleNamespace(opened=now, ticket=risky, deadline=now), now, by_the_link=True
        )
        assert not record.objection(sure, now)
