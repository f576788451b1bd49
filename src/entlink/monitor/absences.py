"""Tells the nodes that are away for planned work from those that have failed."""

from collections import defaultdict
from collections.abc import Mapping

from entlink.monitor.hosts import TakeoverView
from entlink.monitor.probe import STOPPED, NoAnswer, Reading
from entlink.runtime.config.network import Network
from entlink.wire.client_messages import LinkReport, Report


def planned_absences(
    network: Network, readings: Mapping[str, Reading], takeover: TakeoverView | None
) -> dict[str, str]:
    """The reason of each node that is away for planned work, if it is away at all."""
    words: defaultdict[str, list[LinkReport]] = defaultdict(list)
    for reading in readings.values():
        for link in reading.links if isinstance(reading, Report) else ():
            words[link.peer].append(link)
    absences = {}
    for name, node in network.nodes.items():
        if isinstance(silence := readings.get(name), Report) or (silence and silence.cannot_start):
            continue
        if _is_kept_stopped(name, silence, takeover, words[name]):
            absences[name] = STOPPED.why
        elif takeover and (why := takeover.work_on(node.host)):
            absences[name] = why
        elif {link.peer_leaves for link in words[name]} - {None} == {True}:
            absences[name] = "an operator has drained it, and stopped or moved it"
    return absences


def _is_kept_stopped(
    node: str, silence: NoAnswer | None, takeover: TakeoverView | None, words: list[LinkReport]
) -> bool:
    """Only this excuses an absence for good, so the best source that knows decides it alone.

    That is the node's own folder, then etcd, and then its last word to its neighbours.
    """
    if silence and (silence.is_planned or silence.is_expected):
        return silence.is_planned
    if takeover and not takeover.trouble:
        return node in takeover.stopped
    has_run_since = any(link.peer_leaves is False and not link.peer_is_stopped for link in words)
    return any(link.peer_is_stopped for link in words) and not has_run_since
