"""Tells the nodes that are away for planned work from those that have failed."""

from collections import defaultdict
from collections.abc import Mapping

from entlink.monitor.hosts import TakeoverView
from entlink.monitor.probe import STOPPED, NoAnswer, Reading
from entlink.runtime.config.network import Network
from entlink.wire.client_messages import Report


def planned_absences(
    network: Network, readings: Mapping[str, Reading], takeover: TakeoverView | None
) -> dict[str, str]:
    """The reason of each node that is away for planned work, if it is away at all."""
    last_words: defaultdict[str, set[bool]] = defaultdict(set)
    etcd_shows_stops = takeover is not None and not takeover.trouble
    for reading in readings.values():
        for link in reading.links if isinstance(reading, Report) else ():
            knows_better = etcd_shows_stops or _is_expected(readings.get(link.peer))
            if link.peer_is_stopped and not knows_better:
                last_words[link.peer].add(True)
            elif link.peer_leaves is not None:
                last_words[link.peer].add(link.peer_leaves)
    drained = (node for node, words in last_words.items() if words == {True})
    absences = dict.fromkeys(drained, "an operator has drained it, and stopped or moved it")
    if takeover:
        absences |= dict.fromkeys(takeover.stopped, STOPPED.why)
        absences |= {
            name: why for name, at in network.nodes.items() if (why := takeover.work_on(at.host))
        }
    for node, reading in readings.items():
        if isinstance(reading, NoAnswer) and reading.is_planned:
            absences[node] = reading.why
        elif isinstance(reading, Report):
            absences.pop(node, None)
    return absences


def _is_expected(reading: Reading | None) -> bool:
    return isinstance(reading, NoAnswer) and reading.is_expected
