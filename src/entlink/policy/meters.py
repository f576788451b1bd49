"""What each application has taken of a link, and has yet to pay for with time that passes.

An application has one meter, for its limit and for all of its windows. An order is charged when it
is admitted, and gets back what it has not used when it ends. It pays in one of three ways.

- A long order is a *loan*: a steady part of the link, until that has paid for the order's pairs.
- A window's short orders are a *backlog*, which the window's part pays off even if it closes.
- Other short orders are a *debt*, which gets what those leave of the application's `max_share`.
"""

from collections.abc import Collection
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

from entlink.model.meters import MeterReading
from entlink.model.orders import Quote
from entlink.model.refusals import over_limit
from entlink.model.time import MS, NEVER, SECOND
from entlink.policy.job import Job
from entlink.policy.windows import Slice

_GRACE_NS = SECOND
"""A debt that will be paid so soon keeps no order out, and is not worth saving."""
_UNSURE_NS = 10 * MS
"""A lead that has been idle may read the link's clock so much too early."""
_DUE_STEP_NS = 50 * MS
_TINY, _TRICKLE = 1e-9, 0.01


class Payment(NamedTuple):
    part: float
    until: int
    window: Slice | None = None


class Charge(NamedTuple):
    """What an open order has been charged."""

    cost_ns: float
    pairs: int
    since: int
    until: int
    window: Slice | None = None
    is_loan: bool = False
    is_set: bool = False
    """Gathering a set takes the link's time, even if no pair of it is delivered."""
    is_deferred: bool = False
    """A group seldom needs all its rounds, so a leg pays only when it ends."""

    @property
    def part(self) -> float:
        return self.cost_ns / (self.until - self.since) if self.is_loan else 0.0


class Backlog:
    """The link time that a window's short orders would still need of it, the earliest first."""

    def __init__(self) -> None:
        self._by_due: dict[int, float] = {}

    @property
    def total_ns(self) -> float:
        return sum(self._by_due.values())

    def add(self, time_ns: float, due: int) -> None:
        due -= due % _DUE_STEP_NS
        self._by_due[due] = max(self._by_due.get(due, 0) + time_ns, 0)

    def pay(self, time_ns: float) -> None:
        left = {}
        for due, owed_ns in sorted(self._by_due.items()):
            if owed_ns > time_ns:
                left[due] = owed_ns - time_ns
            time_ns = max(time_ns - owed_ns, 0)
        self._by_due = left

    def before_ns(self, deadline: int, part: float) -> float:
        """How much must go before an order with that deadline, if all are to be in time."""
        so_far = most = 0.0
        for due, owed_ns in sorted(self._by_due.items()):
            so_far += owed_ns
            most = max(most, so_far - part * max(due - deadline, 0))
        return most


@dataclass(slots=True)
class Meter:
    at: int
    share: float = 1.0
    debt_ns: float = 0.0
    open: dict[str, Charge] = field(default_factory=dict)
    kept: dict[tuple[int, Slice | None], float] = field(default_factory=dict)
    """By their ends and windows, the loans of orders that have ended ahead of their pace."""
    backlogs: dict[Slice, Backlog] = field(default_factory=dict)
    unsaved_ns: float = 0.0

    def advance(self, now: int, share: float = 0.0) -> None:
        """A new `share` pays from the last look if it is higher, as its start is not known."""
        if now < self.at - _GRACE_NS:
            self._set_back(self.at - now)
        self.share = max(self.share, share)
        if self.debt_ns or self.backlogs:
            for until in sorted({min(loan.until, now) for loan in self.loans()} | {now}):
                self._pay_until(until)
        self.at, self.share = max(now, self.at), share or self.share
        self.kept = {key: part for key, part in self.kept.items() if key[0] > now}

    def _pay_until(self, until: int) -> None:
        """No loan ends before that time."""
        if until <= self.at or not (self.debt_ns or self.backlogs):
            return
        paid_ns = sum([rate * (end - at) for at, end, rate in self._rates(until)])
        self.debt_ns = max(self.debt_ns - paid_ns, 0)
        for window, backlog in self.backlogs.items():
            backlog.pay(self.left_of(window) * (until - self.at))
        self.backlogs, self.at = {w: b for w, b in self.backlogs.items() if b.total_ns}, until

    def _set_back(self, by_ns: int) -> None:
        """The link has a new clock, which is behind the last."""
        self.kept = {(end - by_ns, window): part for (end, window), part in self.kept.items()}
        for name, each in self.open.items():
            self.open[name] = each._replace(since=each.since - by_ns, until=each.until - by_ns)
        self.backlogs, self.at = {}, self.at - by_ns

    def left_of(self, window: Slice) -> float:
        """The part of the link that the window's loans leave for its backlog."""
        part = window.part - sum([loan.part for loan in self.loans() if loan.window is window])
        return max(part, window.part * _TRICKLE)

    def backlog_payments(self) -> list[Payment]:
        parts = ((self.left_of(w), each.total_ns, w) for w, each in self.backlogs.items())
        return [Payment(part, self.at + int(ns / part), window) for part, ns, window in parts]

    def loans(self) -> list[Payment]:
        charges = (each for each in self.open.values() if each.is_loan and each.until > self.at)
        loans = [Payment(each.part, each.until, each.window) for each in charges]
        return loans + [Payment(part, *key) for key, part in self.kept.items() if key[0] > self.at]

    def paid_in_ns(self) -> float:
        """How long the debt will take."""
        left_ns = self.debt_ns
        for at, end, rate in self._rates(NEVER) if left_ns else ():
            if left_ns <= rate * (end - at):
                return at - self.at + left_ns / rate
            left_ns -= rate * (end - at)
        return NEVER if left_ns else 0.0

    def owe(self, cost_ns: float, charge: Charge) -> None:
        """Add a short order's cost, or take one off."""
        if (window := charge.window) is None:
            self.debt_ns = max(self.debt_ns + cost_ns, 0)
        else:
            self.backlogs.setdefault(window, Backlog()).add(cost_ns, charge.until)

    def take_over(self, charge: Charge, open: Collection[Slice]) -> None:
        """The backlogs of closed windows go into that of the charge, or all would pay at once."""
        for window in [each for each in self.backlogs if each not in open]:
            self.owe(self.backlogs.pop(window).total_ns, charge._replace(until=self.at))

    def keep(self, time_ns: float, until: int, window: Slice | None) -> None:
        """The end is rounded down by up to an eighth of the time left, so that few are kept."""
        coarse = max((until - self.at).bit_length() - 4, 0)
        if (until := until >> coarse << coarse) > self.at:
            part = self.kept.get((until, window), 0) + time_ns / (until - self.at)
            self.kept[until, window] = part

    def _rates(self, until: int) -> list[tuple[int, int, float]]:
        """Each stretch until then, with the part of the link that is left for the debt."""
        payments = sorted(each[1::-1] for each in (*self.loans(), *self.backlog_payments()))
        since, rate, rates = self.at, self.share - sum([part for _, part in payments]), []
        for (at, part), (end, _) in pairwise([(since, 0.0), *payments, (NEVER, 0.0)]):
            rate += part
            if at < min(end, until):
                rates.append((at, min(end, until), rate if rate > _TINY else 0.0))
        return rates


class Meters:
    """Only an application that has a `max_share` or uses a window has a meter, while it owes."""

    def __init__(self) -> None:
        self.of_order: dict[str, tuple[str, int]] = {}
        """The owner of each order that is charged and not yet settled."""
        self._meters: dict[tuple[str, int], Meter] = {}

    def refusal(self, job: Job, part: float, in_windows: float, now: int) -> Quote | None:
        """For a job outside its application's windows, which have the part `in_windows`.

        A long job would pay with that `part`.
        """
        if part > job.max_share + _TINY:
            return over_limit("max_share")
        if (meter := self._read(job, now)) is None:
            return None
        wait_ns = meter.paid_in_ns() - _GRACE_NS
        loans = sorted(meter.loans(), key=lambda loan: loan.until) if part else []
        taken = sum([loan.part for loan in loans])
        taken += max(in_windows - sum([loan.part for loan in loans if loan.window]), 0)
        for loan in loans:
            if taken + part <= job.max_share + _TINY:
                break
            taken, wait_ns = taken - loan.part, max(wait_ns, loan.until - now)
        return over_limit("max_share", wait_ns + _UNSURE_NS) if wait_ns > 0 else None

    def in_window(
        self, job: Job, window: Slice, open: Collection[Slice], now: int
    ) -> tuple[float, float]:
        """The part of the window that ended orders still take, and the link time of its backlog.

        What a closed window has left unpaid falls to those that are `open`, unless the limit has
        room for it beside them.
        """
        if (meter := self._read(job, now)) is None:
            return 0.0, 0.0
        own = elsewhere = 0.0
        for (_, paid_by), part in meter.kept.items():
            own += part * (paid_by is window)
            elsewhere += part * (paid_by not in open)
        beside = max(job.max_share - sum([w.part for w in open if w.flow == job.flow]), 0)
        backlog_ns = sum([each.total_ns for w, each in meter.backlogs.items() if w not in open])
        if backlog := meter.backlogs.get(window):
            backlog_ns += backlog.before_ns(job.deadline, meter.left_of(window))
        return own + max(elsewhere - beside, 0), backlog_ns

    def next_paid_ns(self, job: Job, now: int) -> int:
        """How soon a loan or a backlog of the job's application will be paid, or `NEVER`."""
        meter = self._read(job, now)
        payments = (*meter.loans(), *meter.backlog_payments()) if meter else ()
        return min([each.until - now + _UNSURE_NS for each in payments], default=NEVER)

    def charge(
        self, name: str, job: Job, charge: Charge, open: Collection[Slice], now: int
    ) -> None:
        if (meter := self._read(job, now)) is None:
            self._forget_the_paid(now)
            meter = self._meters[job.owner] = Meter(now, job.max_share)
        meter.open[name], self.of_order[name] = charge, job.owner
        if charge.window and not charge.is_loan:
            meter.take_over(charge, open)
        if not (charge.is_loan or charge.is_deferred):
            meter.owe(charge.cost_ns, charge)

    def settle(self, name: str, pairs: int, is_contested: bool, now: int) -> MeterReading | None:
        """The order has ended with so many pairs. Returns the meter, if it is worth saving.

        A long order that has run ahead keeps its loan. If others wanted that time, it is a debt.
        """
        meter = self._meters[owner := self.of_order.pop(name)]
        meter.advance(now)
        charge = meter.open.pop(name)
        used_ns = charge.cost_ns * min(pairs / charge.pairs, 1)
        if charge.is_set:
            used_ns = max(used_ns, min(now - charge.since, charge.cost_ns))
        if not charge.is_loan:
            meter.owe(used_ns - charge.cost_ns * (not charge.is_deferred), charge)
        elif used_ns:
            until = charge.since + int(used_ns / (part := charge.part))
            if is_contested and not charge.window:
                meter.debt_ns += max(part * (until - now), 0)
            else:
                meter.keep(part * (until - now), until, charge.window)
        meter.unsaved_ns += used_ns
        return self._reading(owner, meter) if meter.share < 1 else None

    def load(self, reading: MeterReading, now: int) -> None:
        """Open orders are no part of a reading, so the caller charges them again."""
        kept = dict[tuple[int, Slice | None], float](((end, None), p) for end, p in reading.loans)
        meter = Meter(reading.at, reading.share, reading.debt_ns, kept=kept)
        meter.advance(now)
        self._meters.setdefault((reading.flow, reading.app_id), meter)

    def _read(self, job: Job, now: int) -> Meter | None:
        if meter := self._meters.get(job.owner):
            meter.advance(now, job.max_share if job.reservation is None else 0.0)
        return meter

    def _reading(self, owner: tuple[str, int], meter: Meter) -> MeterReading | None:
        if meter.unsaved_ns < meter.share * _GRACE_NS:
            return None
        short = (c for c in meter.open.values() if not (c.is_loan or c.is_deferred or c.window))
        debt_ns, loans = max(meter.debt_ns - sum([c.cost_ns for c in short]), 0), dict[int, float]()
        payments = [(end, part) for (end, _), part in meter.kept.items()]
        for end, part in payments + [each[1::-1] for each in meter.backlog_payments()]:
            loans[end] = loans.get(end, 0) + part
        reading = MeterReading(*owner, meter.at, meter.share, debt_ns, tuple(loans.items()))
        if reading.paid_by - meter.at < _GRACE_NS:
            return None
        meter.unsaved_ns = 0
        return reading

    def _forget_the_paid(self, now: int) -> None:
        for owner, meter in list(self._meters.items()):
            meter.advance(now)
            if not (meter.open or meter.debt_ns or meter.kept or meter.backlogs):
                del self._meters[owner]
