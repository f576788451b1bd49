"""Polls a network's nodes, one at a time and evenly, and keeps a bounded history."""

import asyncio
import logging
import math
import time
from collections import Counter, defaultdict, deque
from collections.abc import Collection
from contextlib import aclosing, closing, suppress
from dataclasses import dataclass
from functools import partial

from msgspec import Struct

from entlink.client.aio import AsyncClient
from entlink.model.names import ends_of
from entlink.monitor import activity, levels
from entlink.monitor.activity import ActivitySample, Rates, Window
from entlink.monitor.detail import LinkDetail, link_detail
from entlink.monitor.events import Events, NetworkEvent, has_restarted
from entlink.monitor.hosts import TakeoverView, survey_hosts
from entlink.monitor.overview import Overview, assess
from entlink.monitor.probe import (
    NoAnswer,
    NodeProbe,
    Reading,
    ask,
    credential_trouble,
    has_moved_away,
    is_any_missing,
    watched_nodes,
    with_failed_starts,
)
from entlink.monitor.recorders import RecorderReading, read_recorders
from entlink.monitor.records import recorded_window
from entlink.monitor.setbacks import latest_recorded
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import peek_network
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts.desk import failed_starts
from entlink.runtime.recorder.asking import StoreClient
from entlink.wire.client_messages import Report
from entlink.wire.queries import ListWindows, Selection, ServiceLevel, Setbacks, WindowsAnswer
from entlink.wire.usage import HOUR_S

POLLS_PER_S = 100
"""By default, over all nodes."""
SHORTEST_DEFAULT_INTERVAL_S = 1.0
FIRST_POLLS_PER_S = 400
"""Nothing can be shown until each node has been asked once."""
LONGEST_PAUSE_S = 4
"""Between two snapshots, however long a round of polls takes."""
HISTORY_SAMPLES = 300
DETAIL_LIFE_S = 0.5
"""Everyone who looks at a link within this time shares one poll."""
OVERDUE_S = 0.5
"""A node that takes longer to answer may be paused, so its last reading tells nothing of now."""
MAX_DETAILS = 16
"""Links polled closely in that time."""
STALE_S = 5
"""A snapshot is withheld once the next is this late, as after a pause of the dashboard."""
_PAUSED_S = 2
_ETCD_EVERY_S = 2
_RECORDERS_EVERY, _LEVELS_EVERY = 3, 60
"""In rounds of polls."""
_LEVELS_AT_ONCE = 4
_STEPS = 5

logger = logging.getLogger("entlink.monitor")


class NetworkSnapshot(Struct, frozen=True):
    """Never changed once made, so other threads may read it."""

    time_s: float
    interval_s: float
    overview: Overview
    rates: dict[str, Rates]
    """By link, for those on which anything happened in the last `WINDOW_S`."""
    history: tuple[ActivitySample, ...]
    readings: dict[str, Reading]
    events: tuple[NetworkEvent, ...]
    unplanned_restarts: dict[str, int] = {}
    unrest: dict[str, Counter[str]] = {}
    overdue: tuple[str, ...] = ()
    """Nodes whose states are from before a poll that they have yet to answer."""
    levels: tuple[ServiceLevel, ...] = ()
    """Of the last day. There are none while no store answers."""
    setbacks: tuple[Setbacks, ...] = ()
    """Of the last day, as a store last had them."""


@dataclass
class Polling:
    """When one node was asked and answered."""

    asking_since_s: float = math.inf
    asked_s: float = -math.inf
    """For its present reading."""
    back_s: float = -math.inf
    """When it last answered after a silence or a restart. Infinite while it is silent."""

    def is_overdue(self, now_s: float) -> bool:
        return now_s - self.asking_since_s > OVERDUE_S


def is_settled(ends: Collection[Polling], now_s: float) -> bool:
    """Whether a link's ends were each asked well after both were last known to run."""
    settled_s = max(end.back_s for end in ends) + OVERDUE_S
    return all(end.asked_s >= settled_s and not end.is_overdue(now_s) for end in ends)


async def _become_overdue() -> None:
    """The time is counted in steps, so that a pause of the dashboard is not blamed on a node."""
    for _ in range(_STEPS):
        await asyncio.sleep(OVERDUE_S / _STEPS)


class TooManyDetails(Exception):
    """Too many different things are being looked at."""


class Watcher:
    def __init__(self, layout: Layout, interval_s: float | None, timeout_s: float) -> None:
        self.snapshot: NetworkSnapshot | None = None
        """None until every node has answered or timed out once."""
        self._stale_s = -math.inf
        self._layout = layout
        self._network_stamp = self._stamp()
        self._take_on(peek_network(layout))
        self._watched = watched_nodes(layout, self._network)
        self._chosen_interval_s = interval_s
        self._timeout_s = timeout_s
        self._probes: dict[str, NodeProbe] = {}
        self._pollers: dict[str, asyncio.Task[None]] = {}
        self._readings: dict[str, Reading] = {}
        self._pollings: dict[str, Polling] = {}
        self._windows: dict[str, Window] = {}
        self._history: deque[ActivitySample] = deque(maxlen=HISTORY_SAMPLES)
        self._events = Events()
        self._takeover: TakeoverView | None = None
        self._stores: dict[str, RecorderReading] = {}
        self._failed_starts: dict[str, str] = {}
        self._levels: tuple[ServiceLevel, ...] = ()
        self._setbacks: tuple[Setbacks, ...] = ()
        self._asking_levels = asyncio.Semaphore(_LEVELS_AT_ONCE)
        self._hubs: dict[str, set[str]] = {}
        """The neighbours of each silent node that may have several workers."""
        self._details: dict[str, asyncio.Task[LinkDetail]] = {}

    @property
    def interval_s(self) -> float:
        gentle_s = max(SHORTEST_DEFAULT_INTERVAL_S, len(self._watched) / POLLS_PER_S)
        return self._chosen_interval_s or gentle_s

    def fresh_snapshot(self) -> NetworkSnapshot | None:
        return self.snapshot if time.monotonic() < self._stale_s else None

    async def run(self) -> None:
        """Until cancelled."""
        async with asyncio.TaskGroup() as group:
            for poll in self._poll_etcd, self._poll_starts, self._poll_recorders, self._poll_levels:
                group.create_task(poll())
            while True:
                self._match_pollers(group)
                steps = math.ceil(self.interval_s / LONGEST_PAUSE_S)
                for step in range(steps):
                    due_s = time.monotonic() + (pause_s := self.interval_s / steps)
                    await asyncio.sleep(pause_s)
                    is_whole = self.snapshot or self._readings.keys() == self._pollers.keys()
                    if is_whole and time.monotonic() < due_s + _PAUSED_S:
                        self._publish(ends_round=step == steps - 1)
                    self._follow_file()
                self._follow_folder()

    async def detail(self, link: str) -> LinkDetail | None:
        """None if no such link is watched."""
        if link not in self._network.links or self._probes.keys().isdisjoint(ends_of(link)):
            return None
        if link not in self._details:
            if len(self._details) >= MAX_DETAILS:
                raise TooManyDetails(f"over {MAX_DETAILS} links are being looked at")
            loop = asyncio.get_running_loop()
            task = self._details[link] = loop.create_task(self._poll_link(link))
            task.add_done_callback(
                lambda _: loop.call_later(DETAIL_LIFE_S, self._details.pop, link)
            )
        return await asyncio.shield(self._details[link])

    async def _poll_link(self, link: str) -> LinkDetail:
        network, (lead, follower) = self._network, ends_of(link)
        peers = {a: b for a, b in ((lead, follower), (follower, lead)) if a in self._probes}
        readings = await asyncio.gather(*(self._probes[a].inspect(b) for a, b in peers.items()))
        told = with_failed_starts(dict(zip(peers, readings, strict=True)), self._failed_starts)
        return link_detail(network, link, told, self._takeover)

    def _match_pollers(self, group: asyncio.TaskGroup) -> None:
        for node in self._pollers.keys() - self._watched:
            self._pollers.pop(node).cancel()
            for table in (self._probes, self._readings, self._pollings, self._windows, self._hubs):
                table.pop(node, None)
        for index, node in enumerate(self._watched):
            if node not in self._pollers:
                self._probes[node] = probe = NodeProbe(self._layout, node, self._timeout_s)
                self._pollings[node] = Polling()
                place = index / len(self._watched)
                self._pollers[node] = group.create_task(self._poll(node, probe, place))

    async def _poll_etcd(self) -> None:
        """In the first folder, this also brings the hosts' own moves into the network file."""
        while True:
            if self._network.takeover:
                with suppress(NetworkError):  # `_follow_file` logs what is wrong with the file.
                    asking = asyncio.to_thread(survey_hosts, self._layout, self._timeout_s)
                    self._takeover = await asking
            await asyncio.sleep(min(self.interval_s, _ETCD_EVERY_S))

    async def _poll_starts(self) -> None:
        """A cause is kept while its node is silent, as a supervisor forgets it during each try."""
        while True:
            silent = {node for node, said in self._readings.items() if isinstance(said, NoAnswer)}
            known = dict(self._failed_starts)
            if is_any_missing(self._readings):
                known |= await asyncio.to_thread(failed_starts, self._layout, self._timeout_s)
            self._failed_starts = {node: known[node] for node in silent & known.keys()}
            await asyncio.sleep(self.interval_s)

    async def _poll_recorders(self) -> None:
        while True:
            self._stores = await read_recorders(self._layout, self._network, self._timeout_s)
            await asyncio.sleep(_RECORDERS_EVERY * self.interval_s)

    async def _poll_levels(self) -> None:
        """The store sums up the running hour for each question, so it is asked seldom."""
        while True:
            began_s = time.monotonic()
            of = Selection(levels.first_hour_of_last("day"))
            try:
                with closing(self._store(fresh=True)) as store:
                    self._levels = await levels.of_apps_and_links(store, of)
                    self._setbacks = await latest_recorded(store, of)
            except NetworkError:
                self._levels = ()
            await asyncio.sleep(
                _LEVELS_EVERY * max(self.interval_s, (time.monotonic() - began_s) / 3)
            )

    def _store(self, *, fresh: bool) -> StoreClient:
        return StoreClient(self._layout, self._network, self._timeout_s, fresh=fresh)

    async def windows_of(self, link: str) -> dict[str, object]:
        """It has a connection of its own, as a link that is down keeps the answer waiting."""
        ends = ends_of(link) if link in self._network.links else ()
        if not (node := next((end for end in ends if end in self._probes), None)):
            return {"failure": f"no link {link} is watched"}
        question = partial(AsyncClient.windows, peer=min({*ends} - {node}))
        found = await ask(self._layout, node, lambda probe: probe.ask(question), self._timeout_s)
        if not isinstance(found, NoAnswer):
            return {"windows": found}
        coming = ListWindows(Selection(int(time.time()) // HOUR_S, links=(link,)))
        with suppress(NetworkError), closing(self._store(fresh=False)) as store:
            rows = (await store.ask(coming, WindowsAnswer)).rows
            return {"windows": [recorded_window(*row) for row in rows], "are_recorded": True}
        return {"failure": found.why}

    async def levels_of(self, span: str, name: str) -> dict[str, object]:
        """Raises a `NetworkError` if no store answers."""
        if self._asking_levels.locked():
            raise TooManyDetails("the store is busy with other pages' questions")
        async with self._asking_levels:
            return await levels.of_subject(self._layout, self._network, self._timeout_s, span, name)

    async def _read(self, node: str, probe: NodeProbe, last: Report | None) -> Reading:
        """If a hub is silent, only its neighbours can tell which of its links still serve."""
        number = self._network.incarnation(node).number
        if last and any(link.incarnation < number for link in last.links):
            await probe.aclose()  # The replaced process may still answer.
        is_witness = not self._hubs.keys().isdisjoint(self._neighbours[node])
        reading = await (probe.inspect_afresh() if is_witness else self._inspect(node, probe))
        if isinstance(reading, Report):
            self._hubs.pop(node, None)
        elif node not in self._hubs and (last is None or last.workers > 1):
            self._hubs[node] = self._neighbours[node]
            await asyncio.gather(*map(self._read_afresh, self._hubs[node]))
        return reading

    async def _inspect(self, node: str, probe: NodeProbe) -> Reading:
        """A pause that is shorter than the time-out shows only in a late answer."""
        last, asked_s = self._readings.get(node), time.monotonic()
        overdue = asyncio.create_task(_become_overdue())
        try:
            new = await probe.inspect()
        finally:
            is_late = not overdue.cancel()
        is_same_run = isinstance(last, Report) and isinstance(new, Report) and last.run == new.run
        if is_late and is_same_run:
            self._events.note_stall(node, time.monotonic() - asked_s, time.time())
        return new

    async def _read_afresh(self, node: str) -> None:
        if isinstance(self._readings.get(node), Report):
            reading = await self._probes[node].inspect_afresh()
            if node in self._readings:
                self._readings[node] = reading

    async def _poll(self, node: str, probe: NodeProbe, place: float) -> None:
        """The node has its `place` in each round, from 0 to 1."""
        async with aclosing(probe):
            first_s = min(self.interval_s, max(len(self._watched) / FIRST_POLLS_PER_S, 1))
            await asyncio.sleep(0.9 * first_s * place)
            old, old_s, polling = None, 0.0, self._pollings[node]
            early_s = (self.interval_s - first_s) * (1 - place)
            while True:
                polling.asking_since_s = asked_s = time.monotonic()
                new = self._readings[node] = await self._read(node, probe, old)
                was_away = polling.back_s == math.inf or polling.is_overdue(time.monotonic())
                polling.asking_since_s, polling.asked_s = math.inf, asked_s
                if isinstance(new, Report):
                    if old:
                        self._events.compare_reports(old, new, time.time())
                        latest = activity.between(old, new, time.monotonic() - old_s)
                        self._windows.setdefault(node, Window()).add(latest)
                        was_away |= has_restarted(old, new)
                    old, old_s = new, time.monotonic()
                    polling.back_s = time.monotonic() if was_away else polling.back_s
                else:
                    polling.back_s = math.inf
                    self._windows.pop(node, None)
                await asyncio.sleep(self.interval_s - early_s)
                early_s = 0

    def _publish(self, *, ends_round: bool) -> None:
        now_s, steady_s, pollings = time.time(), time.monotonic(), self._pollings
        windows = [
            own for node, own in self._windows.items() if not pollings[node].is_overdue(steady_s)
        ]
        activities = [window.latest for window in windows]
        if self.snapshot and ends_round:  # a rate takes two rounds
            left_out = len(pollings) - len(activities)
            self._history.append(activity.sample(now_s, activities, left_out))
        rates = activity.mean_rates(windows)
        working = {
            link
            for end in activities
            for link, own in end.by_link.items()
            if "acknowledged" in own or "pairs" in own
        }
        readings = with_failed_starts(self._readings, self._failed_starts)
        readings = {node: said for node, said in readings.items() if node in self._network.nodes}
        overview = assess(self._network, readings, working, self._takeover, self._stores)
        unsettled = {link.name for link in overview.links if not self._is_sure(link.name, steady_s)}
        self._events.follow(overview, now_s, unsettled)
        past = tuple(self._history), readings, tuple(self._events.latest)
        counts = dict(self._events.unplanned_restarts), self._events.unrest()
        answering = (node for node, said in self._readings.items() if isinstance(said, Report))
        overdue = tuple(node for node in answering if pollings[node].is_overdue(steady_s))
        recorded = self._levels, self._setbacks
        self.snapshot = NetworkSnapshot(
            now_s, self.interval_s, overview, rates, *past, *counts, overdue, *recorded
        )
        self._stale_s = time.monotonic() + self.interval_s + STALE_S

    def _is_sure(self, link: str, now_s: float) -> bool:
        """Whether the link's state can be told. A silent end stops it, whatever the other says."""
        ends = [end for end in ends_of(link) if end in self._pollings]
        if any(isinstance(self._readings.get(end), NoAnswer) for end in ends):
            return True
        return is_settled([self._pollings[end] for end in ends], now_s)

    def _follow_file(self) -> None:
        try:
            if (stamp := self._stamp()) != self._network_stamp:
                self._network_stamp = stamp
                self._take_on(peek_network(self._layout))
        except NetworkError as error:
            logger.error("still watching the network as it was: %s", error)

    def _follow_folder(self) -> None:
        """A node that has lost its credential stays, and shows why it cannot be asked."""
        layout, network = self._layout, self._network
        self._watched = [
            node
            for node in network.nodes
            if (node in self._probes and not has_moved_away(layout, network, node))
            or not credential_trouble(layout, network, node)
        ]

    def _take_on(self, network: Network) -> None:
        self._network, self._neighbours = network, defaultdict[str, set[str]](set)
        for lead, follower in map(ends_of, network.links):
            self._neighbours[lead].add(follower)
            self._neighbours[follower].add(lead)

    def _stamp(self) -> int | None:
        try:
            return self._layout.network_file.stat().st_mtime_ns
        except OSError:
            return None  # reading the file will say why
