"""How busy a node is: how long its work waits, and how many orders it has the time for.

Every herald, message and sync waits as long as the node's timers do, so the timers measure that.
docs/protocol.md has the whole rule.
"""

from collections import deque
from collections.abc import Callable

from entlink.link.capacity import CROWDED_MACHINE, MACHINE, PROCESS, Capacity, Excess
from entlink.model.delays import Delay, Samples, coarse
from entlink.model.machine import SHARED_CELLS, Machine
from entlink.model.slotted import Slotted
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire.peer_messages import Strain

CALM = Strain()
_SMOOTHING_NS, _MOST_COUNTED_NS, _NOTICEABLY_LATE_NS = 30 * MS, 5 * MS, MS // 2
_PUNCTUAL_NS, _REVIEW_EVERY_NS, _CALM_REVIEW_EVERY_NS = MS // 3, 10 * MS, 500 * MS
_CALM_CPU_NS, _BUSY_SHARE, _SLACK_PER_WAIT = 25 * MS, 0.35, 16
_LATELY = 12
"""A slower mean lasts so many times as long, like the delays that the lateness has swollen."""
_MANY_NODES, _MOST_FLOWS = 128, 16_384
_LONG_WAIT_NS, _PROBES, _LATE_PROBES, _PROBE_EVERY_NS = 10 * MS, 12, 3, 50 * MS
_IDLE_AFTER_NS, _IDLE_PROBE_EVERY_NS = 10 * SECOND, 2 * SECOND
"""The probes of many idle nodes would by themselves keep their machine late."""
_REST_PER_NODE_NS, _REST_PER_WAIT = 12 * MS, 4
"""Rests of this length, for each node on a core, leave that core nearly idle."""
_LOOK_AGAIN_NS, _BUSY_LOOK_NS = 150 * MS, 500 * MS
_BURST_NS, _BETWEEN_BURSTS_NS = 100 * MS, SECOND
"""A new excess rests on a guessed cost, and may be one burst. For so long it only waits in line."""
_SHORT_SPELL_NS = 3 * SECOND
_WAITS_PER_SYNC, _BUSY_SYNC_NS = 4, 250 * MS
_HEAVY_STEP_NS, _HEAVY_FOR_NS, _HEAVY_SYNC_NS = 20 * MS, 5 * SECOND, 500 * MS
"""After one step or wait so long, others are likely, and a sync may have to outlast them."""


class Load(metaclass=Slotted):
    def __init__(self) -> None:
        self.strain = CALM
        self.own_strain = CALM
        """This leaves out the machine's gap, which the machine's other nodes know."""
        self.slack_ns = 0
        """So much later than usual an answer may come, without having been lost."""
        self.began_at = 0
        """When the node's gap last rose from 0."""
        self.calmed_at = -NEVER
        """When a spell of late timers last ended."""
        self.on_calm: list[Callable[[int], None]] = []
        """These are called then, to measure again the delays that it swelled."""
        self.announce: Callable[[], None] = lambda: None
        """This is called when the node's waits have changed, so that every peer hears of that."""
        self.probe_at = NEVER
        """A node that waits for long sets its own timers, as it may refuse all that sets others."""
        self.syncs = Samples(in_spells=True)
        self.cpu_ns: Callable[[], int] = int
        """A stopwatch of the node's CPU time. Without one, orders cost nothing."""
        self._own = Capacity(PROCESS, 1, [0.0] * SHARED_CELLS)
        self._machine: Capacity | None = None
        self._handed_at = self._calm_until = self._probing_since = self._punctual_timers = 0
        self._part = 1.0  # the weight of this node's timers among the machine's
        self._gaps_ns, self._review_at, self._unspent_ns = (0, 0), 0, 0
        self._spent_ns, self._asked_at = 0, -NEVER
        self._excess_at = self._burst_ends = -NEVER
        self._ordered_at: dict[str, int] = {}  # by flow
        self._probes = deque[int](maxlen=_PROBES)
        self._lately_ns, self._heavy_until = 0.0, -NEVER
        self._timed_at, self._is_excused = 0, False
        self._was_late, self._late_since, self._nodes_per_core = False, 0, 1.0

    def share(self, machine: Machine) -> None:
        """One node's timers say little of a machine, so nodes that share cores share a capacity."""
        if machine.cores < 1:
            self._nodes_per_core, self._review_at = 1 / machine.cores, 0
            aims = CROWDED_MACHINE if machine.is_crowded else MACHINE
            self._machine = Capacity(aims, machine.cores * machine.nodes, machine.cells)
            self._part = min(4 / min(machine.nodes, _MANY_NODES), 1)

    def note_long_step(self, cpu_ns: int, now: int) -> None:
        """One step, such as a checkpoint, holds the node up. Fewer orders would not shorten it."""
        self._is_excused = True
        if cpu_ns >= _HEAVY_STEP_NS:
            self._lately_ns, self._heavy_until = _MOST_COUNTED_NS, now + _HEAVY_FOR_NS
            self._follow_spell(now)

    def note_recovery(self, until: int) -> None:
        """A hub that has restarted keeps itself and all its neighbours busy until then."""
        self._own.excuse(until)
        if self._machine:
            self._machine.excuse(until)

    def rest_ns(self, wanted_ns: int) -> int:
        """A pause between measurements hides a spell's end, so it is only as long as helps."""
        crowd_ns = int(_REST_PER_NODE_NS * self._nodes_per_core)
        return min(wanted_ns, max(crowd_ns, _REST_PER_WAIT * self.strain.waits.slow_ns))

    def sync_excuse_ns(self, now: int) -> int:
        """How much of a sync's time may have been spent waiting for a CPU, and not for the disk."""
        busy_ns = _BUSY_SYNC_NS if self.strain.gap_ns else 0
        heavy_ns = _HEAVY_SYNC_NS if now < self._heavy_until else 0
        return max(_WAITS_PER_SYNC * self.strain.waits.slow_ns, busy_ns, heavy_ns)

    def timer_ran(self, late_ns: int, now: int) -> None:
        if self._is_excused:
            self._is_excused, late_ns = False, 0
        spans, self._timed_at = (now - self._timed_at) / _SMOOTHING_NS, now
        weight = min(spans, 0.25)
        if now >= self._review_at:
            self._review(now)
        if self._spent_ns:
            self._own.timer_ran(late_ns, weight)
            if self._machine:
                least = self._machine.weight_of_timer(now)
                self._machine.timer_ran(late_ns, max(weight * self._part, least))
        self._punctual_timers = (self._punctual_timers + 1) * (late_ns < _PUNCTUAL_NS)
        if self._punctual_timers > 2:  # A node with few timers forgets as quickly as a busy one.
            weight = min(spans, 0.8 * _LATELY)
        self._lately_ns += (min(late_ns, _MOST_COUNTED_NS) - self._lately_ns) * weight / _LATELY
        if _HEAVY_STEP_NS <= late_ns < _HEAVY_SYNC_NS:
            self._heavy_until = now + _HEAVY_FOR_NS
        if now >= self.probe_at or (late_ns >= _LONG_WAIT_NS and not self._probes):
            self._probe(late_ns, now)
        if self._was_late or self._lately_ns > _NOTICEABLY_LATE_NS:
            self._follow_spell(now)

    def handed_over(self, path: Excess, delay_ns: int, now: int) -> None:
        """A station or an application that waits for the machine's CPUs shows only in this."""
        if self._machine:
            if (late_ns := path.of(delay_ns)) and now >= self._handed_at:
                self._handed_at = now + _SMOOTHING_NS // 4
                self._machine.handed_over(late_ns, self._part / 4)
            if now >= self._review_at:
                self._review(now)

    def is_own_machine(self, name: int) -> bool:
        return self._machine is not None and name == self._machine.name != 0

    def renew_gap(self, now: int) -> None:
        """Call while there is a gap. A node that only refuses orders uses CPU time too."""
        if now >= self._review_at:
            self._review(now)
        else:
            self._follow_gap(now)

    def _follow_gap(self, now: int) -> None:
        own_ns = gap_ns = self._own.gap_ns(now)
        if self._machine and (shared_ns := self._machine.gap_ns(now)) > own_ns:
            gap_ns = shared_ns
        if gap_ns:
            if now - self._excess_at > _BETWEEN_BURSTS_NS and not self.strain.gap_ns:
                self._burst_ends = now + _BURST_NS
            self._excess_at = now
            if now < self._burst_ends:
                return
        if gap_ns != self.strain.gap_ns or own_ns != self.own_strain.gap_ns:
            if not self.strain.gap_ns:
                self.began_at = now
            self._gaps_ns = gap_ns, own_ns
            self._restate(self.strain.waits)

    def order_came(self, flow: str, weight: float, is_own: bool, now: int) -> int:
        """Count an order that asks for time, and return how long it would wait for its turn."""
        self._asked_at, ordered_at = now, self._ordered_at
        if self._probes:
            self.probe_at = min(self.probe_at, now + _PROBE_EVERY_NS)
        if now >= self._review_at:
            self._review(now)
        if not self._spent_ns:
            return 0
        if len(ordered_at) >= _MOST_FLOWS:
            ordered_at.clear()
        pause_ns, ordered_at[flow] = now - ordered_at.get(flow, -NEVER), now
        wait_ns = self._own.ask(pause_ns, weight, now)
        if self._machine:
            shared_ns = self._machine.ask(pause_ns, weight, now)
            wait_ns = shared_ns if is_own and shared_ns > wait_ns else wait_ns
        self._follow_gap(now)
        return wait_ns

    def wait_ns(self, is_own: bool, orders_ahead: int, now: int) -> int:
        """An order waits for the machine only at its requester's own node, and not at the peer."""
        wait_ns = self._own.wait_ns(orders_ahead, now)
        if is_own and self._machine:
            return max(wait_ns, self._machine.wait_ns(orders_ahead, now))
        return wait_ns

    def book(self, is_own: bool, now: int) -> None:
        """An order's own node books both of its ends with the machine."""
        if self._spent_ns:
            self._own.book(1, now)
            if is_own and self._machine:
                self._machine.book(2, now)

    def begin(self) -> None:
        """An order's turn has come."""
        if self._spent_ns:
            self._own.begin()
            if self._machine:
                self._machine.begin()

    def _review(self, now: int) -> None:
        """Count the CPU used since the last call. A nearly idle process seldom reviews itself."""
        self._review_at = now + _REVIEW_EVERY_NS
        if not (spent_ns := self.cpu_ns()):
            return
        new_ns, self._spent_ns = spent_ns - (self._spent_ns or spent_ns), spent_ns
        self._unspent_ns += new_ns
        if now >= self._calm_until or self._unspent_ns > _CALM_CPU_NS:
            self._own.spend(self._unspent_ns, now)
            self._unspent_ns = 0
            self._calm_until = now + _CALM_REVIEW_EVERY_NS * self._own.is_calm(now)
        late_ns = self._lately_ns
        if self._machine:
            self._machine.spend(new_ns, now)
            late_ns = self._machine.late_ns
            if self._was_late and self._machine.share > _BUSY_SHARE and not self._probes:
                self.probe_at = now + _BUSY_LOOK_NS
        self.slack_ns = int(_SLACK_PER_WAIT * late_ns) if late_ns > _PUNCTUAL_NS / 2 else 0
        if self.strain.gap_ns:
            self._follow_gap(now)

    def _follow_spell(self, now: int) -> None:
        """A late node sets a timer if it has none, unless nobody has needed it for long.

        On a machine that is still busy, punctual timers are only a lull.
        """
        is_busy = self._machine is not None and self._machine.share > _BUSY_SHARE
        if (is_late := is_busy or self._lately_ns > _PUNCTUAL_NS) != self._was_late:
            self._was_late, self._late_since = is_late, now
            self._restate(self.strain.waits)
            if not is_late:
                self._calm(now)
        if is_late and now - max(self._asked_at, self._late_since) < _IDLE_AFTER_NS:
            pause_ns = _BUSY_LOOK_NS if is_busy else _LOOK_AGAIN_NS
            pause_ns = max(self.rest_ns(_IDLE_PROBE_EVERY_NS), pause_ns)
            self.probe_at = self.probe_at if self._probes else now + pause_ns

    def _calm(self, now: int) -> None:
        self.calmed_at = now
        for retime in self.on_calm:
            retime(now)
        self.announce()

    def _probe(self, late_ns: int, now: int) -> None:
        if not self._probes:
            self._probing_since = now
        self._probes.append(late_ns)
        if max(self._probes) < _LONG_WAIT_NS:
            self._probes.clear()
        is_known = late_ns > MS and len(self._probes) == _PROBES
        is_idle = is_known and now - self._asked_at > _IDLE_AFTER_NS
        # The pause grows with the spell, so that the end of a short one is soon noticed.
        spell_ns = now - self._probing_since if is_idle else 0
        idle_ns = min(max(spell_ns // 10, (spell_ns - _SHORT_SPELL_NS) // 2), _IDLE_PROBE_EVERY_NS)
        pause_ns = max(self.rest_ns(2 * idle_ns) // 2, _PROBE_EVERY_NS)
        self.probe_at = now + pause_ns if self._probes else NEVER
        if (waits := self._waits()) != self.strain.waits:
            self._restate(waits)
            self.announce()
            if not waits.slow_ns:
                self._calm(now)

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

    def _restate(self, waits: Delay) -> None:
        gap_ns, own_ns = self._gaps_ns
        name = self._machine.name if self._machine else 0
        self.strain = Strain(gap_ns, waits, self._was_late, name)
        self.own_strain = Strain(own_ns, waits, self._was_late, name)
