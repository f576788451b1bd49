"""Heralds on their way to the hand-over, which needs halves that are sure to outlast their hold.

A herald says how long the devices' timers run. With a set timer, or with young pairs, that usually
covers the hold even of a hand-over at T. Any *shortfall* can be made up by ending the hand-over
that much before T. If there is no time for that, the pairs wait until the device answers `Keep`.
"""

from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from entlink.hardware.device import Keep, Kept
from entlink.link.alarms import Alarms
from entlink.link.hardware.channels import Hardware
from entlink.link.hardware.qubits import kept_until
from entlink.link.hardware.timers import shortfall_ns_of
from entlink.model.delays import MEMORY_NS, Delay, Samples, coarse
from entlink.model.orders import Terms
from entlink.model.slot import HANDOVER_LIMIT_NS, Recipe
from entlink.model.time import MS
from entlink.wire.station_messages import Herald

_MOST_SHORTFALL_NS = 10 * MS
"""Any more of a hand-over's time is better kept for a process that stalls."""
_BRIEF_LIFE_NS, _FRESH_CLOCK_NS = 20 * MS, 100 * MS
"""Doubt about the link's clock grows by 0.4 ms a second, and comes out of a pair's life. So where
that is brief, the device is asked for the time this often."""


class _UnkeptHerald(NamedTuple):
    herald: Herald
    shortfall_ns: int
    until: int


class Heralds:
    def __init__(
        self, hardware: Hardware, alarms: Alarms, take: Callable[[Herald, int, bool, int], None]
    ) -> None:
        """`take` gets each herald in order, how long before T its hand-over must end, and whether
        the device has been sent `Keep`.
        """
        self.times_sets = False
        """Whether the station has told this end, which must be the lead, that set timers work."""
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
        if recipe.life_ns < _BRIEF_LIFE_NS and now - self._device.heard_at > _FRESH_CLOCK_NS:
            self._device.probe()
        shortfall_ns, wait_ns = shortfall_ns_of(terms, herald.lasts_until - herald.limit), 0
        if shortfall_ns:
            left_ns = min(self._clock.local_before(herald.limit) - now, HANDOVER_LIMIT_NS)
            if shortfall_ns > _MOST_SHORTFALL_NS or (
                left_ns - shortfall_ns < recipe.margin_ns
                and shortfall_ns > self.keeping(now).usual_ns
            ):
                wait_ns = max(left_ns, 0)
        if not (wait_ns or self._waiting):
            self._take(herald, shortfall_ns, False, now)
            return
        self._device.send(Keep(herald.halves, kept_until(herald, terms)))
        self._last_keep = herald.halves[0], now
        self._waiting.append(_UnkeptHerald(herald, shortfall_ns, now + wait_ns))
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
            self._take(each.herald, each.shortfall_ns, True, now)
        self._take(each.herald, 0 if kept.has_all else HANDOVER_LIMIT_NS, True, now)
        self._pass_on(None, now)

    def _pass_on(self, _: None, now: int) -> None:
        """Pass on the heralds that need not wait, or can wait no longer."""
        waiting = self._waiting
        while waiting and waiting[0].until <= now:
            first = waiting.popleft()
            self._take(first.herald, first.shortfall_ns, True, now)
        if waiting:
            self._alarms[self._pass_on, None] = waiting[0].until
        else:
            self._alarms.pop((self._pass_on, None), None)
