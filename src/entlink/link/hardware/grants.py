"""One end's copy of the link's queue, from which it arms the station and its own device.

    queued -> armed -> heralded in full, or fenced

A grant is on both disks before it is armed, with its pairs' IDs and labels. So an end hands over on
the herald alone. It serves only the grants that it has seen made, in the session that made them.
"""

from bisect import bisect_left
from dataclasses import dataclass
from operator import attrgetter
from zlib import crc32

from msgspec import Struct
from msgspec.structs import replace

from entlink.hardware.device import MIN_CUTOFF_NS, Begin, Discard, Release, Rule, SetTimer, Streams
from entlink.link.alarms import Alarms
from entlink.link.hardware.channels import Hardware
from entlink.link.hardware.timers import set_timer_for
from entlink.link.order import LinkOrder
from entlink.model.physics import Basis
from entlink.model.recent import Recent
from entlink.model.slot import HANDOVER_LIMIT_NS, Slot, Warmth
from entlink.model.slotted import Slotted
from entlink.model.time import NEVER, SECOND
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import StreamTable
from entlink.wire.records import Epoch, Grant
from entlink.wire.station_messages import Arm, Herald, Withdraw

_LATER, _TWICE = Pace.LATER, Pace.TWICE
_TURN = attrgetter("slot.rank", "grant.stamp")
_BRIEF_HOLD_MS = 5
_NO_TABLE = StreamTable([], (), [])
_REMEMBERED_FENCES = 128
_REMEMBERED_ROUNDS = 2
"""A fenced grant is kept for so many rounds of housekeeping, by when its halves are reset."""


class _Queued(Struct):
    order: LinkOrder
    grant: Grant
    slot: Slot
    set_timer: SetTimer | None
    armed: bool = False
    period: int = 0
    """The period after that of a standing order's last set."""


@dataclass(slots=True)
class Withdrawn:
    """A fenced grant, of which heralds may still be on their way."""

    order: LinkOrder
    grant: Grant
    heralded: int
    ceiling: int = NEVER


class Grants(metaclass=Slotted):
    def __init__(self, hardware: Hardware, alarms: Alarms) -> None:
        self.queue: dict[int, _Queued] = {}
        """The grants that this end serves, by stamp."""
        self.withdrawn = Recent[int, Withdrawn](_REMEMBERED_FENCES)
        self.generation = 0
        """The hardware's generation when the device began the epoch, or 0 once either is over."""
        self.needs_the_time = False
        """If this is true, the end must call `follow_turns` before it sends anything."""
        self._hardware = hardware
        self._alarms = alarms
        self._round = 0
        self._has_turns = False  # whether the queue may have a grant with a cadence
        self._takes_turns = False  # and whether its turns change the rule
        self._table, self._is_table_spent = _NO_TABLE, False
        self._rule = Rule()
        self._is_rule_unsent = False
        self._fidelity_loss = 0.0
        self._warmth = Warmth()  # for while the queue is empty
        self._set_timer: SetTimer | None = None  # the last order's, also for that time
        self._lingers_ns = 0  # While this is above 0, an empty queue leaves bookings no gap.

    def __contains__(self, order: LinkOrder) -> bool:
        return any(queued.order is order for queued in self.queue.values())

    @property
    def is_armed(self) -> bool:
        return bool(self.queue) and next(iter(self.queue.values())).armed

    def begin(self, epoch: Epoch, held: list[int]) -> None:
        """Both ends have fenced all earlier grants, so their T is at most the limit away."""
        self.generation, self._fidelity_loss = self._hardware.generation, epoch.fidelity_loss
        self._table, self._rule, self._warmth = _NO_TABLE, Rule(), Warmth()
        self._set_timer, self._lingers_ns = None, 0
        self._hardware.device.send(Begin(epoch.number, epoch.nonce, held, HANDOVER_LIMIT_NS))
        self._retune()

    def end_epoch(self) -> None:
        self.generation = 0
        for queued in list(self.queue.values()):
            self.fence(queued.order)

    def enqueue(self, order: LinkOrder, slot: Slot) -> None:
        """Queue the order's grant. The device can start on it while the disks sync."""
        grant = order.record.grant
        assert grant is not None
        order.heralded, order.margin_ns = grant.position, slot.recipe.margin_ns
        order.note_made(grant.position)
        terms = order.terms
        self._set_timer = set_timer_for(terms, slot, self._hardware.calibration)
        self.queue[grant.stamp] = _Queued(order, grant, slot, self._set_timer)
        if order.standing or terms.start_ms is not None:
            self._has_turns = True
        if self._lingers_ns:
            self._lingers_ns = 0
            self._alarms.pop((self._stop_lingering, None), None)
        if self._is_table_spent:  # A rule that measures nothing needs no table.
            self._table = _NO_TABLE
        self._warmth = slot.recipe.warmth
        self._retune(can_wait=True)

    def warm(self, warmth: Warmth) -> None:
        if warmth.cutoff_ns != self._warmth.cutoff_ns:
            self._set_timer = None  # Its own cut-offs would override the new one.
        self._warmth = warmth
        self._retune()

    def arm(self, stamp: int) -> Slot | None:
        """Call once, when the decision with this stamp is safe. Returns its slot if it has one.

        Only the follower's arm needs an answer, as the station then asks for a missing lead's. It
        usually comes last, so a herald from a warm memory is that answer.
        """
        if (queued := self.queue.get(stamp)) is None:
            return None
        queued.armed = True
        if self._is_rule_unsent:
            self._is_rule_unsent = False
            self._hardware.device.acknowledge()  # That datagram carries the rule.
        order, record = queued.order, queued.order.record
        owners = crc32(f"{order.flow}>{record.ticket.receiver}".encode())
        takes_ready = (order.terms.together or order.terms.pairs == 1) and not order.terms.fresh
        about = self._fidelity_loss, record.opened, order.hold_ns, owners, takes_ready
        arm = Arm(queued.grant, queued.slot, *about)
        self._hardware.station.send(arm, self._hardware.arm_pace)
        return queued.slot

    def heralded(self, herald: Herald) -> tuple[LinkOrder, Grant] | None:
        """The herald's order and grant, or None if this end has fenced that grant.

        `after_herald` must follow, once the pairs have left.
        """
        queued = self.queue.get(herald.stamp)
        if queued is None:
            return None
        order, grant = queued.order, queued.grant
        order.heralded += len(herald.halves)
        if herald.turn:
            order.period = queued.period = herald.turn.period + 1
        if order.heralded == grant.end:
            order.note_fenced(grant.stamp, order.heralded, is_final=True)
            del self.queue[grant.stamp]
            self._lingers_ns = queued.slot.lingers_ns
        return order, grant

    def after_herald(self, order: LinkOrder, herald: Herald) -> None:
        if herald.stamp not in self.queue:
            if self._lingers_ns:
                until = self._hardware.clock.local_after(herald.bound_at + self._lingers_ns)
                self._alarms[self._stop_lingering, None] = until
            is_brief = order.terms.hold_ms <= _BRIEF_HOLD_MS
            self._retune(can_wait=is_brief and not self.queue)
        elif herald.turn and self._takes_turns:
            self._retune()

    def _stop_lingering(self, _: None, now: int) -> None:
        self._lingers_ns = 0
        self._retune()

    def fence(self, order: LinkOrder) -> bool:
        """Hand over no more of the order's pairs. Returns whether it was in the queue."""
        order.inflate()
        for stamp, queued in self.queue.items():
            if queued.order is order:
                order.note_fenced(stamp, order.heralded, is_final=not queued.armed)
                del self.queue[stamp]
                if queued.armed:
                    self._hardware.station.send(Withdraw(stamp))
                    withdrawn = Withdrawn(order, queued.grant, order.heralded)
                    self.withdrawn.put(stamp, withdrawn, self._round)
                self._retune()
                return True
        return False

    def keep_house(self) -> None:
        self._round += 1
        self.withdrawn.forget_before(self._round - _REMEMBERED_ROUNDS)

    def abandoned(self, halves: list[int]) -> None:
        self._hardware.device.send(Release(halves, by_application=False), _TWICE)

    def dropped(self, before: int) -> None:
        """In another session this end may have missed a herald, and so not kept its halves."""
        if self.generation:
            self._hardware.device.send(Discard(before), self._hardware.command_pace)

    def measure(self, table: StreamTable, bases: list[tuple[Basis, ...]]) -> None:
        self._is_table_spent = table.can_wait
        if self.generation and not table.can_wait:
            self._table = table
            self._hardware.device.send(Streams(table.streams, bases), self._hardware.command_pace)
            self._retune()

    def _retune(self, *, can_wait: bool = False) -> None:
        if self._has_turns:
            self.needs_the_time = True
        else:
            self._run(self._rule_for(self.queue), can_wait=can_wait)

    def follow_turns(self, _: None, now: int) -> None:
        """A standing order is in the queue only during its turns. Alone, it may need no alarm."""
        clock, queue = self._hardware.clock, self.queue
        link_now, awake, changes_at = clock.at_least(now), queue.copy(), NEVER
        self._has_turns = self.needs_the_time = False
        for stamp, queued in queue.items():
            if cadence := queued.slot.cadence:
                self._has_turns, turn = True, cadence.turn(queued.period, link_now)
                if is_asleep := link_now < turn.wakes:
                    del awake[stamp]
                changes_at = min(changes_at, turn.wakes if is_asleep else turn.closes)
        self._run(self._rule_for(awake))
        self._takes_turns = len(queue) > 1 or self._rule_for(queue) != self._rule_for({})
        if self._takes_turns and changes_at < NEVER:
            at = clock.local_after(changes_at) if clock.known else now + SECOND // 100
            self._alarms[self.follow_turns, None] = at
        else:
            self._alarms.pop((self.follow_turns, None), None)

    def _rule_for(self, queue: dict[int, _Queued]) -> Rule:
        """The rule follows from the queue alone, so both ends come to the same one."""
        table = self._table
        if queue:
            head, *others = queue.values()
            head = min(head, *others, key=_TURN) if others else head
            first = bisect_left(table.ranks, head.slot.rank) if table.ranks else 0
            recipe = head.slot.recipe
            return Rule(recipe.cutoff_ns, first, 0, 0, recipe.ramp, head.set_timer)
        # An idle link attempts too, or its station could not see the rate change.
        warmth, shared = self._warmth, NEVER if table.streams and not self._lingers_ns else 0
        if not warmth.cutoff_ns:
            return Rule(MIN_CUTOFF_NS, len(table.ranks), shared, 0, warmth.ramp)
        return Rule(warmth.cutoff_ns, len(table.ranks), shared, 0, warmth.ramp, self._set_timer)

    def _run(self, rule: Rule, *, can_wait: bool = False) -> None:
        """A rule that `can_wait` goes with the next arm or release, if that costs hardly a pair.

        That is so on a slow link, and if only the set timer changes. The ends arm at nearly the
        same time, whereas the follower may hear of an order a whole sync after the lead.
        """
        if rule != self._rule and self.generation:
            before, self._rule, hardware = self._rule, rule, self._hardware
            self._is_rule_unsent = (
                can_wait
                and hardware.is_local
                and (hardware.is_slow or replace(rule, set_timer=before.set_timer) == before)
            )
            hardware.device.send(rule, _LATER if self._is_rule_unsent else hardware.command_pace)
