"""How long the way to each application is, for the leads to allow for before they admit.

A connection is timed by a round of pings when it opens. A slow one is timed again and again, ever
less often, and the better of its last two rounds counts. So a crowd that dials at once, or a
pause, is soon forgotten.
"""

from dataclasses import dataclass, field

from entlink.model.time import MS, NEVER, SECOND, US, Reach
from entlink.node.service.connection import Connection

_PINGS = 7
_QUICK_PINGS = 3
"""A round ends after so many if all are quick."""
_QUICK_NS = 800 * US
_CREDIBLE_NS = 20 * MS
"""A way is believed to be only this long for each ping that it has answered."""
_UNREAD_NS = 100 * MS
"""A connection that keeps a ping for longer is not far but idle, and does not count."""
_FIRST_PAUSE_NS = 100 * MS
_LONGEST_PAUSE_NS = 10 * SECOND
_PUBLISHING_NS = MS // 4
"""The wait after a change, for each slow application, as every lead is told of them all."""
_WALKING_NS = 20 * US
"""The same for each slow connection, as each turn goes through them all."""
_UNTIMED = Reach(NEVER, NEVER)


@dataclass(slots=True)
class _Timing:
    pinged_at: int | None = None
    next_at: int = NEVER
    pause_ns: int = _FIRST_PAUSE_NS
    answered: int = 0
    this_round: list[int] = field(default_factory=list)
    last_round: Reach = _UNTIMED
    reach: Reach = Reach()  # noqa: RUF009 (a tuple)


class Reaches:
    def __init__(self) -> None:
        self.by_app: dict[str, Reach] = {}
        """Of each slow application's slowest connection. Replaced, never changed."""
        self.wake_at = NEVER
        self._timings: dict[Connection, _Timing] = {}  # but for those that have proved quick
        self._may_publish_at = 0

    def begin(self, connection: Connection, now: int) -> None:
        self._timings[connection] = _Timing()
        self._ping(connection, now)

    def forget(self, connection: Connection) -> None:
        if (timing := self._timings.pop(connection, None)) and timing.reach.usual_ns:
            self._changed()

    def answered(self, connection: Connection, now: int) -> None:
        timing = self._timings.get(connection)
        if timing is None or timing.pinged_at is None:
            return
        if now - timing.pinged_at > _UNREAD_NS:
            self._believe(timing, Reach())
            self._ping(connection, now)
            return
        times = timing.this_round
        times.append(now - timing.pinged_at)
        times.sort()
        timing.pinged_at = None
        timing.answered += 1
        seen = Reach(times[(len(times) - 1) // 2], times[max(len(times) - 2, 0)])
        is_over = len(times) >= (_PINGS if times[-1] > _QUICK_NS else _QUICK_PINGS)
        if is_over or timing.last_round is _UNTIMED:
            self._believe(timing, seen)
        if not is_over:
            self._ping(connection, now)
            if timing.reach.usual_ns:
                self._watch(now)
        elif seen.usual_ns <= _QUICK_NS:
            del self._timings[connection]
        else:
            timing.this_round, timing.last_round = [], seen
            timing.next_at = now + timing.pause_ns
            timing.pause_ns = min(2 * timing.pause_ns, _LONGEST_PAUSE_NS)
            self.wake_at = min(self.wake_at, timing.next_at)

    def advance(self, now: int) -> bool:
        """Call at `wake_at`. Returns whether `by_app` has changed."""
        if now < self._may_publish_at:
            self.wake_at = self._may_publish_at
            return False
        self.wake_at, before, self.by_app = NEVER, self.by_app, {}
        for connection, timing in self._timings.items():
            if now >= timing.next_at:
                self._ping(connection, now)
            self.wake_at = min(self.wake_at, timing.next_at)
            if timing.pinged_at is not None and timing.reach.usual_ns:
                if now - timing.pinged_at > _UNREAD_NS:
                    timing.reach = Reach()
                else:
                    self._watch(timing.pinged_at)
            if timing.reach > self.by_app.get(connection.app, Reach()):
                self.by_app[connection.app] = timing.reach
        self._may_publish_at = (
            now + _PUBLISHING_NS * len(self.by_app) + _WALKING_NS * len(self._timings)
        )
        return self.by_app != before

    def _ping(self, connection: Connection, now: int) -> None:
        timing = self._timings[connection]
        timing.pinged_at, timing.next_at = now, NEVER
        connection.ping(now)

    def _watch(self, pinged_at: int) -> None:
        self.wake_at = min(self.wake_at, pinged_at + _UNREAD_NS + 1)

    def _believe(self, timing: _Timing, seen: Reach) -> None:
        """It follows only large steps, as each costs a message on every link."""
        most_ns = _CREDIBLE_NS * timing.answered
        reach = Reach(
            *[min(*times, most_ns) for times in zip(seen, timing.last_round, strict=True)]
        )
        if reach.usual_ns <= _QUICK_NS:
            reach = Reach()
        if any(abs(new - old) > old // 8 for new, old in zip(reach, timing.reach, strict=True)):
            timing.reach = reach
            self._changed()

    def _changed(self) -> None:
        self.wake_at = min(self.wake_at, self._may_publish_at)
