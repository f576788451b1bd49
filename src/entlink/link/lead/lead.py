"""The leading end of a link. It admits both ends' orders, and makes every decision about them."""

from collections.abc import Iterable

from msgspec.structs import astuple, replace

from entlink.hardware.device import Occupied
from entlink.link import troubles
from entlink.link.drain import waits_in_drain
from entlink.link.end import End
from entlink.link.hardware.qubits import Hold
from entlink.link.history import deadlines, rules
from entlink.link.lead.admissions import Admissions
from entlink.link.lead.epochs import Epochs
from entlink.link.lead.fruitless import FruitlessSpell, Progress
from entlink.link.lead.standing import StandingOrders
from entlink.link.lead.streams import MeasuredStreams
from entlink.link.leeway import leeway_of
from entlink.link.order import LinkOrder
from entlink.link.role import Handler
from entlink.link.tickets import restoring
from entlink.model.limits import HOUSEKEEPING_NS, LINGER_NS
from entlink.model.names import flow_of, measuring_nonce
from entlink.model.orders import Reason
from entlink.model.physics import Calibration, Measurements
from entlink.model.refusals import GIVEN_UP, NO_FAULT
from entlink.model.slotted import Slotted
from entlink.wire import peer_messages as peer
from entlink.wire import records
from entlink.wire import station_messages as station
from entlink.wire.channel import Pace

_LATER = Pace.LATER
_MAX_BYTES_FILED = 1 << 20
"""No more is filed at once, as large orders that expire together could overflow the channel."""


class Lead(metaclass=Slotted):
    def __init__(self, end: End) -> None:
        self.station_run = 0
        """The run of the station that was last heard. A link that is added again gets a new one."""
        self.station_incarnation = end.config.parties.station.number
        self._end = end
        self._epochs = Epochs(end)
        self._findings = self._epochs.findings
        self._admissions = Admissions(end, self._epochs, self._expire, self.advance)
        self._reservations = self._admissions.reservations
        self._policy, self._jobs = self._reservations.policy, self._reservations.jobs
        self.windows = self._reservations.windows
        self._is_paused = self._skips_sets = False
        self._short_orders = self._reservations.short_orders
        self._streams = MeasuredStreams(end)
        self._standing = StandingOrders(end, self._epochs, self._reservations, self.advance)
        self._fruitless, self._batches = FruitlessSpell(), 0
        self._leftovers: dict[int, int] = {}  # by half, when it is reset at both ends
        self._abandoned: list[int] = []
        self._last_look: tuple[int, records.Epoch | None] = 0, None  # at lingering orders
        self._leftovers_clock = 0
        self._notices: dict[type, Handler] = {
            peer.Request: self._admissions.take,
            peer.CancelOrder: self._on_cancel,
            peer.Rephase: self._on_rephase,
            peer.TakeOver: self._on_take_over,
            peer.CloseBooks: self._on_close_books,
            peer.Restore: self._on_restore,
        }

    def handlers(self) -> dict[type, Handler]:
        return self._notices | {
            peer.Attendance: self._on_attendance,
            peer.Fenced: self._on_fenced,
            peer.Freed: lambda freed, now: self._on_freed(freed, 1, now),
            peer.Overstay: lambda overstay, now: self._on_overstay(overstay, 1, now),
            peer.Condition: self._on_condition,
            peer.FollowerTiming: self._admissions.timings.follower_says,
            station.BatchMeasured: self._on_measured,
            station.LinkHealth: self._on_health,
            Occupied: self._on_occupied,
            station.Abandoned: self._on_abandoned,
        }

    # What its own end asks

    def tell(self, notice: peer.Notice, now: int) -> None:
        if isinstance(notice, peer.Freed):
            self._on_freed(notice, 0, now)
        elif isinstance(notice, peer.Overstay):
            self._on_overstay(notice, 0, now)
        elif isinstance(notice, peer.Attendance | peer.Fenced):  # which the order itself shows
            if order := self._end.book.open.get(notice.name):
                self.advance(order, now)
        else:
            self._notices[type(notice)](notice, now)

    def advance(self, order: LinkOrder, now: int) -> None:
        """Take the order's next step, if it has one. Between epochs, the next one does it."""
        if not self._epochs.active:
            return
        record, is_open = order.record, order.name in self._end.book.open
        if is_open and (record.grant or not record.ended):  # An abandoned order may be both.
            self._run(order, now)
        if record.ended or not is_open:
            if self._policy.meters.of_order:
                self._reservations.metering.settle(order, record.committed, now)
            if self._end.alarms.pop((self._expire, order), 0) or order.name in self._jobs:
                self._reservations.remove(order, now)
                self._streams.drop(order, now)
            if order.standing:
                self._standing.drop(order)
            elif record.failure or (record.verdict and record.verdict.reason):
                self._failed(order, now)
            if record.verdict:
                if self._short_orders.trials:
                    self._short_orders.decided(record, now)
                if rules.acknowledged(record) >= record.committed:
                    self._file(order, now)

    def heralded(self, order: LinkOrder, hold: Hold, now: int) -> None:
        if (job := self._jobs.get(order.name)) and not hold.is_spare:
            herald = hold.herald
            if herald.turn:
                self._standing.heralded(order, job, now)
            self._reservations.bound(order, job, herald, now)
        else:
            self._admissions.bound_late(order, hold.herald, now)

    def new_session(self) -> None:
        self._epochs.restart()
        self._admissions.restart()
        for order in self._end.book.open.values():
            order.far.is_attended, order.far.fenced = False, None

    def peer_restarted(self) -> None:
        """Both ends' holds are over. The devices say when the last halves are reset."""
        self._policy.held.forget()

    def new_epoch(self, now: int) -> None:
        end = self._end
        self._epochs.active = True
        self._streams.clear()
        self._rebase(deadlines.corrections(end.book.open.values(), end.clock), now)
        self._rebase(self._epochs.follower.deadlines, now)
        has_guesses = any(deadlines.is_outdated(o, end.clock) for o in end.book.open.values())
        if has_guesses and self._epochs.is_equipped():
            end.deadlines_moved_to = end.clock.name
            end.peer.send(peer.DeadlinesMoved(end.clock.name))
        self._reservations.begin_epoch(now)

    def new_calibration(self, old: Calibration) -> None:
        self._findings.recalibrated(old)
        if self._end.config.is_removed:
            self.station_run = 0

    def new_condition(self, now: int) -> None:
        end = self._end
        self._epochs.open_if_due(now)
        self._follow_pauses(now)
        if end.clock.known:
            self._rebase(deadlines.corrections(end.book.open.values(), end.clock), now)

    def new_lags(self, apps: Iterable[str], now: int) -> None:
        """The lead looks the lags up for each order, so it has nothing to do here."""

    def trouble(self) -> Reason | None:
        if (theirs := self._epochs.follower.trouble) not in NO_FAULT:
            return theirs
        if not (self._epochs.is_equipped() or self._epochs.is_changing_loss()):
            return Reason.LINK_DOWN
        return Reason.LINK_DARK if self._findings.stays_dark else theirs

    @property
    def measurements(self) -> Measurements:
        health = self._findings.health
        if health.measurements.pairs_per_s and not health.lit:
            return replace(health.measurements, pairs_per_s=0.0)
        return health.measurements

    @property
    def is_untested(self) -> bool:
        return bool(self.measurements.fidelity_loss) and self.measurements.fidelity is None

    def fails_all(self, now: int) -> bool:
        return self._fruitless.shows(self._progress, now)

    @property
    def _progress(self) -> Progress:
        return self._end.book.epoch, self._end.herald_delays.at, self._batches

    def file_lingering(self, retention_ns: int, now: int) -> None:
        """File the ended orders whose applications are not coming back for them.

        They cannot while either end is away, so only time in which the link served counts.
        """
        end, to_peer = self._end, self._end.peer
        is_away = not self._epochs.active or to_peer.is_silent(now)
        (last_at, last_epoch), self._last_look = self._last_look, (now, self._epochs.current)
        has_served = not is_away and last_epoch is self._epochs.current
        served_ns = min(now - last_at, HOUSEKEEPING_NS) * (
            has_served and to_peer.heard_at > last_at
        )
        short_ns, long_ns = sorted((LINGER_NS, retention_ns))
        for order in list(end.book.open.values()):
            record, since = order.record, order.quiet_since
            if since is None or not (
                record.verdict or (record.failure and not record.both_ends_restarted)
            ):
                continue
            if rules.acknowledged(record) >= record.committed or record.is_restored:
                lingered = now - since >= short_ns
            elif not order.stored and troubles.of_link(end, now) in GIVEN_UP:
                lingered = False  # An end may still await its outcomes.
            else:
                order.waited_ns += served_ns if since < now else 0
                lingered = order.waited_ns >= long_ns and not is_away and self._expire_pairs(order)
                to_peer.probe()  # An idle follower is seldom heard.
            if lingered and not is_away and to_peer.backlog < _MAX_BYTES_FILED:
                self._file(order, now)

    # An order's steps

    def _run(self, order: LinkOrder, now: int) -> None:
        record = order.record
        if record.failure or record.verdict:
            order.fail((record.verdict and record.verdict.reason) or Reason.HISTORY_LOST)
        elif rules.has_lost_too_much(record):
            order.fail(Reason.HANDOVER_MISSED)
        attended = order.attended and order.far.is_attended
        has_requester = order.attended if order.side == records.REQUESTER else order.far.is_attended
        is_over = order.standing and self._standing.is_over(order, has_requester, now)
        if grant := record.grant:
            if order.failing or is_over or not (attended and self._is_served(order, grant)):
                self._close(order, grant, now)
            if record.grant or record.ended:
                return
        elif order.stored and not (attended or order.standing):
            self._reservations.vacate(order, now)  # The order was waiting for a grant.
        acknowledged = rules.acknowledged(record)
        is_waiting = is_over and has_requester and acknowledged < record.committed
        if is_waiting and (not attended or self._standing.is_overdue(order, now)):
            acknowledged = record.cursors[records.REQUESTER].through  # Only the receiver loses.
        if order.failing:
            self._decide(records.OrderStopped(order.name, self._epochs.stamp(), order.failing))
        elif acknowledged == record.committed and (
            is_over if order.standing else rules.missing(record) <= 0
        ):
            # If in doubt, its receiver may have heard that it failed, and says so when it returns.
            if order.vouched or not record.both_ends_restarted:
                seal = records.OrderStopped(order.name, self._epochs.stamp(), None)
                self._end.replica.publish_step(seal, leeway_of(self._end, order.name, now))
            elif self._end.clock.known:
                self._end.alarms[self._expire, order] = self._end.clock.local_after(order.due)
        elif self._epochs.is_equipped():
            is_accepted = record.receiver_bases is not None or self._is_brief(order)
            self._serve(order, attended and is_accepted, now)

    def _failed(self, order: LinkOrder, now: int) -> None:
        self._admissions.failed(order, now)
        record = order.record
        reason = record.failure or (record.verdict and record.verdict.reason)
        if reason == Reason.DEADLINE and order.attended and order.far.is_attended:
            self._fruitless.failed(record, self._progress, self._end.time_ms(now), now)

    def _is_brief(self, order: LinkOrder) -> bool:
        """In its first epoch, the follower accepts or refuses it before it gets its stream."""
        return order.is_brief and order.record.opened >> records.STAMP_BITS == self._end.book.epoch

    def _serve(self, order: LinkOrder, attended: bool, now: int) -> None:
        """Serve an order that has no open grant, or that is measured."""
        end, record, reservations = self._end, order.record, self._reservations
        end.alarms[self._expire, order] = end.clock.local_after(order.due)
        is_ready = not order.stored or (attended and rules.acknowledged(record) == record.committed)
        if not (reservations.may_serve(order, now) and is_ready):
            return
        if (job := reservations.job_of(order, now)) is None:
            return
        if not order.stored:
            if not job.remaining and rules.missing(record) <= 0:
                return  # It only waits for its applications.
            reservations.pace(order, job, attended, now)
            is_announced = order.side == records.REQUESTER or order.far.is_announced
            is_sure = record.opened <= end.replica.safe_stamp and record.receiver_bases
            if (is_sure and is_announced) or self._is_brief(order):
                waits = self._is_paused and waits_in_drain(record.ticket.terms)
                self._streams.update(order, job, now, attended=attended and not waits)
                reservations.streams(job, now)
            return
        if order.standing:
            if end.drain.rests or self._skips_sets:
                return
            self._standing.regranting(order, job)
        if planned := reservations.grant(order, job, now):
            count, slot = planned
            grant = self._epochs.grant(record.committed, count)
            granted = records.Granted(order.name, grant)
            end.replica.publish(granted, Pace.TWICE, peer.Serve(granted, slot))
            end.opened(order, slot, now)

    def _is_served(self, order: LinkOrder, grant: records.Grant) -> bool:
        if order.far.fenced and order.far.fenced.stamp == grant.stamp:
            return False
        return grant.stamp in self._end.grants.queue or order.heralded == grant.end

    def _close(self, order: LinkOrder, grant: records.Grant, now: int) -> None:
        """Once both ends have fenced a grant, no pair beyond the further fence is handed over."""
        if not order.standing:
            self._reservations.vacate(order, now)
        here, there = self._end.fences.fence(order), order.far.fenced
        if there is None or there.stamp != grant.stamp:
            if order.far.asked_to_fence != grant.stamp:  # In a new session it does so unasked.
                order.far.asked_to_fence = grant.stamp
                self._end.peer.send(peer.Fence(order.name))
        elif here:
            fences = [fence for fence in (here, there) if fence.is_final] or [here, there]
            ceiling = max(fence.position for fence in fences)
            in_doubt = all(fence.in_doubt or fence.position < ceiling for fence in fences)
            self._end.closed(order, ceiling, now)
            self._decide(records.GrantClosed(order.name, self._epochs.stamp(), ceiling, in_doubt))

    def _expire(self, order: LinkOrder, now: int) -> None:
        order.fail(Reason.DEADLINE)
        self.advance(order, now)

    def _expire_pairs(self, order: LinkOrder) -> bool:
        """Returns whether both ends have given up the pairs that are still unacknowledged."""
        if not order.record.notes.expired:
            self._end.replica.note(order, records.Notes(expired=True))
        return order.record.notes.waived == records.BOTH_SIDES

    def _file(self, order: LinkOrder, now: int) -> None:
        end, record = self._end, order.record
        undecided = record.verdict is None or record.verdict.state == "unconfirmed"
        if undecided and now < deadlines.passed_at(order):
            return  # Its holder may yet return.
        if order.name in end.replica.unsafe_verdicts or (
            not order.is_flat and end.replica.unsafe_news(order)
        ):
            return  # Filing starts the retention time, which an absent follower could outlast.
        is_over = record.ended and not record.grant
        if is_over and end.replica.is_safe(order) and order.name in end.book.open:
            self._decide(records.OrderArchived(self._epochs.stamp(), record))
            if not order.is_flat:
                end.applications.report(order, now)
                if not rules.is_flawless(record):
                    end.peer.probe()  # The follower's client may wait to hear that no void follows.

    def _decide(self, fact: records.Fact) -> None:
        self._end.replica.publish(fact, _LATER)

    def _rebase(self, corrections: dict[str, int], now: int) -> None:
        """Move deadlines to the link's present clock."""
        end = self._end
        for name, deadline in corrections.items() if self._epochs.is_equipped() else ():
            if (order := end.book.open.get(name)) and deadlines.is_outdated(order, end.clock):
                self._move_deadline(order, deadline, now)

    def _move_deadline(self, order: LinkOrder, deadline: int, now: int) -> None:
        end = self._end
        self._decide(records.Rebased(order.name, self._epochs.stamp(), deadline, end.clock.name))
        deadlines.note(order, end.clock, now)
        if job := self._jobs.get(order.name):
            self._policy.move_deadline(job, order.due)
        end.alarms[self._expire, order] = end.clock.local_after(order.due)

    # The follower, or its own end

    def _on_cancel(self, cancel: peer.CancelOrder, now: int) -> None:
        if order := self._end.book.open.get(cancel.name):
            order.fail(cancel.reason)
            self.advance(order, now)

    def _on_rephase(self, rephase: peer.Rephase, now: int) -> None:
        end, order = self._end, self._end.book.open.get(rephase.name)
        if not (order and self._epochs.is_equipped()) or order.record.ended:
            return
        if order.record.clock == rephase.clock == end.clock.name:
            self._move_deadline(order, rephase.deadline, now)
            self._standing.rephased(order, now)

    def _on_take_over(self, take_over: peer.TakeOver, now: int) -> None:
        order = self._end.book.open.get(take_over.name)
        if order and self._epochs.active and not order.record.ended and not order.record.verdict:
            stamp = self._epochs.stamp()
            holder = order.record.holder.passed_to(take_over.client, take_over.lifeline, stamp)
            self._decide(records.TakenOver(order.name, stamp, holder))

    def _on_close_books(self, wish: peer.CloseBooks, _: int) -> None:
        if self._epochs.active:
            self._end.tickets.close(records.BooksClosed(wish.lanes, clears=wish.clears))

    def _on_restore(self, wish: peer.Restore, now: int) -> None:
        if self._epochs.active and (doubt := self._end.tickets.doubt_of(wish.name)):
            restoring.restore(self._end, wish, doubt.book, self._epochs.stamp(), now)

    def _on_attendance(self, attendance: peer.Attendance, now: int) -> None:
        if order := self._end.book.open.get(attendance.name):
            order.attend_there(attendance.present)
            order.reweigh(attendance.weight)
            self.advance(order, now)

    def _on_fenced(self, fenced: peer.Fenced, now: int) -> None:
        if order := self._end.book.open.get(fenced.name):
            order.far.fenced = fenced
            self.advance(order, now)

    def _on_freed(self, freed: peer.Freed, end: int, now: int) -> None:
        self._policy.held.freed(freed.first_half, end, freed.left, self._end.clock.at_least(now))

    def _on_overstay(self, overstay: peer.Overstay, end: int, now: int) -> None:
        name, first_half, count, for_ns = astuple(overstay)
        at = self._end.clock.at_least(now)
        self._policy.held.overstays(flow_of(name), first_half, end, count, at + for_ns, at)
        if (order := self._end.book.open.get(name)) and order.standing:
            self._standing.overstays((order, first_half), now)

    def _on_condition(self, condition: peer.Condition, now: int) -> None:
        self._epochs.follower = condition
        self._findings.follower_says(condition.clock, condition.tested_at)
        self._epochs.open_if_due(now)
        self._rebase(condition.deadlines, now)
        self._follow_pauses(now)

    def _follow_pauses(self, now: int) -> None:
        """Long measured orders wait while the link is drained, or an end moves.

        That end must be left with no outcomes that only its disk has. Nor may it hold a set when it
        stops, so standing orders miss their periods then.
        """
        end, follower = self._end, self._epochs.follower
        pauses = end.drain.refuses or end.host.pauses or follower.pauses
        skips_sets = end.host.skips_sets or follower.skips_sets
        end.tickets.allow(end.host.uses_tickets and not pauses)
        if (pauses, skips_sets) != (self._is_paused, self._skips_sets):
            self._is_paused, self._skips_sets = pauses, skips_sets
            for order in list(self._end.book.open.values()):
                if skips_sets and order.standing:
                    self._standing.fence_between_sets(order, now)
                self.advance(order, now)

    # The station

    def _on_abandoned(self, abandoned: station.Abandoned, now: int) -> None:
        self._end.grants.abandoned(abandoned.halves)
        self._abandoned = abandoned.halves
        self._on_occupied(Occupied({}), now)

    def _on_occupied(self, occupied: Occupied, now: int) -> None:
        """The station may say, before or after this, that some of these halves can go at once."""
        if self._leftovers_clock != self._end.clock.name:
            self._leftovers, self._leftovers_clock = {}, self._end.clock.name
        link_now, left = self._end.clock.at_least(now), self._leftovers | occupied.until
        halves = left.keys() - self._abandoned
        self._leftovers = {half: left[half] for half in halves if left[half] > link_now}
        self._policy.held.hold_leftovers(sorted(self._leftovers.values()))

    def _on_health(self, health: station.LinkHealth, now: int) -> None:
        hardware = self._end.hardware
        if not hardware.shares_calibration(hardware.station):
            return  # The station's findings are against another calibration.
        self.station_run = health.run
        self.station_incarnation = self._end.config.parties.station.number
        self._findings.station_says(health, now)
        self._policy.set_rate(self._findings.health.rate, self._findings.health.toll)
        self._standing.set_rate(self._findings.health.rate, now)
        if self.measurements.fidelity_loss and self._epochs.is_equipped():
            self._admissions.make_room_for_tests(self.measurements.fidelity_loss, now)

    def _on_measured(self, batch: station.BatchMeasured, now: int) -> None:
        """Only this commit gives a measured pair to an order."""
        epoch = self._epochs.current
        if not (epoch and epoch.nonce == batch.nonce and self._epochs.is_equipped()):
            return
        if not self._findings.vouches(now):  # After a pause, input comes before the alarms.
            return
        self._batches += 1
        order = self._streams.heard(batch.stream, len(batch.bells))
        if order and not order.record.ended and (missing := rules.missing(order.record)) > 0:
            bells, stamp = batch.bells[:missing], self._epochs.stamp()
            seqs = list(range(batch.seq, batch.seq + len(bells)))
            place = stamp, order.record.committed, epoch.number, measuring_nonce(epoch.nonce)
            link = self._end.calibration
            fidelity = link.fresh(link.highest_setting(order.record.ticket.terms.min_fidelity))
            commit = records.Commit(*place, seqs, bells, [batch.first_at], fidelity=fidelity)
            leeway = leeway_of(self._end, order.name, now)
            self._end.replica.publish_step(records.Committed(order.name, commit), leeway)
            self._end.watch.forget(order)
            self._end.readout.committed(order, commit, leeway)
            self._end.host.log.saves.expect_steps()
        if order:
            self.advance(order, now)
