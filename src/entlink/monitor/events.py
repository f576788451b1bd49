"""What has happened to nodes and links, so that trouble between two looks is not missed."""

import logging
from collections import Counter, deque
from collections.abc import Collection

from msgspec import Struct

from entlink.model.names import link_name
from entlink.monitor.overview import PLANNED, SERVING, LinkView, NodeView, Overview
from entlink.monitor.places import Move
from entlink.wire.client_messages import LinkReport, Report

MAX_EVENTS = 500
RECENT_S = 300
_UNREST = ("restarted", "station_restarted", "stalled")
_OF_A_NODE = ("catching_up", "draining")

logger = logging.getLogger("entlink.monitor")


class NetworkEvent(Struct, frozen=True):
    time_s: float
    """When it was noticed."""
    subject: str
    """A node, a link, another part or a host."""
    kind: str
    """`restarted`, `station_restarted`, `planned_restart`, `reset`, `moved`, `taken_over`,
    `interrupted`, `stalled`, `serving`, or the state that the subject has entered.
    """
    detail: str | None = None
    times: int = 1
    """A node can restart several times between two polls."""


def has_restarted(old: Report, new: Report) -> bool:
    return new.run != old.run or new.uptime_s <= old.uptime_s


def _kind_of_restart(old: Report, new: Report) -> str:
    if old.links and new.links and old.links[0].incarnation != new.links[0].incarnation:
        return "reset"  # The move or the take-over is an event of its own.
    is_clean = new.counters.get("clean_starts") == new.workers and _crashes_between(old, new) <= 0
    return "planned_restart" if is_clean else "restarted"


def _crashes_between(old: Report, new: Report) -> int:
    """Each worker reports its node's count."""
    before, after = (r.counters.get("unplanned_starts", 0) // r.workers for r in (old, new))
    return after - before


def _station_of(link: LinkReport) -> tuple[str, int, int]:
    """A station that has moved, or whose link was added again, is a new one and no restart."""
    return link.peer, link.removals, link.station_incarnation


class Events:
    def __init__(self) -> None:
        self.latest: deque[NetworkEvent] = deque(maxlen=MAX_EVENTS)
        """Newest first."""
        self.unplanned_restarts: Counter[str] = Counter()
        self._unrest: list[NetworkEvent] = []  # Other events can push these out of `latest`.
        self._states: dict[str, str] = {}
        self._worked_on: set[str] = set()  # the links that have not served since planned work
        self._host_states: dict[str, str] = {}  # with the recorders'
        self._moves: set[Move] | None = None
        self._station_runs: dict[str, dict[tuple[str, int, int], int]] = {}
        """The last run that each node has reported for each of its stations.

        A lead that has just started names none.
        """

    def unrest(self) -> dict[str, Counter[str]]:
        """The unplanned restarts and the stalls of the last `RECENT_S`, by kind and subject."""
        counts = {kind: Counter[str]() for kind in _UNREST}
        for event in self._unrest:
            counts[event.kind][event.subject] += event.times
        return counts

    def compare_reports(self, old: Report, new: Report, time_s: float) -> None:
        if is_new_run := has_restarted(old, new):
            self._note_restart(old, new, time_s)
        earlier = {link.peer: link for link in old.links}
        named = {_station_of(each): each.station_run for each in old.links if each.station_run}
        heard, runs = self._station_runs.get(new.node, {}) | named, {}
        for link in new.links:
            name, before = link_name(new.node, link.peer), earlier.get(link.peer, link)
            last_run = heard.get(key := _station_of(link), 0)
            runs[key] = link.station_run or last_run
            if last_run not in (0, runs[key]):
                kind = "planned_restart" if name in self._worked_on else "station_restarted"
                self._add(NetworkEvent(time_s, name, kind))
            has_fallen = any(link.counters.get(key, 0) < n for key, n in before.counters.items())
            if has_fallen and not is_new_run:
                self._add(
                    NetworkEvent(time_s, name, "reset", f"its counters at {new.node} begin again")
                )
        self._station_runs[new.node] = runs

    def note_stall(self, node: str, took_s: float, time_s: float) -> None:
        self._add(NetworkEvent(time_s, node, "stalled", f"it took {took_s:.1f} s to answer"))

    def _note_restart(self, old: Report, new: Report, time_s: float) -> None:
        kind, node = _kind_of_restart(old, new), new.node
        crashes = max(_crashes_between(old, new), 1) if kind == "restarted" else 0
        self.unplanned_restarts[node] += crashes
        times = f"{crashes} times; " if crashes > 1 else ""
        detail = f"{times}its counters begin again"
        self._add(NetworkEvent(time_s, node, kind, detail, max(crashes, 1)))
        for name in (link_name(node, link.peer) for link in new.links if crashes):
            if self._states.get(name) == "serving":  # No poll saw it down.
                self._add(NetworkEvent(time_s, name, "interrupted", f"{node} has restarted"))

    def follow(self, overview: Overview, time_s: float, unsettled: Collection[str]) -> None:
        """Of the `unsettled` links, the two ends' readings may be about different times."""
        before, self._states = self._states, {}
        self._unrest = [each for each in self._unrest if abs(time_s - each.time_s) < RECENT_S]
        for node in self._station_runs.keys() - {view.name for view in overview.nodes}:
            del self._station_runs[node], self.unplanned_restarts[node]
        self._follow_places(overview, time_s)
        views: list[NodeView | LinkView] = [*overview.nodes, *overview.links]
        is_upgrading = overview.takeover and overview.takeover.is_upgrading
        self._worked_on = {
            view.name
            for view in overview.links
            if is_upgrading
            or view.state in PLANNED
            or (
                view.name in self._worked_on
                and (view.state not in SERVING or view.name in unsettled)
            )
        }
        for view in views:
            was = before.get(view.name, "serving")
            state: str = "serving" if view.state in SERVING else view.state
            if isinstance(view, LinkView) and (view.name in unsettled or state in _OF_A_NODE):
                state = was  # its node's event says so, once for all its links
            self._states[view.name] = state
            if state != was:
                self._add(NetworkEvent(time_s, view.name, state, view.why))

    def _follow_places(self, overview: Overview, time_s: float) -> None:
        hosts = overview.takeover.hosts if overview.takeover else ()
        states: list[tuple[str, str, str | None]] = [(h.name, h.state, h.why) for h in hosts]
        for recorder in overview.recorders:  # Its lesser troubles come and go with every restart.
            state = recorder.state if recorder.state in ("down", "damaged", "stopped") else "up"
            why = next(iter(recorder.troubles.values()), None) if state != "up" else None
            self._host_states.setdefault(recorder.name, state)
            states.append((recorder.name, state, why))
        for name, now, why in states:
            if self._host_states.get(name, "up") != now:
                self._add(NetworkEvent(time_s, name, now, why))
            self._host_states[name] = now
        for move in overview.moves:
            if self._moves is not None and move not in self._moves:
                kind = "taken_over" if move.taken_from else "moved"
                self._add(NetworkEvent(time_s, move.part, kind, f"it is now on {move.host}"))
        self._moves = set(overview.moves)

    def _add(self, event: NetworkEvent) -> None:
        self.latest.appendleft(event)
        if event.kind in _UNREST:
            self._unrest.append(event)
        logger.info("%s: %s", event.subject, event.kind, extra={"detail": event.detail})
