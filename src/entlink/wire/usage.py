"""What a link's orders have used, as its ends store and exchange it. `link/usage` keeps it."""

from typing import NamedTuple

from msgspec import Struct, msgpack

from entlink.model.time import SECOND

HOUR_S = 3600
HOUR_MS = HOUR_S * 1000
HOUR_NS = HOUR_S * SECOND
HOURS_A_DAY = 24
DAY_S = HOURS_A_DAY * HOUR_S

ORDERS, LEAD_HOLDS, FOLLOWER_HOLDS, ADMISSIONS = range(4)
"""The parts of an hour's figures. Each has one writer, and a reader adds them up.

The last has no figures, and its version is the stamp of an admission. A negative part is a single
order that was `SetAside`.
"""


def part_of_history(lineage: int) -> int:
    """Two histories' orders are in different rows, so that neither's total replaces the other's."""
    return ADMISSIONS + 1 + lineage % (1 << 31)


class Figures(NamedTuple):
    """The meaning of each number in an `Amount`."""

    fulfilled: int = 0
    failed: int = 0
    unconfirmed: int = 0
    running: int = 0
    failed_or_refused: int = 0
    """The failed orders whose applications may have been told of a refusal instead."""
    pairs: int = 0
    """The pairs that both applications got."""
    pairs_in_doubt: int = 0
    """The pairs that both may have got, though one has not confirmed them."""
    pairs_lost: int = 0
    """The pairs that at least one application is known to lack."""
    booked_us: int = 0
    """The order's hold, for both qubits of each delivered stored pair."""
    held_us: int = 0
    qubits_untimed: int = 0
    """An order adds its qubits, and each end subtracts those that it has put in `held_us`."""


Amount = tuple[int, ...]
NOTHING: Amount = tuple(Figures())

RowKey = tuple[int, str, str, int]
"""The hour since 1970, the requester as `node/application`, the receiver, and the part."""
RowValue = tuple[int, Amount]
"""A version and a total. Of two values of one row, the greater is right."""
Row = tuple[RowKey, RowValue]

Gap = tuple[int, int]
"""Orders that were admitted between these two times, in seconds since 1970, may be uncounted."""
EVER = -(1 << 62)
"""The start of a gap that reaches back before all records."""


class Counted(Struct, frozen=True, array_like=True, order=True):
    """At this version, the order's row came to `total`, of which `amount` was this order's."""

    version: int
    part: int
    amount: Amount
    total: Amount


UNCOUNTED = Counted(0, ORDERS, NOTHING, NOTHING)


class SheetLabel(Struct, frozen=True, array_like=True):
    version: int
    """The highest of the sheet's rows."""
    rank: int
    """The stamp of its latest admission. The sheet with the lowest is dropped first."""
    last_hour: int
    digest: bytes


class Sheet(Struct, frozen=True, array_like=True, tag=70):
    """One day's rows of one link. A node can store, send and report it without unpacking it."""

    day: int
    label: SheetLabel
    totals: bytes
    """The day's sum for each requester and receiver."""
    rows: bytes


class UsageRows(Struct, frozen=True, array_like=True, tag=71):
    rows: list[Row]


class UsageIndex(Struct, frozen=True, array_like=True, tag=72):
    """An end's sheets by day, and the times for which it knows that figures may be missing."""

    labels: dict[int, SheetLabel]
    gaps: tuple[Gap, ...]
    restarts: tuple[Gap, ...] = ()
    """Both ends restarted at the end of each. It is a gap if both came back with old disks."""
    dropped: tuple[Gap, ...] = ()
    """The days whose sheets have made room for later ones."""
    is_mixed: bool = False
    """Since its last epoch, the end may have taken rows from another history than its own."""


class SetAside(Struct, frozen=True, array_like=True, tag=73):
    """The use of an order that one end has forgotten alone. Its peer may have counted it."""

    key: RowKey
    """The order gets this row of its own when the ends meet."""
    amount: Amount
    shared: RowKey
    """The row that the lead would have added it to."""
    version: int
    """That row's, as this end had it."""
    held: Amount
    """How much of the order that row held."""


class WallTime(Struct, frozen=True, array_like=True, tag=74):
    """What an end's wall clock shows. The follower answers the lead's with its own."""

    wall_s: int


class UsageSummary(Struct, frozen=True, array_like=True):
    """What an end tells its peer at the start of a catch-up."""

    digests: dict[int, bytes] = {}
    """The digest of each sheet that the end can read, by day."""
    gaps: tuple[Gap, ...] = ()
    stamp: int = 0
    """The end has counted no order that was archived after this stamp."""
    wall_s: int = 0
    unreadable: dict[int, SheetLabel] = {}
    """A peer that lacks these days too must know that they are missing."""
    restarts: tuple[Gap, ...] = ()
    whole_before_s: int = EVER
    """However old the end's disk is, it has all that the orders from before this time have used."""
    dropped: tuple[Gap, ...] = ()
    set_aside: list[SetAside] = []
    is_backup: bool = False
    """The end knows that its disk is old."""
    is_current: bool = False
    """The end knows that its disk is not old, even if it has restarted."""


class UsagePage(Struct, array_like=True):
    """Some days of one link, as an end reports them to `entlink usage`."""

    is_verified: bool
    """Whether this end is sure that its disk is not old."""
    wall_s: int
    gaps: tuple[Gap, ...]
    days: list[int]
    """Every day for which the link has figures, whether it was asked for or not."""
    dropped: tuple[Gap, ...]
    sheets: list[Sheet] = []
    """A sheet that has no rows is not changed by `recent`, so its totals are the day's."""
    recent: list[Row] = []
    uncounted: list[tuple[int, str, str, Amount]] = []
    """What orders add that no row holds: an hour, a requester, a receiver and an amount."""
    unreadable_days: list[int] = []
    next_day: int | None = None
    """Where the next page begins, if there is one."""
    restarts: tuple[Gap, ...] = ()


encode_page = msgpack.Encoder().encode
decode_page = msgpack.Decoder(UsagePage).decode
