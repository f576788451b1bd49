"""A station's process, or a device's: the hardware of many links behind one socket."""

import logging
import secrets

from entlink._native import RepeatBudget
from entlink.model.slotted import Slotted
from entlink.model.time import MS, NEVER, SECOND
from entlink.runtime.config.addresses import listening_address
from entlink.runtime.config.files import make_private_directory
from entlink.runtime.config.incarnations import check_is_current
from entlink.runtime.config.keyring import as_written, hosts_of_links
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import load_neighbourhood
from entlink.runtime.config.secret_marks import load_usable_keyring
from entlink.runtime.drivers.rigs import Rig, StationRig
from entlink.runtime.drivers.setups import Setup, setups_of
from entlink.runtime.errors import NetworkError, listed
from entlink.runtime.faults import Timeline
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.udp import StampedUdpPort, UdpPort
from entlink.runtime.linux import now_ns
from entlink.runtime.parts.control import PartOptions
from entlink.runtime.parts.desk import DeskAnswer
from entlink.runtime.parts.head_start import HeadStart
from entlink.runtime.parts.name_book import NameBook
from entlink.runtime.parts.part import CoreHost
from entlink.simulator.midpoint import HardwareConditions
from entlink.simulator.truth import TruthFile
from entlink.station.station import Legacy
from entlink.wire.channel import CHANNEL_ID
from entlink.wire.datagram import Datagram

_READS_PER_TURN = 16
RETRY_NS = (50 * MS, 2 * SECOND)
"""The pause before a link is opened again doubles, within these bounds."""

log = logging.getLogger(__name__)


def conditions_of(faults: Timeline, link: str, now: int) -> HardwareConditions:
    lit = not faults.is_dark(link, now)
    return HardwareConditions(lit, faults.rate_factor(link, now), faults.fidelity_loss(link, now))


class _Link:
    __slots__ = ("name", "rig", "setup", "wake_at")

    def __init__(self, setup: Setup, rig: Rig) -> None:
        self.name = setup.config.link
        self.setup = setup
        self.rig = rig
        self.wake_at = 0


class StationHost(CoreHost, metaclass=Slotted):
    def __init__(self, loop: Loop, layout: Layout, name: str, options: PartOptions) -> None:
        self._layout = layout
        self._name = name
        self._seed = secrets.randbits(64) if options.seed is None else options.seed
        self._links: dict[str, _Link] = {}
        self._legacies: dict[str, Legacy] = {}  # of the links that are to be opened again
        self._by_channel: dict[bytes, _Link] = {}
        self._stirred: dict[_Link, None] = {}
        self._alarms: dict[_Link, int] = {}  # For a herald, one is early by the head start.
        self._alarm_at = NEVER  # the first of them
        self._routines: list[_Link] = []  # those that are due, the next one last
        self._routine_at = NEVER  # no other is due before this
        self._head_start = HeadStart(now_ns)
        self._budget = RepeatBudget()
        self._faults = Timeline((), 0)
        self._loop = loop
        self._unopened: dict[str, str] = {}
        """Why each link that is to be tried again has failed."""
        self._retry_at, self._retry_ns = NEVER, RETRY_NS[0]
        self._chores_at = NEVER  # when a fault begins or ends, or a link is to be tried again
        self._has_new_trouble = False
        self._network: Network
        self._read_files(None)
        entry = self._network.hardware[name]
        self._names = NameBook(loop, entry.host, self._readdress)
        self._address = listening_address(entry)
        self._setups = self._locate()
        self._port = StampedUdpPort(loop, self._address, self._receive)
        self.udp: UdpPort = self._port
        self._truth = None
        if options.record_truth:
            path = layout.truth(name, self._network.incarnation(name).number)
            make_private_directory(path.parent)
            self._truth = TruthFile(path)
        self._names.look_up(hosts_of_links(self._network))
        self._configure()
        if self._unopened and not self._links:  # a new process may do better, with a new driver
            raise NetworkError(listed([*self._unopened.values()]))

    def turn(self) -> int:
        """Input and alarms go first. The links' routines share ticks, and give way to both."""
        port, stirred = self._port, self._stirred
        now = port.read_all()
        if now >= self._chores_at:
            now = self._do_chores(now)
        if len(stirred) == 1:
            link = stirred.popitem()[0]
            self._send(link, link.rig.advance(now), now)
        elif stirred:
            # In a flood, reading before every link would leave no time to answer anything.
            links_a_read = 1 + (len(stirred) - 1) // _READS_PER_TURN
            for count, link in enumerate([*stirred]):
                if count and count % links_a_read == 0:
                    now = self._hear()
                del stirred[link]
                self._send(link, link.rig.advance(now), now)
        while self._alarm_at <= now:
            self._budget.timer_ran(now - self._alarm_at, now)
            self._ring(min(self._alarms, key=self._alarms.__getitem__))
        if self._routine_at <= now or self._routines:
            self._do_routines(now)
        if port.wake_at <= now:
            port.send([], now)
        if stirred or self._routines:
            return now
        return min(self._alarm_at, self._routine_at, port.wake_at, self._chores_at)

    def reload(self) -> None:
        self._read_files(self._network)
        former = {name: link.setup for name, link in self._links.items()}
        self._setups, self._retry_ns = self._locate(), RETRY_NS[0]
        self._configure()
        refused = [*self._go_back(former), *self._move()]
        self._names.look_up(hosts_of_links(self._network))
        if refused:
            raise NetworkError(listed(refused))

    def report(self) -> DeskAnswer:
        return DeskAnswer(notes=[f"{why}; it tries again" for why in self._unopened.values()])

    def new_trouble(self) -> str | None:
        is_new, self._has_new_trouble = self._has_new_trouble, False
        return listed([*self._unopened.values()]) if is_new and self._unopened else None

    def follow(self, timeline: Timeline) -> None:
        now = self._hear()
        self._faults = timeline
        self._update_conditions(now)

    def unready_links(self) -> list[str]:
        return [*self._unopened]  # Of the others, only the nodes can tell.

    def stop(self) -> None:
        self._setups = {}
        self._configure()
        if self._truth:
            self._truth.close()

    def abandon(self) -> None:
        """A simulated link is left as a kill would leave it."""
        for link in list(self._links.values()):
            if link.setup.mount.kind != "link":
                self._close(link, now_ns())

    def _hear(self) -> int:
        """The time to which a link may advance, as it must not pass a command in the socket."""
        now = self._port.read_all()
        if now >= self._chores_at:
            self._follow_faults(now)
        return now

    def _do_chores(self, now: int) -> int:
        self._follow_faults(now)
        if now >= self._retry_at:
            self._open_missing()
        return self._hear()

    def _receive(self, data: bytes, now: int, arrived_at: int) -> None:
        if arrived_at >= self._chores_at:
            self._follow_faults(arrived_at)
        link = self._by_channel.get(data[CHANNEL_ID])
        if link and link.rig.datagram_received(data, now, arrived_at):
            self._stirred[link] = None

    def _do_routines(self, now: int) -> None:
        routines, alarms = self._routines, self._alarms
        if not routines:
            self._routine_at = NEVER
            for link in reversed(self._links.values()):
                if link.wake_at <= now:
                    routines.append(link)
                elif link.wake_at < self._routine_at and link not in alarms:
                    self._routine_at = link.wake_at
        now = self._hear()
        while routines:
            if (link := routines.pop()).wake_at <= now and link not in alarms:
                self._stirred.pop(link, None)
                self._send(link, link.rig.advance(now), now)
                if routines and ((now := self._hear()) >= self._alarm_at or self._stirred):
                    return

    def _ring(self, link: _Link) -> None:
        now, at = self._hear(), link.wake_at
        if link in self._stirred:  # Its forecast may be void, and its next turn makes another.
            self._set_alarm(link, NEVER)
            return
        is_early = link.rig.ahead_from < at
        datagrams = link.rig.advance(at if at > now else now)
        # The link may have run ahead of time, so nothing is sent or read until that has come.
        self._send(link, datagrams, self._head_start.wait_for(at) if is_early else now)

    def _send(self, link: _Link, datagrams: list[Datagram], now: int) -> None:
        if datagrams:
            self._port.send(datagrams, now)
        rig = link.rig
        link.wake_at = at = rig.wake_at()
        if rig.is_routine:
            if at < self._routine_at:
                self._routine_at = at
            at = NEVER
        elif rig.ahead_from < at:
            at = max(at - self._head_start.ns, rig.ahead_from)
        self._set_alarm(link, at)

    def _set_alarm(self, link: _Link, at: int) -> None:
        """Few links have one, as most wait only for their routine."""
        alarms = self._alarms
        before = alarms.pop(link, NEVER)
        if at < NEVER:
            alarms[link] = at
        if at < self._alarm_at:
            self._alarm_at = at
        elif before == self._alarm_at != at:
            self._alarm_at = min(alarms.values()) if alarms else NEVER

    def _follow_faults(self, now: int) -> None:
        """Each change takes effect at its own time, however late the process is."""
        while now >= self._faults.changes_at:
            self._update_conditions(self._faults.changes_at)

    def _update_conditions(self, now: int) -> None:
        self._faults.active(now)
        self._chores_at = min(self._faults.changes_at, self._retry_at)
        for link in self._links.values():
            if link.rig.set_conditions(conditions_of(self._faults, link.name, now), now):
                self._stirred[link] = None

    def _read_files(self, old: Network | None) -> None:
        network = load_neighbourhood(self._layout, self._name)
        check_is_current(self._layout, network, self._name, old)
        keyring = load_usable_keyring(self._layout, network, self._name)
        setups_of(self._layout, network, self._name, keyring, as_written)  # each has its secrets
        self._network, self._keyring = network, keyring

    def _locate(self) -> dict[str, Setup]:
        return setups_of(self._layout, self._network, self._name, self._keyring, self._names)

    def _readdress(self) -> None:
        for name, setup in self._locate().items():
            self._setups[name] = Setup(self._setups[name].mount, setup.config)
        self._configure()

    def _move(self) -> list[str]:
        """Listen where the files say, or say why not."""
        address = listening_address(self._network.hardware[self._name])
        if address != self._address:
            try:
                port = StampedUdpPort(self._loop, address, self._receive)
            except NetworkError as error:
                return [str(error)]
            port.impairment = self._port.impairment
            self._port.close(self._loop)
            self._address, self._port, self.udp = address, port, port
        return []

    def _go_back(self, former: dict[str, Setup]) -> list[str]:
        """A link that cannot open with its new driver or options keeps those that worked."""
        refused = []
        for name, why in self._unopened.items():
            if name in former and (setup := self._setups[name].with_driver_of(former[name])):
                self._setups[name] = setup
                refused.append(why)
        if refused:
            self._open_missing()
        return refused

    def _configure(self) -> None:
        now = self._hear()
        for name, link in list(self._links.items()):
            setup = self._setups.get(name)
            if setup is None or setup.mount != link.setup.mount:
                self._close(link, now)
            elif setup != link.setup:
                link.setup = setup
                link.rig.reconfigure(setup.config)
                self._stirred[link] = None
        for name in self._legacies.keys() - self._setups.keys():
            del self._legacies[name]
        self._open_missing()

    def _open_missing(self) -> None:
        before, self._unopened = self._unopened, {}
        for name, setup in self._setups.items():
            try:
                if name not in self._links:
                    self._open(setup)
            except NetworkError as error:
                self._unopened[name], self._has_new_trouble = str(error), True
                if before.get(name) != str(error):
                    log.error("%s; trying again", error)
        now = self._hear()
        self._retry_at = now + self._retry_ns if self._unopened else NEVER
        self._update_conditions(now)
        self._retry_ns = min(2 * self._retry_ns, RETRY_NS[1])

    def _open(self, setup: Setup) -> None:
        rig = setup.open(self._seed, now_ns(), self._truth.write if self._truth else None)
        link = self._links[setup.config.link] = _Link(setup, rig)
        if (legacy := self._legacies.pop(link.name, None)) and isinstance(rig, StationRig):
            rig.inherit(legacy)
        for channel in rig.channels:
            self._by_channel[channel.id], channel.budget = link, self._budget
            channel.greet_as_newcomer()
        self._routine_at = 0  # Greeting all nodes at once would leave their answers waiting.

    def _close(self, link: _Link, now: int) -> None:
        try:
            link.rig.close(now)
        except Exception:
            log.exception("the driver of %s failed as it closed", link.name)
        if isinstance(link.rig, StationRig):
            self._legacies[link.name] = link.rig.bequeath()
        del self._links[link.name]
        self._stirred.pop(link, None)
        link.wake_at = NEVER
        self._set_alarm(link, NEVER)
        for channel in link.rig.channels:
            del self._by_channel[channel.id]
