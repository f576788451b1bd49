"""What a queued order takes from the reserve, and what its holds cost the orders that booked."""

from entlink.policy.bookings import ROUND_NS
from entlink.policy.demands import of_entry
from entlink.policy.entries import Entry
from entlink.policy.plans import BRIEF_HOLD_NS, NEWCOMER_WAITS_NS
from entlink.policy.schedule import Schedule
from entlink.policy.standing import Booking

_Costs = list[tuple[Booking, float]]


def takes_the_reserve(schedule: Schedule, entry: Entry, now: int) -> bool:
    """The entry's chance allows for the reserve, but may be low, so its mean time must too."""
    job, calendar, limit = entry.job, schedule.calendar, entry.expires - now
    if limit > NEWCOMER_WAITS_NS and (entry.kept_ns or job.starts is None):
        busy_ns = (entry.start_ns + entry.time[0]) / schedule.standing.free
        busy_ns += schedule.bookings.claim(entry.rank, 0.0, now)[0]
        if busy_ns > limit - entry.kept_ns:
            return True
        if not calendar.has_time(of_entry(entry, now), now):
            return True
    return entry.plan.kept_ns > BRIEF_HOLD_NS and not has_qubits(schedule, entry, now)


def has_qubits(schedule: Schedule, entry: Entry, now: int) -> bool:
    """A rationed order takes only those that are left."""
    new, reserve = of_entry(entry, now), schedule.reserve_for(entry.job)
    return entry.plan.is_rationed or schedule.calendar.has_qubits(new, reserve, now)


def costs_of_holds(schedule: Schedule, entry: Entry, is_modest: bool, now: int) -> _Costs | None:
    """What the entry's holds cost each standing order. None if any booking cannot afford it."""
    if not entry.work.leaves:
        return []
    if schedule.bookings.active and _holds_up_bookings(schedule, entry, now):
        return None
    return _costs_to_standing(schedule, entry, is_modest, now) if schedule.standing.bookings else []


def _holds_up_bookings(schedule: Schedule, entry: Entry, now: int) -> bool:
    """Whether the entry's holds would put the bookings further behind than they can afford.

    The bookings cannot turn to the time of the windows.
    """
    queue, bookings, for_ns = schedule.queue, schedule.bookings, entry.plan.kept_ns
    busy_ns = entry.start_ns + entry.time[0]
    holds = sorted(queue.holds(now + busy_ns, queue.position_of(entry.rank)) + entry.work.leaves)
    speed = schedule.speed(holds, for_ns + 1) * schedule.standing.free
    unused = for_ns > NEWCOMER_WAITS_NS and schedule.unused_by_windows(entry.job.holds_in, now)
    if unused and speed < bookings.active_part + unused:
        return True
    if speed >= bookings.active_part:
        return False
    behind_ns = bookings.behind_ns(now) + busy_ns * bookings.active_part
    if entry.job.terms.deadline_ns >= 2 * ROUND_NS:  # Instalments go before such a job.
        behind_ns = min(behind_ns, max(bookings.behind_ns(now), 0))
    return not bookings.can_spare(for_ns, speed, behind_ns)


def _costs_to_standing(
    schedule: Schedule, entry: Entry, is_modest: bool, now: int
) -> _Costs | None:
    """As `costs_of_holds`. Half of each standing order's credit is kept for modest flows.

    Other slow holds pay as if the windows held their qubits, so those need not pay for them.
    """
    plan, queue, costs = entry.plan, schedule.queue, []
    ends = now + entry.start_ns + entry.time[0]
    first = queue.holds(now + entry.start_ns, queue.position_of(entry.rank))
    last = [(at - entry.time[0], count) for at, count in first if at > entry.time[0]]
    fullest = [last] if plan.is_set else [first, last]  # Lone pairs take qubits as they free.
    leaves, for_ns = entry.fullest, plan.kept_ns
    if not plan.is_set:
        for_ns += (ends - now) / schedule.standing.free
    keep = 0 if is_modest else 0.5
    for booking in schedule.standing.bookings.values():
        by = entry.expires + plan.kept_ns
        beside, (_, qubits) = fullest, booking.windows
        if qubits and entry.job.window not in (None, booking.job.window):
            beside = [[]]
        elif qubits and plan.kept_ns > BRIEF_HOLD_NS:
            beside = [[*holds, (by - now, round(qubits))] for holds in fullest]
        cost = max([booking.cost(holds, leaves, for_ns, by, now) for holds in beside])
        cost = max(cost - booking.spared_for(entry.job, for_ns), 0)
        if cost > max(booking.credit(for_ns, keep, now), 0):
            return None
        costs.append((booking, cost))
    return costs
