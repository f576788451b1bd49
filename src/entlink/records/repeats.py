"""The plain rows that a recorder has had lately. Each comes again from the other end and twin."""

from entlink.records.rows import FULFILLED, Row, wait_us_of
from entlink.wire.records import Record

_GENERATION = 50_000


class Repeats:
    def __init__(self) -> None:
        self._waits_us: dict[tuple[object, ...], int] = {}  # by the row's key
        self._earlier = self._waits_us

    def add(self, row: Row) -> None:
        if not row.record:
            if len(self._waits_us) == _GENERATION:
                self._earlier, self._waits_us = self._waits_us, {}
            self._waits_us[row[:4]] = row.wait_us

    def has_row(self, row: Row) -> bool:
        return row.is_plain and self._has(row[:4], row.wait_us)

    def has_record(self, link: str, record: Record) -> bool:
        """Whether this copy would change nothing."""
        if record.both_ends_restarted or record.verdict != FULFILLED:
            return False
        key = record.hour, link, record.ticket.name, record.opened
        return self._has(key, wait_us_of(record))

    def _has(self, key: tuple[object, ...], wait_us: int) -> bool:
        return self._waits_us.get(key) == wait_us or self._earlier.get(key) == wait_us
