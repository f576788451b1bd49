"""What one order has used. That follows from its record alone."""

from operator import add, sub

from entlink.link.history import rules
from entlink.model.orders import Lost, Terms
from entlink.model.runs import Runs, count_between, uncovered, union
from entlink.wire.records import RECEIVER, REQUESTER, Record
from entlink.wire.usage import NOTHING, Amount, Figures

_REPORTED_WITHIN_MS = 1000
"""The allowance for a standing order's admission, and for the news of its last sets."""


def plus(one: Amount, other: Amount) -> Amount:
    return tuple(map(add, one, other))


def minus(one: Amount, other: Amount) -> Amount:
    return tuple(map(sub, one, other))


def amount_of(record: Record, is_open: bool) -> Amount:
    """The order's outcome is the one that a look-up gives."""
    verdict, terms = record.verdict, record.ticket.terms
    halves = 2 if terms.mode == "keep" else 0
    pair_us = halves * round(terms.hold_ms * 1000)
    is_whole = verdict and verdict.state == "fulfilled" and not terms.periods
    if is_whole and record.committed <= (pairs := terms.pairs):
        return 1, 0, 0, 0, 0, pairs, 0, 0, pairs * pair_us, 0, halves * pairs
    if rules.was_refused(record):
        return NOTHING
    state: str = verdict.state if verdict else "running" if is_open else "failed"
    if state == "failed" and _may_have_been_refused(record):
        state = "failed_or_refused"
    made = max(record.committed, *(cursor.through for cursor in record.cursors))
    confirmed = rules.acknowledged(record)
    pairs = terms.pairs if is_whole else confirmed - rules.lost_before(record, confirmed)
    judged = confirmed if state == "running" else made  # Later pairs may be on their way.
    lost = min(_surely_lost(record, judged), judged - pairs)
    figures = Figures(
        pairs=pairs,
        pairs_in_doubt=judged - pairs - lost,
        pairs_lost=lost,
        booked_us=pairs * pair_us,
        qubits_untimed=halves * made,
    )
    return tuple(figures._replace(**{state: 1}))


def periods_served(record: Record) -> int:
    """In how many periods both applications of a standing order got their set."""
    return Figures(*amount_of(record, False)).pairs // record.ticket.terms.pairs


def periods_past(terms: Terms, age_us: int) -> int:
    """So many are surely over at this age of a standing order, whether or not it got any pair."""
    since_ms = age_us / 1000 - (terms.start_ms or 0) - _REPORTED_WITHIN_MS
    return min(max(int(since_ms // (terms.period_ms or 1)) - 2, 0), terms.periods or 0)


def _may_have_been_refused(record: Record) -> bool:
    """A node that gets no answer refuses at once, so a fault can keep that from every disk."""
    verdict, cursor = record.verdict, record.cursors[REQUESTER]
    has_had_pairs = cursor.through > count_between(cursor.lost, 0, cursor.through)
    return not has_had_pairs and (
        not verdict or verdict.may_be_refused or rules.is_given_up(record)
    )


def _surely_lost(record: Record, before: int) -> int:
    """Settled losses have no positions, so as many of them are in doubt as can be."""
    settled = record.settled
    doubtful = sum(
        max(0, min(end, settled.position) - start) for start, end in record.notes.in_doubt
    )
    listed = union(_surely_lacked(record, REQUESTER), _surely_lacked(record, RECEIVER))
    return max(0, settled.lost - doubtful) + count_between(listed, settled.position, before)


def _surely_lacked(record: Record, side: int) -> Runs:
    """The pairs that one application has lost or can no longer get, without those in doubt."""
    cursor, (start, end) = record.cursors[side], record.notes.in_doubt[side]
    unread = Lost(cursor.through, record.notes.voided_through[side] - cursor.through, "", "")
    doubt = (Lost(start, end - start, "", ""),)
    parts = (part for run in (*cursor.lost, unread) for part in uncovered(run, doubt))
    return tuple(Lost(part.start, len(part), "", "") for part in parts)
