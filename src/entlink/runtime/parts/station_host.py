"""A station process: the midpoints of many links behind one socket."""

import heapq
import os
import secrets

from entlink.model.config import StationConfig
from entlink.model.time import NEVER
from entlink.runtime.config.addresses import Endpoint, Resolver, listening_address
from entlink.runtime.config.files import make_private_directory
from entlink.runtime.config.keyring import load_keyring, station_configs
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_neighbourhood
from entlink.runtime.errors import NetworkError
from entlink.runtime.faults import Timeline
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.udp import StampedUdpPort, UdpPort
from entlink.runtime.linux import now_ns
from entlink.runtime.parts.control import PartOptions
from entlink.runtime.parts.head_start import HeadStart
from entlink.simulator.clock import Host
from entlink.simulator.midpoint import Conditions, Midpoint
from entlink.simulator.store import NatureStore, StoreError
from entlink.simulator.truth import TruthFile
from entlink.wire.channel import CHANNEL_ID
from entlink.wire.datagram import Datagram

MAX_ALARMS_PER_LINK = 8
"""An alarm that was moved stays in the heap until it is due, or until there are this many."""


def conditions_of(faults: Timeline, link: str, now: int) -> Conditions:
    lit = not faults.is_dark(link, now)
    return Conditions(lit, faults.rate_factor(link, now), faults.fidelity_loss(link, now))


class _Link:
    __slots__ = ("alarm_at", "config", "midpoint", "name", "wake_at")

    def __init__(self, config: StationConfig, midpoint: Midpoint) -> None:
        self.name = config.link
        self.config = config
        self.midpoint = midpoint
        self.wake_at = NEVER
        self.alarm_at = NEVER
        """For a herald, earlier by the head start."""


class StationHost:
    def __init__(self, loop: Loop, layout: Layout, name: str, options: PartOptions) -> None:
        self._layout = layout
        self._name = name
        self._seed = secrets.randbits(64) if options.seed is None else options.seed
        self._links: dict[str, _Link] = {}
        self._by_channel: dict[bytes, _Link] = {}
        self._stirred: dict[_Link, None] = {}
        self._alarms: list[tuple[int, str]] = []
        self._head_start = HeadStart(now_ns)
        self._faults = Timeline((), 0)
        self._endpoint, configs = self._read_files()
        self._port = StampedUdpPort(loop, listening_address(self._endpoint), self._receive)
        self.udp: UdpPort = self._port
        self._truth = None
        if options.record_truth:
            make_private_directory(layout.truth(name).parent)
            self._truth = TruthFile(layout.truth(name))
        self._configure(configs)

    def turn(self) -> int:
        port, stirred, alarms = self._port, self._stirred, self._alarms
        now = self._hear()
        for count, link in enumerate(list(stirred)):
            if count:
                now = self._hear()
            del stirred[link]
            self._send(link, link.midpoint.advance(now), now)
        while alarms and alarms[0][0] <= now:
            at, name = heapq.heappop(alarms)
            link = self._links[name]
            if link.alarm_at == at:
                self._ring(link)
        if port.wake_at <= now:
            port.send([], now)
        return now if stirred else min(self._next_alarm(), port.wake_at, self._faults.changes_at)

    def reload(self) -> None:
        endpoint, configs = self._read_files()
        if endpoint != self._endpoint:
            raise NetworkError("a station's address changes only with a restart")
        self._configure(configs)

    def follow(self, timeline: Timeline) -> None:
        now = self._hear()
        self._faults = timeline
        self._update_conditions(now)

    def unready_links(self) -> list[str]:
        return []  # Only the nodes can tell.

    def stop(self) -> None:
        self._configure({})
        if self._truth:
            self._truth.close()

    def _hear(self) -> int:
        """The time to which a link may advance, as it must not pass a command in the socket."""
        now = self._port.read_all()
        self._follow_faults(now)
        return now

    def _receive(self, data: bytes, now: int, arrived_at: int) -> None:
        self._follow_faults(arrived_at)
        link = self._by_channel.get(data[CHANNEL_ID])
        if link and link.midpoint.datagram_received(data, now, arrived_at):
            self._stirred[link] = None

    def _ring(self, link: _Link) -> None:
        now, at, link.alarm_at = self._hear(), link.wake_at, NEVER
        if link in self._stirred:
            return  # Its forecast may be void, and its next turn makes another.
        is_early = link.midpoint.ahead_from < at
        datagrams = link.midpoint.advance(max(at, now))
        # The link may have run ahead of time, so nothing is sent or read until that has come.
        self._send(link, datagrams, self._head_start.wait_for(at) if is_early else now)

    def _send(self, link: _Link, datagrams: list[Datagram], now: int) -> None:
        if datagrams:
            self.udp.send(datagrams, now)
        link.wake_at = at = link.midpoint.wake_at()
        if (ahead_from := link.midpoint.ahead_from) < at:
            at = max(at - self._head_start.ns, ahead_from)
        if at != link.alarm_at:
            link.alarm_at = at
            if at < NEVER:
                heapq.heappush(self._alarms, (at, link.name))

    def _next_alarm(self) -> int:
        if len(self._alarms) > MAX_ALARMS_PER_LINK * len(self._links):
            self._rebuild_alarms()
        alarms = self._alarms
        while alarms:
            at, name = alarms[0]
            if self._links[name].alarm_at == at:
                return at
            heapq.heappop(alarms)
        return NEVER

    def _rebuild_alarms(self) -> None:
        self._alarms = sorted((link.alarm_at, name) for name, link in self._links.items())

    def _follow_faults(self, now: int) -> None:
        """Each change takes effect at its own time, however late the process is."""
        while now >= self._faults.changes_at:
            self._update_conditions(self._faults.changes_at)

    def _update_conditions(self, now: int) -> None:
        self._faults.active(now)
        for link in self._links.values():
            if link.midpoint.set_conditions(conditions_of(self._faults, link.name, now), now):
                self._stirred[link] = None

    def _read_files(self) -> tuple[Endpoint, dict[str, StationConfig]]:
        network = load_neighbourhood(self._layout, self._name)
        endpoint = network.stations[self._name]
        keyring = load_keyring(self._layout, self._name)
        configs = station_configs(network, self._name, keyring, Resolver(endpoint.host))
        return endpoint, {config.link: config for config in configs}

    def _configure(self, configs: dict[str, StationConfig]) -> None:
        now = self._hear()
        for name, link in list(self._links.items()):
            config = configs.get(name)
            if config is None or config.calibration != link.config.calibration:
                self._close(link, now)
            elif config != link.config:
                link.config = config
                link.midpoint.reconfigure(config)
                self._stirred[link] = None
        self._rebuild_alarms()
        for name, config in configs.items():
            if name not in self._links:
                self._open(config)
        self._update_conditions(now)

    def _open(self, config: StationConfig) -> None:
        try:
            store = NatureStore.open(self._layout.nature, config)
        except (StoreError, OSError) as error:
            raise NetworkError(f"cannot simulate {config.link}: {error}") from error
        midpoint = Midpoint(
            config,
            store,
            seed=self._seed,
            host=Host.this_machine(),
            random_bytes=os.urandom,
            now=now_ns(),
            write_truth=self._truth.write if self._truth else None,
        )
        link = self._links[config.link] = _Link(config, midpoint)
        self._by_channel.update(dict.fromkeys(midpoint.channel_ids, link))
        self._stirred[link] = None

    def _close(self, link: _Link, now: int) -> None:
        link.midpoint.close(now)
        del self._links[link.name]
        self._stirred.pop(link, None)
        for channel in link.midpoint.channel_ids:
            del self._by_channel[channel]
