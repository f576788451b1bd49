"""Turns the log records of disk format 4 into today's, and its usage into that of format 5.

Each field is passed on by name, so a new field has its default. Where that is wrong, or a field has
gone, `MAKERS` has a function in place of the type. The archive is not converted.
"""

from collections.abc import Callable
from typing import Any

from msgspec import Struct, msgpack
from msgspec.structs import asdict, replace

from entlink.link.history import entries
from entlink.model import orders, physics
from entlink.model.reservation import Reservation
from entlink.upgrade import old_usage, released
from entlink.upgrade import released_4 as old
from entlink.wire import records as new
from entlink.wire import usage

_decode_entry = msgpack.Decoder(tuple[str, old.Entry]).decode


def _usage_index(**fields: Any) -> old_usage.UsageIndex:
    """Format 4 did not record what it dropped, but took that to end with its next day to go."""
    index = old_usage.UsageIndex(**fields)
    if len(labels := index.labels) < old_usage.KEPT_DAYS or not index.gaps:
        return index
    began_s, end_s = index.gaps[0][1], min(labels, key=lambda day: labels[day].rank) * usage.DAY_S
    return replace(index, dropped=((began_s, end_s),)) if began_s < end_s else index


MAKERS: dict[type[Struct], Callable[..., Struct]] = {
    old.Acked: lambda is_patient, **kept: new.Acked(**kept),
    old.Bequeathed: entries.Bequeathed,
    old.Commit: new.Commit,
    old.Committed: new.Committed,
    old.Counted: usage.Counted,
    old.Decided: lambda may_rest, **kept: new.Decided(**kept),
    old.Drains: new.Drains,
    old.DroppedOutcomes: entries.DroppedOutcomes,
    old.Epoch: new.Epoch,
    old.Granted: new.Granted,
    old.Lacks: entries.Lacks,
    old.Marks: new.Marks,
    old.Noted: new.Noted,
    old.Notes: new.Notes,
    old.OrderArchived: new.OrderArchived,
    old.OrderOpened: new.OrderOpened,
    old.Paired: entries.Paired,
    old.Record: new.Record,
    old.Removed: entries.Removed,
    old.Reservation: Reservation,
    old.Reserved: new.Reserved,
    old.Seat: new.Seat,
    old.Sheet: old_usage.Sheet,
    old.SheetLabel: old_usage.SheetLabel,
    old.TakenOver: new.TakenOver,
    old.Terms: orders.Terms,
    old.Ticket: new.Ticket,
    old.Uncopied: new.Uncopied,
    old.Untold: entries.Untold,
    old.UsageIndex: _usage_index,
    old.UsageRows: old_usage.UsageRows,
    old.Verdict: new.RecordedVerdict,
    released.Accepted: new.Accepted,
    released.Basis: physics.Basis,
    released.Calibration: physics.Calibration,
    released.Closed: new.GrantClosed,
    released.Cursor: new.AckCursor,
    released.Ended: new.OrderStopped,
    released.Evidence: physics.Evidence,
    released.Forgotten: new.Forgotten,
    released.Found: new.Found,
    released.Grant: new.Grant,
    released.Lost: orders.Lost,
    released.Measurements: physics.Measurements,
    released.Outcomes: entries.SavedOutcomes,
    released.Rebased: new.Rebased,
    released.Settled: new.Settled,
}


def log_records(records: list[bytes]) -> list[bytes]:
    return [msgpack.encode(converted(_decode_entry(record))) for record in records]


def converted(value: Any) -> Any:
    if isinstance(value, Struct):
        return MAKERS[type(value)](**converted(asdict(value)))
    if isinstance(value, dict):
        return {key: converted(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return type(value)(map(converted, value))
    return value
