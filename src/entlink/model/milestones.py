"""How far a link's history reaches, in a form that its disks and its witnesses can compare.

A *milestone* is a fact of the lead's that follows some news. It has a topic, the lineage of its
history, and a time that only grows. A disk that has a milestone has all the facts before it.
"""

from enum import IntEnum
from hashlib import blake2b


class Topic(IntEnum):
    ADMISSIONS = 0
    OUTCOMES = 1
    """The verdicts, cancels, losses and seats of measured and standing orders."""
    WINDOWS = 2
    RECORDED = 3
    """Admissions so old that a store which was running has them. No disk keeps these."""
    LOSSES = 4
    """When the ends learnt that they lack admissions of that lineage, which is 0 if unknown."""
    BOUNDED = 5
    """The last of the `LOSSES` whose whole extent the witnesses have shown."""
    LOST_ADMISSIONS = 6
    """The `ADMISSIONS` that a witness had and the disks lack, which outlive the witness here."""
    LOST_RECORDED = 7
    """Likewise its `RECORDED`."""


Reach = dict[tuple[int, int], int]
"""By topic and lineage, the time of the last milestone. Nobody changes one in place."""

MAX_LINEAGES = 16
"""A reach keeps so many of each topic."""
MAX_LOST_NAMES = 1 << 16
"""A store names so many of the orders that a link's disks may have lost."""


def of_topic(reach: Reach, topic: int) -> Reach:
    return {key: ms for key, ms in reach.items() if key[0] == topic}


def relabelled(reach: Reach, old: Topic, new: Topic) -> Reach:
    return {(int(new), lineage): ms for (topic, lineage), ms in reach.items() if topic == old}


def latest_ms(reach: Reach) -> int:
    return max(reach.values(), default=0)


def joined(one: Reach, other: Reach) -> Reach:
    both = one | {key: ms for key, ms in other.items() if ms > one.get(key, 0)}
    if len(both) == len(one):
        return both
    ranked = (sorted(of_topic(both, topic), key=lambda key: (both[key], key)) for topic in Topic)
    return {key: both[key] for keys in ranked for key in keys[-MAX_LINEAGES:]}


def beyond(theirs: Reach, mine: Reach, topic: Topic) -> Reach:
    """Their milestones that I lack, but for any that later lineages have crowded out here."""
    own = of_topic(mine, topic)
    floor_ms = min(own.values()) if len(own) >= MAX_LINEAGES else 0
    return {key: ms for key, ms in of_topic(theirs, topic).items() if ms > own.get(key, floor_ms)}


def unbounded(reach: Reach) -> Reach:
    """The `BOUNDED` milestones that its losses lack."""
    return beyond(relabelled(reach, Topic.LOSSES, Topic.BOUNDED), reach, Topic.BOUNDED)


def name_digest(name: str) -> bytes:
    return blake2b(name.encode(), digest_size=8).digest()
