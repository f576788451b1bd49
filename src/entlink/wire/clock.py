"""Sure bounds on another machine's monotonic clock."""

from entlink.model.time import MAX_DRIFT, NEVER

_SPREAD = MAX_DRIFT / (1 - MAX_DRIFT)
"""The drift, as seen from whichever of the two clocks is slower."""


class RemoteClock:
    """Bounds that rest on causality alone: a datagram arrives after it was sent.

    Each bound is anchored at its tightest sample and widens with drift on both sides of it. Without
    a sample, a method gives the answer that promises nothing (`NEVER` or `-NEVER`).
    """

    __slots__ = (
        "_ceiling_at",
        "_ceiling_ns",
        "_floor_at",
        "_floor_ns",
        "_has_ceiling",
        "_has_floor",
        "known",
        "name",
    )

    def __init__(self) -> None:
        # At local time `_floor_at`, the remote clock was at least `_floor_ns` ahead; and so on.
        self._floor_at = self._floor_ns = self._ceiling_at = self._ceiling_ns = 0
        self._has_floor = self._has_ceiling = False
        self.known = False
        """Whether there are samples of both kinds."""
        self.name = 0
        """Readings compare only while this stays the same. 0 if the clock has not been named."""

    def clear(self, name: int = 0) -> None:
        """Forget all samples: the remote machine may have rebooted."""
        self._has_floor = self._has_ceiling = self.known = False
        self.name = name

    def is_named(self, name: int) -> bool:
        """Whether a reading of the clock of that name is one of this. Release 0.1 names none."""
        return name == self.name or not name or not self.name

    def sent_at(self, remote: int, local_receipt: int) -> None:
        """A datagram stamped `remote` had arrived here by `local_receipt`."""
        ahead_ns = remote - local_receipt
        if not self._has_floor:
            self._has_floor, self.known = True, self._has_ceiling
        elif self._floor_ns - ahead_ns > (local_receipt - self._floor_at) * _SPREAD:
            return
        self._floor_at, self._floor_ns = local_receipt, ahead_ns

    def received_at(self, local_stamp: int, remote_receipt: int) -> None:
        """A datagram that we stamped `local_stamp` had arrived there by `remote_receipt`."""
        ahead_ns = remote_receipt - local_stamp
        if not self._has_ceiling:
            self._has_ceiling, self.known = True, self._has_floor
        elif ahead_ns - self._ceiling_ns > (local_stamp - self._ceiling_at) * _SPREAD:
            return
        self._ceiling_at, self._ceiling_ns = local_stamp, ahead_ns

    # Each bound allows for the drift since its anchor, rounded up.

    def at_least(self, local: int) -> int:
        """The remote clock surely reads at least this when ours reads `local`."""
        if not self._has_floor:
            return -NEVER
        return local + self._floor_ns - int(abs(local - self._floor_at) * _SPREAD) - 1

    def at_most(self, local: int) -> int:
        """The remote clock surely reads at most this when ours reads `local`."""
        if not self._has_ceiling:
            return NEVER
        return local + self._ceiling_ns + int(abs(local - self._ceiling_at) * _SPREAD) + 1

    def local_before(self, remote: int) -> int:
        """While our clock is below this, the remote one is surely below `remote`."""
        if not self._has_ceiling:
            return -NEVER
        local = remote - self._ceiling_ns
        return local - int(abs(local - self._ceiling_at) * _SPREAD) - 1

    def carried_over(self, local: int) -> int:
        """The reading for a time that `local_before` took from an earlier clock. It is no bound.

        It gives back that allowance for drift, which would otherwise add up with each new clock.
        """
        if not self._has_floor:
            return -NEVER
        return local + self._floor_ns + int((local - self._floor_at) * _SPREAD)

    def local_after(self, remote: int) -> int:
        """Once our clock reaches this, the remote one has surely reached `remote`."""
        if not self._has_floor:
            return NEVER
        local = remote - self._floor_ns
        return local + int(abs(local - self._floor_at) * _SPREAD) + 1
