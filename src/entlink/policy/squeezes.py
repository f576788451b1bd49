"""What the queued orders pay when a booking or a standing order takes more of the link."""

from entlink.policy.duration import Cumulants, plus
from entlink.policy.entries import Change, Entry, Risk, added_risk
from entlink.policy.queue import Queue
from entlink.policy.standing import Booking


def interrupting(queue: Queue, new: Booking, now: int) -> list[Change] | None:
    """What a new standing order costs each job. None if one cannot afford it."""
    if not queue.entries:
        return []
    if any(entry.expires > new.cadence.turn(0, now).wakes for entry in _untouchable(queue)):
        return None
    after = queue.standing.interruptions([entry.plan for entry in queue.entries], now, new).risk
    claims = queue.claims(now)
    return _charge(queue, claims, claims, (queue.risk_rule(now), after), 0.0, now)


def squeezing(queue: Queue, before: list[Cumulants], most: float, now: int) -> list[Change] | None:
    """What larger claims cost each job. Bookings may use the part `most` of a job's reserve."""
    if not queue.entries:
        return []
    late, after = queue.risk_rule(now), queue.claims(now)
    for position in map(queue.entries.index, _untouchable(queue)) if queue.timed else ():
        if after[position] > before[position]:
            return None
    return _charge(queue, before, after, (late, late), most, now)


def _untouchable(queue: Queue) -> list[Entry]:
    """No claim may delay these entries, as their risk does not follow from sums of times."""
    return [entry for entry in queue.entries if entry.in_a_gap or entry in queue.timed]


def _charge(
    queue: Queue,
    before: list[Cumulants],
    after: list[Cumulants],
    risks: tuple[Risk, Risk],
    most: float,
    now: int,
) -> list[Change] | None:
    changes, ahead = [], queue.ahead(min(len(queue.entries), 1), now)
    for position, entry in enumerate(queue.entries):
        ahead = plus(ahead, entry.time) if position else ahead
        if entry.job.starts is not None:
            continue
        ends = plus(ahead, before[position]), plus(ahead, after[position])
        added, kept_ns, keep = added_risk(entry, ends, risks, now), entry.kept_ns, entry.keep
        if added is None:
            kept_ns, more_ns = entry.reserve_ns(now), ends[1][0] - ends[0][0]
            if not 0 < more_ns <= most * kept_ns:
                return None
            kept_ns, keep = kept_ns - more_ns, keep * (1 - more_ns / kept_ns)
        changes.append(Change(entry, entry.work, entry.time, added or 0.0, kept_ns, keep))
    return changes
