"""Turns the faults that hit processes into steps, so that overlapping ones add up."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import Literal

from msgspec import Struct

from entlink.runtime.faults import EVERYTHING, Fault

Verb = Literal["kill", "start", "pause", "resume", "wipe", "snapshot", "rollback"]

NODE_OUTAGES = frozenset({"kill", "pause", "wipe", "rollback"})
STATION_OUTAGES = frozenset({"kill_station", "pause_station", "wipe_station"})


class Step(Struct, frozen=True):
    at_s: float
    verb: Verb
    part: str
    fault: Fault


def process_steps(
    faults: Iterable[Fault], nodes: Sequence[str], stations: Mapping[str, str]
) -> list[Step]:
    """The steps for `nodes`, and for the processes that `stations` gives each link, in order.

    A process stays down, or paused, until the last fault that holds it so has ended. A station has
    no disk, so wiping one is killing it.
    """
    moments = []
    for fault in faults:
        for part in _parts_hit(fault, nodes, stations):
            if fault.action == "rollback":
                moments.append((max(fault.at_s - fault.value, 0), "snapshot", part, fault))
            moments += [(fault.at_s, "begin", part, fault), (fault.until_s, "end", part, fault)]

    killing: Counter[str] = Counter()
    pausing: Counter[str] = Counter()
    steps = []
    for at_s, moment, part, fault in sorted(moments, key=lambda moment: moment[0]):
        verbs: list[Verb] = []
        change = 1 if moment == "begin" else -1
        if moment == "snapshot":
            verbs = ["snapshot"]
        elif fault.action.startswith("pause"):
            pausing[part] += change
            if not killing[part] and pausing[part] == (moment == "begin"):
                verbs = ["pause" if moment == "begin" else "resume"]
        else:
            killing[part] += change
            if moment == "begin":
                verbs = ["kill", *_DISK_VERBS.get(fault.action, ())]
            elif not killing[part]:
                verbs = ["start", "pause"] if pausing[part] else ["start"]
        steps += [Step(at_s, verb, part, fault) for verb in verbs]
    return steps


_DISK_VERBS: dict[str, tuple[Verb, ...]] = {"wipe": ("wipe",), "rollback": ("rollback",)}


def _parts_hit(fault: Fault, nodes: Sequence[str], stations: Mapping[str, str]) -> Iterable[str]:
    if fault.action in NODE_OUTAGES:
        return [node for node in nodes if fault.target in (node, EVERYTHING)]
    if fault.action in STATION_OUTAGES:
        return dict.fromkeys(part for link, part in stations.items() if fault.covers_link(link))
    return ()
