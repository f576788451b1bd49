"""A station's process, or a device's: the hardware of many links behind one socket."""

import heapq
import secrets

from entlink.model.config import Address
from entlink.model.time import NEVER
from entlink.runtime.config.addresses import listening_address
from entlink.runtime.config.files import make_private_directory
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_neighbourhood
from entlink.runtime.drivers.rigs import Rig
from entlink.runtime.drivers.setups import Setup, setups_of
from entlink.runtime.errors import NetworkError
from entlink.runtime.faults import Timeline
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.udp import StampedUdpPort, UdpPort
from entlink.runtime.linux import now_ns
from entlink.runtime.parts.control import PartOptions
from entlink.runtime.parts.head_start import HeadStart
from entlink.simulator.midpoint import Conditions
from entlink.simulator.truth import TruthFile
from entlink.wire.channel import CHANNEL_ID
from entlink.wire.datagram import Datagram

MAX_ALARMS_PER_LINK = 8
"""An alarm that was moved stays in the heap until it is due, or until there are this many."""


def conditions_of(faults: Timeline, link: str, now: int) -> Conditions:
    lit = not faults.is_dark(link, now)
    return Conditions(lit, faults.rate_factor(link, now), faults.fidelity_loss(link, now))


class _Link:
    __slots__ = ("alarm_at", "name", "rig", "setup", "wake_at")

    def __init__(self, setup: Setup, rig: Rig) -> None:
        self.name = setup.config.link
        self.setup = setup
        self.rig = rig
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
        self._address, setups = self._read_files()
        self._port = StampedUdpPort(loop, self._address, self._receive)
        self.udp: UdpPort = self._port
        self._truth = None
        if options.record_truth:
            make_private_directory(layout.truth(name).parent)
            self._truth = TruthFile(layout.truth(name))
        self._configure(setups)

    def turn(self) -> int:
        port, stirred, alarms = self._port, self._stirred, self._alarms
        now = self._hear()
        for count, link in enumerate(list(stirred)):
            if count:
                now = self._hear()
            del stirred[link]
            self._send(link, link.rig.advance(now), now)
        while alarms and alarms[0][0] <= now:
            at, name = heapq.heappop(alarms)
            link = self._links[name]
            if link.alarm_at == at:
                self._ring(link)
        if port.wake_at <= now:
            port.send([], now)
        return now if stirred else min(self._next_alarm(), port.wake_at, self._faults.changes_at)

    def reload(self) -> None:
        address, setups = self._read_files()
        if address != self._address:
            raise NetworkError("a station's or a device's address changes only with a restart")
        self._configure(setups)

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
        if link and link.rig.datagram_received(data, now, arrived_at):
            self._stirred[link] = None

    def _ring(self, link: _Link) -> None:
        now, at, link.alarm_at = self._hear(), link.wake_at, NEVER
        if link in self._stirred:
            return  # Its forecast may be void, and its next turn makes another.
        is_early = link.rig.ahead_from < at
        datagrams = link.rig.advance(max(at, now))
        # The link may have run ahead of time, so nothing is sent or read until that has come.
        self._send(link, datagrams, self._head_start.wait_for(at) if is_early else now)

    def _send(self, link: _Link, datagrams: list[Datagram], now: int) -> None:
        if datagrams:
            self.udp.send(datagrams, now)
        link.wake_at = at = link.rig.wake_at()
        if (ahead_from := link.rig.ahead_from) < at:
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
            if link.rig.set_conditions(conditions_of(self._faults, link.name, now), now):
                self._stirred[link] = None

    def _read_files(self) -> tuple[Address, dict[str, Setup]]:
        network = load_neighbourhood(self._layout, self._name)
        address = listening_address(network.hardware[self._name])
        return address, setups_of(self._layout, network, self._name)

    def _configure(self, setups: dict[str, Setup]) -> None:
        now = self._hear()
        for name, link in list(self._links.items()):
            setup = setups.get(name)
            if setup is None or setup.mount != link.setup.mount:
                self._close(link, now)
            elif setup != link.setup:
                link.setup = setup
                link.rig.reconfigure(setup.config)
                self._stirred[link] = None
        self._rebuild_alarms()
        for name, setup in setups.items():
            if name not in self._links:
                self._open(setup)
        self._update_conditions(now)

    def _open(self, setup: Setup) -> None:
        rig = setup.open(self._seed, now_ns(), self._truth.write if self._truth else None)
        link = self._links[setup.config.link] = _Link(setup, rig)
        self._by_channel.update(dict.fromkeys(rig.channel_ids, link))
        self._stirred[link] = None

    def _close(self, link: _Link, now: int) -> None:
        link.rig.close(now)
        del self._links[link.name]
        self._stirred.pop(link, None)
        for channel in link.rig.channel_ids:
            del self._by_channel[channel]
