"""What has happened to nodes and links, so that trouble between two looks is not missed."""

import logging
from collections import deque
from collections.abc import Collection

from msgspec import Struct

from entlink.model.names import link_name
from entlink.monitor.overview import SERVING, LinkView, NodeView, Overview
from entlink.wire.client_messages import Report

MAX_EVENTS = 500
_OF_A_NODE = ("catching_up", "draining")

logger = logging.getLogger("entlink.monitor")


class NetworkEvent(Struct, frozen=True):
    time_s: float
    """When it was noticed."""
    subject: str
    """A node or a link."""
    kind: str
    """`restarted`, `station_restarted`, `reset`, `serving`, or the trouble that it entered."""
    detail: str | None = None


def has_restarted(old: Report, new: Report) -> bool:
    return new.run != old.run or new.uptime_s <= old.uptime_s


class Events:
    def __init__(self) -> None:
        self.latest: deque[NetworkEvent] = deque(maxlen=MAX_EVENTS)
        """Newest first."""
        self._states: dict[str, str] = {}
        self._station_runs: dict[str, dict[tuple[str, int], int]] = {}
        """The last that was named, by node, peer and count of the link's removals.

        A lead that has just started names none.
        """

    def compare_reports(self, old: Report, new: Report, time_s: float) -> None:
        if is_new_run := has_restarted(old, new):
            self._add(NetworkEvent(time_s, new.node, "restarted", "its counters begin again"))
        earlier = {link.peer: link for link in old.links}
        named = {
            (each.peer, each.removals): each.station_run for each in old.links if each.station_run
        }
        heard, runs = self._station_runs.get(new.node, {}) | named, {}
        for link in new.links:
            name, before = link_name(new.node, link.peer), earlier.get(link.peer, link)
            last_run = heard.get(key := (link.peer, link.removals), 0)
            runs[key] = link.station_run or last_run
            if last_run not in (0, runs[key]):
                self._add(NetworkEvent(time_s, name, "station_restarted"))
            has_fallen = any(link.counters.get(key, 0) < n for key, n in before.counters.items())
            if has_fallen and not is_new_run:
                self._add(
                    NetworkEvent(time_s, name, "reset", f"its counters at {new.node} begin again")
                )
        self._station_runs[new.node] = runs

    def follow(self, overview: Overview, time_s: float, unsettled: Collection[str]) -> None:
        """Of the `unsettled` links, the two ends' readings may be about different times."""
        before, self._states = self._states, {}
        for node in self._station_runs.keys() - {view.name for view in overview.nodes}:
            del self._station_runs[node]
        views: list[NodeView | LinkView] = [*overview.nodes, *overview.links]
        for view in views:
            was = before.get(view.name, "serving")
            state: str = "serving" if view.state in SERVING else view.state
            if isinstance(view, LinkView) and (view.name in unsettled or state in _OF_A_NODE):
                state = was  # its node's event says so, once for all its links
            self._states[view.name] = state
            if state != was:
                self._add(NetworkEvent(time_s, view.name, state, view.why))

    def _add(self, event: NetworkEvent) -> None:
        self.latest.appendleft(event)
        logger.info("%s: %s", event.subject, event.kind, extra={"detail": event.detail})
