"""The qubits that long holds take, and how many of them a rationed order needs."""

import math

from entlink.policy.duration import plus
from entlink.policy.entries import Entry
from entlink.policy.plans import BRIEF_HOLD_NS
from entlink.policy.queue import Queue
from entlink.policy.shares import own_and_others

_SURE_SPREADS, _SURE_ROUNDS = 6, 4


def long_held(queue: Queue, flow: str, until: int, longer_ns: int, *new: Entry) -> tuple[int, int]:
    """The qubits held past that time, or to be held for longer: this flow's, and others'.

    A group keeps the set of only one round, so its legs count once.
    """
    holds = [held for held in queue.held.by_half.values() if held.kept_ns > BRIEF_HOLD_NS]
    sets = [(held.flow, held.group, held.count) for held in holds if held.free_at > until]
    for entry in (*queue.entries, *new):
        if entry.plan.kept_ns > longer_ns:
            sets.append((entry.job.flow, entry.job.group, entry.most_held))
    largest = {group: (whose, count) for whose, group, count in sorted(sets) if group}
    counts = [(whose, count) for whose, group, count in sets if not group]
    return own_and_others(flow, [*counts, *largest.values()])


def rationed_held(queue: Queue, now: int) -> int:
    return sum([h.count for h in queue.held.by_half.values() if h.is_rationed and h.free_at > now])


def beside_ration(queue: Queue, entry: Entry, now: int) -> tuple[int, int] | None:
    """The qubits in slow holds if this entry gets in: those of its flow, and those of others.

    They include a rationed order's, since that leaves the link to any job between its rounds.
    None if there is no such order.
    """
    rationed = [each for each in queue.entries if each.plan.is_rationed]
    if not rationed:
        return None
    largest = max(rationed, key=lambda each: each.plan.grant)
    counts = [(largest.job.flow, largest.plan.grant)]
    for held in queue.held.by_half.values():
        if held.free_at > now and held.kept_ns > BRIEF_HOLD_NS and not held.is_rationed:
            counts.append((held.flow, held.count))
    for each in (*queue.entries, entry):
        if each.plan.kept_ns > BRIEF_HOLD_NS and not each.plan.is_rationed:
            counts.append((each.job.flow, each.most_held))
    return own_and_others(entry.job.flow, counts)


def urgency(queue: Queue, entry: Entry, now: int) -> float:
    """The part of its speed at which the entry, and all behind it, surely end in time."""
    position, claims, urgency = queue.entries.index(entry), queue.claims(now), 0.0
    end = queue.ahead(position, now)
    for each, claim in zip(queue.entries[position:], claims[position:], strict=True):
        end = plus(end, each.work.time)
        spare_ns = _SURE_SPREADS * math.sqrt(end[1]) + _SURE_ROUNDS * entry.plan.kept_ns
        limit = (each.expires - now - each.reserve_ns(now)) * queue.standing.free - claim[0]
        urgency = max(urgency, (end[0] + spare_ns) / max(limit, 1))
    return urgency
