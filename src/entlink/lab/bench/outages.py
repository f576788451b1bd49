"""Turns the faults that hit processes into steps, so that overlapping ones add up."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import Literal

from msgspec import Struct

from entlink.runtime.faults import EVERYTHING, Fault

Verb = Literal["kill", "start", "pause", "resume", "wipe", "snapshot", "rollback"]

NODE_OUTAGES = frozenset({"kill", "pause", "wipe", "rollback"})
STATION_OUTAGES = frozenset({"kill_station", "pause_station", "wipe_station"})


class OutageStep(Struct, frozen=True):
    at_s: float
    verb: Verb
    part: str
    fault: Fault


def process_steps(
    faults: Iterable[Fault], nodes: Sequence[str], stations: Mapping[str, str]
) -> list[OutageStep]:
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
    pausing: defaultdict[str, list[Fault]] = defaultdict(list)
    steps = []
    for at_s, moment, part, fault in sorted(moments, key=lambda moment: moment[0]):
        pauses = pausing[part]
        match moment, fault.action.removesuffix("_station"):
            case "snapshot", _:
                steps.append(OutageStep(at_s, "snapshot", part, fault))
            case "begin", "pause":
                pauses.append(fault)
                if not killing[part] and len(pauses) == 1:
                    steps.append(OutageStep(at_s, "pause", part, fault))
            case "end", "pause":
                pauses.remove(fault)
                if not killing[part] and not pauses:
                    steps.append(OutageStep(at_s, "resume", part, fault))
            case "begin", _:
                killing[part] += 1
                steps += (OutageStep(at_s, verb, part, fault) for verb in _killing_verbs(fault))
            case _:
                killing[part] -= 1
                if not killing[part]:
                    steps.append(OutageStep(at_s, "start", part, fault))
                    steps += (OutageStep(at_s, "pause", part, pause) for pause in pauses[:1])
    return steps


def _killing_verbs(fault: Fault) -> tuple[Verb, ...]:
    if fault.action == "wipe":
        return "kill", "wipe"
    return ("kill", "rollback") if fault.action == "rollback" else ("kill",)


def _parts_hit(fault: Fault, nodes: Sequence[str], stations: Mapping[str, str]) -> Iterable[str]:
    if fault.action in NODE_OUTAGES:
        return [node for node in nodes if fault.target in (node, EVERYTHING)]
    if fault.action in STATION_OUTAGES:
        return dict.fromkeys(part for link, part in stations.items() if fault.covers_link(link))
    return ()
