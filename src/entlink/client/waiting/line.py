"""Calls with the same receivers and terms. They get in as they came, so only the first tries."""

from entlink.client.errors import Refused
from entlink.client.session import Session
from entlink.client.waiting.gate import Gate
from entlink.client.waiting.obstacles import Obstacles
from entlink.client.waiting.waiter import Waiter
from entlink.model.orders import Quote, Reason
from entlink.model.time import MS, SECOND

LONGEST_PAUSE_NS = 5 * SECOND
"""Room can come sooner than a link expects, as when an order is cancelled."""
_RECEIVERS_RETRY_MS = 20.0
"""No link can tell when a receiver will have room again, or will raise its limits."""
_BACKOFF = 16
"""A pause is at least this fraction of the time for which the line has been refused."""
_AHEAD_NS = 250 * MS
"""A link stays busy only if it can admit an order while it still serves the earlier ones."""
_LONGEST_ANSWER_NS = 10 * MS


class WaitingLine:
    def __init__(self, session: Session, gate: Gate, now: int, *, has_window: bool) -> None:
        self.calls: dict[Waiter, None] = {}
        self.waiters: dict[Waiter, None] = {}
        """The calls that may yet try. The others have given way, and only await their ends."""
        self.gate = gate
        self.obstacles = Obstacles(session, gate, now)
        self.quote: Quote | None = None
        """What the link has shown that it thinks of the whole terms."""
        self.answer_ns = 0
        """About how long a refusal takes to come."""
        self._needs_ns = self._pause_ns = self._first_refused_at = 0
        self._opens_at = 0  # its window
        self._has_window, self._is_busy = has_window, False

    def is_first(self, waiter: Waiter) -> bool:
        return next(iter(self.waiters), None) is waiter

    def admitted(self, now: int) -> None:
        self.obstacles.admitted(now)
        self.quote, self._first_refused_at, self._is_busy = Quote(1.0), 0, True

    def refused(self, refusal: Refused, tried_at: int, now: int) -> None:
        """The refusal could pass."""
        self.obstacles.refused(refusal, now)
        self.note_window(refusal.quote, now)
        self._is_busy = refusal.reason in (Reason.OVERLOADED, Reason.OVER_SHARE)
        self.answer_ns = min(now - tried_at, _LONGEST_ANSWER_NS)
        self.pause(refusal.quote.retry_after_ms, now)

    def note_window(self, quote: Quote, now: int) -> None:
        if quote.reason is Reason.WINDOW_CLOSED and quote.retry_after_ms:
            self._opens_at = now + int(quote.retry_after_ms * MS)

    def pause(self, retry_ms: float | None, now: int) -> None:
        """It does not grow for a window, which may be brief."""
        self._first_refused_at = self._first_refused_at or now
        least_ns = 0 if self._has_window else (now - self._first_refused_at) // _BACKOFF
        retry_ns = int((_RECEIVERS_RETRY_MS if retry_ms is None else retry_ms) * MS)
        self._pause_ns = min(max(retry_ns, least_ns), LONGEST_PAUSE_NS)
        self.obstacles.refused_at = now

    def next_try(self, waiter: Waiter) -> tuple[int, int]:
        """When it is due after the line's last refusal, and by when it should be made.

        A link's estimate is cautious, so a pause takes at most half of the time that is left. That
        runs until the call's named start, if this is still ahead.
        """
        refused_at = self.obstacles.refused_at
        due = refused_at + self._pause_ns
        if refused_at < self._opens_at <= due:
            return self._opens_at, refused_at
        ends = waiter.last_try_at - self._needs_ns, waiter.starts_at, waiter.last_try_at
        end = min((at for at in ends if at > refused_at), default=refused_at)
        by = refused_at + min((end - refused_at) // 2, LONGEST_PAUSE_NS)
        return min(due, by), by

    def ran_out(self, waiter: Waiter, now: int) -> None:
        """The first call can no longer get in. On a busy link, more come than it can serve."""
        if self._is_busy:
            left_ns = max(waiter.last_try_at - now, 0)
            more_ns = min(_AHEAD_NS, (waiter.last_try_at - waiter.called - left_ns) * 3 // 4)
            self._needs_ns = left_ns + more_ns

    def gives_way(self, waiter: Waiter, now: int) -> bool:
        """Whether the first call has too little time for a busy link, and a later one has not."""
        enough_at = now + self._needs_ns
        last = next(reversed(self.waiters))
        return self._is_busy and waiter.last_try_at < enough_at <= last.last_try_at
