"""How long work waits in a node, and so how many orders the node has the time for.

Every herald, message and sync waits as long as the node's timers do, so the timers measure that.
docs/protocol.md has the whole rule, and journal/overload.md has the reasons for the numbers.
"""

import math
from collections import deque
from collections.abc import Callable

from entlink.model.delays import Delay, Samples, coarse
from entlink.model.machine import SHARED_CELLS, Machine
from entlink.model.time import MS, NEVER, SECOND, US
from entlink.wire.channel import Channel
from entlink.wire.peer_messages import Strain

CALM = Strain()
_LATE, _PRESSURE, _ROSE_AT, _SPARED_UNTIL = range(SHARED_CELLS)
_NODE_LATE_NS, _LINE_NS = MS, 30 * MS
"""What a node aims for: the mean lateness of its timers, and the wait in its line."""
_SHARED_LATE_NS, _CROWDED_LATE_NS = 650 * US, 250 * US
"""And for all the timers of a machine with more nodes than cores, or over twice as many."""
_SMOOTHING_NS, _MOST_COUNTED_NS = 30 * MS, 5 * MS
_LATELY = 12
"""A slower mean lasts so many times as long, like the delays that the lateness has swollen."""
_SPARED_PER_CORE, _SPARED_AT_ONCE = 30, 24
"""So many orders a second cannot be what fills a machine, and refusing them would not help."""
_STEP, _MOST_STEPS, _FASTEST_RISE_NS = 0.007, 4, 20 * MS
_MANY_NODES, _SWAMPED, _MOST_STEPS_SWAMPED = 40, 4, 60
_EASING_NS, _RELEASE_NS = 2 * SECOND, 800 * MS
_LEAST_GAP_NS, _MOST_PRESSURE = 2 * MS, 9
_LONG_WAIT_NS, _PROBES, _LATE_PROBES = 10 * MS, 12, 3
_PROBE_EVERY_NS, _EASE_EVERY_NS = 50 * MS, 250 * MS
_WAITS_PER_TRIP, _BUSY_TRIP_NS = 4, 250 * MS
"""An answer may wait in two processes, and either may be less lucky than usual."""
_HEAVY_STEP_NS, _HEAVY_FOR_NS, _HEAVY_TRIP_NS = 20 * MS, 5 * SECOND, 500 * MS
"""After one step or wait so long, others are likely, so its peers allow it longer silences."""


class _Gauge:
    """A gauge's pressure is the logarithm of the gap that each flow must leave between its orders.

    Each order that comes while work is late raises the pressure by a step, and time lowers it.
    """

    def __init__(self, machine: Machine, aim_ns: int) -> None:
        self._cells = machine.cells
        self._aim_ns = aim_ns
        cores = machine.cores * machine.nodes
        self._has_many_nodes = machine.nodes >= _MANY_NODES
        self._weight = min(4 / min(machine.nodes, _MANY_NODES), 1)
        self._step = _STEP * min(4 / cores, 1)
        # A machine's gauge counts an order at both of its ends.
        self._spared_ns = SECOND / (_SPARED_PER_CORE * cores * min(machine.nodes, 2))

    def timer_ran(self, late_ns: int, weight: float) -> None:
        self._cells[_LATE] += (late_ns - self._cells[_LATE]) * weight * self._weight

    def order_came(self, line_ns: int, now: int) -> bool:
        """Returns whether there is any pressure."""
        cells = self._cells
        if cells[_LATE] > self._aim_ns or line_ns > _LINE_NS:
            if cells[_SPARED_UNTIL] < now + _SPARED_AT_ONCE * self._spared_ns:
                cells[_SPARED_UNTIL] = max(cells[_SPARED_UNTIL], now) + self._spared_ns
            else:
                excess, fastest_ns = cells[_LATE] / self._aim_ns - 1, _FASTEST_RISE_NS
                steps = min(max(excess, line_ns / _LINE_NS - 1), _MOST_STEPS)
                if self._is_swamped():
                    steps, fastest_ns = min(excess**2 / 2, _MOST_STEPS_SWAMPED), fastest_ns // 3
                # Orders that come in one burst count for little, as the line can absorb those.
                rise = min(self._step * steps, abs(now - cells[_ROSE_AT]) / fastest_ns)
                cells[_PRESSURE] = min(self._eased(now) + rise, _MOST_PRESSURE)
                cells[_ROSE_AT] = now
        return cells[_PRESSURE] > 0

    def gap_ns(self, now: int) -> int:
        """Timers that are late just now widen the gap at once, which damps its swings."""
        if not (pressure := self._eased(now)):
            self._cells[_PRESSURE] = 0
            return 0
        ratio = max(self._cells[_LATE] / self._aim_ns, 1)
        nudge = min(1.5 * math.log(ratio), 2 * pressure)
        if self._is_swamped():
            nudge = min(ratio - 2, 8 * pressure)
        pressure = min(pressure + nudge, _MOST_PRESSURE)
        return int(_LEAST_GAP_NS * math.exp(pressure)) if pressure > 1 else 0

    def _is_swamped(self) -> bool:
        """Many nodes' timers are not all very late by chance, so their gap may close at once."""
        return self._has_many_nodes and self._cells[_LATE] > _SWAMPED * self._aim_ns

    def _eased(self, now: int) -> float:
        """The pressure falls ever faster, so it is gone within two seconds of the overload."""
        calm_ns = max(now - self._cells[_ROSE_AT], 0)
        return max(self._cells[_PRESSURE] - calm_ns / _EASING_NS - (calm_ns / _RELEASE_NS) ** 3, 0)


class Load:
    def __init__(self) -> None:
        self.strain = CALM
        self.began_at = 0
        """When the node's gap last rose from 0."""
        self.announce: Callable[[], None] = lambda: None
        """This is called when the strain has changed enough for every peer to hear of it."""
        self.probe_at = NEVER
        """A strained node sets its own timers, as it may refuse all that would set others."""
        self.syncs = Samples(in_spells=True)
        self._gauges = [_Gauge(Machine(1, 1, [0.0] * SHARED_CELLS), _NODE_LATE_NS)]
        self._probes = deque[int](maxlen=_PROBES)
        self._lately_ns, self._listening_since, self._heavy_until = 0.0, -NEVER, -NEVER
        self._timed_at, self._is_excused, self._announced = 0, False, CALM

    def share(self, machine: Machine) -> None:
        """One node's timers say little of a machine, so nodes that share cores share a gauge."""
        if machine.cores < 1:
            aim_ns = _CROWDED_LATE_NS if machine.is_crowded else _SHARED_LATE_NS
            self._gauges[1:] = [_Gauge(machine, aim_ns)]

    def note_long_step(self, cpu_ns: int, now: int) -> None:
        """One step, such as a checkpoint, holds the node up. Fewer orders would not shorten it."""
        self._is_excused, self._listening_since = True, now + cpu_ns
        if cpu_ns >= _HEAVY_STEP_NS:
            self._lately_ns, self._heavy_until = _MOST_COUNTED_NS, now + _HEAVY_FOR_NS
            self._restate(self.strain.waits, now)

    def is_silent(self, channel: Channel, now: int, their_trip_ns: int = 0) -> bool:
        """Whether an answer is overdue, even allowing for the time that this node has lost."""
        if not channel.session:
            return True
        has_listened = now - self._listening_since > _BUSY_TRIP_NS
        return has_listened and channel.is_silent(now - max(self.strain.trip_ns, their_trip_ns))

    def timer_ran(self, late_ns: int, now: int) -> None:
        if self._is_excused:
            self._is_excused, late_ns = False, 0
        weight, self._timed_at = min((now - self._timed_at) / _SMOOTHING_NS, 0.25), now
        counted_ns = min(late_ns, _MOST_COUNTED_NS)
        for gauge in self._gauges:
            gauge.timer_ran(counted_ns, weight)
        self._lately_ns += (counted_ns - self._lately_ns) * weight / _LATELY
        if (self._lately_ns > _NODE_LATE_NS / 2) != self.strain.was_late:
            self._restate(self.strain.waits, now)
        if _HEAVY_STEP_NS <= late_ns < _HEAVY_TRIP_NS:
            self._heavy_until = now + _HEAVY_FOR_NS
        if now >= self.probe_at or (late_ns >= _LONG_WAIT_NS and not self._probes):
            self._probes.append(late_ns)
            if max(self._probes) < _LONG_WAIT_NS:
                self._probes.clear()
            self.probe_at = now + _PROBE_EVERY_NS if self._probes else NEVER
            self._restate(self._waits(), now)

    def order_came(self, line_ns: int, now: int) -> None:
        """The orders in front of the new one have waited for `line_ns`."""
        for gauge in self._gauges:
            if gauge.order_came(line_ns, now):
                self._restate(self.strain.waits, now)
            line_ns = 0  # The line counts only for this node's own gauge.

    def _waits(self) -> Delay:
        """One or two late probes may have been pauses. A wobble changes nothing."""
        old, probes = self.strain.waits, sorted(self._probes)
        if sum(each >= _LONG_WAIT_NS for each in probes) < _LATE_PROBES:
            return old if probes else CALM.waits
        slow_ns = probes[-2]
        usual_ns = sum(min(each, slow_ns) for each in probes) / _PROBES
        if old.slow_ns / 2 < slow_ns <= old.slow_ns and usual_ns <= 1.3 * old.usual_ns:
            return old
        return Delay(coarse(usual_ns), coarse(1.15 * slow_ns))

    def _restate(self, waits: Delay, now: int) -> None:
        old, gap_ns = self.strain, max([gauge.gap_ns(now) for gauge in self._gauges])
        busy_ns = _HEAVY_TRIP_NS if now < self._heavy_until else _BUSY_TRIP_NS if gap_ns else 0
        if busy_ns:
            self.probe_at = min(self.probe_at, now + _EASE_EVERY_NS)
        if not old.gap_ns:
            self.began_at = now
        trip_ns = max(_WAITS_PER_TRIP * waits.slow_ns, busy_ns)
        self.strain = Strain(gap_ns, waits, trip_ns, self._lately_ns > _NODE_LATE_NS / 2)
        if self.strain.is_far_from(self._announced, 2):
            self._announced = self.strain
            self.announce()
