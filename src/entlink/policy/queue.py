"""The lead's forecast of the station's queue: when each job ends, and what another costs it."""

import math
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from operator import attrgetter

from entlink.model.slot import Warmth
from entlink.model.slotted import Slotted
from entlink.model.time import NEVER
from entlink.policy import starts
from entlink.policy.bookings import Bookings
from entlink.policy.duration import NOTHING, Cumulants, plus, risk
from entlink.policy.entries import Change, Entry, Risk
from entlink.policy.held import HeldQubits
from entlink.policy.interruptions import Interruptions, shares_halves, waste_to_measuring
from entlink.policy.job import Job
from entlink.policy.plans import BRIEF_HOLD_NS, NEWCOMER_WAITS_NS, Plan
from entlink.policy.service import Holds, Work
from entlink.policy.standing import Booking, Standing
from entlink.policy.warming import risk_among_leftovers

_RANK, _TIME, _KEPT = attrgetter("rank"), attrgetter("time"), attrgetter("plan.kept_ns")
_PLAN = attrgetter("plan")
BEFORE_THE_TURNS = -NEVER
"""The rank of a job that goes before the standing orders too."""


class Queue(metaclass=Slotted):
    def __init__(self, standing: Standing, bookings: Bookings, held: HeldQubits, now: int) -> None:
        """The queue is served in the gaps between the turns of the `standing` orders."""
        self.standing = standing
        self._bookings = bookings
        self.entries: list[Entry] = []
        self.by_job: dict[Job, Entry] = {}
        self.timed: set[Entry] = set()
        """The entries of sets that name their start."""
        self.warmth = Warmth()
        self._earlier_cutoff = 0, 0  # the previous cut-off, and until when its halves last
        self.since = now
        """When the first job in line became the first, or when the queue became empty."""
        self._warm_ns = 0.0  # how long the memory had been filling by then
        self.held = held
        self._filled_ns = 0.0  # the same, counting pairs of any kind
        self._passed: tuple[int, int, float, Holds] = 0, 0, 0.0, []
        self._stores_until = now  # the devices measure nothing until at least then
        self._outdated: tuple[Entry, Holds] | None = None

    def holds(self, start: float, position: int = 0) -> Holds:
        """The qubits that are held when the job at `position` starts, as it does at `start`."""
        holds = [
            (h.free_at - start, h.count) for h in self.held.by_half.values() if h.free_at > start
        ]
        if position:
            entries, ago = self.entries, 0.0
            longest_ns = max(map(_KEPT, entries))
            while position and ago < 2 * longest_ns:
                position -= 1
                entry = entries[position]
                holds += [(at - ago, n) for at, n in entry.work.leaves if at > ago]
                ago += entry.time[0]
        holds.sort()
        return holds

    @property
    def last_rank(self) -> int:
        """A rank behind every job. Of equal ranks, the devices would serve a stored order first."""
        return self.entries[-1].rank + 1

    def position_of(self, rank: int) -> int:
        return bisect_right(self.entries, rank, key=_RANK)

    def ahead(self, position: int, now: int) -> Cumulants:
        """The time until the job at `position` starts."""
        entries, held = self.entries[:position], self.held
        if entries:
            entries[0].time = self._left_of_first(now)
            if self.timed:
                starts.retime(entries, now)
        times = list(map(_TIME, entries))
        if now < held.late_until:
            times += [self.lateness(entry, now) for entry in entries]
            times += [held.lateness(h.flow, h.count, h.kept_ns, now) for h in held.unsure(now)]
        if len(times) < 2:
            return times[0] if times else NOTHING
        mean, variance, third = map(sum, zip(*times, strict=True))
        return mean, variance, third

    def lateness(self, entry: Entry, now: int) -> Cumulants:
        pairs = entry.job.remaining * bool(entry.plan.recipe)
        return self.held.lateness(entry.job.flow, pairs, entry.plan.kept_ns, now)

    def waste_ns(self, *more: Plan) -> float:
        """The most that an instalment's interruption can cost."""
        return max(map(waste_to_measuring, {*more, *map(_PLAN, self.entries)}), default=0.0)

    def claims(self, now: int, *more: Plan) -> list[Cumulants]:
        """For each entry, the time that it must leave to the bookings."""
        if not self._bookings.lines:
            return [NOTHING] * len(self.entries)
        waste_ns = self.waste_ns(*more)
        return [self._bookings.claim(entry.rank, waste_ns, now) for entry in self.entries]

    def claim_on(self, entry: Entry, now: int) -> Cumulants:
        if not self._bookings.lines:
            return NOTHING
        return self._bookings.claim(entry.rank, self.waste_ns(entry.plan), now)

    def turns_at(self, entry: Entry, at: int, *new: Booking) -> Interruptions | None:
        """The standing orders' turns that would interrupt the entry from that time on, if any."""
        standing = self.standing
        meets_turns = new or (standing.bookings and entry.rank > BEFORE_THE_TURNS)
        return standing.interruptions([entry.plan], at, *new) if meets_turns else None

    def first_awake(self, now: int) -> Entry | None:
        return next((e for e in self.entries if e.job.starts is None or e.job.starts < now), None)

    def forecast(self, job: Job, plan: Plan, rank: int, keep: float, now: int) -> Entry:
        """The job as it would be in the queue, with its risk of not ending in time.

        That is with the bookings' claim taken away, and the part `keep` of its time for newcomers.
        """
        if job.starts is not None:
            return starts.forecast(self, job, plan, rank, keep, now)
        position, expires, (waits, variance, third) = 0, job.deadline - plan.closing_ns, NOTHING
        if self.entries:
            position, expires = self.position_of(rank), expires - plan.others_syncs_ns
        if position or now < self.held.late_until:
            waits, variance, third = self.ahead(position, now)
        waits = max(waits, plan.opening_ns)
        if is_held_back := position and self.must_wait(plan, position):
            waits = max(waits, self._held_back_until(plan, position) - now)
            waits += plan.opening_ns + job.spared_ns
        holds, bookings = self.holds(now + waits, position), self._bookings
        if 0 < plan.grant < job.remaining:
            holds = sorted(holds + self._slipping(plan, position))
        may_pass = self.entries or now < self._passed[0]
        chance, taken = self._unheard(plan, rank, waits, now) if may_pass else (0.0, [])
        if chance > 0.5:
            chance, holds = 0.0, sorted(holds + taken)
        taken_ns = kept_ns = keep * max(expires - now - NEWCOMER_WAITS_NS, 0)
        if job.spared:
            taken_ns = kept_ns = kept_ns + job.spared * max(expires - now, 0)
            keep += job.spared
        claim = NOTHING
        if bookings.lines:
            claim = bookings.claim(rank, self.waste_ns(plan), now)
            taken_ns, variance, third = plus(claim, (kept_ns, variance, third))
        work = plan.work(job.remaining, holds)
        own, limit = work.time, expires - now - waits - taken_ns
        is_first, is_warm = not (position or variance), not (self.entries or bookings.active)
        warm_ns = self._warmth_for(plan, now + waits) if is_first and is_warm else 0.0
        if meets_turns := self.standing.bookings and rank > BEFORE_THE_TURNS:
            plans = [plan, *map(_PLAN, self.entries[:position])]
            ahead = waits + taken_ns, variance, third
            late = self._risk_in_gaps(plans, work, ahead, warm_ns, expires - now, now)
        elif work.gathering and is_first:
            limit = (limit - work.shift) / work.stretch
            late = work.gathering.risk(limit, 0, warm_ns)
            if self.warmth.cutoff_ns and plan.recipe and not plan.recipe.keeps_warm:
                late = max(late, work.gathering.risk(limit, 0, math.inf))  # The memory is stale.
            elif warm_ns and (stale_ns := plan.stale_ns(warm_ns)):
                late = max(late, work.gathering.risk(limit - stale_ns))
        else:
            late = plan.risk(own[0], variance + own[1], third + own[2], limit)
            if late > (1 - job.terms.confidence) / 2 and is_first and is_warm and not holds:
                late = min(late, plan.warm_risk(limit, warm_ns))
        if plan.pairs > 1 and (brief_ns := self.shorter_cutoff_ns(plan, now + waits)):
            ahead = waits + taken_ns, variance, third
            late = max(late, risk_among_leftovers(plan, brief_ns, ahead, expires - now))
        in_a_gap = False
        has_gaps = self.timed and not self.timed.isdisjoint(self.entries[:position])
        if has_gaps and not is_held_back:
            time = plus(plus(own, claim), (max(plan.arming_ns, plan.opening_ns) + kept_ns, 0, 0))
            rule: Risk = plan.risk
            if meets_turns:
                time = plus(time, (self._turns_held_up_ns(expires - now, now), 0, 0))
                rule = self.risk_rule(now, plan)
            gap = starts.best_gap(self, plan, position, time, expires - now, now, rule)
            if in_a_gap := gap.risk < late:
                late, waits = gap
        if chance:
            slow = plan.work(job.remaining, sorted(holds + taken)).time
            limit = expires - now - waits - taken_ns
            late += chance * max(risk(*plus(slow, (0, variance, third)), limit) - late, 0)
        if plan.spread_ns:
            time = work.gathering.left(0, warm_ns) if work.gathering and warm_ns else own
            limit = expires - now - waits - taken_ns
            late = plan.spread_risk(late, plus(time, (0, variance, third)), limit)
        if plan.recipe and now + plan.arming_ns >= expires:
            late = 1.0
        is_cramped = bool(holds) and job.remaining + sum([n for _, n in holds]) > plan.source.qubits
        state = late, 0.0, waits, job.remaining, is_cramped, 0.0, keep, kept_ns, in_a_gap
        return Entry(job, plan, rank, expires, work, own, *state)

    def lone_ns(self) -> float:
        """The mean time for the only job's pairs, of which a warm memory has some, or `NEVER`."""
        first, gathering = self.entries[0], self.entries[0].work.gathering
        if len(self.entries) > 1 or first.is_cramped or self.timed:
            return NEVER
        return gathering.left(0, self._warm_ns)[0] if gathering else first.time[0]

    def must_wait(self, plan: Plan, position: int, own_start: int | None = None) -> bool:
        """Whether a grant must wait until the jobs before `position` have had their last ones.

        It also waits for a sleeping set, if its qubits would be in that set's way.
        """
        for entry in self.entries[:position]:
            is_harmless = entry.job.is_suspended and plan.kept_ns <= BRIEF_HOLD_NS
            if entry.ungranted and plan.outlasts_a_pause_of(entry.plan) and not is_harmless:
                return True
            if (
                self.timed
                and entry in self.timed
                and starts.is_spoilt_by(self, entry, plan, own_start)
            ):
                return True
        return False

    def granted_at(self, entry: Entry, now: int) -> int:
        """If a timed set's grant must wait, the soonest that it can be armed. Otherwise 0."""
        plan, job = entry.plan, entry.job
        position = self.entries.index(entry) if job in self.by_job else self.position_of(entry.rank)
        if not self.must_wait(plan, position, job.starts):
            return 0
        return max(self._held_back_until(plan, position), now) + plan.arming_ns + job.spared_ns

    def _held_back_until(self, plan: Plan, position: int) -> int:
        """Until when jobs in front that wait for readers or for a noisy link hold the plan back."""
        jobs = [entry.job for entry in self.entries[:position] if not entry.plan.is_rationed]
        ends = [job.deadline for job in jobs if job.is_suspended and plan.kept_ns > BRIEF_HOLD_NS]
        return max([*ends, *(job.returns_by for job in jobs)], default=-NEVER)

    def _slipping(self, plan: Plan, position: int) -> Holds:
        """The qubits that granted jobs from `position` on may take between the plan's grants."""
        holds = []
        for entry in self.entries[position:]:
            granted, qubits = entry.job.remaining - entry.ungranted, plan.source.qubits
            if granted > 0 and entry.plan.outlasts_a_pause_of(plan):
                holds.append((entry.plan.kept_ns * max(granted / qubits, 1), min(granted, qubits)))
        return holds

    def _unheard(self, plan: Plan, rank: int, waits: float, now: int) -> tuple[float, Holds]:
        """A job that is passed is still served until the new one is armed. Returns the chance
        that it takes qubits meanwhile, and those, for a job that starts after `waits`.
        """
        heard_at, passed_rank, chance, holds = self._passed
        if now >= heard_at and self.entries and rank < self.entries[0].rank:
            heard_at, passed_rank, chance, holds = self._about_to_take(plan.taking_over_ns, now)
        if now >= heard_at or rank >= passed_rank:
            return 0.0, []
        holds = [(at - now - waits, count) for at, count in holds if at > now + waits]
        return chance * bool(holds), holds

    def _about_to_take(self, within_ns: int, now: int) -> tuple[int, int, float, Holds]:
        """When the lead will know what the first job took, its rank, the chance and the qubits."""
        first, until = self.entries[0], now + within_ns
        plan, granted = first.plan, first.job.remaining - first.ungranted
        if plan.recipe is None or granted <= 0 or (first.job.starts or 0) > until:
            return 0, 0, 0.0, []
        served_ns, chance = max(now - self.since, 0), 1.0
        filled_ns = self._filled_ns * (now < self.since + within_ns)
        if gathering := first.work.gathering:
            elapsed_ns = 0 if filled_ns else served_ns
            chance = 1 - gathering.risk(within_ns, elapsed_ns, filled_ns)
            chance *= first.work.shift <= served_ns + within_ns
        else:
            held = sum([count for _, count in self.holds(until)])  # Held qubits stay taken.
            for_ns = min(filled_ns, plan.recipe.cutoff_ns) + min(served_ns, plan.recipe.patience_ns)
            made = plan.source.rate_beside(held) * (for_ns + within_ns)
            granted = min(granted, plan.source.qubits - held, math.ceil(made))
            chance = min(made, 1)
        return until, first.rank, chance, [(until + plan.kept_ns, granted)]

    def pause_ns(self, plan: Plan, waits: float, now: int) -> float:
        """The devices store from a grant until its last herald, and measure nothing meanwhile.

        Returns how much of that is not the job's own time, if it starts after `waits`.
        """
        until = max(plan.arming_ns, waits) + plan.herald_ns
        return max(until - max(waits, self._stores_until - now), 0)

    def risk_rule(self, now: int, *more: Plan) -> Risk:
        """How to work out an entry's risk, given the turns that will interrupt the queue."""
        if not self.standing.bookings:
            return risk
        return self.standing.interruptions([*more, *map(_PLAN, self.entries)], now).risk

    def change(self, changes: Sequence[Change]) -> None:
        for entry, work, time, added, kept_ns, keep in changes:
            entry.work, entry.time, entry.kept_ns, entry.keep = work, time, kept_ns, keep
            entry.allowance -= added

    def held_up(self, time_ns: float) -> None:
        """Instalments have gone before the first in line."""
        self.since += int(time_ns)

    def interrupted(self, since: int, until: int) -> None:
        """A standing order has had its turn, and has used up the memory's halves."""
        if self.entries:
            self.entries[0].served_ns += max(since - self.since, 0)
        self.since, self._warm_ns = until, 0.0

    def insert(self, new: Entry, changes: Sequence[Change], now: int, *, is_warm: bool) -> None:
        job = new.job
        self.by_job[job], new.most, new.ungranted = new, job.made + job.remaining, job.remaining
        if changes:
            self.change(changes)
        if new.plan.recipe:
            self._stores_until = now + new.plan.arming_ns + new.plan.herald_ns
        position = self.position_of(new.rank)
        if job.starts is not None:
            self.timed.add(new)
        if not position:
            begins = now + new.plan.opening_ns
            warm_ns = self._warmth_for(new.plan, begins) if is_warm and not self.entries else 0.0
            is_filling = is_warm and self.warmth.cutoff_ns and not self.entries
            filled_ns = max(now - self.since, 0) + self._warm_ns if is_filling else 0.0
            if self.entries:
                if now >= self._passed[0]:
                    self._passed = self._about_to_take(new.plan.taking_over_ns, now)
                self.entries[0].served_ns += now - self.since
                self.entries[0].time = self.entries[0].work.time
            self.since, self._warm_ns = begins, warm_ns
            self._filled_ns = filled_ns
        self.entries.insert(position, new)
        assert len(self.entries) == len(self.by_job)

    def granted(self, job: Job, count: int) -> None:
        """The station can now serve so many of the job's pairs, by a grant or by its stream."""
        if entry := self.by_job.get(job):
            entry.ungranted = job.remaining - count

    def keeps_place(self, job: Job, attended: bool) -> bool:
        """A measured job has its place only for its first pairs, and until its readers leave."""
        entry = self.by_job[job]
        has_left, entry.attended = entry.attended and not attended, attended
        return not has_left and job.made + job.remaining <= entry.most

    @contextmanager
    def supposing(self, entry: Entry, now: int) -> Iterator[None]:
        """The queue as if it had the entry too."""
        state = self.entries, self.since, self._warm_ns
        self.entries = self.entries.copy()
        if not (position := self.position_of(entry.rank)):
            self.since, self._warm_ns = now, 0.0
        self.entries.insert(position, entry)
        time = entry.time
        yield
        self.entries, self.since, self._warm_ns = state
        entry.time = time

    @contextmanager
    def without(self, timed: set[Entry], now: int) -> Iterator[None]:
        """The queue as if it lacked these timed sets."""
        entries, times = self.entries, list(map(_TIME, self.entries))
        state = entries, self.timed, self.since, self._warm_ns
        self.entries, self.timed = [e for e in entries if e not in timed], self.timed - timed
        if entries[0] in timed:
            self.since, self._warm_ns = now, 0.0
        yield
        self.entries, self.timed, self.since, self._warm_ns = state
        for entry, time in zip(entries, times, strict=True):
            entry.time = time

    def cool(self, now: int) -> None:
        """The link has been measuring, and so has not filled its memory."""
        if not self.entries:
            self.since, self._warm_ns = now, 0.0

    def progressed(self, entry: Entry, spare: int, at: int) -> None:
        """The job has had some pairs, and the station had `spare` more."""
        entry.served_ns, entry.counted = 0.0, entry.job.remaining
        if entry.job.remaining and not entry.plan.is_set:
            position = self.entries.index(entry)
            is_at_once = not position and at >= self.held.late_until
            holds = self.holds(at if is_at_once else at + self.ahead(position, at)[0], position)
            self._outdated = entry, holds
            if len(self.entries) > 1 or self._bookings.lines or entry.plan.is_rationed:
                self.catch_up()
        if self.entries[0] is entry:
            self.since, self._warm_ns = at, spare and spare / entry.plan.source.rate_beside(0)
            self._filled_ns = self._warm_ns

    def catch_up(self) -> None:
        """What a lone job has left is worked out only before another job is judged or restored."""
        if self._outdated:
            (entry, holds), self._outdated = self._outdated, None
            entry.work = entry.plan.work(entry.counted, holds)
            entry.time = entry.work.time

    def remove(self, entry: Entry, now: int) -> None:
        """The halves of a job that has failed pass to the next, but are not counted on."""
        entries = self.entries
        was_first = entries[0] is entry
        entries.remove(self.by_job.pop(entry.job))
        self._outdated = None
        if self.timed:
            self.timed.discard(entry)
            for each in () if self.timed else entries:
                each.in_a_gap = False
        # A measured job goes on only once the devices have heard.
        if was_first and (entry.job.remaining or (entries and not entries[0].plan.recipe)):
            self.since, self._warm_ns = now, 0.0

    def warm_for(self, warmth: Warmth, now: int) -> None:
        if warmth != self.warmth:
            self.cool(now)
            if before_ns := self.warmth.cutoff_ns:
                self._earlier_cutoff = before_ns, now + before_ns
            self.warmth = warmth

    def shorter_cutoff_ns(self, plan: Plan, at: float) -> int:
        """The cut-off of any halves in the memory that are briefer than a set's own, or 0."""
        if not (plan.is_set and plan.recipe) or plan.recipe.empties:
            return 0
        earlier_ns, until = self._earlier_cutoff
        cutoff_ns = min(self.warmth.cutoff_ns or NEVER, earlier_ns if at < until else NEVER)
        return cutoff_ns if cutoff_ns < plan.recipe.life_ns else 0

    def _warmth_for(self, plan: Plan, at: float) -> float:
        """How long the memory will have been filling for this plan, if the queue stays empty.

        Only a brief hold, during which it fills more slowly, lets earlier time count.
        """
        if plan.recipe is None or plan.recipe.warmth != self.warmth or not self.warmth.cutoff_ns:
            return 0.0
        if plan.recipe.empties:
            return 0.0
        freed_at, held = self.since, 0
        for hold in self.held.by_half.values():
            if hold.free_at > self.since:
                freed_at, held = max(freed_at, hold.free_at), held + hold.count
        warm_ns = max(at - freed_at + self._warm_ns, 0) if freed_at <= at else 0.0
        if not held or warm_ns > 4 * self.warmth.cutoff_ns:  # It has forgotten its start.
            return warm_ns
        if 4 * (freed_at - self.since) < min(plan.alone.time[0], plan.usable_ns):
            speed = plan.source.rate_beside(held + 1) / plan.source.rate_beside(0)
            warm_ns += max(min(at, freed_at) - self.since, 0) * speed
        return warm_ns

    def _risk_in_gaps(
        self, plans: list[Plan], work: Work, ahead: Cumulants, warm_ns: float, limit: int, now: int
    ) -> float:
        """The first plan's risk between turns. A warm memory helps only until a turn spoils it."""
        turns, own, late = self.standing.interruptions(plans, now), work.time, 1.0
        if (gathering := work.gathering) and not ahead[1]:
            free_ns = min(turns.free_ns, limit) - ahead[0] - work.shift
            late = gathering.risk(free_ns / work.stretch, 0, warm_ns)
            if turns.free_ns >= limit:
                return late
            others = [booking.rhythm.plan for booking in self.standing.bookings.values()]
            if warm_ns and all(shares_halves(plans[0], other) for other in others):
                own = gathering.left(0, warm_ns)
        time = plus(own, ahead)
        if held_up_ns := self._turns_held_up_ns(limit, now):
            late = min(late, risk(*time, turns.free_ns) if turns.free_ns > 0 else 1.0)
        return min(late, turns.risk(time[0] + held_up_ns, time[1], time[2], limit))

    def _turns_held_up_ns(self, limit: int, now: int) -> float:
        """A turn that waits for slowly freed qubits keeps the link meanwhile."""
        if not any(
            held.kept_ns > BRIEF_HOLD_NS and held.free_at > now
            for held in self.held.by_half.values()
        ):
            return 0.0
        renewed = [
            e.fullest for e in self.entries if e.plan.kept_ns > BRIEF_HOLD_NS and not e.plan.is_set
        ]
        total_ns = 0.0
        for booking in self.standing.bookings.values():
            if (wakes := booking.cadence.turn(booking.job.period, now).wakes) < now + limit:
                total_ns += max(
                    map(booking.held_up_ns, (self.holds(max(wakes, now)), *renewed[:1]))
                )
        return total_ns

    def _left_of_first(self, now: int) -> Cumulants:
        """The time until the first job in line has its pairs, or has failed."""
        needs, limit = self.needs_of_first(now), self.entries[0].expires - now
        return needs if needs[0] < limit else (max(limit, 0), 0, 0)

    def needs_of_first(self, now: int) -> Cumulants:
        first = self.entries[0]
        work, served = first.work, float(now - self.since) * (not first.job.is_suspended)
        if first.job.starts is not None:
            served, self._warm_ns = min(served, now - first.job.starts), 0.0
        if work.gathering:
            served -= work.shift
            stretch = work.stretch
            mean, variance, third = work.gathering.left(max(served, 0) / stretch, self._warm_ns)
            mean, variance = mean * stretch + max(-served, 0), variance * stretch**2
            third *= stretch**3
        else:
            mean, variance, third = work.time
            mean -= served + first.served_ns
            mean = math.sqrt(max(mean, 0) ** 2 + variance) if served > 0 else mean
        return mean, variance, third
