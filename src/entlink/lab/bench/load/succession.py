"""What killed applications leave to their successors, read from their own records."""

from collections.abc import Iterable
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from entlink.client.stream import Cursor
from entlink.lab.audit import records
from entlink.lab.audit.records import HistoryRecord
from entlink.lab.bench.recording import read_part
from entlink.model.names import pair_id
from entlink.model.orders import Lost
from entlink.model.runs import room_in, union

Seat = tuple[str, str]
"""A node, and an application there."""


class Legacy(Struct):
    obituaries: list[HistoryRecord] = []
    """`Killed` records, each at the last sign of life of its process, under that clock's header."""
    cursors: dict[Seat, list[Cursor]] = {}
    """For each application that ran before, its unfinished measured and standing orders."""


def read_legacy(parts: Iterable[Path], seats: Iterable[Seat]) -> Legacy:
    streams: dict[Seat, dict[str, Cursor]] = {seat: {} for seat in seats}
    last_signs: dict[Seat, tuple[records.Header, int]] = {}
    for part in parts:
        header, latest, started = records.Header(records.VERSION, ""), 0, []
        for record in read_part(part):
            if isinstance(record, records.Header):
                header, latest = record, 0
                continue
            latest = max(latest, record.t)
            if isinstance(record, records.Started) and (record.node, record.app) in streams:
                started.append((record.node, record.app))
            elif isinstance(record, _ABOUT_STREAMS) and (record.node, record.app) in streams:
                _follow(streams[record.node, record.app], record)
        last_signs |= dict.fromkeys(started, (header, latest))

    legacy = Legacy()
    for seat, (header, latest) in last_signs.items():
        legacy.obituaries += (header, records.Killed(latest, *seat))
        legacy.cursors[seat] = list(streams[seat].values())
    return legacy


_ABOUT_STREAMS = (
    records.Submitted, records.Incoming, records.Measured, records.Lost, records.Resumed,
    records.Refused, records.Outcome, records.LookedUp, records.Stored, records.Missed,
)  # fmt: skip


def _start(name: str, peer: str, terms: records.Asked) -> dict[str, Cursor]:
    cursor = Cursor(name, peer, period=0 if terms.periods else None)
    return {name: cursor} if terms.periods or terms.mode == "measure" else {}


def _follow(cursors: dict[str, Cursor], record: records.OrderRecord) -> None:
    name = record.order
    match record, cursors.get(name):
        case records.Submitted(terms=terms, peer=peer), _:
            cursors |= _start(name, peer, terms)
        case records.Incoming(terms=terms), None:
            cursors |= _start(name, name.partition("/")[0], terms)
        case records.Stored(seqs=seqs, period=int(period)), Cursor() as cursor:
            cursors[name] = replace(cursor, through=cursor.through + len(seqs), period=period + 1)
        case records.Missed(period=period, count=count), Cursor() as cursor:
            cursors[name] = replace(cursor, period=period + count)
        case records.Measured(seqs=seqs), Cursor() as cursor:
            cursors[name] = replace(cursor, through=cursor.through + len(seqs))
        case records.Lost(prefix=prefix, seqs=seqs), Cursor() as cursor:
            first, last = pair_id(prefix, seqs[0]), pair_id(prefix, seqs[-1])
            lost = union(cursor.lost, [Lost(cursor.through, len(seqs), first, last)])
            through, settled = cursor.through + len(seqs), cursor.settled
            if room_in(lost) < 0:  # the client had room for this run, so the oldest is settled
                settled, lost = lost[0].end + 1, lost[1:]
            cursors[name] = replace(cursor, through=through, lost=lost, settled=settled)
        case records.Resumed(through=through), Cursor() as cursor:
            cursors[name] = replace(cursor, through=through, period=record.period)
        case records.Refused() | records.Outcome() | records.LookedUp(), Cursor():
            del cursors[name]
