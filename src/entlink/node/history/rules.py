"""How facts change an order's record, and how two copies of a record become one.

Everything here is a pure function of its arguments, and applying a fact twice changes nothing.
"""

from msgspec.structs import replace

from entlink.model.physics import Basis
from entlink.model.runs import union
from entlink.wire.records import (
    RECEIVER,
    Accepted,
    Acked,
    Change,
    Committed,
    Cursor,
    Decided,
    Ended,
    Held,
    Record,
    Retimed,
    Verdict,
)

_VERDICT_RANK = {"unconfirmed": 0, "failed": 1, "fulfilled": 2}


def apply(record: Record, change: Change) -> None:
    match change:
        case Acked(_, side, cursor):
            requester, receiver = record.cursors
            if side == RECEIVER:
                record.cursors = (requester, _join_cursors(receiver, cursor))
            else:
                record.cursors = (_join_cursors(requester, cursor), receiver)
            _trim(record)
        case Committed(_, commit) if commit.stamp > record.revision:
            record.revision = commit.stamp
            record.commits += (commit,)
            record.committed = commit.end
            terms = record.ticket.terms
            record.ended = terms.mode == "keep" and commit.end >= terms.pairs
        case Accepted(_, bases) if record.receiver_bases is None:
            record.receiver_bases = bases
        case Decided(_, verdict):
            record.verdict = _join_verdicts(record.verdict, verdict)
        case Ended(_, stamp, failure) if stamp > record.revision:
            record.revision, record.ended, record.failure = stamp, True, failure
        case Held(_, stamp, holder, replaced) if stamp > record.revision:
            record.revision, record.holder, record.replaced = stamp, holder, replaced
        case Retimed(_, stamp, deadline, clock) if stamp > record.revision:
            record.revision, record.deadline, record.clock = stamp, deadline, clock


def merge(one: Record, other: Record) -> Record:
    """The same answer whichever copy comes first.

    A decision that only the lower revision has was never on both disks, so nobody was told of it.
    """
    older, newer = (one, other) if one.revision < other.revision else (other, one)
    merged = replace(
        newer,
        receiver_bases=_join_bases(newer, older),
        cursors=(
            _join_cursors(one.cursors[0], other.cursors[0]),
            _join_cursors(one.cursors[1], other.cursors[1]),
        ),
        verdict=_join_verdicts(one.verdict, other.verdict),
        doubted=one.doubted or other.doubted,
    )
    if one.revision == other.revision:  # an end that ran release 0.1 did not keep these
        merged.clock, merged.replaced = one.clock or other.clock, one.replaced or other.replaced
    _trim(merged)
    return merged


def acknowledged(record: Record) -> int:
    """The position before which both applications have acknowledged every pair."""
    requester, receiver = record.cursors
    return min(requester.through, receiver.through)


def missing(record: Record) -> int:
    """How many more pairs must be committed for both applications to get the full number."""
    requester, receiver = record.cursors
    uncommitted = record.ticket.terms.pairs - record.committed
    if not requester.lost and not receiver.lost:
        return uncommitted
    return uncommitted + sum(run.count for run in union(requester.lost, receiver.lost))


def _trim(record: Record) -> None:
    """Forget the commits that both applications have acknowledged."""
    done = acknowledged(record)
    if record.commits and record.commits[0].end <= done:
        record.commits = tuple(commit for commit in record.commits if commit.end > done)


def _join_cursors(one: Cursor, other: Cursor) -> Cursor:
    if not one.lost and not other.lost:
        return one if one.through >= other.through else other
    longest = {run.position: run for run in sorted(one.lost + other.lost)}
    return Cursor(max(one.through, other.through), tuple(longest.values()))


def _join_verdicts(one: Verdict | None, other: Verdict | None) -> Verdict | None:
    if one is None or other is None:
        return one or other
    return max(one, other, key=lambda v: (_VERDICT_RANK[v.state], not v.refused, v.reason or ""))


def _join_bases(newer: Record, older: Record) -> tuple[Basis, ...] | None:
    """If the copies differ, either will do, so long as both ends choose the same."""
    copies = [r.receiver_bases for r in (newer, older) if r.receiver_bases is not None]
    return max(copies, key=repr, default=None)
