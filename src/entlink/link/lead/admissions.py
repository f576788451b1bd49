"""The lead's dealings with its policy: new orders' answers, and the jobs of admitted ones."""

import logging
from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar

from msgspec.structs import replace

from entlink.link.end import End
from entlink.link.history import deadlines, rules
from entlink.link.lead.backlogs import Backlogs
from entlink.link.lead.epochs import Epochs
from entlink.link.lead.offers import Search
from entlink.link.lead.pacing import Pacing
from entlink.link.lead.places import Places, behind_ns, newest_without_place
from entlink.link.lead.timing import FOR_DELAYS, Timings
from entlink.link.lead.track_record import TrackRecord
from entlink.link.order import LinkOrder
from entlink.link.turns import Judge
from entlink.model.limits import MAX_OPEN_PER_APPLICATION, MAX_OPEN_PER_LINK, WINDOW
from entlink.model.names import flow_of, origin_of
from entlink.model.orders import Cause, Quote, Reason
from entlink.model.physics import MAX_LOSS
from entlink.model.refusals import kept_waiting, refusal, too_busy
from entlink.model.slot import Slot, Warmth
from entlink.model.time import MS, NEVER, SECOND
from entlink.policy import limits, policies
from entlink.policy.interface import Job, Policy
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import Answer, Request, Serve, Warm
from entlink.wire.records import STAMP_BITS, Epoch, OrderOpened, Record, Ticket
from entlink.wire.station_messages import Herald

_SLOW_NS = 20 * MS
_ACK_WITHIN_NS = 250 * MS
"""And four round trips. An order that waits longer for its readers loses its place."""
_PREPARE_WITHIN_NS = 850 * MS
_UNUSED_NS = 5 * SECOND
_RETURN_WITHIN_NS = 2 * SECOND
_log = logging.getLogger("entlink.policy")
_Step = Callable[[LinkOrder, int], None]
_Result = TypeVar("_Result")


class Admissions:
    def __init__(self, end: End, epochs: Epochs, expire: _Step, advance: _Step) -> None:
        self.policy = policies.create(end.host.policy, end.config.calibration, end.host.reserve)
        self.timings = Timings(end)
        self.jobs: dict[str, Job] = {}
        self._end = end
        self._epochs = epochs
        self._backlogs = Backlogs(end.book)
        self._track_record = TrackRecord()
        self._calibration = end.config.calibration  # the policy's
        self._expire = expire
        self._advance = advance
        self._waiting: dict[Job, Request] = {}  # those whose answers are put off
        self._held_back: dict[LinkOrder, Job] = {}  # until the orders in front need no more grants
        self._places = Places()
        self._kept: set[LinkOrder] = set()  # those that have a place, and have yet to use it
        self._in_line: dict[str, tuple[Request, Epoch | None]] = {}  # for the node's turns
        self._pacing = Pacing(end.alarms, advance)

    def restart(self) -> None:
        """The session with the follower has changed, and each end asks again."""
        self.timings.restart()
        self._waiting.clear()
        self._in_line.clear()

    def follow_calibration(self) -> Policy:
        """Call as an epoch starts. A new calibration gets a new policy, with the same holds."""
        end, old = self._end, self.policy
        for name, job in self.jobs.items():
            if order := end.book.open.get(name):
                self._places.keep(order, job)
        if self._calibration != end.config.calibration:
            self._calibration = end.config.calibration
            self.policy = policies.create(end.host.policy, self._calibration, end.host.reserve)
            self.policy.succeed(old)
        return self.policy

    def take(self, request: Request, now: int) -> None:
        ticket = request.ticket
        if self._waiting and any(r.ticket.name == ticket.name for r in self._waiting.values()):
            return
        if ticket.name in self._in_line:
            return
        turns, flow = self._end.host.turns, flow_of(ticket.name)
        is_slow = ticket.terms.periods or turns.is_resting(flow, now)
        if self._epochs.active and (is_slow or turns.must_wait()):
            self._put_off(request, self._take_late, now)
        else:
            began = turns.cpu_ns()
            self._take(request, now)
            turns.charge(flow, began, now)

    def _put_off(self, request: Request, judge: Judge, now: int, wait_ns: int = 0) -> None:
        end, name = self._end, request.ticket.name
        self._in_line[name] = request, self._epochs.current
        end.host.turns.put_off(end.link, flow_of(name), request, judge, now, wait_ns)

    def _take_late(
        self, request: Request, is_too_late: bool, now: int, job: Job | None = None
    ) -> None:
        """A new session asks again. A new epoch may have taken the order for unanswered."""
        ticket = request.ticket
        if self._in_line.get(ticket.name, (None,))[0] is not request:
            return
        if self._in_line.pop(ticket.name)[1] is not self._epochs.current:
            self._answer(ticket, refusal(Reason.LINK_DOWN), now)
        elif is_too_late:
            self._answer(ticket, kept_waiting(ticket.terms), now)
        else:
            self._take(request, now, job)
        if ticket.name not in self.jobs and origin_of(ticket.name) == self._end.config.peer:
            self._end.peer.probe()  # The follower no longer repeats its request, if this is lost.

    def _take(self, request: Request, now: int, job: Job | None = None) -> None:
        ticket = request.ticket
        if quote := self._objection(request, now):
            self._answer(ticket, quote, now)
        else:
            job = job or self._job(ticket, request.deadline, now)
            job.stands_for = request.stands_for * self._end.host.load.stands_for(job.flow, now)
            if ticket.terms.periods and job.not_before == -NEVER:
                job.not_before, job.leaves_search = self._end.clock.at_most(now), True
            self._judge(request, job, now)

    def keep_places(self, now: int) -> None:
        """As an epoch starts, the queue is as it was, before anyone is granted or admitted.

        Orders keep those places while their grants are closed and their readers return.
        """
        end = self._end
        self._kept.clear()
        self._places.recall(end.book.open.values())
        if not (self._epochs.is_equipped() and end.clock.known):
            return
        for order, rank in self._places.in_turn(end.book.open.values()):
            record = order.record
            if record.ended or record.verdict or order.failing or order.standing:
                continue
            if rules.missing(record) <= 0 or deadlines.is_outdated(order, end.clock):
                continue
            if now < end.clock.local_after(order.due) and self.may_serve(order, now):
                self._plan_again(order, self.policy.restore, now, rank)
            if job := self.jobs.get(order.name):
                self._kept.add(order)
                if not (order.stored or job.is_suspended):
                    self.pace(order, job, False, now)
        if self._kept:
            end.alarms[self._give_up_places, None] = now + _RETURN_WITHIN_NS
        for order in self._kept:
            if order.stored and not (job := self.jobs[order.name]).is_suspended:
                job.returns_by = min(end.clock.at_least(now) + _RETURN_WITHIN_NS, job.deadline)

    def _give_up_places(self, _: None, now: int) -> None:
        kept, self._kept = self._kept, set()
        for order in sorted(kept, key=lambda order: order.record.opened):
            if not order.stored:
                self._advance(order, now)
            elif not ((job := self.jobs.get(order.name)) and job.is_suspended):
                self.remove(order, now)

    def may_serve(self, order: LinkOrder, now: int) -> bool:
        """On the link as it is now. If not, the order fails, or waits for the link to recover.

        A change of the link opens an epoch, which leaves no order with a job.
        """
        if job := self.jobs.get(order.name):
            return not job.is_suspended
        end, terms = self._end, limits.to_judge(order.record.ticket.terms)
        links = end.config.calibration, end.calibration
        reason = self.guarded(order, now, limits.obstacle, *links, end.host.reserve, terms)
        if reason in (None, Reason.LINK_NOISY) and now >= end.clock.local_after(order.due):
            reason = Reason.DEADLINE
        if reason and reason is not Reason.LINK_NOISY:
            self._fail(order, reason, now)
        elif self._must_follow_standing(order, now):
            self._pacing.defer(order, now)
            return False
        elif reason:
            self._plan_again(order, self.policy.suspend, now)
        return not (reason or order.failing)

    def _must_follow_standing(self, order: LinkOrder, now: int) -> bool:
        """A stored order that has lost its place is judged beside them, so they are planned first.

        Returns whether some are left for the next turn.
        """
        if order.standing or not (order.stored and self._places.has_lapsed(order)):
            return False
        unplanned = [
            other
            for other in self._end.book.open.values()
            if other.standing
            and not (other.name in self.jobs or other.failing or other.record.ended)
            and not (other.record.verdict or rules.has_had_every_period(other.record))
        ]
        for other in unplanned:
            self.job_of(other, now)
        return not all(other.name in self.jobs or other.failing for other in unplanned)

    def guarded(
        self, order: LinkOrder, now: int, step: Callable[..., _Result], *args: Any
    ) -> _Result | None:
        """A fault in planning one order fails that order, and must not end the node."""
        try:
            return step(*args)
        except Exception:
            _log.exception("order %s fails, as it could not be planned", order.name)
            self._fail(order, Reason.LINK_DOWN, now)
            return None

    def job_of(self, order: LinkOrder, now: int) -> Job | None:
        """After a restart, or while its applications were away, an order has to get a new one."""
        if not self.may_serve(order, now):
            return None
        needs_plan = order.standing and not (order.record.grant and order.name in self.jobs)
        if needs_plan and not self._pacing.may_plan(order, now):
            return None
        job = self.jobs.get(order.name) or self._plan_again(order, self.policy.restore, now)
        if order in self._kept and order.stored:  # Its old grant has been closed.
            self._kept.remove(order)
            job.remaining, job.returns_by = max(rules.missing(order.record), 0), -NEVER
        if order.stored and not order.standing and self.timings.has_outlived_spell(order, job, now):
            self.remove(order, now)  # It is between two grants.
            job = self._plan_again(
                order, self.policy.restore, now, 0 if job.has_lapsed else job.rank
            )
        return None if order.failing else job

    def streams(self, job: Job, now: int) -> None:
        self.policy.streams(job)
        if self._held_back:
            self._end.alarms[self._let_go, None] = now

    def _plan_again(
        self, order: LinkOrder, take_on: Callable[[Job, int], None], now: int, rank: int = 0
    ) -> Job:
        """Without the ends' stalls. Those may have been the very pauses that it has waited out."""
        record = order.record
        job = self.jobs[order.name] = self._job(record.ticket, order.due, now, with_stalls=False)
        if order.standing:
            job.starts, job.share = record.starts, record.chance
            if record.taking and not order.first_delays:  # The lead has restarted.
                order.first_delays = job.delays._replace(taking=record.taking)
            job.first_delays = order.first_delays
        else:
            job.remaining, job.made = max(rules.missing(record), 0), record.committed
        job.has_lapsed, job.allotted = self._places.has_lapsed(order), record.allotted
        job.rank = rank
        self.guarded(order, now, take_on, job, self._end.clock.at_least(now))
        self._watch_the_lines()
        return job

    def failed(self, order: LinkOrder, now: int) -> None:
        """It counts against the stated chances if its link has served throughout."""
        end, record, epoch = self._end, order.record, self._epochs.current
        reason = record.failure or (record.verdict and record.verdict.reason)
        is_plain = reason in (Reason.DEADLINE, Reason.HANDOVER_MISSED)
        is_calm = epoch and record.opened >> STAMP_BITS == epoch.number and not end.trouble(now)
        if not (is_plain and is_calm and record.chance):
            return
        if reason == Reason.DEADLINE:
            by_the_link = record.committed < record.ticket.terms.pairs
        else:
            by_the_link = self.timings.delays(record.ticket, now).herald.slow_ns > order.margin_ns
        self._track_record.failed(record, end.clock.at_least(now), by_the_link=by_the_link)

    def pace(self, order: LinkOrder, job: Job, attended: bool, now: int) -> None:
        record = order.record
        job.remaining, job.made = max(rules.missing(record), 0), record.committed
        if attended:
            self._kept.discard(order)
        attended |= order in self._kept
        keeps_up = attended and record.committed - rules.acknowledged(record) < WINDOW
        self.guarded(order, now, self.policy.pace, job, keeps_up, self._end.clock.at_least(now))
        self._watch_the_lines()

    def grant(self, order: LinkOrder, job: Job, now: int) -> tuple[int, Slot] | None:
        end = self._end
        end.alarms.pop((self.remove, order), None)
        planned = self.guarded(order, now, self.policy.grant, job, end.clock.at_least(now))
        if planned and planned[0]:
            if self._held_back:
                end.alarms[self._let_go, None] = now
            return planned
        self._await_grant(order, job)
        return None

    def bound(self, order: LinkOrder, job: Job, herald: Herald, now: int) -> None:
        bound = herald.halves, herald.spare, herald.bound_at
        self.guarded(order, now, self.policy.bound, job, *bound)
        if not job.remaining:
            self.remove(order, now)
        elif not order.standing and herald.stamp not in self._end.grants.queue:
            self._end.alarms[self.remove, order] = now + _ACK_WITHIN_NS + 4 * job.delays.peer_ns

    def bound_late(self, order: LinkOrder, herald: Herald, now: int) -> None:
        """This end has fenced the grant, or an acknowledgement has overtaken the herald."""
        job = self._job(order.record.ticket, order.due, now)
        self.policy.holds(job, herald.halves, herald.bound_at)

    def remove(self, order: LinkOrder, now: int) -> None:
        """But its place is kept from a change of the hardware until the new epoch has served it."""
        is_kept = order in self._kept or not self._epochs.is_equipped()
        if is_kept and not (order.failing or order.record.ended):
            return
        if job := self.jobs.pop(order.name, None):
            self._places.lose(order, job)
            self.guarded(order, now, self.policy.remove, job, self._end.clock.at_least(now))
            self._watch_the_lines()
            if self._waiting:
                self._end.alarms[self._judge_again, True] = now
            if self._held_back:
                self._end.alarms[self._let_go, None] = now

    def make_room_for_tests(self, fidelity_loss: float, now: int) -> None:
        """A memory that is full makes few test pairs, so a recovery would go unseen for long.

        Pairs of which the link vouches for nothing are not worth keeping at all.
        """
        warmth, unused_ns = self.policy.warmth, _UNUSED_NS if fidelity_loss < MAX_LOSS else 0
        self.policy.stop_warming(unused_ns, self._end.clock.at_least(now))
        self._follow_warmth(warmth)

    def _watch_the_lines(self) -> None:
        end = self._end
        if (at := self.policy.review_at) < NEVER:
            end.alarms[self._review, None] = end.clock.local_after(at)
        else:
            end.alarms.pop((self._review, None), None)

    def _review(self, _: None, now: int) -> None:
        """Between epochs there is nothing to do, as the next one plans every order anew."""
        end = self._end
        if self._epochs.is_equipped():
            behind = self.policy.review(end.clock.at_least(now))
            for name in [name for name, job in self.jobs.items() if job in behind]:
                if order := end.book.open.get(name):
                    self._advance(order, now)
            self._watch_the_lines()

    def _await_grant(self, order: LinkOrder, job: Job) -> None:
        end = self._end
        if job.grant_at == NEVER:
            self._held_back[order] = job
        elif job.grant_at:
            end.alarms[self._ask_again, order] = end.clock.local_after(job.grant_at)

    def _let_go(self, _: None, now: int) -> None:
        held_back, self._held_back = self._held_back, {}
        for order in sorted(held_back, key=lambda order: held_back[order].rank):
            self._ask_again(order, now)

    def _ask_again(self, order: LinkOrder, now: int) -> None:
        if order.name in self.jobs:
            self._advance(order, now)

    def _fail(self, order: LinkOrder, reason: Reason, now: int) -> None:
        if not order.failing:
            order.failing, self._end.alarms[self._expire, order] = reason, now

    def _objection(self, request: Request, now: int) -> Quote | None:
        """The refusals that need no look at the schedule."""
        end, ticket = self._end, request.ticket
        flow, book = flow_of(ticket.name), end.book
        put_off = self._pacing.put_off
        is_unready = request.clock != end.clock.name or (
            put_off and any(order.name not in self.jobs for order in put_off)
        )
        reason = end.trouble(now) or (Reason.LINK_DOWN if is_unready else None)
        if reason is None and request.holder is not None:
            if origin_of(ticket.name) == end.config.peer:
                reason = end.applications.objection(ticket)
            if book.has(ticket.name):
                reason = Reason.ID_IN_USE
            elif (
                len(book.open) >= MAX_OPEN_PER_LINK
                or book.open_by_flow[flow] >= MAX_OPEN_PER_APPLICATION
            ):
                reason = Reason.TOO_MANY_ORDERS
            elif reason is None and (quote := self._backlogs.objection(ticket, now)):
                return quote
        if reason:
            return refusal(reason)
        if quote := self._track_record.objection(ticket, end.clock.at_least(now)):
            return quote
        elsewhere_ns = self.timings.follower_gap_ns(now)
        wait_ns = end.host.load.wait_ns(flow, ticket.weight, elsewhere_ns, now)
        return too_busy(wait_ns) if wait_ns else None

    def _judge(self, request: Request, job: Job, now: int) -> None:
        end, ticket = self._end, request.ticket
        link_now = end.clock.at_least(now)
        warmth = self.policy.warmth
        try:
            judge = self.policy.quote if request.holder is None else self.policy.admit
            quote = judge(job, link_now)
        except Exception:
            _log.exception("order %s is refused, as it could not be planned", ticket.name)
            self.policy.remove(job, link_now)
            quote = refusal(Reason.LINK_DOWN)
        self._follow_warmth(warmth)
        if quote is None:
            self._waiting[job] = request
            self._watch_the_waiting()
        elif quote.reason:
            self._pass_on(request, job, quote, now)
        else:
            is_order = request.holder is not None
            chance = self._track_record.stated(ticket, quote.chance, link_now, is_admitted=is_order)
            if request.holder is None:
                self._answer(ticket, Quote(chance), now)
            else:
                self._admit(request, request.holder, job, chance, link_now, now)

    def _follow_warmth(self, before: Warmth) -> None:
        if (warmth := self.policy.warmth) != before:
            self._end.grants.warm(warmth)
            self._end.peer.send(Warm(warmth), Pace.TWICE)

    def _judge_again(self, has_room: bool, now: int) -> None:
        """Those whose time is up, or all if a job has ended. An epoch's end leaves none waiting."""
        end = self._end
        link_now, trouble = end.clock.at_least(now), end.trouble(now)
        for job in dict.fromkeys([*self.policy.waiting, *self._waiting]):
            if job not in self._waiting:
                self.policy.remove(job, link_now)
            elif trouble or job not in self.policy.waiting:
                self.policy.remove(job, link_now)
                self._answer(
                    self._waiting.pop(job).ticket, refusal(trouble or Reason.LINK_DOWN), now
                )
            elif has_room or job.judge_at <= link_now:
                self._judge(self._waiting.pop(job), job, now)
            if job not in self._waiting and origin_of(job.flow) == end.config.peer:
                end.peer.probe()  # The follower no longer repeats its request, if this is lost.
        self._watch_the_waiting()

    def _watch_the_waiting(self) -> None:
        end = self._end
        if self._waiting:
            soonest = min([waiting.judge_at for waiting in self._waiting])
            end.alarms[self._judge_again, False] = end.clock.local_after(soonest)
        else:
            end.alarms.pop((self._judge_again, False), None)

    def _admit(
        self, request: Request, holder: str, job: Job, chance: float, link_now: int, now: int
    ) -> None:
        """The order's record is its answer. It leaves at once, so that both disks work together."""
        end, ticket = self._end, request.ticket
        self.jobs[ticket.name] = job
        is_stored = ticket.terms.mode == "keep"
        if is_stored and (planned := self.policy.grant(job, link_now))[0]:
            grant, slot = self._epochs.grant(0, planned[0]), planned[1]
            stamp = grant.stamp
        else:
            grant, slot, stamp = None, None, self._epochs.stamp()
        record = Record(ticket, chance, stamp, stamp, request.deadline, holder, grant=grant)
        record.run = self._epochs.findings.health.run
        record.clock, record.allotted = request.clock, job.allotted
        record.behind_ns = behind_ns(job)
        record.overlooked = newest_without_place(end.book.open.values(), self.jobs)
        record.submitted, record.lifeline = request.submitted, request.lifeline
        if job.starts is not None:
            record.span, record.taking = record.deadline - job.starts, job.delays.taking
        known = OrderOpened(record)
        order = end.replica.publish(known, Pace.TWICE, Serve(known, slot) if slot else None)
        assert order is not None
        self._places.admitted(order)
        order.first_delays = job.delays
        if not order.stored:
            self._backlogs.admitted(order)
        elif not grant:
            self._await_grant(order, job)
        order.attended_there = True  # A follower says so if it finds no reader.
        end.alarms[self._expire, order] = end.clock.local_after(request.deadline)
        self._watch_the_lines()
        end.opened(order, slot, now)

    def _pass_on(self, request: Request, job: Job, quote: Quote, now: int) -> None:
        """The policy's answer. Whatever is blamed, a slow application may have had a part in it."""
        ticket = request.ticket
        if quote.cause and (quote.cause in FOR_DELAYS or job.delays.overstay.slow_ns > _SLOW_NS):
            self.timings.retime(ticket, now)
        if job.steps:
            self._put_off(request, partial(self._prepare, job), now)
        elif job.search:
            search = Search(quote, job.search, job.terms, now)
            self._put_off(request, partial(self._search, search), now, search.until - now)
        else:
            self._answer(ticket, limits.bounded(quote), now)

    def _prepare(self, job: Job, request: Request, is_too_late: bool, now: int) -> None:
        """One of the steps that a judgement needs, or else the judgement."""
        line, steps = self._in_line.get(request.ticket.name), job.steps or iter(())
        is_too_late |= self._end.clock.at_least(now) - job.not_before > _PREPARE_WITHIN_NS
        try:
            is_wanted = line and line[0] is request and line[1] is self._epochs.current
            if is_wanted and not is_too_late and next(steps, None):
                self._put_off(request, partial(self._prepare, job), now)
                return
        except Exception:  # The judgement meets it again, and says so.
            job.trial, job.leaves_search = None, False
        job.steps = None
        self._take_late(request, is_too_late, now, job)

    def _search(self, search: Search, request: Request, is_too_late: bool, now: int) -> None:
        """When the time is up, the refusal goes with the offers that it has."""
        ticket = request.ticket
        if self._in_line.get(ticket.name, (None,))[0] is not request:
            return
        if not is_too_late and now < search.until and search.step():
            self._put_off(request, partial(self._search, search), now, search.until - now)
            return
        del self._in_line[ticket.name]
        self._answer(ticket, limits.bounded(search.quote), now)
        if origin_of(ticket.name) == self._end.config.peer:
            self._end.peer.probe()

    def _answer(self, ticket: Ticket, quote: Quote, now: int) -> None:
        end = self._end
        if self.timings.is_due_to_stalls(quote.cause):
            quote = replace(quote, cause=Cause.CPU)
        if origin_of(ticket.name) == end.config.peer:
            end.peer.send(Answer(ticket.name, quote), Pace.TWICE)
        end.applications.answered(ticket.name, quote, now)

    def _job(self, ticket: Ticket, deadline: int, now: int, *, with_stalls: bool = True) -> Job:
        delays = self.timings.delays(ticket, now, with_stalls=with_stalls)
        terms = limits.to_judge(ticket.terms)
        is_late = deadline - self._end.clock.at_least(now) < 0.7 * terms.deadline_ns - 3 * MS
        flow = flow_of(ticket.name)
        return Job(flow, ticket.weight, terms, deadline, terms.pairs, delays, is_late)
