"""Orders that wait: each is tried again until its link admits it, or its time is up.

A try is an ordinary request for the time that is left. The next is made only once the last was
refused and can no longer become an order. Like orders stand in one line, and only its first tries.
"""

from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass, field
from typing import TypeVar

from msgspec.structs import replace

from entlink.client.errors import Refused, Unanswered
from entlink.client.session import Session
from entlink.model import refusals
from entlink.model.orders import MIN_DEADLINE_MS, Cause, Quote, Reason, Terms, least_deadline_ms
from entlink.model.time import MS, NEVER, SECOND

T = TypeVar("T")
Tries = Generator[tuple[object, int], None, T]
"""Each step yields what it awaits news of, and until when."""
Receivers = tuple[tuple[str, str], ...]

LONGEST_PAUSE_NS = 5 * SECOND
"""Room can come sooner than a link expects, as when an order is cancelled."""
RETRY_GAP_NS = 10 * MS
"""Between the retries of all the lines that wait for the same links."""
_LOOK_AGAIN_NS, _ASK_AGAIN_NS = 20 * MS, SECOND
_RECEIVERS_RETRY_MS = 20.0
"""No link can tell when a receiver will have room again, or will raise its limits."""
_BACKOFF = 16
"""A pause is at least this fraction of the time for which the order has been refused."""
_DEADLINE_BITS = 6
"""The time that is left is rounded down to so many, so that a link can reuse its plans."""
_FOR_WANT_OF_TIME = Reason.HOPELESS, Reason.DEADLINE, Reason.OVER_SHARE
"""These final refusals may meet a late try only because so little of its time is left."""
_CUT_OFF = Refused("", refusals.refusal(Reason.LINK_DOWN))
_LONG_LINE = Refused("", Quote(0.0, Reason.OVERLOADED, 100.0, cause=Cause.QUEUE))


class OutOfTime(Exception):
    """An attempt has used up the call's time before it could make a try."""


@dataclass(eq=False)
class Waiter:
    """One call. Its `terms` have been checked, and their deadline runs from `called`."""

    receivers: Receivers
    terms: Terms
    called: int
    id: str | None = None
    window: str = ""
    is_cancelled: bool = False
    is_placed: Callable[[Callable[[], bool]], Tries[bool | None]] | None = None
    """It asks the node whether an earlier order has the `id`, and sets the next two.

    The node may wait for a record store, so it gives up once its argument holds.
    """
    is_heard: bool = False
    """Whether the node has answered anything about this call."""
    is_new: bool = False
    """Whether the node has shown that no earlier order has the `id`."""

    def ensure_wanted(self, session: Session) -> None:
        session.ensure_open()
        if self.is_cancelled and self.id is not None:
            raise Unanswered(session.name_of(self.id), Reason.CANCELLED)

    @property
    def last_try_at(self) -> int:
        """It leaves the time to tell the caller by the deadline."""
        return self.called + self.terms.deadline_ns - int(self._least_ms(0) * MS)

    def remainder(self, now: int) -> tuple[Terms, int]:
        """The terms of a try, and the submission from which they count."""
        terms, waited_ms = self.terms, (now - self.called) // MS
        start_ms = terms.start_ms and max(terms.start_ms - waited_ms, 0)
        least_ms = max(self._least_ms(start_ms or 0), (start_ms or 0) + 1)
        spare_ms = max(int(terms.deadline_ms - waited_ms - least_ms), 0)
        coarse = max(spare_ms.bit_length() - _DEADLINE_BITS, 0)
        deadline_ms = min(least_ms + (spare_ms >> coarse << coarse), terms.deadline_ms - waited_ms)
        left = replace(terms, deadline_ms=deadline_ms, start_ms=start_ms)
        return left, self.called + waited_ms * MS

    def _least_ms(self, start_ms: float) -> float:
        terms = self.terms
        if terms.periods and terms.period_ms:
            return least_deadline_ms(terms.period_ms, terms.periods) + start_ms
        return max(MIN_DEADLINE_MS, terms.unanswered_margin_ns // MS + 1)


@dataclass(slots=True)
class _Line:
    waiters: dict[Waiter, None] = field(default_factory=dict)
    refusal: Refused = _LONG_LINE
    """The last that could pass. It is the answer for a waiter whose time runs out."""


class Patience:
    """One client's lines. `wake` has a waiter's next step run."""

    def __init__(self, clock: Callable[[], int], wake: Callable[[Waiter], object]) -> None:
        self._clock = clock
        self._wake = wake
        self._lines: dict[tuple[Receivers, Terms, str], _Line] = {}
        self._retried_at: dict[frozenset[str], int] = {}  # by the peers

    def place(
        self, session: Session, waiter: Waiter, attempt: Callable[[Terms, int], Tries[T]]
    ) -> Tries[T]:
        """`attempt` places these terms as submitted at that time, or raises `Refused`."""
        line = self._lines.setdefault((waiter.receivers, waiter.terms, waiter.window), _Line())
        is_prompt, name, first_refused = not line.waiters and session.connected, "", 0
        retry_ms: float | None
        try:
            line.waiters[waiter] = None
            if waiter.id is not None:
                self._watch_cancels(session, waiter)
            while is_prompt or (yield from self._await_turn(session, line, waiter, name)):
                terms, submitted = waiter.terms, waiter.called
                if not is_prompt:
                    terms, submitted = waiter.remainder(self._clock())
                try:
                    return (yield from attempt(terms, submitted))
                except OutOfTime:
                    waiter.ensure_wanted(session)
                    break
                except Unanswered as silence:  # Both nodes have restarted with the try on its way.
                    if waiter.id is not None or silence.reason is not Reason.NODE_UNREACHABLE:
                        raise
                    name, retry_ms, line.refusal = silence.order, 0.0, _CUT_OFF
                except Refused as refusal:
                    if refusal.reason is Reason.CANCELLED:  # It says nothing of an earlier order.
                        raise Unanswered(refusal.order, Reason.CANCELLED) from None
                    name, retry_ms = refusal.order, refusal.quote.retry_after_ms
                    waiter.is_new |= not refusal.id_may_be_in_use
                    if refusal.reason is Reason.OVER_RECEIVER_LIMIT:
                        retry_ms = _RECEIVERS_RETRY_MS
                    if retry_ms is None:
                        has_waited = line.refusal is not _LONG_LINE
                        is_late = refusal.reason in _FOR_WANT_OF_TIME and not refusal.quote.limit
                        if has_waited and is_late:
                            break
                        raise
                    is_too_far = self._clock() + retry_ms * MS > waiter.last_try_at
                    if is_too_far and refusal.reason is Reason.WINDOW_CLOSED:
                        raise  # Its start is no estimate.
                    line.refusal = refusal
                is_prompt, first_refused = False, first_refused or self._clock()
                least_ns = (self._clock() - first_refused) // _BACKOFF
                yield from self._pause(session, waiter, max(int(retry_ms * MS), least_ns))
            name = name or session.name_of(waiter.id or session.lanes.made_up_id())
            may_be_repeat = waiter.id is not None and not waiter.is_new
            is_unheard = may_be_repeat and waiter.is_placed and not waiter.is_heard
            if is_unheard or (line.refusal is _LONG_LINE and not session.connected):
                raise Unanswered(name, Reason.NODE_UNREACHABLE)
            quote, peer = line.refusal.quote, line.refusal.peer
            raise Refused(name, quote, peer, id_may_be_in_use=may_be_repeat)
        finally:
            self.leave(waiter)

    def cancel(self, session: Session, name: str, at: int = NEVER) -> bool:
        """End the calls that wait under this name, and began by then. Returns whether any did."""
        named = (each for each in self._waiters() if each.id and session.name_of(each.id) == name)
        found = [each for each in named if each.called <= at]
        for waiter in found:
            waiter.is_cancelled = True
            self._wake(waiter)
        return bool(found)

    def _waiters(self) -> Iterator[Waiter]:
        return (waiter for line in self._lines.values() for waiter in line.waiters)

    def _watch_cancels(self, session: Session, waiter: Waiter) -> None:
        """Another client's cancel ends a call as this one's does, with any try under way."""

        def called_off(name: str, at: int, now: int) -> None:
            if self.cancel(session, name, at) and (tried := session.open_order(name)):
                session.cancel(tried, now)

        def waiting_since() -> dict[str, int]:
            named = [each for each in self._waiters() if each.id]
            since = min((each.called for each in named), default=0)
            return {peer: since for each in named for peer, _ in each.receivers}

        session.called_off, session.waiting_since = called_off, waiting_since
        for peer, _ in waiter.receivers:
            session.watch_cancels(peer, waiter.called, self._clock())

    def leave(self, waiter: Waiter) -> None:
        """This can follow itself, also if an interrupt has broken it off."""
        if line := self._lines.get(key := (waiter.receivers, waiter.terms, waiter.window)):
            line.waiters.pop(waiter, None)
            if line.waiters:
                self._wake(next(iter(line.waiters)))
            else:
                del self._lines[key]
        if not self._lines:
            self._retried_at.clear()

    def _await_turn(self, session: Session, line: _Line, waiter: Waiter, last: str) -> Tries[bool]:
        """Returns whether it came in time. `last` names the try that was refused, if any was.

        A repeat of an earlier order needs no room, and so no turn.
        """

        def is_first() -> bool:
            return next(iter(line.waiters)) is waiter

        ask_at = 0
        while True:
            waiter.ensure_wanted(session)
            if (now := self._clock()) >= (until := waiter.last_try_at):
                return False
            if is_first():
                earlier = session.known_order(last)
                if session.connected and not (earlier and earlier.unrecorded):
                    return True
                until = min(until, now + _LOOK_AGAIN_NS)
            elif waiter.is_placed and not waiter.is_new:
                if now >= ask_at:
                    if (yield from waiter.is_placed(lambda: is_first() or waiter.is_cancelled)):
                        return True
                    ask_at = self._clock() + _ASK_AGAIN_NS
                    continue
                until = min(until, ask_at)
            yield waiter, until

    def _pause(self, session: Session, waiter: Waiter, pause_ns: int) -> Tries[None]:
        """It takes at most half of the time that is left, as a link's estimate is cautious."""
        now, peers = self._clock(), frozenset(peer for peer, _ in waiter.receivers)
        latest = now + max((waiter.last_try_at - now) // 2, MS)
        yield from self._sleep(session, waiter, min(now + min(pause_ns, LONGEST_PAUSE_NS), latest))
        last = self._retried_at.get(peers, 0)
        turn = min(max(self._clock(), last + RETRY_GAP_NS), latest)
        self._retried_at[peers] = max(last, turn)
        yield from self._sleep(session, waiter, turn)

    def _sleep(self, session: Session, waiter: Waiter, until: int) -> Tries[None]:
        while self._clock() < until:
            waiter.ensure_wanted(session)
            yield waiter, until
