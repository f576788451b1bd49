"""What has kept one line's calls out, and for how long.

A call's last tries have so little time that they meet refusals which its terms would not. So it
ends with the obstacle that took the most of its wait.
"""

from collections import Counter
from typing import NamedTuple

from entlink.client.errors import Refused
from entlink.client.session import Session
from entlink.client.waiting.gate import Gate
from entlink.model.limits import ANSWER_PATIENCE_NS
from entlink.model.orders import Cause, Quote, Reason

_Kind = tuple[Reason | None, Cause | None]
_LONG_LINE = Refused("", Quote(0.0, Reason.OVERLOADED, 100.0, cause=Cause.QUEUE))
_SLOW_ANSWER = Refused("", Quote(0.0, Reason.OVERLOADED, 100.0, cause=Cause.DELAY))


class Spent(NamedTuple):
    by_kind: Counter[_Kind]
    away_ns: int
    """The time for which the client had no connection."""


class Obstacles:
    def __init__(self, session: Session, gate: Gate, now: int) -> None:
        self.refused_at = 0
        """When the line's last try was refused, or 0 if it was not."""
        self._present = _LONG_LINE
        self._spent: Counter[_Kind] = Counter()
        self._latest: dict[_Kind, Refused] = {}
        self._since, self._away_ns = now, session.away_ns(now)
        self._is_trying = False
        self._session, self._gate = session, gate

    def so_far(self, now: int) -> Spent:
        self._count(now)
        return Spent(self._spent.copy(), self._session.away_ns(now))

    def trying(self, now: int) -> None:
        """Only the try's answer will tell what the time from now on is due to."""
        self._count(now)
        self._is_trying = True

    def refused(self, refusal: Refused, now: int) -> None:
        self._present, self.refused_at = refusal, now
        self._gate.refused(refusal, now)
        self.tried(now)

    def admitted(self, now: int) -> None:
        self._gate.admitted()
        self._present = _SLOW_ANSWER if now - self._since > ANSWER_PATIENCE_NS else self._present
        self.tried(now)
        self._present, self.refused_at = _LONG_LINE, 0

    def tried(self, now: int) -> None:
        self._is_trying = False
        self._count(now)

    def greatest(self, before: Spent, now: int) -> Refused | None:
        """Of the time since `before`. With None, that was the want of a connection."""
        spent, away_ns = self.so_far(now)
        longest = (spent - before.by_kind).most_common(1)
        if away_ns - before.away_ns > (longest[0][1] if longest else 0):
            return None
        return self._latest[longest[0][0]] if longest else self._present

    def _count(self, now: int) -> None:
        if self._is_trying:
            return
        gate, away_ns, refusal = self._gate, self._session.away_ns(now), self._present
        if gate.obstacle and gate.obstacle_at > self.refused_at > 0:
            refusal = gate.obstacle  # Another line has had later news.
        self._latest[kind := (refusal.reason, refusal.cause)] = refusal
        self._spent[kind] += now - self._since - (away_ns - self._away_ns)
        self._since, self._away_ns = now, away_ns
