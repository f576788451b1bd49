"""How busy a node is: how long its work waits, and how many orders it has the time for.

Every herald, message and sync waits as long as the node's timers do, so the timers measure that.
docs/protocol.md has the rule.
"""

from collections import deque
from collections.abc import Callable

from entlink._native import RepeatBudget
from entlink.link.capacity import MACHINE, PROCESS, WATCHED_TO, Capacity
from entlink.link.hand_overs import HandOvers
from entlink.link.wait_counts import STALLED_AT
from entlink.model.delays import STALL_NS, Delay, Samples, coarse
from entlink.model.machine import SHARED_CELLS, Machine
from entlink.model.slotted import Slotted
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire.peer_messages import Strain
from entlink.wire.records import Ticket

CALM = Strain()
SAVED_TURNS = 3
"""A flow that has let its turns pass may make up for so many."""
_BRIEF_WAIT_NS = 5 * MS
"""Once flows take turns, so short a wait in the line would only cost the node a wake-up."""
_LET_GO_NS, _ORDERS_PER_TURN = 250 * MS, 3
_SMOOTHING_NS, _MOST_COUNTED_NS, _NOTICEABLY_LATE_NS = 30 * MS, 5 * MS, MS // 2
_PUNCTUAL_NS, _LATE_IN_A_ROW, _READ_CPU_EVERY_NS = MS // 3, 3, 20 * MS
_LATELY = 12
"""A slower mean lasts so many times as long, like the delays that the lateness has swollen."""
_MANY_NODES, _PATIENCE_PER_DELAY = 128, 5
_MOST_EFFORT, _LONE_PAIRS_PER_EFFORT = 2, 8
"""No order counts for more, so a flow that orders half as often as another fares no worse.

journal/metro-under-overload.md has what each kind of order costs.
"""
_LONG_WAIT_NS, _PROBES, _LATE_PROBES, _PROBE_EVERY_NS = 10 * MS, 12, 3, 50 * MS
_IDLE_AFTER_NS, _IDLE_PROBE_EVERY_NS = 10 * SECOND, 2 * SECOND
"""The probes of many idle nodes would by themselves keep their machine late."""
_REST_PER_NODE_NS, _REST_PER_WAIT = 12 * MS, 4
"""Rests of this length, for each node on a core, leave that core nearly idle."""
_LOOK_AGAIN_NS, _SHORT_SPELL_NS = 150 * MS, 3 * SECOND
_WAITS_PER_SYNC, _BUSY_SYNC_NS = 4, 250 * MS
_HEAVY_STEP_NS, _HEAVY_FOR_NS, _HEAVY_SYNC_NS = 20 * MS, 5 * SECOND, 500 * MS
"""After one step or wait so long, others are likely, and a sync may have to outlast them."""


def gaps_of(ticket: Ticket) -> float:
    """How many gaps an order takes. At a weight of one, an order with one hand-over takes one."""
    terms = ticket.terms
    more = 0 if terms.together else (terms.pairs - 1) / _LONE_PAIRS_PER_EFFORT
    return (_MOST_EFFORT if terms.is_resumable else min(1 + more, _MOST_EFFORT)) / ticket.weight


class Load(metaclass=Slotted):
    def __init__(self) -> None:
        self.strain = CALM
        self.own_strain = CALM
        """This leaves out the machine's pace and stalls, which the machine's other nodes know."""
        self.budget = RepeatBudget()
        self.began_at = NEVER
        """When the node's gap rose from 0."""
        self.gaps_ended = 0
        self.calmed_at = -NEVER
        """When a spell of late timers last ended."""
        self.on_calm: list[Callable[[int], None]] = []
        """These are called then, to measure again the delays that it swelled."""
        self.announce: Callable[[], None] = lambda: None
        """This is called with news that every link should hear."""
        self.probe_at = NEVER
        """A node in trouble sets its own timers, as it may refuse all that sets others."""
        self.syncs = Samples(in_spells=True)
        self.cpu_ns: Callable[[], int] = int
        """A stopwatch of the node's CPU time. Without one, orders cost nothing."""
        self._own = self._machine = Capacity(PROCESS, 1, [0.0] * SHARED_CELLS)
        self._capacities = [self._own]
        self.hand_overs = HandOvers(Machine(1, 1, self._own.cells))
        self._part = 1.0  # the weight of this node's timers among the machine's
        self._nodes_per_core = 1.0
        self._is_watching = self._was_late = self._is_excused = False
        self._spent_ns = self._timed_at = self._in_a_row = self._late_since = 0
        self._read_at = self._asked_at = self._heavy_until = -NEVER
        self._sample_at = self._full_to = NEVER
        self._probes = deque[int](maxlen=_PROBES)
        self._lately_ns, self._probing_since = 0.0, 0
        self._paces = (0, 0), (0, 0)  # gaps and delays, with and without the machine

    def share(self, machine: Machine) -> None:
        """One node's timers say little of a machine, so nodes that share cores share a capacity."""
        self.hand_overs = HandOvers(machine)
        if machine.cores < 1:
            self._machine = Capacity(MACHINE, machine.cores * machine.nodes, machine.cells)
            self._capacities, self._nodes_per_core = [self._own, self._machine], 1 / machine.cores
            self._part = min(4 / min(machine.nodes, _MANY_NODES), 1)

    def note_long_step(self, cpu_ns: int, now: int) -> None:
        """One step, such as a checkpoint, holds the node up. Fewer orders would not shorten it."""
        self._is_excused = True
        if cpu_ns >= _HEAVY_STEP_NS:
            self._lately_ns, self._heavy_until = _MOST_COUNTED_NS, now + _HEAVY_FOR_NS
            self._follow_spell(now)

    def note_recovery(self, until: int) -> None:
        """A hub that has restarted keeps itself and all its neighbours busy until then."""
        for capacity in self._capacities:
            capacity.excuse(until)

    def rest_ns(self, wanted_ns: int) -> int:
        """A pause between measurements hides a spell's end, so it is only as long as helps."""
        crowd_ns = int(_REST_PER_NODE_NS * self._nodes_per_core)
        return min(wanted_ns, max(crowd_ns, _REST_PER_WAIT * self.strain.waits.slow_ns))

    def sync_excuse_ns(self, now: int) -> int:
        """How much of a sync's time may have been spent waiting for a CPU, and not for the disk."""
        busy_ns = _BUSY_SYNC_NS if self.strain.gap_ns else 0
        heavy_ns = _HEAVY_SYNC_NS if now < self._heavy_until else 0
        return max(_WAITS_PER_SYNC * self.strain.waits.slow_ns, busy_ns, heavy_ns)

    def is_own_machine(self, name: int) -> bool:
        return self._machine is not self._own and name == self._machine.name != 0

    def timer_ran(self, late_ns: int, now: int) -> None:
        if self._is_excused:
            self._is_excused, late_ns = False, 0
        # Until a node's first order, its late timers may be the work of starting.
        if (late_ns > STALL_NS or self.hand_overs.is_live) and self._asked_at > -NEVER:
            self.hand_overs.timer_ran(late_ns, now - self._timed_at, now)
        spans, self._timed_at = (now - self._timed_at) / _SMOOTHING_NS, now
        if self.look(now):
            self._own.timer_ran(late_ns, min(spans, 0.25))
            if self._machine is not self._own:
                self._machine.timer_ran(late_ns, min(spans, 0.25) * self._part)
        if late_ns > _PUNCTUAL_NS or self._lately_ns or now >= self._sample_at:
            self._follow_lateness(late_ns, spans, now)

    def puts_off(self, ticket: Ticket, saved_turns: float, now: int) -> bool:
        """Whether there is no time for the order just now. Its flow then gets a later place.

        A flow may book further ahead for each turn that it has saved, so the modest go first.
        """
        self._asked_at = now
        if is_late := self._overdraft_ns(True, min(saved_turns, SAVED_TURNS), now) > 0:
            for capacity in *self._capacities, *self._capacities[1:]:  # A machine has both ends.
                capacity.ask(gaps_of(ticket), now)
            self._follow_pace(now)
        return is_late

    def order_came(self, ticket: Ticket, is_own: bool, now: int) -> int:
        """Count an order that asks for time, and return how long it would wait for that."""
        self._asked_at = now
        if self.hand_overs.is_live or self.hand_overs.cells[STALLED_AT]:
            self.review_stalls(now)
        if self._probes:
            self._sample_at = min(self._sample_at, now + _PROBE_EVERY_NS)
            self.probe_at = min(self.probe_at, self._sample_at)
        if not self.look(now):
            return 0
        for capacity in self._capacities:
            if now < capacity.cells[WATCHED_TO]:
                capacity.ask(gaps_of(ticket), now)
        self._follow_pace(now)
        return self._overdraft_ns(is_own, SAVED_TURNS * (is_own and self.strain.gap_ns > 0), now)

    def order_failed(self, *, has_stalled: bool) -> None:
        self.hand_overs.failed()
        for capacity in self._capacities if has_stalled else ():
            capacity.missed()

    def review_stalls(self, now: int) -> None:
        if self.hand_overs.review(now):
            self._restate(self.strain.waits)

    def _overdraft_ns(self, is_own: bool, saved_turns: float, now: int) -> int:
        wait_ns = self.wait_ns(is_own, -int(_ORDERS_PER_TURN * saved_turns), now)
        return wait_ns - int(_BRIEF_WAIT_NS * saved_turns)

    def wait_ns(self, is_own: bool, orders_ahead: int, now: int) -> int:
        """An order waits for the machine only at its requester's own node, and not at the peer."""
        orders_ahead *= self._spent_ns > 0
        wait_ns = self._own.wait_ns(orders_ahead, now)
        if is_own:
            wait_ns = max(wait_ns, self._machine.wait_ns(orders_ahead, now))
        return wait_ns - _BRIEF_WAIT_NS if self.strain.gap_ns else wait_ns

    def book(self, is_own: bool, now: int) -> None:
        """An order's own node books both of its ends with the machine."""
        if not (self._spent_ns or self.cpu_ns()):
            return
        self._spent_ns = self._spent_ns or self.cpu_ns()
        self._own.book(1, now)
        if is_own and self._machine is not self._own:
            self._machine.book(2, now)

    def begin(self) -> None:
        """An order's time has come."""
        if self._is_watching:
            for capacity in self._capacities:
                capacity.begin()

    def look(self, now: int) -> bool:
        """Bring the accounts up to date, if any are being kept. Returns whether they are."""
        if not self._is_watching and (
            now >= self._machine.cells[WATCHED_TO] and now >= self._own.cells[WATCHED_TO]
        ):
            return False
        if now >= self._read_at + _READ_CPU_EVERY_NS:
            spent_ns = self.cpu_ns()
            watched = [each for each in self._capacities if now < each.cells[WATCHED_TO]]
            for capacity in watched:
                capacity.spend((spent_ns - self._spent_ns) * self._is_watching, now)
            self._is_watching, self._read_at, self._spent_ns = bool(watched), now, spent_ns
            self._follow_pace(now)
        return self._is_watching

    def look_for_the_end(self, now: int) -> None:
        if self.strain.gap_ns and not self._machine.pace(now)[0]:
            self._follow_pace(now)

    def _follow_pace(self, now: int) -> None:
        """Until the last turn that it may have named is over, the node looks out for the end."""
        own, shared, old = self._own.pace(now), self._machine.pace(now), self.strain
        if not (own[2] or shared[2] or old.delay_ns):
            return
        gap_ns, delay_ns = max(own[0], shared[0]), max(own[1], shared[1])
        if old.gap_ns > 0 == gap_ns or self.own_strain.gap_ns > 0 == own[0]:
            self.gaps_ended += 1
            self._sample_at = min(self._sample_at, now + _LOOK_AGAIN_NS)
            self.announce()
        elif old.delay_ns > 0 == delay_ns or self.own_strain.delay_ns > 0 == own[1]:
            self.announce()
        if old.delay_ns > 0 == delay_ns:
            self.hand_overs.eased(now)
        self.began_at = min(self.began_at, now) if gap_ns else NEVER
        self.budget.patience_ns = _PATIENCE_PER_DELAY * delay_ns
        self._paces = (gap_ns, delay_ns), own[:2]
        self._restate(old.waits)
        is_needed = delay_ns and now - self._asked_at < 2 * gap_ns + SECOND
        self._full_to = (own[2] or max(shared[2], now + _LET_GO_NS)) if is_needed else NEVER
        self.probe_at = min(self._sample_at, max(self._full_to, now + _READ_CPU_EVERY_NS))

    def _follow_lateness(self, late_ns: int, spans: float, now: int) -> None:
        # It counts late timers in a row upwards, and punctual ones downwards.
        count, weight = self._in_a_row, min(spans, 0.25)
        self._in_a_row = count = max(count, 0) + 1 if late_ns > _PUNCTUAL_NS else min(count, 0) - 1
        if count <= -_LATE_IN_A_ROW:  # A node with few timers forgets as quickly as a busy one.
            weight = min(spans, 0.8 * _LATELY)
        elif count >= _LATE_IN_A_ROW and late_ns > 2 * _NOTICEABLY_LATE_NS and self._spent_ns:
            for capacity in self._capacities:
                capacity.watch(now)
        self._lately_ns += (min(late_ns, _MOST_COUNTED_NS) - self._lately_ns) * weight / _LATELY
        if _HEAVY_STEP_NS <= late_ns < _HEAVY_SYNC_NS:
            self._heavy_until = now + _HEAVY_FOR_NS
        if now >= self._sample_at or (late_ns >= _LONG_WAIT_NS and not self._probes):
            self._probe(late_ns, now)
        if self._was_late or self._lately_ns > _NOTICEABLY_LATE_NS:
            self._follow_spell(now)
        elif count < 0 and self._lately_ns < _PUNCTUAL_NS / 4:
            self._lately_ns = 0
        self.probe_at = min(self._sample_at, max(self._full_to, now + _READ_CPU_EVERY_NS))

    def _follow_spell(self, now: int) -> None:
        """A late node sets a timer if it has none, unless nobody has needed it for long.

        On a machine that is still full, punctual timers are only a lull.
        """
        is_late = self._lately_ns > _PUNCTUAL_NS or self.strain.gap_ns > 0
        if is_late != self._was_late:
            self._was_late, self._late_since = is_late, now
            self._restate(self.strain.waits)
            if not is_late:
                self._calm(now)
        is_needed = now - max(self._asked_at, self._late_since) < _IDLE_AFTER_NS
        if is_late and is_needed and not (self._probes or self.strain.gap_ns):
            self._sample_at = now + max(self.rest_ns(_IDLE_PROBE_EVERY_NS), _LOOK_AGAIN_NS)
            self.probe_at = min(self.probe_at, self._sample_at)

    def _calm(self, now: int) -> None:
        self.calmed_at = now
        self.hand_overs.eased(now)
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
        self._sample_at = now + pause_ns if self._probes else NEVER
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
        name = self._machine.name if self._machine is not self._own else 0
        (shared, own_pace), late = self._paces, self._was_late
        self.strain = Strain(*shared, waits, late, name, self.hand_overs.stalls)
        own = Strain(*own_pace, waits, late, name, self.hand_overs.own_stalls)
        self.own_strain = own if own != self.own_strain else self.own_strain
