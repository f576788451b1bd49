"""All that a station sees of its hardware. Times are on the link's clock."""

from typing import Protocol


class Optics(Protocol):
    """Successes are collected after the fact, and a forecast says when that will be worthwhile.

    Attempt times are unique and increasing. `prefix` and the sequence numbers say what the station
    calls the pairs.
    """

    @property
    def delay_ns(self) -> int:
        """From an attempt until its herald can exist."""

    @property
    def lit(self) -> bool:
        """Whether photons arrive."""

    def has_success(self, until: int) -> bool:
        """Whether there is anything to collect by `until`."""

    def begun(self, nonce: int) -> bool:
        """Whether both ends' devices attempt for this epoch."""

    def has_bases(self, stream: int) -> bool:
        """Whether both ends' devices know how to measure this stream."""

    def set_attempting(self, attempting: bool, now: int) -> None:
        """Start or stop the attempts. Every success up to `now` must have been collected."""

    def store(self, until: int, prefix: str, seq: int) -> tuple[int, int] | None:
        """Keep the next success in memory, if it comes by `until`: its time and Bell label."""

    def set_cutoff(self, cutoff_ns: int, now: int) -> None:
        """Attempt into timed qubits, which both ends reset at this age. 0 stops and resets them."""

    def claim(self, count: int, prefix: str, seq: int, now: int) -> list[tuple[int, int]]:
        """Keep the youngest timed halves, at most `count`, and reset the rest: as from `store`."""

    def measure(self, until: int, limit: int) -> list[int]:
        """Measure at most `limit` of the successes that come by `until`: their times."""

    def close_batch(
        self, stream: int, times: list[int], prefix: str, seqs: list[int], now: int
    ) -> bytes:
        """Have both devices push their outcomes for these measured pairs: their Bell labels."""

    def forecast_stored(self, count: int, until: int) -> int:
        """When `count` more pairs will be stored if nothing changes; NEVER if after `until`."""

    def forecast_timed(self, count: int, since: int, until: int) -> int:
        """When, from `since`, `count` timed halves are alive at once; NEVER if after `until`."""

    def forecast_measured(self, count: int, until: int) -> int:
        """When `count` more pairs will be measured if nothing changes; NEVER if after `until`."""
