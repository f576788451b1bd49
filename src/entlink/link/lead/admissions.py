"""The lead's answers to new orders and quotes."""

from collections.abc import Callable
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from entlink.link import troubles
from entlink.link.end import End
from entlink.link.lead.backlogs import Backlogs
from entlink.link.lead.epochs import Epochs
from entlink.link.lead.guard import DEFECT, UNPLANNABLE
from entlink.link.lead.offers import Search
from entlink.link.lead.reservations import Reservations
from entlink.link.lead.timing import FOR_DELAYS
from entlink.link.line import LONGEST_WAIT_NS, last_call
from entlink.link.order import LinkOrder
from entlink.model.brevity import is_brief
from entlink.model.delays import STALL_NS
from entlink.model.limits import MAX_OPEN_PER_APPLICATION, MAX_OPEN_PER_LINK
from entlink.model.names import flow_of, origin_of
from entlink.model.orders import Cause, CounterOffer, Quote, Reason
from entlink.model.physics import MAX_LOSS
from entlink.model.refusals import refusal
from entlink.model.slot import Warmth
from entlink.model.time import MS, SECOND
from entlink.policy import limits, starts
from entlink.policy.job import Job
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import Answer, Request, Serve, Warm
from entlink.wire.records import REQUESTER, STAMP_BITS, Epoch, OrderOpened, Record, Seat, Ticket
from entlink.wire.station_messages import Herald
from entlink.wire.usage import HOUR_MS

_SLOW_NS = 20 * MS
_PREPARE_WITHIN_NS = 850 * MS
_LOOK_AGAIN_NS = 2 * MS
_UNUSED_NS = 5 * SECOND
_Step = Callable[[LinkOrder, int], None]
_Result = TypeVar("_Result")


class Admissions:
    def __init__(self, end: End, epochs: Epochs, expire: _Step, advance: _Step) -> None:
        self.reservations = Reservations(end, epochs, expire, advance, self._on_room)
        self.policy, self.timings = self.reservations.policy, self.reservations.timings
        self._end = end
        self._epochs = epochs
        self._guard = self.reservations.guard
        self._backlogs = Backlogs(end.book)
        self._expire, self._advance = expire, advance
        self._track_record = self.reservations.track_record
        self._waiting: dict[Job, Request] = {}  # those whose answers are put off
        self._in_line: dict[str, Request] = {}
        self._unjudged: dict[str, tuple[Request, int, int]] = {}  # each with its wait's two ends

    def restart(self) -> None:
        """The session with the follower has changed, and each end asks again."""
        self.timings.restart()
        self._waiting.clear()
        self._in_line.clear()
        self._unjudged.clear()

    def take(self, request: Request, now: int) -> None:
        ticket = request.ticket
        if self._waiting and any(r.ticket.name == ticket.name for r in self._waiting.values()):
            return
        if ticket.name in self._in_line or ticket.name in self._unjudged:
            return
        line, flow = self._end.host.line, flow_of(ticket.name)
        must_wait = line.must_wait(flow, ticket, now)
        self._end.ration.order_came()
        if self._epochs.active and (
            self._end.calendar.ask_after_jump(now) or must_wait or ticket.terms.periods
        ):
            self._put_off(request, None, now, self._last_call(request, now))
        else:
            began_ns = line.cpu_ns()
            self._take(request, now)
            line.charge(flow, began_ns, now)

    def _last_call(self, request: Request, now: int) -> int:
        """The request's time in the follower's line and on the way counts as waiting too."""
        clock, terms = self._end.clock, request.ticket.terms
        if request.clock != clock.name:
            return last_call(request, now)
        return last_call(request, min(clock.local_after(request.deadline) - terms.deadline_ns, now))

    def _put_off(
        self, request: Request, work: Job | Search | None, now: int, until: int = 0
    ) -> None:
        """Join the node's line, to be judged or to take the next step of the `work`."""
        end, turn = self._end, partial(self._take_turn, work, self._epochs.current)
        self._in_line[request.ticket.name] = request
        until = until or last_call(request, now)
        join = partial(end.host.line.join, end.link, request, turn, until, is_new=work is None)
        end.calendar.once_answered(join, now)

    def _take_turn(
        self,
        work: Job | Search | None,
        epoch: Epoch | None,
        request: Request,
        is_late: bool,
        now: int,
    ) -> None:
        """A new session asks again. In a new epoch, the work so far is void."""
        end, ticket = self._end, request.ticket
        if self._in_line.get(ticket.name) is not request:
            return
        del self._in_line[ticket.name]
        if isinstance(work, Search):  # When its time is up, the refusal has the offers so far.
            if not is_late and now < work.until and self._guarded(ticket, now, work.step) is True:
                self._put_off(request, work, now, work.until)
                return
            self._answer(ticket, limits.bounded(work.quote), now)
        elif epoch is not self._epochs.current:
            self._answer(ticket, self._trouble(ticket, now) or refusal(Reason.CATCHING_UP), now)
        elif is_late or (work and end.clock.at_least(now) - work.not_before > _PREPARE_WITHIN_NS):
            self._answer(ticket, end.host.line.refusal(ticket, now), now)
        elif not (work and (step := self._guarded(ticket, now, next, work.steps, None))):
            self._take(request, now, work)
        elif step is UNPLANNABLE:
            self._answer(ticket, UNPLANNABLE, now)
        else:
            self._put_off(request, work, now)
            return
        self._back_up_answer(ticket.name)

    def _back_up_answer(self, name: str) -> None:
        """The follower no longer repeats a request that has waited, if its answer is lost."""
        if name not in self.reservations.jobs and origin_of(name) == self._end.config.peer:
            self._end.peer.probe()

    def _take_again(self, name: str, now: int) -> None:
        if name in self._unjudged:
            request, since, until = self._unjudged.pop(name)
            if request.holder is None:  # The order that a quote is about has yet to be placed.
                request = replace(request, deadline=request.deadline + now - since)
            if now < until and not self._is_unsure(request, None, now):
                self._put_off(request, None, now, until)  # Many may be freed at once.
            else:
                self._take(request, now, None, until)
                self._back_up_answer(name)

    def _is_unsure(self, request: Request, job: Job | None, now: int) -> bool:
        """An order waits out a flicker, and while the link learns its fidelity or its delays."""
        epochs = self._epochs
        in_doubt = not job and epochs.active and self.timings.are_in_doubt(request, now)
        return in_doubt or epochs.is_changing_loss() or epochs.findings.flickers

    def _take(self, request: Request, now: int, job: Job | None = None, until: int = 0) -> None:
        ticket, is_unsure = request.ticket, self._is_unsure(request, job, now)
        if is_unsure and not until:
            until = self._last_call(request, now)
            if request.holder is None:  # A quote can wait as long as any order.
                until += LONGEST_WAIT_NS - last_call(request, 0)
        if is_unsure and now < until:
            self._unjudged[ticket.name] = request, now, until
            self._end.alarms[self._take_again, ticket.name] = min(now + _LOOK_AGAIN_NS, until)
        elif quote := self._objection(request, now):
            self._answer(ticket, quote, now)
        elif is_unsure:
            self._answer(ticket, replace(refusal(Reason.OVERLOADED), cause=Cause.DELAY), now)
        elif self.reservations.need_review and self._guarded(ticket, now, self.reservations.review):
            self._put_off(request, None, now, self._last_call(request, now))
        else:
            job = job or self._job(ticket, request.deadline, now, request.stands_for)
            job.limits = request.limits
            if ticket.window and (
                quote := self._guarded(ticket, now, self.reservations.windows.use, ticket, job, now)
            ):
                self._answer(ticket, limits.bounded(quote), now)
            else:
                self._judge(request, job, now)

    def failed(self, order: LinkOrder, now: int) -> None:
        """A failure counts against the stated chances if the link has served throughout."""
        end, record, epoch = self._end, order.record, self._epochs.current
        reason = record.failure or (record.verdict and record.verdict.reason)
        if reason == Reason.CANCELLED and record.ticket.terms.round == 0:
            self.timings.retime(record.ticket, now)  # A link sees no more of a group's refusal.
        is_plain = reason in (Reason.DEADLINE, Reason.HANDOVER_MISSED)
        is_of_this_epoch = epoch and record.opened >> STAMP_BITS == epoch.number
        is_troubled = self._epochs.findings.flickers or troubles.of_link(end, now)
        if not (is_plain and is_of_this_epoch and record.chance) or is_troubled:
            return
        if reason == Reason.DEADLINE:
            by_the_link = record.committed < record.ticket.terms.pairs
        else:
            by_the_link = self.timings.delays(record.ticket, now).herald.slow_ns > order.margin_ns
        if self._track_record.failed(record, end.clock.at_least(now), by_the_link=by_the_link):
            # A busy link takes the risk of a narrow margin, which no slower pace would change.
            has_stalled = reason == Reason.HANDOVER_MISSED and order.margin_ns > 2 * STALL_NS
            end.host.load.order_failed(has_stalled=has_stalled)

    def bound_late(self, order: LinkOrder, herald: Herald, now: int) -> None:
        """This end has fenced the grant, or an acknowledgement has overtaken the herald."""
        job = self._job(order.record.ticket, order.due, now)
        self._guard.run(order.name, now, self.policy.holds, job, herald.halves, herald.bound_at)

    def make_room_for_tests(self, fidelity_loss: float, now: int) -> None:
        """A memory that is full makes few test pairs, so a recovery would go unseen for long.

        Pairs of which the link vouches for nothing are not worth keeping at all.
        """
        warmth, unused_ns = self.policy.warmth, _UNUSED_NS if fidelity_loss < MAX_LOSS else 0
        self.policy.stop_warming(unused_ns, self._end.clock.at_least(now))
        self._follow_warmth(warmth)

    def _trouble(self, ticket: Ticket, now: int) -> Quote | None:
        """A flicker or a new fidelity is no trouble of the link, but no order is judged then."""
        if quote := troubles.objection(self._end, ticket.terms, now):
            return quote
        if self._epochs.findings.flickers:
            return refusal(Reason.LINK_DARK)
        return refusal(Reason.CATCHING_UP) if self._epochs.is_changing_loss() else None

    def _objection(self, request: Request, now: int) -> Quote | None:
        """The refusals that need no look at the schedule."""
        end, ticket = self._end, request.ticket
        flow, book = flow_of(ticket.name), end.book
        is_unready = request.clock != end.clock.name or not self.reservations.are_restored(now)
        if quote := self._trouble(ticket, now):
            return quote
        reason = Reason.CATCHING_UP if is_unready else None
        if reason is None and request.holder is not None:
            if origin_of(ticket.name) == end.config.peer:
                reason = end.applications.objection(ticket, now)
            if book.has(ticket.name) or end.tickets.is_barred(ticket.name):
                reason = Reason.ID_IN_USE
            elif (
                len(book.open) >= MAX_OPEN_PER_LINK
                or book.open_by_flow.get(flow, 0) >= MAX_OPEN_PER_APPLICATION
            ):
                reason = Reason.TOO_MANY_ORDERS
            elif reason is None and (quote := self._backlogs.objection(ticket, now)):
                return quote
        if reason:
            return refusal(reason)
        quote = self._track_record.objection(ticket, end.clock.at_least(now))
        return quote and self._with_less_confidence(request, quote, now)

    def _with_less_confidence(self, request: Request, quote: Quote, now: int) -> Quote:
        """A debt's refusal offers the order at a confidence that the debt allows, if it fits."""
        link_now = self._end.clock.at_least(now)
        ticket = self._track_record.eased(request.ticket, quote.chance, link_now)
        job = self._job(ticket, request.deadline, now, request.stands_for)
        job.limits = request.limits
        answer = self._guarded(ticket, now, self.policy.quote, job, link_now)
        same = CounterOffer(ticket.terms, min(answer.chance, quote.chance))
        offers = answer.counter_offers if answer.reason else (same,)
        return limits.bounded(replace(quote, counter_offers=offers))

    def _judge(self, request: Request, job: Job, now: int) -> None:
        end, ticket = self._end, request.ticket
        link_now = end.clock.at_least(now)
        warmth = self.policy.queue.warmth
        judge = self.policy.quote if request.holder is None else self.policy.admit
        quote = self._guarded(ticket, now, judge, job, link_now)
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
                if job.delays.stalls.part and not job.terms.periods:
                    end.host.load.hand_overs.admitted(chance)
                self._admit(request, request.holder, job, chance, link_now, now)

    def _follow_warmth(self, before: Warmth) -> None:
        if (warmth := self.policy.queue.warmth) != before:
            self._end.grants.warm(warmth)
            self._end.peer.send(Warm(warmth), Pace.TWICE)

    def _on_room(self, now: int) -> None:
        if self._waiting:
            self._end.alarms[self._judge_again, True] = now

    def _judge_again(self, has_room: bool, now: int) -> None:
        """Judge the waiting orders whose time is up, or all if a job or the epoch has ended."""
        end = self._end
        link_now = end.clock.at_least(now)
        for job in dict.fromkeys([*self.policy.lobby.waits, *self._waiting]):
            wait = self.policy.lobby.waits.get(job)
            if job not in self._waiting:
                self._guard.run(job.flow, now, self.policy.remove, job, link_now)
            elif not wait or self._bars(self._waiting[job].ticket, now):
                self._guard.run(job.flow, now, self.policy.remove, job, link_now)
                self._take(self._waiting.pop(job), now)
            elif has_room or wait.judge_at <= link_now:
                self._judge(self._waiting.pop(job), job, now)
            if job not in self._waiting and origin_of(job.flow) == end.config.peer:
                end.peer.probe()  # The follower no longer repeats its request, if this is lost.
        self._watch_the_waiting()

    def _bars(self, ticket: Ticket, now: int) -> Quote | None:
        """What may have come up while the order waited."""
        link_now = self._end.clock.at_least(now)
        return self._trouble(ticket, now) or self._track_record.objection(ticket, link_now)

    def _watch_the_waiting(self) -> None:
        end = self._end
        if waits := self.policy.lobby.waits:
            soonest = min([wait.judge_at for wait in waits.values()])
            end.alarms[self._judge_again, False] = end.clock.local_after(soonest)
        else:
            end.alarms.pop((self._judge_again, False), None)

    def _admit(
        self, request: Request, holder: str, job: Job, chance: float, link_now: int, now: int
    ) -> None:
        """The order's record is its answer. On a ticket, the lead arms it at once."""
        end, ticket = self._end, request.ticket
        self.reservations.lapse_vacated()
        planned = None
        if ticket.terms.mode == "keep":
            first = self._guard.run(ticket.name, now, self.policy.grant, job, link_now)
            if first is DEFECT:
                self.reservations.rebuild(now)
                self._answer(ticket, UNPLANNABLE, now)
                return
            planned = first
        used = end.tickets.use(request, planned[0] if planned else 0, now)
        if planned and planned[0]:
            grant, slot = self._epochs.grant(0, planned[0], used and used[1:]), planned[1]
            stamp = grant.stamp
        else:
            grant, slot, stamp = None, None, self._epochs.stamp()
        seat = Seat(0, holder, request.lifeline)
        record = Record(ticket, chance, stamp, stamp, request.deadline, seat, grant=grant)
        record.run, record.book = end.hardware.station.run_name, used[0] if used else 0
        record.clock, record.reservation = request.clock, job.reservation
        record.admitted_ms = end.calendar.time_ms(link_now, now)
        record.submitted, record.hour = request.submitted, record.admitted_ms // HOUR_MS
        if job.starts is not None:
            record.span = record.deadline - job.starts
        known = OrderOpened(record)
        pace = Pace.TWICE if used else end.replica.with_sync(request.deadline - link_now)
        order = end.replica.admit(known, pace, Serve(known, slot) if slot else None)
        self.reservations.admitted(order, job, link_now, now)
        if not order.stored:
            self._backlogs.admitted(order)
        order.far.expect_reader()
        end.alarms[self._expire, order] = end.clock.local_after(request.deadline)
        end.opened(order, slot, now)
        if used:
            end.want_arm(stamp, now)
            if order.side == REQUESTER:
                end.watch.expect_answer(order.name, now)
        elif not order.stored:
            order.is_brief = is_brief(ticket.terms, end.calibration, job.delays)
            if order.is_brief:
                end.watch.expect_fact(order, now)
                self._advance(order, now)
            else:
                end.replica.hasten(pace)

    def _pass_on(self, request: Request, job: Job, quote: Quote, now: int) -> None:
        """Give the policy's answer. A slow application may have had a part in any refusal."""
        ticket = request.ticket
        if quote.cause and (quote.cause in FOR_DELAYS or _has_slow_reader(job)):
            self.timings.retime(ticket, now)
            if request.holder is not None and job.delays.sync.usual_ns:
                self._end.tickets.use(request, 0, now)  # A book may let the client's next one in.
        if job.steps:
            self._put_off(request, job, now)
        elif job.search:
            search = Search(quote, job.search, job.terms, now)
            self._put_off(request, search, now, search.until)
        else:
            self._answer(ticket, limits.bounded(quote), now)

    def _guarded(
        self, ticket: Ticket, now: int, step: Callable[..., _Result], *args: object
    ) -> _Result | Quote:
        """A defect in planning one order refuses that order, and the policy is rebuilt."""
        if (result := self._guard.run(ticket.name, now, step, *args)) is DEFECT:
            self.reservations.rebuild(now)
            return UNPLANNABLE
        return result

    def _answer(self, ticket: Ticket, quote: Quote, now: int) -> None:
        end = self._end
        if self.timings.is_due_to_cpu(quote.cause, now):
            quote = replace(quote, cause=Cause.CPU)
        if origin_of(ticket.name) == end.config.peer:
            end.peer.send(Answer(ticket.name, quote), Pace.TWICE)
        end.applications.answered(ticket.name, quote, now)

    def _job(self, ticket: Ticket, deadline: int, now: int, stands_for: int = 1) -> Job:
        clock, has_ticket = self._end.clock, self._end.tickets.covers(ticket)
        delays = self.timings.delays(ticket, now, has_ticket=has_ticket)
        terms = limits.to_judge(ticket.terms)
        placed = deadline + terms.verdict_margin_ns - terms.deadline_ns
        flow, late_ns = flow_of(ticket.name), clock.at_least(now) - placed
        job = Job(flow, ticket.weight, terms, deadline, terms.pairs, delays, late_ns, stands_for)
        job.app_id = ticket.app_id
        if terms.periods:
            job.not_before = clock.at_most(now)
        if has_ticket and self.policy.queue.entries:
            job.spared_ns = sum(self.timings.sync)
        if terms.start_ms is None:
            return job
        return job.timed(ticket.name, placed + starts.start_ns(self.policy.link, terms))


def _has_slow_reader(job: Job) -> bool:
    delays = job.delays
    return delays.overstay.slow_ns > _SLOW_NS or 2 * delays.closing.slow_ns > job.terms.deadline_ns
