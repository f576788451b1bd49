"""One link, with its hardware, messages and applications reduced to delays.

It drives a real policy through the interface that the node uses, about a hundred times faster
than a virtual cluster, and counts the messages that the policy's decisions would cost.
"""

import heapq
import math
import time
from collections import Counter, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from itertools import count
from random import Random
from typing import NamedTuple

from entlink.model.orders import Quote, Terms
from entlink.model.physics import Calibration, idle_cutoff_ns
from entlink.model.time import MS, NEVER, SECOND, US
from entlink.node.turns import PUT_OFF_NS, patience_ns
from entlink.planner.interface import GLANCE_NS, Decision, Job, Policy, Unheralded, View


@dataclass(frozen=True)
class Delays:
    """About what real processes show on one machine."""

    message_ns: int = 300 * US
    plan_ns: int = 400 * US
    ready_ns: int = MS
    handover_ns: int = 1300 * US
    slow_handover_ns: int = 3 * MS
    handover_spread: float = 0.33
    """Of its logarithm."""
    release_ns: int = 400 * US
    """From an application's release until its qubit attempts again."""
    unseen_ns: int = 0
    """The mean of a further, exponential delay in the applications, which the lead cannot time."""


NO_DELAYS = Delays(0, 0, 0, 0, 0, 0.0, 0)
DELAYS = {
    "none": NO_DELAYS,
    "default": Delays(),
    "brisk": Delays(300 * US, 400 * US, 1400 * US, 2 * MS, 4 * MS, 0.25, 500 * US),
    "slow": Delays(450 * US, 600 * US, 2 * MS, 2500 * US, 5 * MS, 0.25, MS),
}


@dataclass
class Request:
    """An order, and what became of it."""

    at: int
    flow: str
    terms: Terms
    weight: float = 1.0
    stands_for: float = 1.0
    quote: Quote | None = None
    fulfilled: bool = False
    ended: bool = False
    ended_at: int = 0
    pairs: int = 0
    last_progress: int = 0
    longest_standstill: int = 0

    @property
    def admitted(self) -> bool:
        return self.quote is not None and self.quote.reason is None


@dataclass
class Costs:
    counts: Counter[str] = field(default_factory=Counter)
    admit_ns: list[int] = field(default_factory=list)
    decide_ns: int = 0


class Plan(NamedTuple):
    keep_until: int
    streams: dict[Job, tuple[int, int, int, int]]
    """Until, first until, weight and batch."""
    cutoff_ns: int = 0
    gather: bool = False

    def leaves_unheralded(self, stored: int) -> bool:
        timing = self.gather if stored < self.keep_until else not self.streams
        return timing and self.cutoff_ns > 0


class LinkModel:
    def __init__(
        self, link: Calibration, policy: Policy, seed: int, delays: Delays, *, cutoffs: bool = True
    ) -> None:
        self.costs = Costs()
        self._cutoffs = cutoffs
        self._link, self._policy, self._delays = link, policy, delays
        self._photons, self._luck = Random(f"photons {seed}"), Random(f"luck {seed}")
        self._now = 0
        self._events: list[tuple[int, int, Callable[..., None], tuple[object, ...]]] = []
        self._sequence = count()
        # The hardware.
        self._hazard = self._photons.expovariate(1)  # what is left until the next success
        self._occupied = self._stored = self._report_at = self._within_ns = 0
        self._unreported: list[int] = []
        self._unheralded: deque[int] = deque()
        self._running = Plan(0, {})
        self._made: Counter[Job] = Counter()
        self._batches: Counter[Job] = Counter()
        self._opened: dict[Job, int] = {}  # when each one's open batch got its first pair
        # The lead.
        self._requests: dict[Job, Request] = {}
        self._put_off: dict[Job, tuple[Request, int]] = {}
        self._halves: list[int] = []
        self._held: list[tuple[int, int]] = []
        self._heard = self._heard_until = self._unheralded_since = 0
        self._wake_at = NEVER
        self._plan = Plan(0, {})
        self._reporting = (0, 0)

    def run(self, requests: Iterable[Request], until: int) -> None:
        for request in requests:
            self._at(request.at + self._delays.message_ns, self._arrive, request)
        self._at(until, self._events.clear)
        while self._events:
            rate = self._rate()
            expiry = self._next_expiry() if self._unheralded else NEVER
            next_event = min(self._events[0][0], expiry)
            if rate and (success := self._now + math.ceil(self._hazard / rate)) < next_event:
                self._now, self._hazard = success, self._photons.expovariate(1)
                self._succeed()
            else:
                self._hazard = max(self._hazard - rate * (next_event - self._now), 1e-12)
                self._now = next_event
                if expiry == next_event:
                    self._unheralded.popleft()
                else:
                    _, _, action, arguments = heapq.heappop(self._events)
                    action(*arguments)
        for request in self._requests.values():
            self._progress(request, 0)

    def _at(self, when: int, action: Callable[..., None], *arguments: object) -> None:
        heapq.heappush(
            self._events, (max(when, self._now), next(self._sequence), action, arguments)
        )

    # The hardware

    def _rate(self) -> float:
        plan = self._running
        wanted = self._stored < plan.keep_until or plan.leaves_unheralded(self._stored)
        wanted = wanted or any(self._made[job] < s[0] for job, s in plan.streams.items())
        free = min(self._link.emitters, self._link.qubits - self._occupied - len(self._unheralded))
        return wanted * free * self._link.emitter_rate / SECOND

    def _next_expiry(self) -> int:
        plan = self._running
        cutoff_ns = plan.cutoff_ns
        if self._stored >= plan.keep_until:
            cutoff_ns = idle_cutoff_ns(cutoff_ns, gather=plan.gather)
        return max(self._unheralded[0] + cutoff_ns, self._now)

    def _succeed(self) -> None:
        plan, streams = self._running, self._running.streams
        jobs = [job for job, s in streams.items() if self._made[job] < min(s[0], s[1])]
        if not jobs and (self._stored < plan.keep_until or not streams):
            self._unheralded.append(self._now)
            self._claim()
            return
        jobs = jobs or [job for job, s in streams.items() if self._made[job] < s[0]]
        (job,) = self._luck.choices(jobs, [streams[job][2] for job in jobs])
        until, first_until, _, batch_ns = streams[job]
        self._made[job] += 1
        self._batches[job] += 1
        if self._made[job] in (until, first_until) or self._batches[job] == 2048:
            self._close_batch(job)
        elif self._batches[job] == 1:
            self._opened[job] = self._now
            self._at(self._now + batch_ns, self._batch_is_old, job, self._made[job])

    def _batch_is_old(self, job: Job, first: int) -> None:
        if self._made[job] - self._batches[job] + 1 == first:
            self._close_batch(job)

    def _close_batch(self, job: Job) -> None:
        self._at(
            self._now + self._delays.message_ns, self._measured, job, self._batches.pop(job, 0)
        )

    def _report(self) -> None:
        if not self._unreported:
            return
        due = self._unreported[0] + self._within_ns
        if self._stored >= self._report_at or due <= self._now:
            self._at(
                self._now + self._delays.message_ns, self._heralds, self._unreported, self._now
            )
            self._unreported = []
        else:
            self._at(due, self._report)

    def _claim(self) -> None:
        """Herald the youngest halves that the plan asks for, and reset the rest."""
        wanted = self._running.keep_until - self._stored
        if wanted > 0 and len(self._unheralded) >= (wanted if self._running.gather else 1):
            halves = list(self._unheralded)[-wanted:]
            self._unheralded.clear()
            self._stored += len(halves)
            self._occupied += len(halves)
            self._unreported += halves
            self._report()

    def _replan(self, plan: Plan) -> None:
        self._running = plan
        self._unheralded = deque(at for at in self._unheralded if at + plan.cutoff_ns > self._now)
        self._claim()
        if not plan.leaves_unheralded(self._stored):
            self._unheralded.clear()
        for job, (_, _, _, batch_ns) in plan.streams.items():
            if self._batches[job] and self._opened[job] + batch_ns <= self._now:
                self._close_batch(job)

    def _rearm(self, report_at: int, within_ns: int) -> None:
        self._report_at, self._within_ns = report_at, within_ns
        self._report()

    def _free(self, qubits: int) -> None:
        self._occupied -= qubits

    # The lead

    def _view(self) -> View:
        freed = [until for until, _ in self._held if until <= self._now]
        self._unheralded_since = max([self._unheralded_since, *freed])
        self._held = [held for held in self._held if held[0] > self._now]
        report_at, within_ns = self._reporting
        if not (self._plan.keep_until > self._heard and within_ns and report_at > self._heard + 1):
            self._heard_until = self._now
        delays = self._delays
        return View(
            self._now,
            self._halves.copy(),
            self._heard_until,
            self._held.copy(),
            delays.handover_ns,
            delays.slow_handover_ns,
            has_cutoffs=self._cutoffs,
            unheralded=self._unheralded_view(),
        )

    def _unheralded_view(self) -> Unheralded | None:
        if not self._plan.leaves_unheralded(self._heard):
            return None
        return Unheralded(self._unheralded_since, self._plan.cutoff_ns, self._plan.gather)

    def _arrive(self, request: Request, latest: int | None = None) -> None:
        terms = request.terms
        margin_ns = terms.verdict_margin_ns if self._delays.handover_ns else 0
        deadline = request.at + terms.deadline_ns - margin_ns
        job = Job("", request.flow, request.weight, terms, deadline, terms.pairs, terms.pairs)
        job.stands_for = request.stands_for
        latest = latest or self._now + min(patience_ns(terms), PUT_OFF_NS)
        job.patience_ns = latest - self._now
        view, started = self._view(), time.thread_time_ns()
        answer = self._policy.admit(job, view)
        self.costs.admit_ns.append(time.thread_time_ns() - started)
        if isinstance(answer, Job):
            self._put_off[answer] = request, latest
            again_at = min(latest, self._now + GLANCE_NS) if answer is job else latest
            self._at(again_at, self._ask_again, answer)
            self._decide()
            return
        request.quote = answer
        if request.admitted:
            self._requests[job], request.last_progress = request, self._now
            self._at(self._now + self._delays.ready_ns, self._ready, job)
            self._at(deadline, self._expire, job)
        self._decide()

    def _ask_again(self, awaited: Job) -> None:
        if waiting := self._put_off.pop(awaited, None):
            self._arrive(waiting[0], latest=waiting[1])

    def _ready(self, job: Job) -> None:
        job.ready = True
        self._decide()

    def _expire(self, job: Job) -> None:
        if job in self._requests:
            self._end(job)
            self._decide()

    def _end(self, job: Job) -> None:
        request = self._requests.pop(job)
        request.ended, request.ended_at = True, self._now
        self._policy.remove(job)
        if job in self._put_off:
            self._at(self._now + self._delays.ready_ns, self._ask_again, job)

    def _heralds(self, halves: list[int], as_of: int) -> None:
        self.costs.counts["reports"] += 1
        self._halves += halves
        self._heard, self._heard_until = self._heard + len(halves), as_of
        self._unheralded_since = max(self._unheralded_since, as_of)
        self._decide()

    def _measured(self, job: Job, pairs: int) -> None:
        if pairs and job in self._requests:
            self.costs.counts["batches"] += 1
            self._commit(job, pairs, self._handover_ns())
            self._decide()

    def _woken(self, at: int) -> None:
        if at == self._wake_at:
            self.costs.counts["timers"] += 1
            self._wake_at = NEVER
            self._decide()

    def _decide(self) -> None:
        view, started = self._view(), time.thread_time_ns()
        decision = self._policy.decide(view)
        self.costs.decide_ns += time.thread_time_ns() - started
        self.costs.counts["decisions"] += 1
        for job, halves in decision.assign:
            self._hand_over(job, halves)
        if decision.drop:
            self.costs.counts["drops"] += 1
            self._take(decision.drop)
            self._at(self._now + self._delays.plan_ns, self._free, len(decision.drop))
        for job, _ in decision.fail:
            self._end(job)
        self._arm(decision)
        if decision.wake_at != self._wake_at and decision.wake_at < NEVER:
            self._at(decision.wake_at, self._woken, decision.wake_at)
        self._wake_at = decision.wake_at

    def _take(self, halves: list[int]) -> None:
        for half in halves:
            self._halves.remove(half)

    def _handover_ns(self) -> int:
        delays = self._delays
        return int(delays.handover_ns * self._luck.lognormvariate(0, delays.handover_spread))

    def _hand_over(self, job: Job, halves: list[int]) -> None:
        assert job.ready and len(halves) <= job.credit
        assert not job.terms.together or len(halves) == job.remaining
        self.costs.counts["commits"] += 1
        assert halves[0] > job.newest
        job.newest = halves[-1]
        self._take(halves)
        took_ns, delays = self._handover_ns(), self._delays
        if delays.unseen_ns:
            took_ns += int(self._luck.expovariate(1 / delays.unseen_ns))
        away_ns = job.terms.hold_ns + delays.release_ns
        self._held.append((self._now + delays.handover_ns + away_ns, len(halves)))
        self._at(self._now + took_ns + away_ns, self._free, len(halves))
        if self._now + took_ns > halves[0] + self._link.life_ns(job.terms.min_fidelity):
            self._policy.missed(job.flow, self._now)
            self._end(job)
        else:
            self._commit(job, len(halves), took_ns)

    def _commit(self, job: Job, pairs: int, took_ns: int) -> None:
        request = self._requests[job]
        self._progress(request, pairs)
        job.remaining = job.credit = job.remaining - pairs
        if job.remaining <= 0:
            request.fulfilled = self._now + took_ns + self._delays.ready_ns <= job.deadline
            self._end(job)

    def _progress(self, request: Request, pairs: int) -> None:
        request.pairs += pairs
        still_ns = self._now - request.last_progress
        request.longest_standstill = max(request.longest_standstill, still_ns)
        request.last_progress = self._now

    def _arm(self, decision: Decision) -> None:
        keep_until = self._heard + decision.stock - len(self._halves)
        if decision.stock >= self._link.qubits and not decision.gather:
            keep_until = NEVER
        elif keep_until <= self._heard:
            keep_until = min(self._plan.keep_until, self._heard)
        streams = {}
        for job, weight, first, batch_ns in decision.shares:
            if job.ready:
                first_until = job.terms.pairs - job.remaining + first if first else 0
                streams[job] = (job.terms.pairs, first_until, weight, batch_ns)
        old, unheralded = self._plan, self._unheralded_view()
        gather = decision.gather if keep_until > self._heard else old.gather
        plan = Plan(keep_until, streams, decision.cutoff_ns, gather)
        carries_on = unheralded and unheralded.serves(plan.cutoff_ns)
        replanned = plan._replace(cutoff_ns=old.cutoff_ns) != old or (
            plan.leaves_unheralded(self._heard) and not carries_on
        )
        if replanned:
            self.costs.counts["plans"] += 1
            self._plan = plan
            self._at(self._now + self._delays.plan_ns, self._replan, plan)
            if not carries_on:
                self._unheralded_since = self._now + self._delays.plan_ns
        if keep_until > self._heard:
            awaited, reporting = decision.report_at - len(self._halves), self._reporting
            if awaited > 1 and decision.report_within_ns:
                reporting = (min(self._heard + awaited, NEVER), decision.report_within_ns)
            elif reporting[1] and reporting[0] > self._heard + 1:
                reporting = (0, 0)
            if reporting != self._reporting:
                self.costs.counts["arms"] += not replanned
                self._reporting = reporting
                self._at(self._now + self._delays.message_ns, self._rearm, *reporting)
