"""What one order has used. That follows from its record alone."""

from operator import add, sub

from entlink.link.history import rules
from entlink.model.orders import Lost
from entlink.model.runs import Runs, count_between, uncovered, union
from entlink.wire.records import RECEIVER, REQUESTER, Record
from entlink.wire.usage import NOTHING, Amount, Figures


def plus(one: Amount, other: Amount) -> Amount:
    return tuple(map(add, one, other))


def minus(one: Amount, other: Amount) -> Amount:
    return tuple(map(sub, one, other))


def amount_of(record: Record, is_open: bool) -> Amount:
    """The order's outcome is the one that a look-up gives."""
    verdict, terms = record.verdict, record.ticket.terms
    halves = 2 if terms.mode == "keep" else 0
    pair_us = halves * round(terms.hold_ms * 1000)
    if verdict and verdict.state == "fulfilled" and not terms.periods:
        pairs, made = terms.pairs, max(record.committed, terms.pairs)
        return 1, 0, 0, 0, pairs, 0, made - pairs, pairs * pair_us, 0, halves * made
    if verdict and verdict.refused:
        return NOTHING
    state = verdict.state if verdict else "running" if is_open else "failed"
    made = max(record.committed, *(cursor.through for cursor in record.cursors))
    settled, confirmed = record.settled, rules.acknowledged(record)
    pairs = confirmed - rules.lost_before(record, confirmed)
    lacked = union(_surely_lacked(record, REQUESTER), _surely_lacked(record, RECEIVER))
    judged = confirmed if state == "running" else made  # Later pairs may be on their way.
    lost = settled.lost + count_between(lacked, settled.position, judged)
    figures = Figures(
        pairs=pairs,
        pairs_in_doubt=judged - pairs - lost,
        pairs_lost=lost,
        booked_us=pairs * pair_us,
        qubits_untimed=halves * made,
    )
    return tuple(figures._replace(**{state: 1}))


def _surely_lacked(record: Record, side: int) -> Runs:
    """The pairs that one application has lost or can no longer get, without those in doubt."""
    cursor, (start, end) = record.cursors[side], record.notes.in_doubt[side]
    unread = Lost(cursor.through, record.notes.voided_through[side] - cursor.through, "", "")
    doubt = (Lost(start, end - start, "", ""),)
    parts = (part for run in (*cursor.lost, unread) for part in uncovered(run, doubt))
    return tuple(Lost(part.start, len(part), "", "") for part in parts)
