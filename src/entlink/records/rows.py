"""An order's row, and how two copies become one. All of these are pure functions."""

import zlib
from operator import attrgetter
from typing import Any, NamedTuple, get_args

from msgspec import Struct, msgpack
from msgspec.structs import astuple, replace

from entlink.link.history import rules
from entlink.link.usage.amounts import amount_of, periods_past, periods_served
from entlink.model.orders import Reason, Terms
from entlink.wire.queries import FIRST_HOUR, Outcome
from entlink.wire.records import AckCursor, Notes, Record, RecordedVerdict, Seat, Ticket

NO_HOUR = FIRST_HOUR
"""The hour of an order that a release without usage admitted."""
NOBODY = -1
"""The ID of an application that has not accepted the order, or that is not known."""
OPEN, LAPSED, FINISHED = range(3)
"""An order has *lapsed* if it has only ever come as open, and its link no longer has it."""
OUTCOMES: tuple[Outcome, ...] = get_args(Outcome)
"""The first five are in the order of `Figures`."""
_MAX_WAIT_US = 1 << 40


class _Request(Struct, array_like=True):
    submitted: int | None
    chance: float
    terms: tuple[Any, ...]
    series: int = 0
    ordinal: int = 0


_encode = msgpack.Encoder().encode
_decode_record = msgpack.Decoder(Record).decode
_decode_request = msgpack.Decoder(_Request).decode
FULFILLED, _UNCONFIRMED = RecordedVerdict("fulfilled"), RecordedVerdict("unconfirmed")


class Row(NamedTuple):
    hour: int
    link: str
    name: str
    opened: int
    # Those were the key.
    node: str
    app: str
    app_id: int
    receiver: str
    receiver_id: int
    admitted_ms: int
    outcome: str
    reason: str
    wait_us: int
    pairs: int
    pairs_in_doubt: int
    pairs_lost: int
    booked_us: int
    qubits: int
    periods_due: int
    periods_served: int
    phase: int
    doubted: int
    two_outcomes: int
    superseded: int
    """Its request has another row that is further on, and only that one is billed."""
    seal: int
    """A checksum that SQL can add up: that of the `GROUPED` columns, plus the `SUMMED` ones."""
    counted: bytes
    """The amount of it that an old usage sheet holds, if any."""
    request: bytes
    """Its `submitted`, chance, terms and place in its series."""
    record: bytes
    """It is empty for a plainly fulfilled stored order, of which no copy can have news."""
    change: int = 0
    """The number of its last change in this store."""

    @property
    def submitted(self) -> int | None:
        return _decode_request(self.request).submitted

    @property
    def chance_and_terms(self) -> tuple[float, Terms]:
        request = _decode_request(self.request)
        return request.chance, Terms(*request.terms)

    @property
    def is_plain(self) -> bool:
        return not (self.record or self.two_outcomes)

    @property
    def is_presumed(self) -> bool:
        """Whether old disks may have changed its final figures. A whole order's are the same."""
        if not self.doubted or self.phase == OPEN or self.hour == NO_HOUR:
            return False
        is_whole = self.outcome == "fulfilled" and not self.periods_due
        return not is_whole and rules.may_be_old(_decode_record(self.record))

    @property
    def progress(self) -> tuple[bool, bool, bool, int, int]:
        """Of two rows of one request, the greater is further on. It begins with being sure."""
        is_real, is_finished = self.outcome != "refused", self.phase == FINISHED
        is_sure = is_real and is_finished and not self.doubted
        return is_sure, is_real, self.outcome == "fulfilled", is_finished * self.pairs, self.opened


GROUPED = "node, app, app_id, receiver, receiver_id, outcome, reason, counted, superseded"
SUMMED = (
    "pairs, pairs_in_doubt, pairs_lost, booked_us, qubits, periods_due, periods_served, wait_us"
)
_grouped, _summed = (attrgetter(*each.split(", ")) for each in (GROUPED, SUMMED))


def number_in(request: bytes) -> tuple[int, int]:
    """The series and the ordinal of a row's order."""
    found = _decode_request(request)
    return found.series, found.ordinal


def seal_of(group: tuple[object, ...]) -> int:
    return zlib.crc32(_encode(group))


def sealed(row: Row) -> Row:
    return row._replace(seal=seal_of(_grouped(row)) + sum(_summed(row)))


def row_of(link: str, record: Record, phase: int, *, is_merged: bool = False) -> Row:
    """Only an end's own copy can be plain, so the order of the copies makes no difference."""
    ticket, verdict, terms = record.ticket, record.verdict, record.ticket.terms
    judged = replace(record, verdict=_UNCONFIRMED) if phase == LAPSED and not verdict else record
    amount = amount_of(judged, phase == OPEN)
    outcome = OUTCOMES[(*amount[:5], 1).index(1)]
    is_prompt = outcome == "fulfilled" and not terms.is_resumable
    is_sure = phase == FINISHED and record.admitted_ms and not record.both_ends_restarted
    reason = verdict.reason if verdict else record.failure if phase == FINISHED else None
    counted = None if record.admitted_ms else record.counted
    number = (record.series, record.ordinal) if record.ordinal else ()
    node, app, _ = ticket.name.split("/", 2)
    return Row(
        NO_HOUR if record.hour is None else record.hour,
        link,
        ticket.name,
        record.opened,
        node,
        app,
        ticket.app_id,
        ticket.receiver,
        NOBODY if record.receiver_bases is None else record.notes.receiver_id,
        record.admitted_ms,
        outcome,
        reason.value if reason else "",
        wait_us_of(record) if is_prompt else 0,
        amount[5],
        amount[6],
        amount[7],
        amount[8],
        amount[10],
        _periods_due(record, outcome, reason) if terms.periods else 0,
        periods_served(judged) if terms.periods else 0,
        phase,
        int(record.both_ends_restarted),
        0,
        0,
        0,
        _encode(counted.amount) if counted else b"",
        _encode((record.submitted, record.chance, astuple(terms), *number)),
        b"" if is_prompt and is_sure and not is_merged else _encode(record),
    )


def wait_us_of(record: Record) -> int:
    """It runs from the call, also if that made earlier tries. It is 0 if it is not known."""
    after_us = max(record.decided_after_us, 0)
    return after_us and min(after_us + (record.ticket.waited_us or 0), _MAX_WAIT_US)


def _periods_due(record: Record, outcome: Outcome, reason: Reason | None) -> int:
    """A failure misses all the periods that were left, unless the application gave them up."""
    ordered = record.ticket.terms.periods or 0
    if outcome in ("fulfilled", "failed") and reason is not Reason.CANCELLED:
        return ordered
    had = max(periods_served(record), *(cursor.period for cursor in record.cursors))
    past = periods_past(record.ticket.terms, record.decided_after_us)
    return 0 if outcome == "refused" else min(ordered, max(had, past))


def joined(old: Row, new: Row) -> Row:
    """What the store itself has worked out of its `old` row stays: lapsed, superseded, change."""
    if old[:_OWN] == new[:_OWN] and old.record == new.record:
        return old
    records = [_decode_record(row.record) for row in (old, new) if row.record]
    if len(records) == 2:
        phase = FINISHED if new.phase == FINISHED else old.phase
        row = row_of(old.link, rules.merge(*records), phase, is_merged=True)
    else:
        row = max(each for each in (old, new) if not each.record)
    has_failed = any(each.verdict and each.verdict.state == "failed" for each in records)
    has_two = old.two_outcomes or new.two_outcomes or (has_failed and row.outcome == "fulfilled")
    return row._replace(
        two_outcomes=int(has_two), superseded=old.superseded, seal=old.seal, change=old.change
    )


_OWN = Row._fields.index("superseded")


def in_phase(row: Row, phase: int) -> Row:
    again = row_of(row.link, record_of(row), phase, is_merged=True)
    return again._replace(two_outcomes=row.two_outcomes, superseded=row.superseded)


def is_superseded(row: Row, namesakes: list[Row]) -> bool:
    """Old disks can admit a request again. A row that is sure is billed in any case."""
    if row.progress[0] or (submitted := row.submitted) is None:
        return False
    return any(each.progress > row.progress and each.submitted == submitted for each in namesakes)


def record_of(row: Row) -> Record:
    """A plain row's is rebuilt, without its clients, bases and times on the link's clock."""
    if row.record:
        return _decode_record(row.record)
    (chance, terms), (series, ordinal) = row.chance_and_terms, number_in(row.request)
    return Record(
        Ticket(row.name, row.receiver, terms, (), 1.0, row.app_id),
        chance,
        row.opened,
        revision=row.opened,
        deadline=0,
        holder=Seat(),
        committed=row.pairs,
        ended=True,
        receiver_bases=(),
        cursors=(AckCursor(row.pairs), AckCursor(row.pairs)),
        verdict=FULFILLED,
        submitted=row.submitted,
        notes=Notes(receiver_id=row.receiver_id),
        hour=None if row.hour == NO_HOUR else row.hour,
        admitted_ms=row.admitted_ms,
        decided_after_us=row.wait_us,
        after_first=row.opened - series if ordinal else 0,
        ordinal=ordinal,
    )
