"""Heralds on their way to the hand-over, which needs halves that are sure to outlast their hold.

That is sure once the device has answered `Keep`. Until then they last only to the cut-off, a
grace after T. That is enough for a hand-over that ends before T by their *shortfall*: the hold less
the grace. So pairs with a short hold and time to spare need not wait for the answer.
"""

from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from entlink.hardware.device import Keep, Kept
from entlink.link.alarms import Alarms
from entlink.link.hardware.channels import Hardware
from entlink.link.hardware.qubits import hold_ns_of
from entlink.model.delays import MEMORY_NS, Delay, Samples, coarse
from entlink.model.orders import Terms
from entlink.model.slot import HANDOVER_LIMIT_NS, Recipe
from entlink.model.time import MAX_DRIFT, MS
from entlink.wire.station_messages import Herald

_MOST_SHORTFALL_NS = 10 * MS
"""Any more of a hand-over's time is better kept for a process that stalls."""


def shortfall_ns_of(terms: Terms, grace_ns: int) -> int:
    return max(int(terms.hold_ns * (1 + 2 * MAX_DRIFT)) - grace_ns, 0)


class _UnkeptHerald(NamedTuple):
    herald: Herald
    shortfall_ns: int
    until: int


class Heralds:
    def __init__(
        self, hardware: Hardware, alarms: Alarms, take: Callable[[Herald, int, int], None]
    ) -> None:
        """`take` gets each herald in order, and how long before T its hand-over must end."""
        self._clock = hardware.clock
        self._device = hardware.device
        self._alarms = alarms
        self._take = take
        self._waiting: deque[_UnkeptHerald] = deque()
        self._round_trips = Samples(in_spells=True)
        self._last_keep = (0, 0)  # its first half, and when it was sent

    def keeping(self, now: int) -> Delay:
        """How long the device takes to answer."""
        if now - self._round_trips.at < MEMORY_NS:
            return self._round_trips.delay
        usual_ns = self._device.usual_rtt_ns
        return Delay(coarse(usual_ns), coarse(1.5 * usual_ns))

    def keep(self, herald: Herald, terms: Terms, recipe: Recipe, now: int) -> None:
        """The device's timers allow for the latest T, as this node may run late."""
        reset = herald.bound_at + HANDOVER_LIMIT_NS + hold_ns_of(terms)
        self._device.send(Keep(herald.halves, reset))
        self._last_keep = herald.halves[0], now
        shortfall_ns = shortfall_ns_of(terms, recipe.grace_ns)
        left_ns = min(self._clock.local_before(herald.limit) - now, HANDOVER_LIMIT_NS)
        if shortfall_ns <= _MOST_SHORTFALL_NS and (
            left_ns - shortfall_ns >= recipe.margin_ns or shortfall_ns <= self.keeping(now).usual_ns
        ):
            left_ns = 0
        self._waiting.append(_UnkeptHerald(herald, shortfall_ns, now + left_ns))
        self._pass_on(None, now)

    def spare(self, herald: Herald, now: int) -> None:
        """This end will not hand these pairs over, but the other may until T."""
        self._device.send(Keep(herald.halves, herald.limit))
        self._waiting.append(_UnkeptHerald(herald, HANDOVER_LIMIT_NS, now))
        self._pass_on(None, now)

    def kept(self, kept: Kept, now: int) -> None:
        """The device answers in order, so no answer will come for the heralds before this one."""
        first, sent_at = self._last_keep
        if kept.first == first and now - sent_at < HANDOVER_LIMIT_NS:
            self._round_trips.add(now - sent_at, now)
        waiting = self._waiting
        if not any(each.herald.halves[0] == kept.first for each in waiting):
            return
        while (each := waiting.popleft()).herald.halves[0] != kept.first:
            self._take(each.herald, each.shortfall_ns, now)
        self._take(each.herald, 0 if kept.has_all else HANDOVER_LIMIT_NS, now)
        self._pass_on(None, now)

    def _pass_on(self, _: None, now: int) -> None:
        """Pass on the heralds that need not wait, or can wait no longer."""
        waiting = self._waiting
        while waiting and waiting[0].until <= now:
            first = waiting.popleft()
            self._take(first.herald, first.shortfall_ns, now)
        if waiting:
            self._alarms[self._pass_on, None] = waiting[0].until
        else:
            self._alarms.pop((self._pass_on, None), None)
