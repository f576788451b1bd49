"""A call that waits is tried again until its link admits it, or its time is up.

A try is a request for the time that is left. The nodes know that it is a try, so one that is
turned away leaves nothing behind, and is not counted. A call that ends refused says so itself.
"""

from collections.abc import Callable, Iterator

from entlink.client.errors import Refused, Unanswered
from entlink.client.session import Session
from entlink.client.waiting.gate import Gate
from entlink.client.waiting.line import WaitingLine
from entlink.client.waiting.obstacles import Spent
from entlink.client.waiting.waiter import Likeness, Receivers, T, Tries, Waiter
from entlink.model import refusals
from entlink.model.orders import Quote, Reason, Terms
from entlink.model.time import MS, NEVER, SECOND

Attempt = Callable[[Terms, int], Tries[T]]
"""It places these terms as submitted at that time, or raises `Refused`."""

_LOOK_AGAIN_NS, _ASK_AGAIN_NS = 20 * MS, SECOND
_PROMPT_NS = 50 * MS
"""A first try that is answered later may have been judged with much of its time gone."""
_ANSWERS_TO_SPARE = 4
"""A try with time for fewer would end with no answer, and so with no reason."""
_FOR_WANT_OF_TIME = Reason.HOPELESS, Reason.DEADLINE, Reason.OVER_SHARE
"""These final refusals may meet a late try only because so little of its time is left."""
_BY_THE_RECEIVER = Reason.NOT_ACCEPTING, Reason.OVER_RECEIVER_LIMIT
"""These come before any look at the terms."""
_CUT_OFF = refusals.refusal(Reason.LINK_DOWN)


class Patience:
    """One client's lines. `wake` has a waiter's next step run."""

    def __init__(self, clock: Callable[[], int], wake: Callable[[Waiter], object]) -> None:
        self._clock = clock
        self._wake = wake
        self._lines: dict[Likeness, WaitingLine] = {}
        self._gates: dict[Receivers, Gate] = {}

    def place(self, session: Session, waiter: Waiter, attempt: Attempt[T]) -> Tries[T]:
        try:
            line = self._join(session, waiter)
            before = line.obstacles.so_far(self._clock())
            try:
                return (yield from self._try_until_admitted(session, line, waiter, attempt, before))
            except BaseException as error:
                if refusal := self._to_count(session, line, waiter, before, error):
                    about = dict(waiter.receivers), waiter.terms, waiter.window, waiter.called
                    session.gave_up(refusal, *about, self._clock())
                raise
        finally:
            self.leave(waiter)

    def cancel(self, session: Session, name: str, at: int = NEVER) -> bool:
        """End the calls that wait under this name, and began by then. Returns whether any did.

        With no name, the node has forgotten which it was, so none of them may go on.
        """
        named = ((each, session.name_of(each.id)) for each in self._calls() if each.id)
        found = [each for each, own in named if each.called <= at and name in ("", own)]
        for waiter in found:
            waiter.called_off = Reason.CANCELLED if name else Reason.FORGOTTEN
            self._wake(waiter)
        return bool(found)

    def leave(self, waiter: Waiter) -> None:
        """This can follow itself, also if an interrupt has broken it off."""
        if line := self._lines.get(key := waiter.likeness):
            self._step_aside(line, waiter)
            line.calls.pop(waiter, None)
            if not line.calls:
                line.gate.lines.discard(key)
                del self._lines[key]
        if (gate := self._gates.get(waiter.receivers)) and not gate.lines:
            del self._gates[waiter.receivers]

    def _calls(self) -> Iterator[Waiter]:
        return (waiter for line in self._lines.values() for waiter in line.calls)

    def _join(self, session: Session, waiter: Waiter) -> WaitingLine:
        if (line := self._lines.get(key := waiter.likeness)) is None:
            gate = self._gates.setdefault(waiter.receivers, Gate(self._wake))
            line = self._lines[key] = WaitingLine(
                session, gate, self._clock(), has_window=bool(waiter.window)
            )
            gate.lines.add(key)
        line.calls[waiter] = line.waiters[waiter] = None
        if waiter.id is not None:
            self._watch_cancels(session, waiter)
        return line

    def _step_aside(self, line: WaitingLine, waiter: Waiter) -> None:
        line.gate.leave(waiter)
        if line.is_first(waiter):
            line.obstacles.tried(self._clock())
        line.waiters.pop(waiter, None)
        if line.waiters:
            self._wake(next(iter(line.waiters)))

    def _try_until_admitted(
        self,
        session: Session,
        line: WaitingLine,
        waiter: Waiter,
        attempt: Attempt[T],
        before: Spent,
    ) -> Tries[T]:
        is_prompt = len(line.calls) == 1 and session.connected
        while is_prompt or (yield from self._await_turn(session, line, waiter)):
            tried_at, is_first = self._clock(), line.is_first(waiter)
            placed = (waiter.terms, waiter.called) if is_prompt else waiter.remainder(tried_at)
            if is_first:  # Any other is the repeat of an earlier order.
                line.obstacles.trying(tried_at)
            waiter.may_have_order = True
            try:
                order = yield from attempt(*placed)
            except Unanswered as silence:  # Both nodes have restarted with the try on its way.
                if waiter.id is not None or silence.reason is not Reason.NODE_UNREACHABLE:
                    raise
                refusal = Refused(silence.order, _CUT_OFF)
            except Refused as error:
                refusal = error
            else:
                if is_first:
                    line.admitted(self._clock())
                return order
            waiter.may_have_order, waiter.last_try = False, refusal.order
            if refusal.reason is Reason.CANCELLED:  # It says nothing of an earlier order.
                raise Unanswered(refusal.order, waiter.called_off or Reason.CANCELLED)
            waiter.is_heard = True
            waiter.is_new |= not refusal.id_may_be_in_use
            is_late = not is_prompt or self._clock() > waiter.called + _PROMPT_NS
            is_prompt = False
            if refusals.can_pass(refusal.quote):
                if is_first:
                    yield from self._bear(line, waiter, refusal, tried_at)
            elif not (is_late and (yield from self._was_too_late(line, waiter, refusal, before))):
                raise refusal
            elif refusal.reason is Reason.OVER_SHARE or self._clock() < waiter.starts_at:
                line.obstacles.tried(self._clock())  # A link judges a shorter order otherwise.
                line.pause(None, self._clock())
            else:
                break
        waiter.ensure_wanted(session)
        if line.is_first(waiter):
            line.obstacles.tried(self._clock())
            line.ran_out(waiter, self._clock())
        raise self._kept_out(session, line, waiter, before)

    def _bear(
        self, line: WaitingLine, waiter: Waiter, refusal: Refused, tried_at: int
    ) -> Tries[None]:
        """Take a refusal that could pass. It raises if the call could not get in even then."""
        if self._is_final(waiter, refusal.quote):
            raise refusal
        line.refused(refusal, tried_at, self._clock())
        if refusal.reason in _BY_THE_RECEIVER and line.quote is None:
            yield from self._ensure_possible(line, waiter, refusal)

    def _was_too_late(
        self, line: WaitingLine, waiter: Waiter, refusal: Refused, before: Spent
    ) -> Tries[bool]:
        """Whether the call's whole time would have spared its try this final refusal."""
        if refusal.reason not in _FOR_WANT_OF_TIME:
            return False
        if waiter.quote is None:
            has_waited = line.quote or line.obstacles.refused_at
            is_cut_off = line.obstacles.greatest(before, self._clock()) is None
            return bool(has_waited or is_cut_off) and not refusal.quote.limit
        if line.quote is None or line.quote.reason:
            yield from self._ensure_possible(line, waiter, refusal)
        return True

    def _ensure_possible(self, line: WaitingLine, waiter: Waiter, last: Refused) -> Tries[None]:
        """Raise the link's refusal of the call's whole terms, if no wait could help them."""
        if waiter.quote and (quote := (yield from waiter.quote())):
            if quote.reason and self._is_final(waiter, quote):
                raise Refused(last.order, quote, id_may_be_in_use=last.id_may_be_in_use)
            line.quote = quote
            line.note_window(quote, self._clock())

    def _is_final(self, waiter: Waiter, quote: Quote) -> bool:
        """Unlike other times to retry, a window's start is no estimate."""
        is_too_far = self._clock() + (quote.retry_after_ms or 0) * MS > waiter.last_try_at
        return not refusals.can_pass(quote) or (is_too_far and quote.reason is Reason.WINDOW_CLOSED)

    def _to_count(
        self, session: Session, line: WaitingLine, waiter: Waiter, before: Spent, end: BaseException
    ) -> Refused | None:
        """A call that is broken off while it is kept out counts as refused too."""
        if isinstance(end, Refused):
            return end
        if waiter.may_have_order or not (waiter.last_try or line.obstacles.refused_at):
            return None
        if not isinstance(why := self._kept_out(session, line, waiter, before), Refused):
            return None
        return Refused(why.order, refusals.refusal(Reason.CANCELLED)) if waiter.called_off else why

    def _kept_out(
        self, session: Session, line: WaitingLine, waiter: Waiter, before: Spent
    ) -> Refused | Unanswered:
        name = waiter.last_try or session.name_of(waiter.id or session.lanes.made_up_id())
        may_be_repeat = waiter.id is not None and not waiter.is_new
        obstacle = line.obstacles.greatest(before, self._clock())
        if obstacle is None or (may_be_repeat and waiter.is_placed and not waiter.is_heard):
            return Unanswered(name, Reason.NODE_UNREACHABLE)
        return Refused(name, obstacle.quote, obstacle.peer, id_may_be_in_use=may_be_repeat)

    def _watch_cancels(self, session: Session, waiter: Waiter) -> None:
        """Another client's cancel ends a call as this one's does, with any try under way."""

        def called_off(name: str, at: int, now: int) -> None:
            if self.cancel(session, name, at) and (tried := session.open_order(name)):
                session.cancel(tried, now)

        def waiting_since() -> dict[str, int]:
            named = [each for each in self._calls() if each.id]
            since = min((each.called for each in named), default=0)
            return {peer: since for each in named for peer, _ in each.receivers}

        session.called_off, session.waiting_since = called_off, waiting_since
        for peer, _ in waiter.receivers:
            session.watch_cancels(peer, waiter.called, self._clock())

    def _await_turn(self, session: Session, line: WaitingLine, waiter: Waiter) -> Tries[bool]:
        """Returns whether it came in time.

        A repeat of an earlier order needs no room, and so no turn.
        """

        def is_moot() -> bool:
            return line.is_first(waiter) or waiter.is_called_off()

        ask_at = self._clock() + _ASK_AGAIN_NS if waiter.last_try else 0
        while True:
            waiter.ensure_wanted(session)
            if (now := self._clock()) >= (until := waiter.last_try_at):
                return False
            if line.is_first(waiter) and line.gives_way(waiter, now):
                self._step_aside(line, waiter)  # for good, as it could only get in out of turn
            if line.is_first(waiter):
                if (try_at := self._try_at(session, line, waiter, now)) <= now:
                    return True
                until = min(until, try_at)
            elif waiter.is_placed and not waiter.is_new:
                if now >= ask_at:
                    if (yield from waiter.is_placed(is_moot)):
                        return True
                    ask_at = self._clock() + _ASK_AGAIN_NS
                    continue
                until = min(until, ask_at)
            yield waiter, until

    def _try_at(self, session: Session, line: WaitingLine, waiter: Waiter, now: int) -> int:
        """When the first of a line tries, or looks again. The gate wakes one that it holds up."""
        earlier, gate = session.known_order(waiter.last_try), line.gate
        if not session.connected or (earlier and earlier.unrecorded):
            gate.leave(waiter)
            return now + _LOOK_AGAIN_NS
        if now + _ANSWERS_TO_SPARE * line.answer_ns >= waiter.last_try_at:
            gate.leave(waiter)
            return NEVER
        if not line.obstacles.refused_at:
            return now
        due, by = line.next_try(waiter)
        if now < due:
            return due
        gate.join(waiter, by)
        if gate.next is not waiter:
            return NEVER
        if now < gate.opens_at:
            return gate.opens_at
        gate.let_through(waiter, now)
        return now
