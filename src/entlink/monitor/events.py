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
_CLOCK_TOLERANCE = 0.9
"""A node's clock is taken to run at no less than this share of ours."""

logger = logging.getLogger("entlink.monitor")


class Event(Struct, frozen=True):
    time_s: float
    """When it was noticed."""
    subject: str
    """A node or a link."""
    kind: str
    """`restarted`, `reset`, `serving`, or the state of trouble that it entered."""
    detail: str | None = None


def has_restarted(old: Report, new: Report, apart_s: float = 0) -> bool:
    """`apart_s` is the least time that can have passed between the two."""
    return new.uptime_s <= old.uptime_s + _CLOCK_TOLERANCE * apart_s


class Events:
    def __init__(self) -> None:
        self.latest: deque[Event] = deque(maxlen=MAX_EVENTS)
        """Newest first."""
        self._states: dict[str, str] = {}

    def compare_reports(self, old: Report, new: Report, restarted: bool, time_s: float) -> None:
        if restarted:
            self._add(Event(time_s, new.node, "restarted", "its counters begin again"))
            return
        earlier = {link.peer: link.counters for link in old.links}
        for link in new.links:
            if any(link.counters.get(key, 0) < n for key, n in earlier.get(link.peer, {}).items()):
                name = link_name(new.node, link.peer)
                self._add(Event(time_s, name, "reset", f"its counters at {new.node} begin again"))

    def follow(self, overview: Overview, time_s: float, unsettled: Collection[str]) -> None:
        """Of the `unsettled` links, the two ends' readings may be about different times."""
        before, self._states = self._states, {}
        views: list[NodeView | LinkView] = [*overview.nodes, *overview.links]
        for view in views:
            was = before.get(view.name, "serving")
            state: str = "serving" if view.state in SERVING else view.state
            if isinstance(view, LinkView) and (view.name in unsettled or state in _OF_A_NODE):
                state = was  # its node's event says so, once for all its links
            self._states[view.name] = state
            if state != was:
                self._add(Event(time_s, view.name, state, view.why))

    def _add(self, event: Event) -> None:
        self.latest.appendleft(event)
        logger.info("%s: %s", event.subject, event.kind, extra={"detail": event.detail})
