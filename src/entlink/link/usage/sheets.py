"""Packs a day's rows into a sheet, and unpacks them."""

import zlib
from collections.abc import Iterable
from hashlib import blake2b

from msgspec import msgpack

from entlink.link.usage.amounts import plus
from entlink.wire.usage import (
    ADMISSIONS,
    FOLLOWER_HOLDS,
    LEAD_HOLDS,
    NOTHING,
    Amount,
    Row,
    RowKey,
    RowValue,
    Sheet,
    SheetLabel,
)

_decode_rows = msgpack.Decoder(list[Row]).decode
_decode_totals = msgpack.Decoder(list[tuple[tuple[str, str], Amount]]).decode


def pack(day: int, rows: dict[RowKey, RowValue]) -> Sheet:
    """The same rows give the same label at any node."""
    totals: dict[tuple[str, str], Amount] = {}
    for (_, flow, receiver, _), (_, amount) in rows.items():
        totals[flow, receiver] = plus(totals.get((flow, receiver), NOTHING), amount)
    data = msgpack.encode(sorted(rows.items()))
    digest = blake2b(data, digest_size=8).digest()
    label = SheetLabel(max(rows.values())[0], _rank(rows), max(rows)[0], digest)
    return Sheet(day, label, msgpack.encode(sorted(totals.items())), zlib.compress(data, 1))


def _rank(rows: dict[RowKey, RowValue]) -> int:
    """A day that was counted by release 0.4.0 goes by its last archived order."""
    admitted = [value[0] for key, value in rows.items() if key[3] == ADMISSIONS]
    filed = [value[0] for key, value in rows.items() if key[3] not in (LEAD_HOLDS, FOLLOWER_HOLDS)]
    return max(admitted or filed, default=0)


def rows_of(sheet: Sheet) -> dict[RowKey, RowValue]:
    return dict(_decode_rows(zlib.decompress(sheet.rows)))


def totals_of(sheet: Sheet) -> list[tuple[tuple[str, str], Amount]]:
    return _decode_totals(sheet.totals)


def merge(rows: dict[RowKey, RowValue], more: Iterable[Row]) -> None:
    """The result is the same in whatever order rows come, and however often."""
    for key, value in more:
        if key not in rows or value > rows[key]:
            rows[key] = value
