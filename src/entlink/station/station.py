"""The station's protocol core: the one place where a success is bound to an order."""

from bisect import bisect, insort
from collections.abc import Callable
from dataclasses import dataclass
from operator import sub

import msgspec

from entlink._native import transmit_all
from entlink.hardware.device import MIN_CUTOFF_NS, Sampled
from entlink.hardware.optics import Optics, Trigger
from entlink.model.cadence import Turn
from entlink.model.config import StationConfig
from entlink.model.milestones import Reach, joined
from entlink.model.names import pair_prefix
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.time import MS, NEVER
from entlink.station.last_counts import LastCounts
from entlink.station.rate_meter import RateMeter
from entlink.station.sampler import Sampler
from entlink.station.stream_counts import StreamCounts
from entlink.wire.channel import Channel, Pace, station_channel_name
from entlink.wire.datagram import Datagram, Route
from entlink.wire.station_messages import (
    Abandoned,
    Arm,
    BatchMeasured,
    Counted,
    Dropped,
    Herald,
    LinkHealth,
    Reached,
    Remind,
    ToStation,
    Withdraw,
)

LEAD = 0
_TWICE, _URGENT = Pace.TWICE, Pace.URGENT
REMEMBERED_GRANTS = 1024
"""More than a link can have open. An end that has restarted asks how far its grants got."""
_REMEMBERED_RUNS = 64
_GONE_NS = 300 * MS
"""An end that has been silent for so long gets no more sets, and nor does its peer."""

_MOST_UNACKNOWLEDGED_NS = 8 * MS
"""A herald that has time to spare may go unacknowledged for this long, which saves a wake-up."""
_MOST_LAG_NS = 10 * MS
"""Ends that have lately been late get up to so much longer, as a repeat wakes three processes."""
_LEAST_HAND_OVER_NS, _LEFT_IN_HAND_OVERS = 20 * MS, 8
"""A hand-over may take an eighth of another order's time, and always outlasts a usual stall."""

_DECODER = msgspec.msgpack.Decoder(ToStation)


@dataclass(slots=True)
class _Open:
    """A grant that one end has armed, or both."""

    arm: Arm
    awaited: int | None
    """The end that is still to arm it."""
    opened_at: int
    armed_at: int = 0
    """When both ends had."""
    bound: int = 0
    period: int = 0
    """The one after that of a standing order's last set."""
    last_turn: int = -1
    """The period of a standing order's last turn, whether or not that brought a set."""
    has_emptied: bool = False
    """Whether the memory has been emptied for this grant."""

    @property
    def is_complete(self) -> bool:
        return self.bound == len(self.arm.grant.bells)


@dataclass(slots=True)
class Legacy:
    """What a run of the station leaves to the next in its process, as after a recalibration."""

    runs: list[int]
    finished: LastCounts
    """It has the grants of all those runs."""
    reach: Reach
    reach_since: int


class Station:
    """Ends are numbered, the lead being 0. It keeps nothing on disk.

    A grant is bound only once both ends have armed it, and each end arms it once. So no position
    is bound twice, even by two runs of the station.
    """

    def __init__(
        self,
        config: StationConfig,
        optics: Optics,
        random_bytes: Callable[[int], bytes],
        since: int,
    ) -> None:
        """The link first ran at `since`, as `FirstStart` has it."""
        self.channels = tuple(
            Channel(
                station_channel_name(config.link, node),
                Route(address, config.link, (node,), classical=True),
                secrets,
                dials=False,
                decoder=_DECODER,
                random_bytes=random_bytes,
                parties=parties,
            )
            for node, address, secrets, parties in zip(
                config.ends, config.addresses, config.secrets, config.parties, strict=True
            )
        )
        self.serve_at = 0
        """When to call `serve`, unless the optics first have a trigger, a batch or a change."""
        self.routine_at = 0
        """When it next reads the rate or tends a sample. No order waits for that."""
        self._link, self._qubits = config.link, config.calibration.qubits
        self._optics = optics
        self._meter = RateMeter(config.calibration)
        self._read_meter_at = NEVER
        self._sampler = Sampler(config.link, config.calibration, optics, since)
        self._is_reminded = False
        self._sessions = [0, 0]
        self._open: dict[int, _Open] = {}  # by stamp
        self._queue: list[tuple[int, int]] = []  # rank and stamp of those that both have armed
        self._finished = LastCounts(REMEMBERED_GRANTS)  # by stamp, the positions bound
        self._measured, self._stored = StreamCounts(), StreamCounts()
        self._reach: Reach = {}  # the last milestones that both ends' disks have had
        self._reach_since = NEVER
        self._run = int.from_bytes(random_bytes(8)) or 1
        self._runs = [self._run]  # those whose grants `_finished` has
        for channel in self.channels:
            channel.name_own_calibration(config.calibration.name)
            channel.name_own_run(self._run)
        self._nudge_at = NEVER
        self._acknowledged_by = NEVER  # the ends should have acknowledged every herald by then
        self._hold_ends_at = NEVER  # of the last herald, until both ends have acknowledged it
        self._lag_ns = 0  # how long after a hold's end an acknowledgement may come on a busy link
        self._bound_at = 0
        self._cutoff_ns = 0  # the devices', when it last looked
        self._numbered = (0, 0)  # an epoch's nonce, and how many pairs it has measured
        self._health: LinkHealth | None = None

    def receive(self, end: int, datagram: bytes, now: int) -> bool:
        """Returns whether the station has new work or timers, which a bare answer may not bring."""
        channel = self.channels[end]
        messages = channel.receive(datagram, now)
        if channel.session != self._sessions[end]:
            self._begin_session(end, now)
        for message in messages:
            if type(message) is Arm:
                self._arm(end, message, now)
            elif type(message) is Withdraw:
                self._withdraw(end, message, now)
            elif isinstance(message, Sampled):
                self._sampled(end, message, now)
            elif isinstance(message, Remind):
                self._remind(message.health, now)
            elif isinstance(message, Reached):
                self._reach = joined(self._reach, message.reach)
                self._reach_since = min(self._reach_since, now)
        if self._hold_ends_at < NEVER and not (channel.backlog or self.channels[1 - end].backlog):
            lag_ns = min(2 * (now - self._hold_ends_at), _MOST_LAG_NS)
            self._lag_ns = max(lag_ns, self._lag_ns * 7 // 8)
            self._acknowledged_by = self._hold_ends_at = NEVER
            return True
        return bool(messages) or channel.wake_at <= now or self.serve_at <= now

    def serve(self, now: int) -> None:
        """Report what the optics have to show."""
        optics, lead, meter = self._optics, self.channels[LEAD], self._meter
        if lead.session != self._sessions[LEAD]:  # Sending resets a channel that is far behind.
            self._begin_session(LEAD, now)
        if halves := optics.abandoned:  # An end cannot tell them from those of a missed herald.
            optics.abandoned = []
            for channel in self.channels:
                channel.send(Abandoned(halves))
        before_ns, self._cutoff_ns = self._cutoff_ns, (cutoff_ns := optics.cutoff_ns)
        if optics.longest_cutoff_ns > cutoff_ns or (
            MIN_CUTOFF_NS < before_ns < cutoff_ns and self._hold_up_a_turn(now)
        ):
            self._drop(now)
        if cutoff_ns and not before_ns:
            self._sampler.note_storing(now)
        if now >= self._sampler.due_at:
            self._sample(now)
        expires = self._serve_queue(now)
        while batch := optics.next_batch(self._number, now):
            self._measured.add(batch.stream, len(batch.bells))
            lead.send(BatchMeasured(*batch))
        if is_due := now >= self._read_meter_at:
            meter.read(optics.attempts(now))
        if not (self._queue or optics.counting or meter.rate < 1):
            self._read_meter_at = NEVER
        elif is_due or self._read_meter_at == NEVER:
            self._read_meter_at = meter.next_reading(now)
        health = self._health
        if health is None or (health.lit, health.rate, health.toll) != (
            optics.lit,
            meter.rate,
            self._sampler.toll,
        ):
            self._send_health(Pace.URGENT)
        self.routine_at = at = min(self._read_meter_at, self._sampler.due_at)
        self.serve_at = expires if expires < at else at

    def transmit(self, now: int, out: list[Datagram]) -> int:
        """Append the datagrams that are due. Returns when to call again."""
        if now >= self._nudge_at:
            self._nudge(now)
        if now >= self._acknowledged_by:
            self._repeat_heralds()
        at = self._nudge_at if self._nudge_at < self._acknowledged_by else self._acknowledged_by
        return transmit_all(self.channels, now, out, at)

    def bequeath(self) -> Legacy:
        """Call once this run has ended."""
        for stamp, grant in self._open.items():
            self._finished.put(stamp, grant.bound)
        return Legacy(
            self._runs[-_REMEMBERED_RUNS:], self._finished, self._reach, self._reach_since
        )

    def inherit(self, legacy: Legacy) -> None:
        """Call before this run has had any input."""
        self._runs, self._finished = [*legacy.runs, self._run], legacy.finished
        self._reach, self._reach_since = legacy.reach, legacy.reach_since

    def _begin_session(self, end: int, now: int) -> None:
        """The end has forgotten its arms, and may have missed a herald."""
        self._sessions[end] = self.channels[end].session
        for stamp in list(self._open):
            self._finish(stamp, now)
        self._health, self.serve_at = None, now
        self._sampler.note_return(end, now)
        # Both its nodes may have come back with old disks.
        self.channels[end].send(Reached(self._reach, max(now - self._reach_since, 0)))
        if end == LEAD:
            self.channels[LEAD].send(self._stored.totals(self._run, are_stored=True))
            self.channels[LEAD].send(self._measured.totals(self._run))

    def _send_health(self, pace: Pace) -> None:
        meter = self._meter
        measured, evidence = (
            self._sampler.measurements(meter.pairs_per_s),
            self._sampler.meter.evidence,
        )
        times_sets = bool(getattr(self._optics, "times_sets", False))  # A driver need not say.
        found = measured, self._is_reminded, evidence, self._sampler.toll, times_sets
        self._health = LinkHealth(self._optics.lit, meter.rate, self._run, *found)
        self.channels[LEAD].send(self._health, pace)

    def _sample(self, now: int) -> None:
        is_busy = self._queue or not self._optics.cutoff_ns  # It may be measuring.
        if sample := self._sampler.advance(now, busy_at=now if is_busy else self._bound_at):
            for channel in self.channels:
                channel.send(sample, Pace.TWICE)

    def _sampled(self, end: int, sampled: Sampled, now: int) -> None:
        sampler, loss = self._sampler, self._sampler.meter.loss
        is_awaited = sampler.is_overdue(now) or sampler.meter.is_suspicious
        if sampler.take(end, sampled, now):
            self._meter.show(self._optics.attempts(now))
            if self._health and sampler.meter.loss == loss and not is_awaited:
                self._send_health(Pace.LATER)
            else:
                self._health = None
            self.serve_at = now

    def _remind(self, earlier: LinkHealth, now: int) -> None:
        if not self._is_reminded:  # Or it would count the same test pairs twice.
            self._meter.assume(earlier.rate, self._optics.attempts(now))
            self._sampler.assume(earlier, now)
        elif earlier.evidence:
            self._sampler.redate(earlier.evidence.tested_at, now)
        self._is_reminded, self._health, self.serve_at = True, None, now

    def _arm(self, end: int, arm: Arm, now: int) -> None:
        stamp = arm.grant.stamp
        if (grant := self._open.get(stamp)) is None:
            if stamp not in self._finished:
                self._open[stamp] = _Open(arm, 1 - end, now)
                waits = 1 if end else 2  # The lead may arm before the follower has begun its sync.
                nudge_at = now + waits * self.channels[1 - end].patience_ns
                self._nudge_at = min(self._nudge_at, nudge_at)
        elif grant.awaited == end and grant.arm == arm:
            grant.awaited, grant.armed_at = None, now
            insort(self._queue, (arm.slot.rank, stamp))
            if len(self._queue) == len(self._open):
                self._nudge_at = NEVER
            if self._queue[0][1] == stamp or self._open[self._queue[0][1]].arm.slot.cadence:
                self.serve_at = now

    def _withdraw(self, end: int, withdraw: Withdraw, now: int) -> None:
        stamp = withdraw.stamp
        if stamp in self._open:
            self._finish(stamp, now)
            self.serve_at = now
        if withdraw.asks_count:
            count = self._finished.get(stamp)
            if (
                count is None
                and withdraw.run in self._runs
                and stamp > self._finished.forgotten_through
            ):
                count = 0  # Neither end has armed it.
            self.channels[end].send(Counted(stamp, count))

    def _finish(self, stamp: int, now: int) -> None:
        grant = self._open.pop(stamp)
        if grant.awaited is None:
            slot = grant.arm.slot
            if slot.discards and self._queue[0][1] == stamp and not grant.is_complete:
                self._drop(now)
            self._queue.remove((slot.rank, stamp))
        self._finished.put(stamp, grant.bound)
        self._stored.add(grant.arm.opened, grant.bound)

    def _number(self, nonce: int, count: int) -> int:
        before = self._numbered[1] if self._numbered[0] == nonce else 0
        self._numbered = nonce, before + count
        return before + 1

    def _nudge(self, now: int) -> None:
        """An end's arm is late. If it was lost, it comes with the answer."""
        self._nudge_at = NEVER
        for grant in self._open.values():
            if grant.awaited is not None:
                self.channels[grant.awaited].probe()
                self._nudge_at = min(self._nudge_at, now + 3 * (now - grant.opened_at))

    def _repeat_heralds(self) -> None:
        self._acknowledged_by = NEVER
        for channel in self.channels:
            if channel.backlog:
                channel.probe()

    def _serve_queue(self, now: int) -> int:
        """Bind what can be bound. Returns when the first in line may next change by itself.

        A standing order is passed over between its turns, and gets one set in each.
        """
        optics, queue, asleep, until = self._optics, self._queue, 0, NEVER
        while asleep < len(queue):
            first, turn = self._open[queue[asleep][1]], None
            grant, slot = first.arm.grant, first.arm.slot
            wanted, recipe = len(grant.bells) - first.bound, slot.recipe
            if not wanted or now >= slot.expires:
                self._finish(grant.stamp, now)
                continue
            expires = slot.expires
            if slot.cadence:
                turn, wanted = slot.cadence.turn(first.period, now), recipe.batch
                until = min(until, self._sound_out(turn, now))
                if now < turn.wakes:
                    asleep += 1
                    until = min(until, expires, turn.wakes if asleep < len(queue) else turn.opens)
                    continue
                expires = turn.opens if now < turn.opens else turn.closes
                if any(channel.is_silent(now - _GONE_NS) for channel in self.channels):
                    optics.trigger = None
                    return min(until, expires, now + _GONE_NS // 10)
            is_vouched = self._sampler.vouches(first.arm.fidelity_loss, now)
            if grant.nonce != optics.nonce or (turn and now < turn.opens) or not is_vouched:
                optics.trigger = None
                return min(until, expires)
            if turn:
                # A turn that brought no set can leave the memory full of halves that are too old.
                if first.period <= first.last_turn < turn.period and self._hold_up_a_turn(now):
                    self._drop(now)
                first.last_turn = turn.period
            trigger = Trigger(
                max(min(recipe.batch, wanted), 1),
                recipe.patience_ns if recipe.patience_ns < recipe.life_ns else NEVER,
                recipe.life_ns - recipe.margin_ns,
                recipe.margin_ns + recipe.grace_ns,
                recipe.handicap,
            )
            usable = optics.usable(trigger, now)
            if recipe.empties and not first.has_emptied:
                first.has_emptied = True
                if not first.arm.takes_ready or len(usable) < wanted:
                    self._drop(now)
                    continue
            if usable and (
                len(usable) >= trigger.pairs or now - usable[0][0] >= trigger.patience_ns
            ):
                stale = min(bisect(usable, (now - recipe.fresh_ns,)), max(len(usable) - wanted, 0))
                chosen = usable[stale : stale + wanted]
                self._bind(first, chosen, len(usable) - stale - len(chosen), turn, now)
                continue
            return min(until, expires)
        optics.trigger = None
        return until

    def _hold_up_a_turn(self, now: int) -> bool:
        """Whether halves from under a shorter cut-off keep qubits from a turn that has begun.

        Its share rests on an empty memory at worst. They may be reset too soon for its margin.
        """
        optics = self._optics
        for _, stamp in self._queue:
            grant = self._open[stamp]
            cadence, recipe = grant.arm.slot.cadence, grant.arm.slot.recipe
            if cadence is None:
                break
            if now >= (turn := cadence.turn(grant.period, now)).wakes:
                needed_until = max(now, turn.opens) + recipe.margin_ns + recipe.grace_ns
                halves = optics.usable(Trigger(1, NEVER, optics.cutoff_ns, 0), now)
                good = sum(reset >= needed_until for _, reset in halves)
                return good < min(len(halves), recipe.batch)
        return False

    def _sound_out(self, turn: Turn, now: int) -> int:
        """No set is bound for an end that has died since the last. Returns when to call again."""
        if now < (asks_at := turn.opens - 2 * _GONE_NS):
            return asks_at
        for channel in self.channels:
            if channel.heard_at < asks_at - _GONE_NS:
                channel.probe()
        return NEVER

    def _affordable_ns(self, first: _Open, now: int) -> int:
        """How long the grant's hand-over may last, if other applications are not to pay for it.

        Pairs that wait for a late reader keep their qubits from the orders behind. That costs
        little if half of the memory stays free, or while the hold would keep them anyway.
        """
        arm, left_ns, taken = first.arm, NEVER, self._taken_by(first.arm)
        for other in self._open.values():
            is_crowded = 2 * (taken + self._taken_by(other.arm)) > self._qubits
            if is_crowded and other.arm.owners != arm.owners:
                slot = other.arm.slot
                due = slot.cadence.turn(other.period, now).closes if slot.cadence else slot.expires
                left_ns = min(left_ns, due - now) if due > now else left_ns
        spare_ns = left_ns * self._qubits // (taken * _LEFT_IN_HAND_OVERS)
        return max(spare_ns, _LEAST_HAND_OVER_NS + arm.slot.recipe.margin_ns, arm.hold_ns)

    def _taken_by(self, arm: Arm) -> int:
        slot = arm.slot
        return slot.recipe.batch if slot.cadence else min(len(arm.grant.bells), self._qubits)

    def _bind(
        self, first: _Open, pairs: list[tuple[int, int]], spare: int, turn: Turn | None, now: int
    ) -> None:
        grant, recipe, done = first.arm.grant, first.arm.slot.recipe, first.bound
        resets = dict(pairs)
        halves, reset = [*resets], min(resets.values())  # The timers may differ.
        limit = min(halves[0] + recipe.life_ns, reset - recipe.grace_ns, now + HANDOVER_LIMIT_NS)
        if len(self._open) > 1 and limit > now + _LEAST_HAND_OVER_NS:
            limit = min(limit, now + self._affordable_ns(first, now))
        settings = None
        if handicap := recipe.handicap:
            settings = self._optics.settings(halves)
            oldest = min(map(sub, halves, map(handicap.age_ns, settings)))
            limit = min(limit, oldest + recipe.life_ns)
        prefix = pair_prefix(self._link, grant.epoch, grant.nonce)
        bells = self._optics.claim(halves, prefix, grant.seq + done, grant.bells[done:], now)
        first.bound += len(halves)
        if turn:
            first.period, limit = turn.period + 1, min(limit, turn.due)
            if (cadence := first.arm.slot.cadence) and cadence.is_lone_set:
                turn = None
        self._bound_at = now
        wait_ns = first.arm.hold_ns + self.channels[LEAD].patience_ns
        is_urgent = wait_ns > min(_MOST_UNACKNOWLEDGED_NS, (limit - now) // 2)
        if not is_urgent:
            self._hold_ends_at = now + first.arm.hold_ns
            wait_ns = max(wait_ns, min(first.arm.hold_ns + self._lag_ns, (limit - now) // 2))
            self._acknowledged_by = min(self._acknowledged_by, now + wait_ns)
        details = spare, now - first.armed_at, settings, turn
        herald = Herald(grant.stamp, halves, bells, now, limit, reset, is_urgent, *details)
        for channel in self.channels:
            channel.send(herald, _URGENT if is_urgent else _TWICE)

    def _drop(self, now: int) -> None:
        """Halves that no order is to have would only keep their qubits from attempting."""
        if self._optics.forget(now):
            for channel in self.channels:
                channel.send(Dropped(now))
