"""Sure bounds on another machine's monotonic clock."""

from entlink._native import ClockBounds
from entlink.model.time import MAX_DRIFT, MAX_SLEW


class RemoteClock(ClockBounds):
    __slots__ = ("name",)

    def __init__(self, *, steady: bool = True) -> None:
        self.name = 0
        """Readings compare only while this stays the same."""
        self.trust(steady=steady)

    def trust(self, *, steady: bool) -> None:
        """Say whether the remote clock only drifts, or may be slewed too."""
        self.drift = MAX_DRIFT if steady else MAX_SLEW

    def clear(self, name: int = 0) -> None:
        """Forget all samples: the remote machine may have rebooted."""
        self._forget()
        self.name = name
