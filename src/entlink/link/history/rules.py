"""How facts change an order's record, and how two copies of a record become one.

Everything here is a pure function of its arguments, and applying a fact twice changes nothing.
"""

from itertools import zip_longest

from msgspec.structs import replace

from entlink.model.limits import MAX_RECORDED_LOST_RUNS, WINDOW
from entlink.model.orders import Reason
from entlink.model.physics import Basis
from entlink.model.refusals import GIVEN_UP
from entlink.model.runs import (
    Runs,
    Span,
    count_between,
    hull,
    is_crowded,
    is_long,
    least_so_far,
    reaching,
    room_in,
    spare_room,
    uncovered,
    union,
)
from entlink.wire.records import (
    BOTH_SIDES,
    RECEIVER,
    STAMP_BITS,
    Accepted,
    AckCursor,
    Acked,
    Change,
    Commit,
    Committed,
    Decided,
    Grant,
    GrantClosed,
    Granted,
    Noted,
    Notes,
    OrderStopped,
    Rebased,
    Record,
    RecordedVerdict,
    Reserved,
    Seat,
    Settled,
    TakenOver,
)

_VERDICT_RANK = {"unconfirmed": 0, "failed": 1, "fulfilled": 2}
_UNREAD = AckCursor()


def apply(record: Record, change: Change) -> None:
    if type(change) is Acked:
        requester, receiver = record.cursors
        if change.side == RECEIVER:
            record.cursors = (requester, _join_cursors(receiver, change.cursor))
        else:
            record.cursors = (_join_cursors(requester, change.cursor), receiver)
        if change.settled:
            record.settled = max(record.settled, change.settled)
        _trim(record)
    elif type(change) is Decided:
        if record.verdict is None:
            record.verdict, record.decided_after_us = change.verdict, change.after_us
        else:
            decided = record.verdict, record.decided_after_us
            record.verdict, record.decided_after_us = max(
                decided, (change.verdict, change.after_us), key=_rank
            )
    elif type(change) is not Accepted:
        _apply_unusual(record, change)
    elif record.receiver_bases is None:
        record.receiver_bases = change.bases
        successor, reader = record.notes.seats
        if not reader.generation and change.client > reader.client:
            seat = Seat(0, change.client, change.lifeline)
            record.notes = replace(record.notes, seats=(successor, seat))
        if change.receiver_id:
            record.notes = replace(record.notes, receiver_id=change.receiver_id)


def apply_flat(record: Record, acked: Acked) -> None:
    """As `apply`, for an order with one grant, whose acknowledgements have no losses."""
    (requester, receiver), cursor = record.cursors, acked.cursor
    record.cursors = (requester, cursor) if acked.side == RECEIVER else (cursor, receiver)
    if cursor.through == record.ticket.terms.pairs:
        grant = record.grant
        record.commits = (commit_of(grant, cursor.through),) if grant else ()
        record.committed, record.ended = cursor.through, True
        record.grant = record.reservation = None


def _apply_unusual(record: Record, change: Change) -> None:
    match change:
        case Committed(_, commit) if commit.stamp > record.revision:
            record.revision = commit.stamp
            record.commits += (commit,)
            record.committed = commit.end
            terms = record.ticket.terms
            record.ended = terms.mode == "keep" and commit.end >= terms.pairs
        case Granted(_, grant) if grant.stamp > record.revision:
            record.revision, record.grant = grant.stamp, grant
        case GrantClosed(_, stamp, ceiling, in_doubt) if stamp > record.revision:
            record.revision = stamp
            if record.grant:
                _close(record, record.grant, ceiling, in_doubt=in_doubt)
            _trim(record)
        case OrderStopped(_, stamp, failure) if stamp > record.revision:
            record.revision, record.ended, record.failure = stamp, True, failure
            _trim(record)
        case TakenOver(_, stamp, holder) if stamp > record.revision:
            record.revision, record.holder = stamp, holder
        case Rebased(_, stamp, deadline, clock) if stamp > record.revision:
            record.revision, record.deadline, record.clock = stamp, deadline, clock
        case Noted(_, notes):
            record.notes = _join_notes(record.notes, notes)
            _trim(record)
        case Reserved(_, stamp, reservation) if stamp > record.revision:
            record.revision, record.reservation = stamp, reservation
            _trim(record)


def merge(one: Record, other: Record) -> Record:
    """Merge two copies of a record. The result is the same whichever comes first.

    A decision that only the lower revision has was never on both disks, so nobody was told of it.
    """
    older, newer = (one, other) if one.revision < other.revision else (other, one)
    verdict, after_us = max(((r.verdict, r.decided_after_us) for r in (one, other)), key=_rank)
    merged = replace(
        newer,
        receiver_bases=_join_bases(newer, older),
        cursors=(
            _join_cursors(one.cursors[0], other.cursors[0]),
            _join_cursors(one.cursors[1], other.cursors[1]),
        ),
        verdict=verdict,
        decided_after_us=after_us,
        both_ends_restarted=one.both_ends_restarted or other.both_ends_restarted,
        settled=max(one.settled, other.settled),
        notes=_join_notes(one.notes, other.notes),
        hour=None if older.hour is None else newer.hour,
        counted=max(filter(None, (one.counted, other.counted)), default=None),
        landmark=newer.landmark
        if one.revision != other.revision
        else max(one.landmark, other.landmark),
    )
    if merged.both_ends_restarted:
        merged.were_stops_planned = not (may_be_old(one) or may_be_old(other))
    if one.revision == other.revision:  # A record from a disk of format 1 may lack some of these.
        merged.clock, merged.holder = one.clock or other.clock, max(one.holder, other.holder)
    _trim(merged)
    return with_later_pairs(merged, older)


def may_be_old(record: Record) -> bool:
    """Whether two old disks may have undone some of it."""
    return record.both_ends_restarted and not record.were_stops_planned


def with_later_pairs(record: Record, backup: Record) -> Record:
    """An order that old disks have ended gets the pairs that only a later backup has.

    Its ends may have handed those over, so no decision since can take them back.
    """
    if not (_is_cut_short(record, backup) or _has_guessed_wrong(record, backup)):
        return record
    if grant := backup.grant:
        _close(backup := replace(backup), grant, grant.end, in_doubt=True)
    requester, receiver = map(_join_cursors, record.cursors, backup.cursors)
    record = replace(
        record,
        committed=backup.committed,
        commits=backup.commits,
        cursors=(requester, receiver),
        settled=max(record.settled, backup.settled),
    )
    _trim(record)
    return record


def _is_cut_short(record: Record, backup: Record) -> bool:
    """Whether two backups ended a measured order before pairs that this one has."""
    is_shorter = record.notes.restored == BOTH_SIDES and record.committed < backup.committed
    is_sealed = record.ended and not record.failure
    if not is_shorter or is_sealed or record.ticket.terms.mode != "measure":
        return False
    shared = (commit for commit in record.commits if commit.end > acknowledged(backup))
    return all(commit in backup.commits for commit in shared)  # Or it went on from older disks.


def _has_guessed_wrong(record: Record, backup: Record) -> bool:
    """Whether a failed order has only a grant in doubt left, which the backup had got past."""
    if not (record.failure and record.commits and all(c.in_doubt for c in record.commits)):
        return False
    if any(cursor.through > backup.granted for cursor in record.cursors):
        return False
    guess = record.commits[-1]
    if last := backup.grant or (backup.commits[-1] if backup.commits else None):
        return last.stamp > guess.stamp
    return backup.committed > guess.position


def acknowledged(record: Record) -> int:
    """The position before which both applications have acknowledged every pair."""
    requester, receiver = record.cursors
    return min(requester.through, receiver.through)


def missing(record: Record) -> int:
    """How many more pairs must be committed for both applications to get the full number."""
    return record.ticket.terms.pairs - record.committed + lost_before(record, record.committed)


def has_lost_nothing(record: Record) -> bool:
    """Whether no application has lost a pair, and no two disks can have lost any news."""
    requester, receiver = record.cursors
    has_lost = requester.lost or receiver.lost or record.settled.position
    return not (has_lost or record.both_ends_restarted)


def is_flawless(record: Record) -> bool:
    """Whether one grant or a stream has fulfilled it, and its first clients had every pair."""
    notes, (requester, receiver) = record.notes, record.cursors
    is_fulfilled = record.verdict is not None and record.verdict.state == "fulfilled"
    accepted = Notes((Seat(), notes.seats[RECEIVER]), receiver_id=notes.receiver_id)
    is_plain = notes == accepted and not notes.seats[RECEIVER].generation
    is_sealed = record.ended and not record.failure and has_lost_nothing(record)
    is_whole = record.revision == record.opened if record.ticket.terms.mode == "keep" else is_sealed
    has_all = is_whole and acknowledged(record) == record.committed
    return is_fulfilled and is_plain and has_all and not (requester.lost or receiver.lost)


def was_refused(record: Record) -> bool:
    """Whether the requester's node refused the order, though the lead had admitted it."""
    verdict = record.verdict
    was_served = acknowledged(record) or not all(each.in_doubt for each in record.commits)
    return bool(verdict and verdict.refused) or (is_given_up(record) and not was_served)


def is_given_up(record: Record) -> bool:
    return (record.verdict.reason if record.verdict else record.failure) in GIVEN_UP


def has_had_every_period(record: Record) -> bool:
    """Whether both applications of a standing order have had every period."""
    return min(cursor.period for cursor in record.cursors) >= (record.ticket.terms.periods or 0)


def has_lost_too_much(record: Record) -> bool:
    """A stored order may lose nothing. A resumable one has no limit, if it can be settled."""
    requester, receiver = record.cursors
    longest = max(requester.lost, receiver.lost, key=len)
    if not longest or not record.ticket.terms.is_resumable:
        return bool(longest)
    return len(longest) >= MAX_RECORDED_LOST_RUNS or (is_long(longest) and not _can_settle(record))


def may_lose_too_much(record: Record) -> bool:
    """Whether an application's list of lost runs is nearly full, or soon could be.

    Measured pairs are lost in restarts, so each epoch with unacknowledged ones may add a run.
    """
    requester, receiver = record.cursors
    listed, commits = max(len(requester.lost), len(receiver.lost)), record.commits
    if not is_crowded(listed + len(commits)):
        return False
    return is_crowded(listed + len({commit.nonce for commit in commits}))


def window(record: Record) -> int:
    """How many of a measured order's pairs may be committed ahead of its slower reader.

    A restart costs at most one run. An order with far more has a client that loses pairs here and
    there, and any pair on its way may add a run. Those must all fit while a list is being settled.
    """
    requester, receiver = record.cursors
    if not (requester.lost or receiver.lost or record.settled.position):
        return WINDOW
    epochs = (record.revision >> STAMP_BITS) - (record.opened >> STAMP_BITS) + 1
    longest = max(requester.lost, receiver.lost, key=len)
    is_scattered = least_so_far(longest, is_settled=record.settled.position > 0) > 2 * epochs + 8
    return spare_room(longest) if is_scattered and _can_settle(record) else WINDOW


def _can_settle(record: Record) -> bool:
    return all(cursor.told_at >= cursor.through for cursor in record.cursors)


def can_list_a_loss(record: Record) -> bool:
    requester, receiver = record.cursors
    return room_in(requester.lost) > 0 < room_in(receiver.lost)


def told(far: AckCursor, through: int, lost: Runs, void_saved: int) -> int:
    """The position before which an application needs to hear nothing more of the other's losses.

    It needs no void for the pairs that it has `lost` itself.
    """
    voids = (part for run in far.lost if run.end > void_saved for part in uncovered(run, lost))
    unsaved = (max(part.start, void_saved) for part in voids if part.stop > void_saved)
    return min(through, far.through, *unsaved)


def settling(record: Record, acked: Acked) -> Acked:
    """The same acknowledgement, with a settlement if a list is long and that is any further."""
    if not acked.cursor.lost and not _has_long_list(record):
        return acked
    record = replace(record)
    apply(record, acked)
    position = min(cursor.told for cursor in record.cursors)
    if position <= record.settled.position or not _has_long_list(record):
        return acked
    settled = Settled(position, lost_before(record, position), record.committed)
    return replace(acked, settled=settled)


def _has_long_list(record: Record) -> bool:
    return is_long(record.cursors[0].lost) or is_long(record.cursors[1].lost)


def lost_before(record: Record, position: int) -> int:
    """How many of the pairs before this position either application has lost."""
    (requester, receiver), settled = record.cursors, record.settled
    if not requester.lost and not receiver.lost:
        return settled.lost
    listed = union(requester.lost, receiver.lost)
    return settled.lost + count_between(listed, settled.position, position)


def commit_of(grant: Grant, ceiling: int, *, in_doubt: bool = False) -> Commit:
    count = ceiling - grant.position
    seqs = list(range(grant.seq, grant.seq + count))
    bells = grant.bells[:count]
    return Commit(grant.stamp, grant.position, grant.epoch, grant.nonce, seqs, bells, [], in_doubt)


def _close(record: Record, grant: Grant, ceiling: int, *, in_doubt: bool = False) -> None:
    if ceiling > grant.position:
        record.commits += (commit_of(grant, ceiling, in_doubt=in_doubt),)
    record.grant, record.committed = None, ceiling
    terms = record.ticket.terms
    record.ended = ceiling >= terms.pairs and not terms.periods


def _trim(record: Record) -> None:
    """Forget the commits that both applications have acknowledged, and the settled runs.

    A grant that an application has acknowledged in full needs no word from the lead to close it.
    """
    requester, receiver = record.cursors
    done, furthest = requester.through, receiver.through
    if done > furthest:
        done, furthest = furthest, done
    if (grant := record.grant) and furthest >= grant.end:
        _close(record, grant, grant.end)
    if record.notes.abandoned:  # Its grant stays open until the ends meet.
        record.ended, record.failure = True, record.failure or Reason.NO_SUCH_LINK
    if record.settled.position or (record.ended and (requester.told_at or receiver.told_at)):
        record.cursors = _trimmed(requester, record), _trimmed(receiver, record)
    if record.ended:
        record.landmark, record.reservation = (), None
    if record.commits and record.commits[0].end <= done:
        if not record.ended:
            last = [commit for commit in record.commits if commit.end <= done][-1]
            record.landmark = last.end - 1, last.epoch, last.nonce, last.seqs[-1]
        left = record.commits[1:]
        record.commits = left and tuple(commit for commit in left if commit.end > done)


def _trimmed(cursor: AckCursor, record: Record) -> AckCursor:
    lost = reaching(cursor.lost, record.settled.position)
    if record.ended:  # nothing more is settled
        return AckCursor(cursor.through, lost, period=cursor.period)
    return replace(cursor, lost=lost)


def _join_cursors(one: AckCursor, other: AckCursor) -> AckCursor:
    if one == _UNREAD:
        return other
    lost = one.lost + other.lost
    if one.lost and other.lost:
        lost = tuple({run.position: run for run in sorted(lost)}.values())  # the longest of each
    through, told_at = max(one.through, other.through), max(one.told_at, other.told_at)
    period = one.period if one.period > other.period else other.period
    return AckCursor(through, lost, max(one.told, other.told), told_at, period)


def _join_notes(one: Notes, other: Notes) -> Notes:
    requester, receiver = map(max, one.voided_through, other.voided_through)
    return Notes(
        seats=(max(one.seats[0], other.seats[0]), max(one.seats[1], other.seats[1])),
        voided_through=(requester, receiver),
        short=max(one.short, other.short),
        restored=one.restored | other.restored,
        cancelled=one.cancelled or other.cancelled,
        released=max(one.released, other.released),
        removed=one.removed or other.removed,
        abandoned=one.abandoned or other.abandoned,
        expired=one.expired or other.expired,
        waived=one.waived | other.waived,
        disputed=max(one.disputed, other.disputed),
        in_doubt=_join_doubts(one.in_doubt, other.in_doubt),
        receiver_id=max(one.receiver_id, other.receiver_id),
        given_up_by=tuple(
            map(max, zip_longest(one.given_up_by, other.given_up_by, fillvalue=(0, "")))
        ),
    )


def _join_doubts(one: tuple[Span, Span], other: tuple[Span, Span]) -> tuple[Span, Span]:
    return one if one == other else (hull(one[0], other[0]), hull(one[1], other[1]))


def _rank(decision: tuple[RecordedVerdict | None, int]) -> tuple[object, ...]:
    """Of two equal verdicts, the one that is known to have come first stands."""
    verdict, after_us = decision
    if verdict is None:
        return ()
    state, reason = _VERDICT_RANK[verdict.state], verdict.reason or ""
    flags = verdict.may_be_refused, verdict.holder_may_live
    return state, not verdict.refused, reason, *flags, after_us > 0, -after_us


def _join_bases(newer: Record, older: Record) -> tuple[Basis, ...] | None:
    """If the copies differ, either will do, so long as both ends choose the same."""
    copies = [r.receiver_bases for r in (newer, older) if r.receiver_bases is not None]
    return max(copies, key=repr, default=None)
