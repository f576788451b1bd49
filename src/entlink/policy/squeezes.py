"""What the queued orders pay when a booking or a standing order takes more of the link."""

from entlink.policy import starts
from entlink.policy.duration import Cumulants, plus
from entlink.policy.entries import Change, Risk, added_risk
from entlink.policy.queue import Queue
from entlink.policy.standing import Booking


def interrupting(queue: Queue, new: Booking, now: int) -> list[Change] | None:
    """What a new standing order costs each job. None if one cannot afford it."""
    return squeezing(queue, queue.claims(now), 0.0, now, new)


def squeezing(
    queue: Queue, before: list[Cumulants], most: float, now: int, *new: Booking
) -> list[Change] | None:
    """What each job pays for larger claims than `before`, and for `new` standing orders.

    None if one cannot afford it. Bookings may use the part `most` of a job's reserve.
    """
    if not queue.entries:
        return []
    after, rule = queue.claims(now), queue.risk_rule(now)
    plans = [entry.plan for entry in queue.entries]
    risks = rule, queue.standing.interruptions(plans, now, *new).risk if new else rule
    queue.ahead(len(queue.entries), now)  # This brings the entries' times up to date.
    changes, ahead = [], queue.ahead(1, now)
    for position, entry in enumerate(queue.entries):
        ahead = plus(ahead, entry.time) if position else ahead
        claims = before[position], after[position]
        ends = plus(ahead, claims[0]), plus(ahead, claims[1])
        if entry.in_a_gap or entry in queue.timed:
            added = _added_beside_starts(queue, position, claims, risks, now, *new)
        else:
            added = added_risk(entry, ends, risks, now)
        kept_ns, keep = entry.kept_ns, entry.keep
        if added is None:
            kept_ns, more_ns = entry.reserve_ns(now), ends[1][0] - ends[0][0]
            if not 0 < more_ns <= most * kept_ns:
                return None
            kept_ns, keep = kept_ns - more_ns, keep * (1 - more_ns / kept_ns)
        changes.append(Change(entry, entry.work, entry.time, added or 0.0, kept_ns, keep))
    return changes


def _added_beside_starts(
    queue: Queue,
    position: int,
    claims: tuple[Cumulants, Cumulants],
    risks: tuple[Risk, Risk],
    now: int,
    *new: Booking,
) -> float | None:
    """As `added_risk`, for a timed set or a job in a gap, whose end is no sum of times.

    These forecasts ignore what a job has gathered, so no job is taken to be lost anyway.
    """
    entry, in_front = queue.entries[position], queue.entries[:position]

    def late(claim: Cumulants, rule: Risk, *new: Booking) -> float:
        if entry in queue.timed:
            return starts.risk_after(queue, entry, in_front, position + 1, claim, now, *new)
        return starts.risk_in_its_gap(queue, position, claim, now, rule)

    meets_a_turn = any(each.cadence.turn(0, now).wakes < entry.expires for each in new)
    if claims[1] <= claims[0] and not meets_a_turn:
        return 0.0
    added = late(claims[1], risks[1], *new) - min(late(claims[0], risks[0]), entry.risk)
    return max(added, 0) if added <= entry.allowance else None
