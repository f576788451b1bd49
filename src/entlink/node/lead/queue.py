"""The lead's queue for one epoch: it admits orders and carries out the policy's decisions.

A herald only names a pair. A commit made here is the one thing that gives a pair to an order, so
the ends cannot file it differently, whatever is lost on the way.
"""

from entlink.model.names import app_of, flow_of, origin_of
from entlink.model.orders import Quote, Reason
from entlink.model.time import MAX_DRIFT, MS, NEVER
from entlink.node.alarms import Ring
from entlink.node.end import End
from entlink.node.hardware.hardware import is_silent
from entlink.node.history import rules
from entlink.node.history.order import Order
from entlink.node.lead.attempts import Attempts
from entlink.node.lead.delays import Delays
from entlink.node.lead.epochs import Epochs
from entlink.node.lead.occupancy import Occupancy
from entlink.node.lead.overstays import Overstays
from entlink.node.limits import HANDOVER_LIMIT_NS, window
from entlink.planner.interface import GLANCE_NS, Decision, Foregone, Job, Policy, View
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import Drop, Request
from entlink.wire.records import STAMP_BITS, Commit, Committed, Epoch, Known, Record, Ticket
from entlink.wire.station_messages import Measured, Stored

_UNHEARD_NS = 100 * MS
"""A follower that has been quiet for this long may be gone."""


class Queue:
    def __init__(
        self, end: End, epochs: Epochs, epoch: Epoch, policy: Policy, delays: Delays
    ) -> None:
        self.attempts = Attempts(end, epoch)
        self.occupancy = Occupancy()
        self.overstays = Overstays()
        self.delays = delays
        self.stale = False
        """Something has changed since the policy last decided."""
        self.postponed = False
        """The same, but the decision can wait until a hand-over is out of the way."""
        self.wake_at = NEVER
        self.has_cutoffs = False
        self._end = end
        self._epochs = epochs
        self._policy = policy
        self._foregone: Foregone | None = None
        self._handover_ns = 0  # as expected at the last decision
        self._running: dict[str, Order] = {}
        self._jobs: dict[str, Job] = {}  # those of the running orders that need pairs
        self._put_off: dict[str, Ring] = {}  # by the job that each waits for
        self._newest: dict[str, int] = {}  # by order, the last stored pair's attempt time
        for hold in end.memory.holds.values():
            free_at = end.clock.at_least(hold.reclaim_at)
            self.occupancy.committed(hold.stamp, len(hold.halves), free_at)

    def __contains__(self, order: Order) -> bool:
        return order.name in self._running or order.name in self._jobs

    def answer(self, request: Request, now: int, again: Ring, latest: int) -> Quote | None:
        """Quote the request or, if it has a holder, try to admit it.

        None means that it is put off, and that `again` will be rung by `latest`.
        """
        ticket = request.ticket
        job, view = self._job(ticket, request.deadline), self._view(now)
        late = self.overstays.expected(job.flow, view.now, view.slow_handover_ns - view.handover_ns)
        job.overstay_ns, job.lag_ns, job.lag_spread_ns = late
        job.stands_for, job.patience_ns = request.stands_for, latest - now
        if request.holder is None:
            return self._policy.quote(job, view)
        quote = self._policy.admit(job, view)
        self.stale = True  # even a refusal says something about demand
        if not isinstance(quote, Quote):
            if quote is job:
                self._end.alarms[again] = min(now + GLANCE_NS, latest)
            else:
                self._put_off[quote.name], self._end.alarms[again] = again, latest
            return None
        if quote.reason is None:
            stamp = self._epochs.stamp()
            record = Record(ticket, quote.chance, stamp, stamp, request.deadline, request.holder)
            record.clock = self._end.clock.name
            self._jobs[ticket.name] = job
            self.delays.admitted(stamp, now)
            self._end.replica.publish(Known(record))
        return quote

    def review(self, order: Order, now: int, *, attended: bool) -> None:
        """Tell the policy what the order now needs."""
        record = order.record
        if record.ended or order.name not in self._end.book.open:
            self._running.pop(order.name, None)
            self._newest.pop(order.name, None)
            self.unschedule(order)
            self.attempts.measured.pop(record.opened, None)
            reason = record.verdict.reason if record.verdict else record.failure
            if reason is Reason.HANDOVER_MISSED:
                self._note_miss(order, now)
            return
        self.stale |= order.name not in self._running
        self._running[order.name] = order
        remaining = rules.missing(record)
        if remaining <= 0 or (order.stored and not attended):
            self.unschedule(order)
            return
        unread = record.committed - rules.acknowledged(record)
        room = window(record.ticket.terms, self._end.config.calibration) - unread
        credit = min(remaining, max(room, 0)) if attended else 0
        ready = record.opened <= self._end.replica.safe_stamp and record.receiver_bases is not None
        known = self._jobs.get(order.name)
        if not known and self._end.config.calibration.life_ns(record.ticket.terms.min_fidelity) < 0:
            self._fail(order, Reason.FIDELITY_UNREACHABLE)  # the link has been calibrated anew
            return
        job = known or self._job(record.ticket, order.due)
        if not known or (job.remaining, job.credit, job.ready) != (remaining, credit, ready):
            job.remaining, job.credit, job.ready = remaining, credit, ready
            self.stale = True
        if not known:
            job.newest = self._newest.get(order.name, 0)
            self._jobs[order.name] = job
            self._policy.restore(job, self._view(now))

    def _note_miss(self, order: Order, now: int) -> None:
        """A late hand-over in an earlier epoch shows a fault, and says nothing of the next."""
        recent = order.record.opened >> STAMP_BITS == self.attempts.epoch.number
        if order.stored and recent and not order.miss_noted:
            order.miss_noted = True
            self._policy.missed(order.flow, self._end.clock.at_least(now))

    def heralded(self, message: Stored | Measured, now: int) -> None:
        attempts = self.attempts
        if message.nonce != attempts.epoch.nonce:
            return
        if isinstance(message, Stored):
            attempts.heralded(message)
            self.stale = not self._commit_foregone(now)
            return
        self.stale = True
        for order in self._running.values():
            record = order.record
            if record.opened == message.stream and not record.ended:
                attempts.measured[message.stream] += len(message.seqs)
                if (count := rules.missing(record)) > 0:
                    seqs, bells = message.seqs[:count], message.bells[:count]
                    self._commit(order, seqs, bells, [message.first_at], 0, now)

    def decide(self, now: int) -> None:
        self.stale = self.postponed = False
        self._foregone = None
        view = self._view(now)
        wake_at = NEVER
        for order in self._running.values():
            if order.due <= view.now:
                self._fail(order, Reason.DEADLINE)
            else:
                wake_at = min(wake_at, order.due)
        if self._follower_may_be_gone(now):
            self.stale = True  # its answer will wake this end
        else:
            wake_at = min(wake_at, self._carry_out(self._policy.decide(view), view, now))
        self.wake_at = NEVER if wake_at == NEVER else self._end.clock.local_after(wake_at) + 1

    def _commit_foregone(self, now: int) -> bool:
        """Returns whether the heralds have completed an order as the last decision foresaw."""
        end, foregone, self._foregone = self._end, self._foregone, None
        if foregone is None or self.stale or end.replica.touched or now >= self.wake_at:
            return False
        link_now = end.clock.at_least(now)
        halves = foregone.halves(self.attempts.spare, link_now)
        if not halves or self._follower_may_be_gone(now):
            return False
        self._commit_stored(self._running[foregone.job.name], halves, link_now, now)
        self.postponed = True
        return True

    def _follower_may_be_gone(self, now: int) -> bool:
        """A commit to a dead follower fails its order. Pairs that can wait do so, for a probe."""
        end = self._end
        if not self.attempts.spare:
            return False
        if is_silent(end.peer, now):
            return True
        if not self._jobs or now - end.peer.heard_at <= _UNHEARD_NS:
            return False
        life_ns = end.config.calibration.life_ns
        if any(life_ns(job.terms.min_fidelity) <= HANDOVER_LIMIT_NS for job in self._jobs.values()):
            return False
        if not end.peer.waiting_ns(now):
            end.peer.probe()
        return True

    def _carry_out(self, decision: Decision, view: View, now: int) -> int:
        """Returns when to decide again."""
        attempts, self._foregone = self.attempts, decision.foregone
        self._handover_ns = view.handover_ns
        for job, halves in decision.assign:
            self._commit_stored(self._running[job.name], halves, view.now, now)
        if decision.drop:
            attempts.take(decision.drop)
            self._end.memory.drop(decision.drop)
            self._end.peer.send(Drop(decision.drop), Pace.TWICE)
        for job, reason in decision.fail:
            self._fail(self._running[job.name], reason)
        decision.shares = [share for share in decision.shares if share.job.ready]
        attempts.arm(decision, view.now, now)
        return min(decision.wake_at, attempts.renew_at)

    def _fail(self, order: Order, reason: Reason) -> None:
        self._epochs.end(order, reason)
        self.unschedule(order)

    def unschedule(self, order: Order) -> None:
        if job := self._jobs.pop(order.name, None):
            self._policy.remove(job)
            if again := self._put_off.pop(job.name, None):
                self._end.alarms.hasten(again)
            if self._foregone and self._foregone.job is job:
                self._foregone = None
            # A decision already allows for the orders that it completes.
            self.stale |= not order.stored or rules.missing(order.record) > 0

    def _commit_stored(self, order: Order, halves: list[int], link_now: int, now: int) -> None:
        job, terms = self._jobs[order.name], order.record.ticket.terms
        halves = sorted([half for half in halves if half > job.newest])  # whatever the policy says
        if not halves:
            return
        job.newest = self._newest[order.name] = halves[-1]
        life_ns = self._end.config.calibration.life_ns(terms.min_fidelity)
        limit = min(link_now + HANDOVER_LIMIT_NS, halves[0] + int(life_ns * (1 - MAX_DRIFT)))
        heralds = self.attempts.take(halves)
        seqs, bells = [h.seq for h in heralds], bytes([h.bell for h in heralds])
        stamp = self._commit(order, seqs, bells, halves, limit, now)
        released_at = link_now + self._handover_ns + sum(job.reach) + terms.hold_ns
        self.overstays.committed(stamp, job.flow, link_now, released_at)
        self.occupancy.committed(stamp, len(halves), released_at + job.overstay_ns + job.lag_ns)

    def _commit(
        self, order: Order, seqs: list[int], bells: bytes, attempts: list[int], limit: int, now: int
    ) -> int:
        epoch, stamp = self.attempts.epoch, self._epochs.stamp()
        position = order.record.committed
        commit = Commit(stamp, position, epoch.number, epoch.nonce, seqs, bells, attempts, limit)
        if order.stored:
            self._end.replica.rush(Committed(order.name, commit), now)
        else:
            self._end.replica.publish(Committed(order.name, commit))
        self._end.take(order, commit, now)
        self.delays.committed(stamp, now, both_at_once=order.stored)
        return stamp

    def _view(self, now: int) -> View:
        end, attempts = self._end, self.attempts
        link_now = end.clock.at_least(now)
        held = self.occupancy.forecast(link_now)
        attempts.may_be_empty(self.occupancy.freed_at)
        return View(
            link_now,
            list(attempts.spare),
            attempts.heard_until(link_now),
            held,
            *self.delays.estimate(end.peer.usual_rtt_ns, len(self._jobs), now),
            end.strain.ration.applies,
            self.has_cutoffs and not (end.turns.bursty or self._epochs.follower.bursty),
            attempts.unheralded(link_now),
            end.strain.least_handover.slowest_ns,
            end.hardware.station.usual_rtt_ns,
        )

    def _job(self, ticket: Ticket, deadline: int) -> Job:
        name, terms, flow = ticket.name, ticket.terms, flow_of(ticket.name)
        origin, requester = origin_of(name), app_of(flow)
        apps = requester, ticket.receiver or requester  # a quote names no receiver
        reach = self.delays.reach(*(apps[::-1] if origin == self._end.config.peer else apps))
        credit = min(terms.pairs, window(terms, self._end.config.calibration))
        return Job(name, flow, ticket.weight, terms, deadline, terms.pairs, credit, reach=reach)
