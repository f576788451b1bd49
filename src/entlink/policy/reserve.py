"""The check that ends the admission of every kind of order: the reserve of time is still there.

The reserve is for newcomers, whose own orders may be long. So small ones may keep a part of it,
and the rest can be lent, but only briefly.
A flow's long orders also leave room outside the reserve for another flow's, as those cannot use it.
"""

from typing import NamedTuple

from entlink.model.time import SECOND
from entlink.policy.job import Job
from entlink.policy.plans import NEWCOMER_WAITS_NS
from entlink.policy.schedule import Schedule

LENT_NS = 30 * SECOND
"""All flows together may borrow the whole reserve for this long, or a part of it for longer."""
FOR_SMALL_FLOWS = 0.25
"""Flows that ask for little may together keep this part of the reserve for any time."""


class _Promise(NamedTuple):
    """The job is owed this part of the link for so long."""

    for_ns: float
    part: float
    job: Job


def leaves_the_reserve(schedule: Schedule, job: Job, part: float, for_ns: float, now: int) -> bool:
    """Whether the job may be promised that part of the link for so long, beside other jobs."""
    reserve = schedule.reserve
    is_slight = part * for_ns <= reserve * NEWCOMER_WAITS_NS
    if is_slight or not reserve or not (promises := _promises(schedule, now)):
        return True
    promises.append(_Promise(for_ns, part, job))
    own = [each for each in promises if each.job.flow == job.flow]
    others = [each for each in promises if each.job.flow != job.flow]
    most = max([(1 - reserve) ** 2, *(each.part for each in own)])  # One order cannot be divided.
    if _time_above(own, most, for_ns) > _loan_ns(reserve, 0):
        return False
    # No single order shuts out other flows' long ones. Beside a huge one, they use the reserve.
    largest = max([each.part for each in promises])
    most = max(1 - reserve, min(largest, 1 - reserve) + reserve * (1 - reserve))
    # A flow that keeps some of the reserve leaves half as much as it has for the next small one.
    most += max(FOR_SMALL_FLOWS * (1 - most) - sum([each.part for each in own]) / 2, 0)
    lent_ns = _time_above(others, most, for_ns)
    return _time_above(promises, most, for_ns) - lent_ns <= _loan_ns(reserve, lent_ns)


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
