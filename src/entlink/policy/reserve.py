"""The check that ends the admission of every kind of order: the reserve of time is still there.

The reserve is for newcomers, and is lent to them only briefly. Their own orders may be long too, so
each flow's long orders also leave room outside the reserve for the next flow's.
"""

from typing import NamedTuple

from entlink.model.time import SECOND
from entlink.policy.bookings import ROUND_NS
from entlink.policy.job import Job
from entlink.policy.plans import BRIEF_HOLD_NS, NEWCOMER_WAITS_NS
from entlink.policy.schedule import Schedule

LENT_NS = 30 * SECOND
"""All flows together may borrow the whole reserve for this long, or a part of it for longer."""
FOR_SMALL_FLOWS = 0.125
"""Beside the reserve, large flows leave this part of it again, for small flows' long orders."""


class _Promise(NamedTuple):
    """The job is owed this part of the link for so long."""

    for_ns: float
    part: float
    job: Job


def leaves_the_reserve(schedule: Schedule, job: Job, part: float, for_ns: float, now: int) -> bool:
    """Whether the job may be promised that part of the link for so long, beside other jobs."""
    reserve = schedule.reserve
    if part * for_ns <= reserve * NEWCOMER_WAITS_NS or not reserve:
        return True
    promises = [*_promises(schedule, now), _Promise(for_ns, part, job)]
    own = [each for each in promises if each.job.flow == job.flow]
    others = [each for each in promises if each.job.flow != job.flow]
    whole = max([each.part for each in own if _is_whole(each.job)], default=0)
    if _time_above(own, max((1 - reserve) ** 2, whole), for_ns) > _loan_ns(reserve, 0):
        return False
    left = min(sum([each.part for each in own]) / 2, FOR_SMALL_FLOWS * reserve)
    most = max(1 - reserve - left, min(whole, 1 - reserve))
    lent_ns = _time_above(others, most, for_ns)
    return _time_above(promises, most, for_ns) - lent_ns <= _loan_ns(reserve, lent_ns)


def least_deadline_ns(time_ns: float, reserve: float) -> float:
    """With a nearer deadline, an order of so much link time would leave others too little."""
    if time_ns < 0.9 * NEWCOMER_WAITS_NS:
        return 0.0
    unlent_ns = time_ns - _loan_ns(reserve, 0)
    slack_ns = 2 * ROUND_NS * (unlent_ns > 0)  # A booking ends so much before its deadline.
    return max(time_ns / (1 - reserve), unlent_ns / (1 - reserve) ** 2 + slack_ns)


def _is_whole(job: Job) -> bool:
    """A standing order cannot go slower, and one that renews its holds leaves gaps anyway."""
    return bool(job.terms.periods) or job.terms.hold_ns > BRIEF_HOLD_NS


def _loan_ns(reserve: float, lent_ns: float) -> float:
    """A flow may borrow only a part of what others have left, so there is some for the next."""
    return (1 - reserve) * max(reserve * LENT_NS - lent_ns, 0)


def _promises(schedule: Schedule, now: int) -> list[_Promise]:
    lines, standing = schedule.bookings.lines.items(), schedule.standing.bookings.items()
    promises = [_Promise(line.ends - now, line.booked, job) for job, line in lines]
    promises += [_Promise(each.cadence.ends - now, each.part, job) for job, each in standing]
    for entry in schedule.queue.entries:
        if (for_ns := entry.expires - now) > NEWCOMER_WAITS_NS:
            promises.append(_Promise(for_ns, entry.work.time[0] / for_ns, entry.job))
    return promises


def _time_above(promises: list[_Promise], most: float, within_ns: float) -> float:
    """The link time that they take beyond the part `most`, from now until `within_ns`."""
    above_ns, since_ns, total = 0.0, 0.0, sum([each.part for each in promises])
    for for_ns, part in sorted([(each.for_ns, each.part) for each in promises]):
        until_ns = min(max(for_ns, 0), within_ns)
        above_ns += max(total - most, 0) * (until_ns - since_ns)
        since_ns, total = until_ns, total - part
    return above_ns
