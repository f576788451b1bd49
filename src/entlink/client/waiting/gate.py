"""Paces the retries of all the lines that wait for the same receivers."""

from collections.abc import Callable

from entlink.client.errors import Refused
from entlink.client.waiting.waiter import Likeness, Waiter
from entlink.model.orders import Cause, Reason
from entlink.model.time import MS

RETRY_GAP_NS = 10 * MS
_FOR_ANY_TERMS = (
    *(Reason.NOT_ACCEPTING, Reason.LINK_DOWN, Reason.LINK_DARK),
    *(Reason.CATCHING_UP, Reason.DISK_TROUBLE, Reason.DRAINING),
)


class Gate:
    """One retry passes in each gap, the most urgent first. An admission ends the gap."""

    def __init__(self, wake: Callable[[Waiter], object]) -> None:
        self.lines: set[Likeness] = set()
        self.obstacle: Refused | None = None
        """The latest refusal, if any other terms would have met it too."""
        self.obstacle_at = self.opens_at = 0
        self.next: Waiter | None = None
        self._due: dict[Waiter, int] = {}  # with the time by which each should have tried
        self._wake = wake

    def join(self, waiter: Waiter, by: int) -> None:
        if waiter not in self._due:
            self._due[waiter] = by
            if self.next is None or by < self._due[self.next]:
                self.next = waiter

    def let_through(self, waiter: Waiter, now: int) -> None:
        self.opens_at = now + RETRY_GAP_NS
        self.leave(waiter)

    def leave(self, waiter: Waiter) -> None:
        self._due.pop(waiter, None)
        if self.next is waiter:
            self.next = min(self._due, key=self._due.__getitem__, default=None)
            self._wake_next()

    def refused(self, refusal: Refused, now: int) -> None:
        if refusal.reason in _FOR_ANY_TERMS:
            self.obstacle, self.obstacle_at = refusal, now
        elif refusal.cause is not Cause.CPU:  # which is said before any other look at an order
            self.obstacle = None

    def admitted(self) -> None:
        self.obstacle, self.opens_at = None, 0
        self._wake_next()

    def _wake_next(self) -> None:
        if self.next:
            self._wake(self.next)
