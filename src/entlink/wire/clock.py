"""Sure bounds on another machine's monotonic clock."""

from entlink.model.time import MAX_DRIFT, MAX_SLEW, NEVER


class RemoteClock:
    """Bounds that rest on causality alone: a datagram arrives after it was sent.

    Each bound is anchored at its tightest sample and widens with drift on both sides of it. Without
    a sample, a method gives the answer that promises nothing (`NEVER` or `-NEVER`). Bounds that
    contradict each other show that a clock broke its limit, and give way to the latest samples.
    """

    __slots__ = (
        "_ceiling_at",
        "_ceiling_ns",
        "_floor_at",
        "_floor_ns",
        "_has_ceiling",
        "_has_floor",
        "_last_ceiling",
        "_last_floor",
        "_spread",
        "drift",
        "known",
        "name",
    )

    def __init__(self, *, steady: bool = True) -> None:
        # At local time `_floor_at`, the remote clock was at least `_floor_ns` ahead; and so on.
        self._floor_at = self._floor_ns = self._ceiling_at = self._ceiling_ns = 0
        self._has_floor = self._has_ceiling = False
        self._last_floor = self._last_ceiling = (0, 0)
        self.known = False
        """Whether there are samples of both kinds."""
        self.name = 0
        """Readings compare only while this stays the same. 0 if the clock has not been named."""
        self.trust(steady=steady)

    def trust(self, *, steady: bool) -> None:
        """Say whether the remote clock only drifts, or may be slewed too."""
        self.drift = MAX_DRIFT if steady else MAX_SLEW
        self._spread = self.drift / (1 - self.drift)  # as seen from the slower of the two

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
        self._last_floor = local_receipt, ahead_ns
        if not self._has_floor:
            self._has_floor, self.known = True, self._has_ceiling
        elif self._floor_ns - ahead_ns > (local_receipt - self._floor_at) * self._spread:
            return
        self._floor_at, self._floor_ns = local_receipt, ahead_ns
        if ahead_ns > self._ceiling_ns and self._contradicts_itself():
            self._reconcile()

    def received_at(self, local_stamp: int, remote_receipt: int) -> None:
        """A datagram that we stamped `local_stamp` had arrived there by `remote_receipt`."""
        ahead_ns = remote_receipt - local_stamp
        self._last_ceiling = local_stamp, ahead_ns
        if not self._has_ceiling:
            self._has_ceiling, self.known = True, self._has_floor
        elif ahead_ns - self._ceiling_ns > (local_stamp - self._ceiling_at) * self._spread:
            return
        self._ceiling_at, self._ceiling_ns = local_stamp, ahead_ns
        if ahead_ns < self._floor_ns and self._contradicts_itself():
            self._reconcile()

    def _contradicts_itself(self) -> bool:
        allowed_ns = abs(self._floor_at - self._ceiling_at) * self._spread
        return self.known and self._floor_ns - self._ceiling_ns > allowed_ns

    def _reconcile(self) -> None:
        """Keep only the latest sample of each kind. If even those disagree, keep the newer."""
        self._floor_at, self._floor_ns = self._last_floor
        self._ceiling_at, self._ceiling_ns = self._last_ceiling
        if self._contradicts_itself():
            self._has_floor = self._floor_at >= self._ceiling_at
            self._has_ceiling, self.known = not self._has_floor, False

    # Each bound allows for the drift since its anchor, rounded up.

    def at_least(self, local: int) -> int:
        """The remote clock surely reads at least this when ours reads `local`."""
        if not self._has_floor:
            return -NEVER
        return local + self._floor_ns - int(abs(local - self._floor_at) * self._spread) - 1

    def at_most(self, local: int) -> int:
        """The remote clock surely reads at most this when ours reads `local`."""
        if not self._has_ceiling:
            return NEVER
        return local + self._ceiling_ns + int(abs(local - self._ceiling_at) * self._spread) + 1

    def local_before(self, remote: int) -> int:
        """While our clock is below this, the remote one is surely below `remote`."""
        if not self._has_ceiling:
            return -NEVER
        local = remote - self._ceiling_ns
        return local - int(abs(local - self._ceiling_at) * self._spread) - 1

    def carried_over(self, local: int) -> int:
        """The reading for a time that `local_before` took from an earlier clock. It is no bound.

        It gives back that allowance for drift, which would otherwise add up with each new clock.
        """
        if not self._has_floor:
            return -NEVER
        return local + self._floor_ns + int((local - self._floor_at) * self._spread)

    def local_after(self, remote: int) -> int:
        """Once our clock reaches this, the remote one has surely reached `remote`."""
        if not self._has_floor:
            return NEVER
        local = remote - self._floor_ns
        return local + int(abs(local - self._floor_at) * self._spread) + 1
