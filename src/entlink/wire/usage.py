"""What an order has used, as nodes and record stores count it. `link/usage` works that out."""

from typing import NamedTuple

from msgspec import Struct

from entlink.model.time import SECOND

HOUR_S = 3600
HOUR_MS = HOUR_S * 1000
HOUR_NS = HOUR_S * SECOND
HOURS_A_DAY = 24
DAY_S = HOURS_A_DAY * HOUR_S
ROW_DAYS, SUM_DAYS = 35, 128
"""A record store keeps rows and sums for so long."""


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

Gap = tuple[int, int]
"""From one time to another, in seconds since 1970."""

# Disks of formats 4 and 5 had running totals. The record stores keep them as they were.

RowKey = tuple[int, str, str, int]
"""The hour since 1970, the requester as `node/application`, the receiver, and the writer."""
RowValue = tuple[int, Amount]
"""A version and a total. Of two values of one row, the greater is right."""
Row = tuple[RowKey, RowValue]


class Counted(Struct, frozen=True, array_like=True, order=True):
    """At this version, the order's row came to `total`, of which `amount` was this order's."""

    version: int
    part: int
    amount: Amount
    total: Amount
