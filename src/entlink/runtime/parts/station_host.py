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


class _Link:
    __slots__ = ("config", "midpoint", "name", "wake_at")

    def __init__(self, config: StationConfig, midpoint: Midpoint) -> None:
        self.name = config.link
        self.config = config
        self.midpoint = midpoint
        self.wake_at = NEVER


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
        now = now_ns()
        if now >= self._faults.changes_at:
            self._update_conditions(now)
        for link in self._stirred:
            now = now_ns()
            datagrams, wake_at = link.midpoint.advance(now)
            self._send(link, datagrams, wake_at, now)
        self._stirred.clear()
        alarms, horizon = self._alarms, now + self._head_start.ns
        while alarms and alarms[0][0] <= horizon:
            at, name = heapq.heappop(alarms)
            link = self._links[name]
            if link.wake_at == at:
                # The link may run ahead of time, so nothing is sent or read until that has come.
                datagrams, wake_at = link.midpoint.advance(max(at, now_ns()))
                self._send(link, datagrams, wake_at, self._head_start.wait_for(at))
        udp = self.udp
        if udp.wake_at <= now:
            udp.send([], now)
        return min(self._next_alarm() - self._head_start.ns, udp.wake_at, self._faults.changes_at)

    def reload(self) -> None:
        endpoint, configs = self._read_files()
        if endpoint != self._endpoint:
            raise NetworkError("a station's address changes only with a restart")
        self._configure(configs)

    def follow(self, timeline: Timeline) -> None:
        self._faults = timeline
        self._update_conditions(now_ns())

    def unready_links(self) -> list[str]:
        return []  # Only the nodes can tell.

    def stop(self) -> None:
        self._configure({})
        if self._truth:
            self._truth.close()

    def _receive(self, data: bytes, now: int) -> None:
        if link := self._by_channel.get(data[CHANNEL_ID]):
            link.midpoint.datagram_received(data, now, self._port.waited_ns)
            self._stirred[link] = None

    def _send(self, link: _Link, datagrams: list[Datagram], wake_at: int, now: int) -> None:
        if datagrams:
            self.udp.send(datagrams, now)
        if wake_at != link.wake_at:
            link.wake_at = wake_at
            if wake_at < NEVER:
                heapq.heappush(self._alarms, (wake_at, link.name))

    def _next_alarm(self) -> int:
        if len(self._alarms) > MAX_ALARMS_PER_LINK * len(self._links):
            self._rebuild_alarms()
        alarms = self._alarms
        while alarms:
            at, name = alarms[0]
            if self._links[name].wake_at == at:
                return at
            heapq.heappop(alarms)
        return NEVER

    def _rebuild_alarms(self) -> None:
        self._alarms = sorted((link.wake_at, name) for name, link in self._links.items())

    def _update_conditions(self, now: int) -> None:
        self._faults.active(now)
        for link in self._links.values():
            lit = not self._faults.is_dark(link.name, now)
            if link.midpoint.set_conditions(Conditions(lit), now):
                self._stirred[link] = None

    def _read_files(self) -> tuple[Endpoint, dict[str, StationConfig]]:
        network = load_neighbourhood(self._layout, self._name)
        endpoint = network.stations[self._name]
        keyring = load_keyring(self._layout, self._name)
        configs = station_configs(network, self._name, keyring, Resolver(endpoint.host))
        return endpoint, {config.link: config for config in configs}

    def _configure(self, configs: dict[str, StationConfig]) -> None:
        for name, link in list(self._links.items()):
            config = configs.get(name)
            if config is None or config.calibration != link.config.calibration:
                self._close(link)
            elif config != link.config:
                link.config = config
                link.midpoint.reconfigure(config)
                self._stirred[link] = None
        self._rebuild_alarms()
        for name, config in configs.items():
            if name not in self._links:
                self._open(config)
        self._update_conditions(now_ns())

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

    def _close(self, link: _Link) -> None:
        link.midpoint.close()
        del self._links[link.name]
        self._stirred.pop(link, None)
        for channel in link.midpoint.channel_ids:
            del self._by_channel[channel]
