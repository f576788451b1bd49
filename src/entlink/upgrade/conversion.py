"""Turns the released records into today's. Whoever changes a stored type says here how.

Every field is passed by name, so the type checker finds a conversion that has fallen behind.
"""

from typing import assert_never

from msgspec import msgpack
from msgspec.structs import asdict

from entlink.link.history.entries import Entry, Lacks, Removed, SavedOutcomes, Untold
from entlink.model import orders, physics
from entlink.upgrade import released as old
from entlink.upgrade import reservations
from entlink.wire import records as new

_encode = msgpack.Encoder().encode
_decode_entry = msgpack.Decoder(tuple[str, old.Entry]).decode
_decode_record = msgpack.Decoder(old.Record).decode


def log_records(records: list[bytes]) -> list[bytes]:
    """Converts a whole log, oldest record first."""
    log = [_decode_entry(record) for record in records]
    converted = [(link, _entry(entry)) for link, entry in log]
    reservations.find_places(log, converted)
    return [_encode((link, each)) for link, entry in converted for each in _with_doubt(entry)]


def archived_record(body: bytes) -> bytes:
    return _encode(_record(_decode_record(body)))


def _with_doubt(entry: Entry) -> list[Entry]:
    """No release recorded whether an earlier client had pairs that a later one reported lost."""
    if not (isinstance(entry, new.Acked) and entry.cursor.lost):
        return [entry]
    doubt = 0, max(run.end for run in entry.cursor.lost)
    return [entry, new.Noted(entry.name, new.Notes.of_voids(entry.side, 0, doubt))]


def _entry(entry: old.Entry) -> Entry:
    if isinstance(entry, old.Change):
        return _change(entry)
    match entry:
        case old.Known():
            return new.OrderOpened(record=_record(entry.record))
        case old.Filed():
            return new.OrderArchived(position=entry.position, record=_record(entry.record))
        case old.Forgotten():
            return new.Forgotten(name=entry.name)
        case old.Epoch():
            return _epoch(entry)
        case old.Found():
            return _found(entry)
        case old.Marks():
            return _marks(entry)
        case old.Untold():
            return Untold(record=_record(entry.record))
        case old.Outcomes():
            return SavedOutcomes(
                name=entry.name, stamp=entry.stamp, bases=entry.bases, bits=entry.bits
            )
        case old.Lacks():
            return Lacks(
                filed_after=entry.filed_after,
                opened_after=entry.opened_after,
                is_restored=entry.is_restored,
            )
        case old.Removed():
            return Removed(
                through=entry.through,
                lineage=entry.lineage,
                count=entry.count,
                is_in_force=True,  # The node clears this if its file has the link.
                is_whole=entry.is_whole,
            )
    assert_never(entry)


def _change(change: old.Change) -> new.Change:
    name = change.name
    match change:
        case old.Granted():
            return new.Granted(name=name, grant=_grant(change.grant))
        case old.Closed():
            return new.GrantClosed(
                name=name, stamp=change.stamp, ceiling=change.ceiling, in_doubt=change.in_doubt
            )
        case old.Committed():
            return new.Committed(name=name, commit=_commit(change.commit))
        case old.Ended():
            return new.OrderStopped(name=name, stamp=change.stamp, failure=_reason(change.failure))
        case old.TakenOver():
            holder = _seat(change.stamp, change.holder, change.lifeline, change.replaced)
            return new.TakenOver(name=name, stamp=change.stamp, holder=holder)
        case old.Rebased():
            return new.Rebased(
                name=name, stamp=change.stamp, deadline=change.deadline, clock=change.clock
            )
        case old.Accepted():
            return new.Accepted(
                name=name,
                bases=_bases(change.bases),
                client=change.client,
                lifeline=change.lifeline,
            )
        case old.Acked():
            return new.Acked(
                name=name,
                side=change.side,
                cursor=_cursor(change.cursor),
                for_good=change.for_good,
                settled=_settled(change.settled) if change.settled else None,
            )
        case old.Decided():
            return new.Decided(name=name, verdict=_verdict(change.verdict))
        case old.Noted():
            return new.Noted(name=name, notes=_notes(change.notes))
    assert_never(change)


# An order


def _record(record: old.Record) -> new.Record:
    return new.Record(
        ticket=_ticket(record.ticket),
        chance=record.chance,
        opened=record.opened,
        revision=record.revision,
        deadline=record.deadline,
        holder=_seat(record.taken_over, record.holder, record.lifeline, record.replaced),
        committed=record.committed,
        commits=tuple(map(_commit, record.commits)),
        ended=record.ended,
        failure=_reason(record.failure),
        receiver_bases=None if record.receiver_bases is None else _bases(record.receiver_bases),
        cursors=(_cursor(record.cursors[0]), _cursor(record.cursors[1])),
        verdict=_verdict(record.verdict) if record.verdict else None,
        both_ends_restarted=record.doubted,
        clock=record.clock,
        settled=_settled(record.settled),
        grant=_grant(record.grant) if record.grant else None,
        span=record.span,
        submitted=record.submitted,
        notes=_notes(record.notes, record.cursors),
        landmark=record.landmark,
        run=record.run,
        reservation=reservations.of_record(record),
    )


def _ticket(ticket: old.Ticket) -> new.Ticket:
    return new.Ticket(
        name=ticket.name,
        receiver=ticket.receiver,
        terms=orders.Terms(**asdict(ticket.terms)),
        bases=_bases(ticket.bases),
        weight=ticket.weight,
    )


def _bases(bases: tuple[old.Basis, ...]) -> tuple[physics.Basis, ...]:
    return tuple(physics.Basis(theta=b.theta, phi=b.phi, weight=b.weight) for b in bases)


def _grant(grant: old.Grant) -> new.Grant:
    return new.Grant(
        stamp=grant.stamp,
        position=grant.position,
        epoch=grant.epoch,
        nonce=grant.nonce,
        seq=grant.seq,
        bells=grant.bells,
        run=grant.run,
    )


def _commit(commit: old.Commit) -> new.Commit:
    return new.Commit(
        stamp=commit.stamp,
        position=commit.position,
        epoch=commit.epoch,
        nonce=commit.nonce,
        seqs=commit.seqs,
        bells=commit.bells,
        attempts=commit.attempts,
        in_doubt=commit.in_doubt,
        fidelity=commit.fidelity,
    )


def _cursor(cursor: old.Cursor) -> new.AckCursor:
    return new.AckCursor(
        through=cursor.through,
        lost=tuple(orders.Lost(**asdict(run)) for run in cursor.lost),
        told=cursor.told,
        told_at=cursor.told_at,
        period=cursor.period,
    )


def _settled(settled: old.Settled) -> new.Settled:
    return new.Settled(position=settled.position, lost=settled.lost, committed=settled.committed)


def _verdict(verdict: old.Verdict) -> new.RecordedVerdict:
    return new.RecordedVerdict(
        state=verdict.state, reason=_reason(verdict.reason), refused=verdict.refused
    )


def _reason(reason: str | None) -> orders.Reason | None:
    return orders.Reason(reason) if reason else None


def _seat(generation: int, client: str, lifeline: str, earlier: tuple[str, ...]) -> new.Seat:
    return new.Seat(generation=generation, client=client, lifeline=lifeline, earlier=earlier)


def _notes(notes: old.Notes, cursors: tuple[old.Cursor, ...] = ()) -> new.Notes:
    """Every void is in doubt, as any of its pairs may have reached a client."""
    ends = list(notes.forsaken)
    for side, cursor in enumerate(cursors):
        ends[side] = max([ends[side], *(run.position + run.count for run in cursor.lost)])
    return new.Notes(
        seats=(_seat(*notes.successor, ()), _seat(*notes.reader, notes.lifeline, notes.earlier)),
        voided_through=notes.forsaken,
        short=notes.short,
        restored=notes.restored,
        cancelled=notes.cancelled,
        released=notes.released,
        removed=notes.removed,
        abandoned=notes.abandoned,
        expired=notes.expired,
        waived=notes.waived,
        disputed=notes.disputed,
        in_doubt=((0, ends[0]), (0, ends[1])),
    )


# A link


def _epoch(epoch: old.Epoch) -> new.Epoch:
    return new.Epoch(
        number=epoch.number,
        nonce=epoch.nonce,
        cold=epoch.cold,
        fidelity_loss=epoch.fidelity_loss,
        calibrated=epoch.calibrated,
        measured=epoch.measured,
    )


def _found(found: old.Found) -> new.Found:
    return new.Found(
        number=found.number,
        calibration=physics.Calibration(**asdict(found.calibration)),
        clock=found.clock,
        run=found.run,
        measurements=physics.Measurements(**asdict(found.measurements)),
        evidence=physics.Evidence(**asdict(found.evidence)),
    )


def _marks(marks: old.Marks) -> new.Marks:
    return new.Marks(
        epoch=marks.epoch,
        filed_through=marks.filed_through,
        forgotten_through=marks.forgotten_through,
        lineage=marks.lineage,
        ancestry=marks.ancestry,
        noisy=_epoch(marks.noisy) if marks.noisy else None,
        origins=marks.origins,
        found=_found(marks.found) if marks.found else None,
    )
