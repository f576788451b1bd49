"""Sure bounds on another machine's monotonic clock."""

from entlink.model.time import MAX_DRIFT, NEVER

_SPREAD = MAX_DRIFT / (1 - MAX_DRIFT)
"""The drift, as seen from whichever of the two clocks is slower."""


def _drift_ns(span_ns: int) -> int:
    """The most that two clocks can part over a span, forwards or backwards."""
    return int(abs(span_ns) * _SPREAD) + 1


class RemoteClock:
    """Bounds that rest on causality alone: a datagram arrives after it was sent.

    Each bound is anchored at its tightest sample and widens with drift on both sides of it. Without
    a sample, a method gives the answer that promises nothing (`NEVER` or `-NEVER`).
    """

    __slots__ = ("_ceiling", "_floor")

    def __init__(self) -> None:
        # Each anchor is (local, remote).
        self._floor: tuple[int, int] | None = None
        self._ceiling: tuple[int, int] | None = None

    @property
    def known(self) -> bool:
        return self._floor is not None and self._ceiling is not None

    def clear(self) -> None:
        """Forget all samples: the remote machine may have rebooted."""
        self._floor = self._ceiling = None

    def sent_at(self, remote: int, local_receipt: int) -> None:
        """A datagram stamped `remote` had arrived here by `local_receipt`."""
        if self._floor is not None:
            span = local_receipt - self._floor[0]
            if remote - self._floor[1] - span < -span * _SPREAD:
                return
        self._floor = local_receipt, remote

    def received_at(self, local_stamp: int, remote_receipt: int) -> None:
        """A datagram that we stamped `local_stamp` had arrived there by `remote_receipt`."""
        if self._ceiling is not None:
            span = local_stamp - self._ceiling[0]
            if remote_receipt - self._ceiling[1] - span > span * _SPREAD:
                return
        self._ceiling = local_stamp, remote_receipt

    def at_least(self, local: int) -> int:
        """The remote clock surely reads at least this when ours reads `local`."""
        if self._floor is None:
            return -NEVER
        span = local - self._floor[0]
        return self._floor[1] + span - _drift_ns(span)

    def at_most(self, local: int) -> int:
        """The remote clock surely reads at most this when ours reads `local`."""
        if self._ceiling is None:
            return NEVER
        span = local - self._ceiling[0]
        return self._ceiling[1] + span + _drift_ns(span)

    def local_before(self, remote: int) -> int:
        """While our clock is below this, the remote one is surely below `remote`."""
        if self._ceiling is None:
            return -NEVER
        span = remote - self._ceiling[1]
        return self._ceiling[0] + span - _drift_ns(span)

    def local_after(self, remote: int) -> int:
        """Once our clock reaches this, the remote one has surely reached `remote`."""
        if self._floor is None:
            return NEVER
        span = remote - self._floor[1]
        return self._floor[0] + span + _drift_ns(span)
