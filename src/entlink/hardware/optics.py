"""What a station sees of its detectors. Times are on the link's clock.

Each photon is tagged with its device's epoch and rule, so the station knows what a success was for
and when its halves will be reset. It cannot reach the memories, and it sees only the past.
"""

from collections.abc import Callable
from typing import NamedTuple, Protocol

from entlink.model.slot import Handicap


class Trigger(NamedTuple):
    """When to wake the station: a coincidence counter over the stored pairs."""

    pairs: int
    """This many pairs are usable at once,"""
    patience_ns: int
    """or one has been for this long since its attempt."""
    usable_ns: int
    """A pair is usable up to this age,"""
    spare_ns: int
    """and while its timers have this long to run."""
    handicap: Handicap | None = None
    """It adds to a pair's age."""


class Batch(NamedTuple):
    """Successes that both ends measured at once, for one stream."""

    nonce: int
    stream: int
    first_at: int
    bells: bytes
    seq: int


class SampledPairs(NamedTuple):
    """Test pairs, in columns. The station never claimed them."""

    attempts: list[int]
    bells: bytes
    settings: list[float]
    ages_ns: list[int]
    """When both ends measured them."""


class Optics(Protocol):
    """Optics may also have `times_sets = True`, if both devices run each rule's `SetTimer`."""

    lit: bool
    """Whether photons arrive."""
    nonce: int | None
    """The epoch that both ends attempt for."""
    cutoff_ns: int
    """How long they keep a new half: 0 while they store none, and unchanged while they disagree."""
    abandoned: list[int]
    """The pairs that were unclaimed when their epoch ended. The station takes them."""
    longest_cutoff_ns: int
    """The longest under which an unclaimed pair may have been made.

    One from a higher setting than the present counts as that much older.
    """
    counting: bool
    """Whether `attempts` is to be read even while no grant waits. Real optics always say so."""
    trigger: Trigger | None
    """`usable` sets it, and the station clears it."""

    def usable(self, trigger: Trigger, now: int) -> list[tuple[int, int]]:
        """The epoch's unclaimed pairs that the trigger counts: (attempt, reset), oldest first.

        Neither device's timer runs out before that `reset`.
        """

    def settings(self, halves: list[int]) -> list[float]:
        """At which these unclaimed pairs were made."""

    def claim(self, halves: list[int], prefix: str, seq: int, bells: bytes, now: int) -> bytes:
        """Stop counting these pairs, and return their heralded Bell labels.

        The other arguments say what the service will call them.
        """

    def forget(self, now: int) -> bool:
        """Stop counting all pairs so far. Returns whether there were any."""

    def next_batch(self, number: Callable[[int, int], int], now: int) -> Batch | None:
        """The oldest closed batch, and its first `number`, given its nonce and size."""

    def sampled(self, number: int, now: int) -> SampledPairs | None:
        """A sample's pairs, once it has ended at both devices."""

    def attempts(self, now: int) -> tuple[float, int]:
        """So far: the successes that the calibration gives on average, and those that came."""
