"""A link's standing orders. Their turns go before all other orders, the shortest period first.

So the others are served in the gaps, and can cost a standing order only by the qubits that they
hold. It pays for that out of the difference between its stated risk and its own.
"""

import math
from collections.abc import Container, Iterator
from copy import copy
from dataclasses import dataclass, field
from itertools import islice

from entlink.model.cadence import Cadence
from entlink.model.slot import Slot
from entlink.model.time import NEVER
from entlink.policy.duration import NOTHING, Cumulants, plus, risk
from entlink.policy.interruptions import (
    Gaps,
    Interruptions,
    TurnSeries,
    shares_halves,
    slowing_ns,
    waste,
)
from entlink.policy.job import Job
from entlink.policy.periods import LEEWAY, Rhythm, cost_of_windows, follow
from entlink.policy.plans import BRIEF_HOLD_NS, Plan
from entlink.policy.service import Holds

_MOST_CREDIT = 1.0
"""The periods that others' holds may cost an order in one go."""
_REVIEWED_AT_ONCE = 32
"""Each standing order's review takes a millisecond or two, so the rest wait for the next order."""
_TURNS_WORKED_OUT = 3
_LENT, _MOST_EARNED = 0.9, 4.0
"""Newcomers may use this part of the periods that an order may miss, and so many at once."""


@dataclass(slots=True, eq=False)
class Booking:
    job: Job
    rhythm: Rhythm
    cadence: Cadence
    rank: int
    shared: Rhythm = field(init=False)
    """The order's rhythm beside the other standing orders' sets."""
    others_hold: int = 0
    """The qubits that the other standing orders hold, on average."""
    before: Cumulants | None = None
    """How much of a period the turns that go before this order's can take."""
    risk: float = 0.0
    """The part of its periods that the order misses, beside the other standing orders."""
    spent: float = 0.0
    """The periods that holds may have cost the order, and that its slack has yet to make up for."""
    spent_at: int = 0
    earned: float = 0.0
    """The periods by which the order has really done better than its share."""
    served_through: int | None = None
    lent: float = 0.0
    lent_until: int = 0
    """Newcomers that go before the order's turns may cost it `lent` periods until this time."""
    windows: tuple[float, float] = 0.0, 0.0
    """The part and the qubits of the windows whose orders it must allow for."""

    @property
    def part(self) -> float:
        return self.shared.part

    @property
    def held(self) -> float:
        """The qubits that the order holds, on average."""
        return self.rhythm.plan.pairs * self.kept_ns / self.rhythm.period_ns

    @property
    def kept_ns(self) -> float:
        later_ns = self.job.delays.overstay.usual_ns - self.rhythm.overstay_ns
        return self.rhythm.plan.kept_ns + max(later_ns, 0)

    @property
    def promised(self) -> float:
        """The most that the order's risk may be."""
        return (1 - self.job.share) / (1 + LEEWAY)

    @property
    def spared(self) -> float:
        """The part of its periods that only windows' orders may cost the order."""
        cost = self.cost_of_windows(*self.windows)
        return cost and min(cost, max(1 - self.job.share - self.risk, 0))

    def spared_for(self, job: Job, for_ns: float) -> float:
        """The periods that the job's window has paid for, if it is in the way for so long."""
        if job.window in (None, self.job.window):
            return 0.0
        return self.spared * max(for_ns / self.rhythm.period_ns, 1)

    def cost_of_windows(self, part: float, qubits: float) -> float:
        """The part of its periods that it loses if windows use all of their time or qubits."""
        if part <= 0 and qubits <= 0:
            return 0.0
        before_ns = int(self.before[0]) if self.before else 0
        return cost_of_windows(self.shared, before_ns, round(part, 2), round(qubits))

    def can_spare(self, part: float, qubits: float) -> bool:
        """Whether the order would keep its share beside windows of that size."""
        slack = max(1 - self.job.share - self.risk, self.risk * LEEWAY)
        return self.cost_of_windows(part, qubits) <= slack

    def take_figures(self, placed: "Booking") -> None:
        self.shared, self.others_hold = placed.shared, placed.others_hold
        self.before, self.risk = placed.before, placed.risk

    def late(self, holds: Holds) -> float:
        """The chance of missing a period whose turn starts beside these holds."""
        rhythm = self.shared
        (late,) = rhythm.late([rhythm.window_ns], holds, rhythm.lead_ns - rhythm.switch_ns)
        if self.before:
            own = rhythm.work(holds).time
            mean, variance, third = map(sum, zip(own, self.before, strict=True))
            late = max(late, risk(mean + rhythm.switch_ns, variance, third, rhythm.window_ns))
        return late

    def cost(self, holds: Holds, more: Holds, for_ns: float, by: float, now: int) -> float:
        """The periods that `more` holds cost the order. They last `for_ns`, and end by `by`."""
        turn, period_ns = self.cadence.turn(self.job.period, now), self.cadence.period_ns
        if turn.wakes >= by:
            return 0.0
        periods = min(max(for_ns / period_ns, 1), self.cadence.periods - turn.period)
        return max(self.late([*holds, *more]) - self.late(holds), 0) * periods

    def cost_of_waiting(
        self, holds: Holds, busy_ns: float, leaves: Holds, sleep_ns: int, now: int
    ) -> float:
        """The periods that it loses if the link serves another order from `sleep_ns` to `busy_ns`.

        That order then `leaves` some qubits held. Only the last few turns are worked out, and any
        earlier ones count as missed.
        """
        turn, period_ns = self.cadence.turn(self.job.period, now + sleep_ns), self.cadence.period_ns
        taken = [(busy_ns, self.rhythm.plan.source.qubits)]
        taken += [(busy_ns + at, count) for at, count in leaves]
        starts = range(turn.wakes - now, int(max(taken)[0]), period_ns)
        starts = starts[: self.cadence.periods - turn.period]
        cost = float(len(starts[:-_TURNS_WORKED_OUT]))
        for start in starts[-_TURNS_WORKED_OUT:]:
            old = [(at - start, count) for at, count in holds if at > start]
            new = [(at - start, count) for at, count in taken if at > start]
            meets = self._outlasts(old, sleep_ns - max(start, 0))
            cost += max(self.late([*old, *new]) - self.late(old), 0) * meets
        return cost

    def _outlasts(self, holds: Holds, time_ns: int) -> float:
        """The chance that a turn which starts beside these holds is not over so long after that."""
        if time_ns <= self.shared.lead_ns:
            return 1.0
        time = plus(self.shared.work(holds).time, self.before or NOTHING)
        return risk(*time, time_ns - self.shared.lead_ns)

    def held_up_ns(self, holds: Holds) -> float:
        """How much longer a turn lasts if it starts beside these holds."""
        return min(
            self.shared.work(holds).time[0] - self.shared.work([]).time[0], self.shared.window_ns
        )

    def served(self, at: int) -> None:
        """A period has had its set."""
        period, share = self.job.period, self.job.share
        missed = max(period - 1 - (self.served_through or period), 0)
        earns = max(1 - share - 2 * self.rhythm.plan.miss, 0) * (1 + missed) * _LENT
        self.earned = min(max(self.earned + earns - missed, -1), _MOST_EARNED)
        self.served_through = period
        self.lent *= at < self.lent_until

    def is_behind(self, now: int) -> bool:
        """Whether the order has by now missed more periods than its share allows."""
        missed = self.cadence.turn(self.job.period, now).period - self.job.period
        return self.earned < missed * (self.served_through is not None)

    def pay(self, cost: float, until: int, now: int) -> None:
        """The order pays a cost out of its slack, or failing that out of what it has earned."""
        if self.credit(0, 0, now) < cost <= self.earned - self.lent:
            self.lent, self.lent_until = self.lent + cost, max(self.lent_until, until)
        else:
            self.spent += cost

    def credit(self, for_ns: float, keep: float, now: int) -> float:
        """The periods that such long holds may cost the order, less the part `keep`."""
        periods, period_ns = self.cadence.periods, self.cadence.period_ns
        slack = max(1 - self.job.share - self.risk - self.spared, self.risk * LEEWAY)
        most = min(slack * periods / 2, _MOST_CREDIT)
        rate = (slack - most / periods) / period_ns
        self.spent, self.spent_at = max(self.spent - rate * (now - self.spent_at), 0), now
        return most * (1 - keep) - self.spent + rate * max(for_ns - period_ns, 0)


class Standing:
    def __init__(self) -> None:
        self.bookings: dict[Job, Booking] = {}
        self.part = 0.0
        """The part of the link that all the standing orders take together."""
        self.free = 1.0
        """The part of the link that they leave. It is never 0."""
        self.is_stale = False
        """Whether the orders have changed since `review`, which is slow and so is put off."""
        self.additions = 0
        self._unreviewed: dict[Job, None] = {}  # in the order of their reviews

    def booking(self, job: Job, rhythm: Rhythm, now: int) -> Booking:
        """A new order starts as soon as it can. Of equal periods, the older order goes first."""
        if (starts := job.starts) is None:
            starts = max(now, job.not_before) + rhythm.plan.opening_ns + rhythm.lead_ns
        rank, taken = rhythm.period_ns - NEVER, {b.rank for b in self.bookings.values()}
        while rank in taken:
            rank += 1
        return Booking(job, rhythm, _cadence(job, rhythm, starts), rank, spent_at=now)

    def add(self, booking: Booking) -> None:
        assert booking.job not in self.bookings
        self.bookings[booking.job], booking.job.starts = booking, booking.cadence.starts
        booking.shared, booking.risk = booking.rhythm, booking.rhythm.risk
        self.additions += 1
        self._changed()

    def adopt(self, trial: "Trial") -> None:
        """Take a trial's figures, after adding its order. Later changes still need a review."""
        for placed in (trial.new, *trial.others):
            booking = self.bookings.get(placed.job)
            if booking and booking.rhythm == placed.rhythm:
                booking.take_figures(placed)
                if len(trial.others) < len(self.bookings):
                    del self._unreviewed[placed.job]
        self._count()

    def remove(self, job: Job) -> None:
        del self.bookings[job]
        self._unreviewed.pop(job, None)
        self._changed()

    def grant(self, job: Job, rhythm: Rhythm, now: int) -> tuple[int, Slot]:
        """The grant has no pairs if the job's last period is over."""
        assert job.starts is not None and rhythm.plan.recipe is not None
        booking, cadence = self.bookings[job], _cadence(job, rhythm, job.starts)
        booking.cadence = cadence
        if booking.rhythm != rhythm:
            booking.rhythm = booking.shared = rhythm
            self._unreviewed = {job: None} | self._unreviewed
            self._changed()
        sets = min(rhythm.sets, cadence.periods - cadence.turn(0, now).period)
        slot = Slot(booking.rank, cadence.ends, rhythm.plan.recipe, cadence=cadence)
        return sets * job.terms.pairs, slot

    def interruptions(self, plans: list[Plan], now: int, *new: Booking) -> Interruptions:
        """The interruptions that a queue of orders with these plans can expect."""
        turns = {b: b.cadence.turn(b.job.period, now) for b in (*self.bookings.values(), *new)}
        coming = {
            b: (turn.wakes - now, b.cadence.periods - turn.period) for b, turn in turns.items()
        }
        return _interruptions(plans, {b: each for b, each in coming.items() if each[1]})

    def review(self) -> None:
        due = dict.fromkeys(islice(self._unreviewed, _REVIEWED_AT_ONCE))
        for booking in place(list(self.bookings.values()), due):
            del self._unreviewed[booking.job]
        self._count()

    def _changed(self) -> None:
        self._unreviewed |= dict.fromkeys(self.bookings)
        self._count()

    def _count(self) -> None:
        self.is_stale = bool(self._unreviewed)
        self.part = sum([booking.part for booking in self.bookings.values()])
        self.free = max(1 - self.part, 0.01)


class Trial:
    """How the standing orders would fare with a new one, once its `steps` are taken."""

    def __init__(self, standing: Standing, new: Booking) -> None:
        self.new = new
        self.others = {copy(b): _most_risk(b, new.job) + 1e-6 for b in standing.bookings.values()}
        """A copy of each standing order, with the most that its risk may be."""
        self.steps = place([new, *self.others])
        self._beside = standing, standing.additions

    def takes_from_windows(self) -> bool:
        """Whether the new order leaves another too few periods to spare for the windows."""
        bookings = self._beside[0].bookings
        return self.new.job.window is None and any(
            not each.can_spare(*each.windows) and bookings[each.job].can_spare(*each.windows)
            for each in self.others
            if each.job in bookings
        )

    def holds_for(self, standing: Standing, new: Booking) -> bool:
        """Whether the trial is still valid. An order that has ended only makes it more cautious."""
        return self._beside == (standing, standing.additions) and self.new.rhythm == new.rhythm


def _most_risk(booking: Booking, new: Job) -> float:
    if spared := booking.spared_for(new, 0):
        return max(booking.risk + spared, booking.promised)
    return max(booking.risk, booking.promised - booking.spared)


def place(bookings: list[Booking], only: Container[Job] | None = None) -> Iterator[Booking]:
    """Work out how each standing order fares among the rest, if all their turns start together."""
    bookings = sorted(bookings, key=lambda booking: booking.rank)
    held = sum([booking.held for booking in bookings])
    for index, booking in enumerate(bookings):
        if only is not None and booking.job not in only:
            continue
        rhythm, others = booking.rhythm, [other for other in bookings if other is not booking]
        if others:
            rhythm = follow(rhythm._replace(beside=_holds_of(others)))
        booking.shared, booking.risk, booking.before = rhythm, rhythm.risk, None
        booking.others_hold = math.ceil(held - booking.held - 1e-9)
        if before := {other: (0, other.cadence.periods) for other in bookings[:index]}:
            alone = booking.late([])
            booking.before = _interruptions([rhythm.plan], before).within(rhythm.window_ns)
            later = follow(rhythm._replace(switch_ns=rhythm.switch_ns + int(booking.before[0])))
            booking.risk = min(max(later.risk, rhythm.risk + booking.late([]) - alone), 1)
        booking.cost_of_windows(*booking.windows)  # It is slow, and is now remembered.
        yield booking


def _holds_of(bookings: list[Booking]) -> tuple[tuple[float, int], ...]:
    """Their sets, as if all had just come. Holds of about the same length count as the longest."""
    lots: dict[int, tuple[float, int]] = {}
    for each in bookings:
        kept_ns, pairs = lots.get(lot := int(each.kept_ns // BRIEF_HOLD_NS).bit_length(), (0, 0))
        lots[lot] = max(kept_ns, each.kept_ns), pairs + each.rhythm.plan.pairs
    return tuple(sorted(lots.values()))


def _interruptions(plans: list[Plan], coming: dict[Booking, tuple[int, int]]) -> Interruptions:
    """`coming` says when each order's next turn starts, and how many turns it has left."""
    if not coming:
        return Interruptions([], NOTHING)
    turns_a_ns = sum([1 / booking.cadence.period_ns for booking in coming])
    gap_ns = max((1 - sum([booking.part for booking in coming])) / turns_a_ns, 1)
    gaps = Gaps(int(gap_ns), int(math.sqrt(max([booking.shared.busy[1] for booking in coming]))))
    wastes = {
        plan: waste(plan, gaps, all(shares_halves(plan, b.rhythm.plan) for b in coming))
        for plan in dict.fromkeys(plans)
    }
    series = []
    for booking, (first_ns, turns) in coming.items():
        (mean, variance, third), kept_ns = booking.shared.busy, int(booking.kept_ns)
        held = booking.rhythm.plan.pairs + booking.others_hold
        mean += booking.rhythm.switch_ns
        slowed = {plan: slowing_ns(plan, held, kept_ns) for plan in wastes}
        mean += max([slowed[plan] + lost[0] for plan, lost in wastes.items()])
        is_even = kept_ns > max(BRIEF_HOLD_NS, *[p.alone.time[0] * p.is_set for p in wastes])
        hold = (kept_ns, min(slowed.values())) if is_even else (0, 0.0)
        each = mean, variance, third
        series.append(TurnSeries(first_ns, booking.cadence.period_ns, turns, each, hold))
    mean, variance, third = map(sum, zip(*(wastes[plan][1] for plan in plans), strict=True))
    return Interruptions(series, (mean, variance, third))


def _cadence(job: Job, rhythm: Rhythm, starts: int) -> Cadence:
    turns = rhythm.lead_ns, rhythm.window_ns, rhythm.grace_ns
    return Cadence(starts, rhythm.period_ns, job.terms.periods or 0, job.period, *turns)
