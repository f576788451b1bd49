"""Refuses the orders that the node would surely refuse, so that a flood costs the node nothing.

A full node names each flow's next turn. And once a node has refused many like orders in a row for
their delays, its refusal stands for a while: judging more would make the delays longer still.
"""

from dataclasses import dataclass

from msgspec.structs import replace

from entlink.model.orders import Cause, Quote, Reason, Terms
from entlink.model.refusals import too_busy
from entlink.model.time import MS, SECOND
from entlink.wire import client_messages as wire

_LONGEST_MS = 16_000
_IN_A_ROW, _LONGEST_PAUSE_NS = 6, SECOND
"""Orders that only just fit are seldom refused so often. A longer pause ends a streak."""
_BRIEF_SPELL_NS, _STANDS_AT_MOST_NS = 400 * MS, 60 * MS
"""A refusal stands for half of the time by which its streak has outlasted a usual cut or stall.
The refusals that still reach the node make it time its delays again as often as it would."""
_REMEMBERED = 32


@dataclass(slots=True)
class _Turn:
    until: int
    withheld: int


@dataclass(slots=True)
class _Streak:
    since: int
    quote: Quote
    refusals: int = 0
    until: int = 0
    withheld: int = 0

    def extend(self, quote: Quote, now: int) -> None:
        if not self.refusals or now - self.until > _LONGEST_PAUSE_NS:
            self.since, self.refusals = now, 0
        self.quote, self.refusals, self.until = quote, self.refusals + 1, now
        if self.refusals >= _IN_A_ROW and (beyond_ns := now - self.since - _BRIEF_SPELL_NS) > 0:
            retry_ns = int((quote.retry_after_ms or 0) * MS)
            self.until += min(beyond_ns // 2, retry_ns, _STANDS_AT_MOST_NS)


class Holdback:
    __slots__ = ("streaks", "turns")

    def __init__(self) -> None:
        self.turns: dict[str, _Turn] = {}  # by peer
        self.streaks: dict[tuple[str, str, str, Terms], _Streak] = {}

    def clear(self) -> None:
        self.turns.clear()
        self.streaks.clear()

    def lift(self, peer: str) -> None:
        if peer in self.turns:
            self.turns[peer].until = 0

    def note(self, peer: str, stands_ms: float, now: int) -> None:
        withheld = self.turns[peer].withheld if peer in self.turns else 0
        self.turns[peer] = _Turn(now + int(min(stands_ms, _LONGEST_MS) * MS), withheld)

    def note_answer(
        self, request: wire.Order, answer: wire.Acknowledged | wire.Refused, now: int
    ) -> None:
        """A refusal for another overload neither extends a streak nor ends it."""
        for like, each in list(self.streaks.items()):
            if now - each.until > _LONGEST_PAUSE_NS and not each.withheld:
                del self.streaks[like]
        streak = self.streaks.get(like := _like(request))
        if isinstance(answer, wire.Refused) and answer.quote.reason is Reason.OVERLOADED:
            if answer.quote.cause in (Cause.DELAY, Cause.CPU) and not answer.stands_ms:
                if streak is None and len(self.streaks) >= _REMEMBERED:
                    del self.streaks[next(iter(self.streaks))]
                streak = self.streaks[like] = streak or _Streak(now, answer.quote)
                if not streak.withheld:  # Those are counted under the cause that they were given.
                    streak.extend(answer.quote, now)
        elif streak and streak.withheld:  # The node has yet to hear of them.
            streak.refusals = streak.until = 0
        elif streak:
            del self.streaks[like]

    def objection(self, request: wire.Order, may_repeat: bool) -> Quote | None:
        """Refuse the request, or else have it tell the node how many were refused before it.

        Only the node can answer for an order that it may have admitted already.
        """
        turn, withheld = self.turns.get(request.peer), 0
        if turn and request.now < turn.until and not may_repeat:
            turn.withheld += 1
            return too_busy(turn.until - request.now)
        if self.streaks and (streak := self.streaks.get(_like(request))):
            if request.now < streak.until and not may_repeat:
                streak.withheld += 1
                return replace(streak.quote, counter_offers=())  # They may be out of date.
            if streak.quote.cause is Cause.DELAY:
                request.withheld_for_delay = min(streak.withheld, wire.MAX_WITHHELD)
            else:
                withheld = streak.withheld
            streak.withheld = 0
        if turn:
            withheld += self.turns.pop(request.peer).withheld
        if turn or withheld:
            request.withheld = min(withheld, wire.MAX_WITHHELD)
        return None


def _like(request: wire.Order) -> tuple[str, str, str, Terms]:
    return request.peer, request.receiver, request.window, request.terms
