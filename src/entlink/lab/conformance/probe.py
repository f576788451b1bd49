"""Stands in for both nodes of a link, and so speaks to its station and devices directly."""

import itertools
import os
import select
import socket
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from typing import Any, NamedTuple, TypeVar

from msgspec import msgpack
from msgspec.structs import replace

from entlink.hardware import device
from entlink.model.config import Address, LinkEnd
from entlink.model.names import ends_of
from entlink.model.slot import Recipe, Slot
from entlink.model.time import MS, NEVER, SECOND
from entlink.runtime.config.addresses import listening_address
from entlink.runtime.config.keyring import load_keyring, node_config
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.io.udp import bind
from entlink.system.clock import now_ns
from entlink.wire import station_messages as station
from entlink.wire.channel import Channel, channel_id, device_channel_name, station_channel_name
from entlink.wire.clock import RemoteClock
from entlink.wire.datagram import Datagram, Route
from entlink.wire.records import Grant

T = TypeVar("T")

BOTH = 0, 1
PATIENCE_NS = 3 * SECOND
"""For an answer, besides the time that photons take."""
LONG_NS = 60 * SECOND
_MAX_UNREAD = 10_000
_SET = 4


class Nonconforming(Exception):
    """The message says what the hardware did."""


class ProbedPair(NamedTuple):
    half: int
    bell: int


class ProbeEnd:
    def __init__(self, link: str, node: str, config: LinkEnd, port: socket.socket) -> None:
        def dial(name: str, address: Address, secrets: tuple[bytes, ...], hears: Any) -> Channel:
            """Each has bounds of its own, so that the clocks can be compared."""
            route, decoder = Route(address, link, (node,), classical=False), msgpack.Decoder(hears)
            return Channel(
                name,
                route,
                secrets,
                dials=True,
                decoder=decoder,
                random_bytes=os.urandom,
                clock=RemoteClock(),
            )

        self.node, self.port = node, port
        self.station, self.device = self.channels = (
            dial(
                station_channel_name(link, node),
                config.station_address,
                config.station_secrets,
                station.FromStation,
            ),
            dial(
                device_channel_name(link, node),
                config.device_address,
                config.device_secrets,
                device.FromDevice,
            ),
        )
        self.inbox: deque[object] = deque(maxlen=_MAX_UNREAD)
        self.health = station.LinkHealth()
        self.may_share = True
        """If not, the device is asked only for test pairs that expire."""

    def transmit(self) -> int:
        out: list[Datagram] = []
        for channel in self.channels:
            channel.transmit(now_ns(), out)
        for route, data in out:
            self.port.sendto(data, route.address)
        return min(channel.wake_at for channel in self.channels)

    def receive(self) -> None:
        data = self.port.recv(65_536)
        for channel in self.channels:
            for message in (
                channel.receive(data, now_ns()) if channel_id(data) == channel.id else ()
            ):
                if isinstance(message, device.Sample):
                    self.device.send(message if self.may_share else replace(message, share=0))
                elif isinstance(message, station.LinkHealth):
                    self.health = message
                elif isinstance(message, device.Sampled):
                    self.station.send(message)
                self.inbox.append(message)


class DriverProbe:
    """`watch` is called during each wait, and raises if a part has died. `restart` takes a part."""

    def __init__(
        self,
        layout: Layout,
        link: str,
        stack: ExitStack,
        watch: Callable[[], None],
        restart: Callable[[str], None],
    ) -> None:
        network = load_network(layout)
        self.link = network.links[link].calibration
        self.pair_ns = int(SECOND / self.link.emitters / self.link.emitter_rate)
        """The mean time between pairs, while the memory is empty."""
        self.ends: list[ProbeEnd] = []
        for node in ends_of(link):
            port = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            bind(port, listening_address(network.nodes[node]))
            (config,) = node_config(network, node, load_keyring(layout, node)).links
            self.ends.append(ProbeEnd(link, node, config, port))
        self.nonce = 0
        self._numbers = itertools.count(1)
        self._stamp = 0
        self._watch = watch
        self._restart = restart
        self._parts = network.links[link]

    def wait(self, done: Callable[[], object], within_ns: int) -> bool:
        until, ports = now_ns() + within_ns, {end.port: end for end in self.ends}
        while True:
            wake_at = min(until, *(end.transmit() for end in self.ends))
            if done() or now_ns() >= until:
                return bool(done())
            ready, _, _ = select.select(
                ports, [], [], min(max(wake_at - now_ns(), 0), 50 * MS) / SECOND
            )
            for port in ready:
                ports[port].receive()
            if not ready:
                self._watch()

    def sleep(self, ns: int) -> None:
        self.wait(lambda: False, ns)

    def connect(self) -> None:
        parts = {
            "the station": self.ends[0].station,
            **{f"the device at {e.node}": e.device for e in self.ends},
        }
        channels = [channel for end in self.ends for channel in end.channels]
        if not self.wait(
            lambda: all(c.agreed and c.clock and c.clock.known for c in channels), PATIENCE_NS
        ):
            silent = [part for part, channel in parts.items() if not channel.agreed]
            raise Nonconforming(f"no answer from {' or '.join(silent) or 'the station'}")

    def restart_device(self, end: int) -> None:
        node, channel = self.ends[end].node, self.ends[end].device
        session = channel.session
        self._restart(self._parts.devices.get(node, self._parts.station))
        if not self.wait(lambda: channel.agreed > session, 10 * PATIENCE_NS):
            raise Nonconforming(f"no answer from the device at {node} after its restart")
        self.connect()

    def clock(self, channel: Channel | None = None, at: int = 0) -> tuple[int, int]:
        """The least and the most that a part's clock reads. By default the station's, now."""
        bounds, at = (channel or self.ends[0].station).clock, at or now_ns()
        assert bounds is not None
        return bounds.at_least(at), bounds.at_most(at)

    def command(self, command: device.ToDevice, ends: Iterable[int] = BOTH) -> None:
        for end in ends:
            self.ends[end].device.send(command)

    def unread(self, end: int, kind: type[T]) -> list[T]:
        return [message for message in self.ends[end].inbox if isinstance(message, kind)]

    def take(self, end: int, kind: type[T], pairs: int = 0) -> T:
        """The next such message, which may need that many pairs to be made first."""
        within_ns = self.time_for(pairs)
        if not self.wait(lambda: self.unread(end, kind), within_ns):
            node = self.ends[end].node
            raise Nonconforming(f"{node} got no {kind.__name__} within {within_ns / SECOND:.0f} s")
        message = self.unread(end, kind)[0]
        self.ends[end].inbox.remove(message)
        return message

    def time_for(self, pairs: int) -> int:
        return PATIENCE_NS + (3 * pairs + 20) * self.pair_ns * bool(pairs)

    def begin(self) -> None:
        """A new epoch, with empty memories and no rule."""
        self.nonce = next(self._numbers)
        self.command(device.Begin(self.nonce, self.nonce, [], 0))
        for index, end in enumerate(self.ends):
            end.station.send(station.Withdraw(self._stamp))
            self.operate(index, [])
            end.inbox.clear()

    def ask_for(
        self,
        pairs: int,
        cutoff_ns: int = LONG_NS,
        ends: Iterable[int] = BOTH,
        batch: int = 1,
        set_timer: device.SetTimer | None = None,
    ) -> None:
        """Have these ends store pairs, and the station herald each batch at once."""
        self.command(device.Rule(cutoff_ns, set_timer=set_timer), ends)
        self._stamp = next(self._numbers)
        grant = Grant(self._stamp, 0, self.nonce, self.nonce, 1, bytes(pairs))
        arm = station.Arm(grant, Slot(0, NEVER, Recipe(cutoff_ns, 0, 0, batch, NEVER, NEVER)))
        for end in self.ends:
            end.station.send(arm)

    def heralded(self, count: int, slowness: int = 1) -> list[ProbedPair]:
        pairs: list[ProbedPair] = []
        while len(pairs) < count:
            herald, _ = (self.take(end, station.Herald, slowness) for end in BOTH)
            pairs += map(ProbedPair, herald.halves, herald.bells)
        return pairs

    def stored(self, cutoff_ns: int = LONG_NS) -> ProbedPair:
        """The first pair of a new epoch, which makes no more of them."""
        self.begin()
        self.ask_for(1, cutoff_ns)
        (pair,) = self.heralded(1)
        self.command(device.Rule())
        return pair

    def stored_set(self) -> list[ProbedPair]:
        """As `stored`, but a few pairs in one herald."""
        count = min(self.link.qubits, _SET)
        self.begin()
        self.ask_for(count, batch=count)
        pairs = self.heralded(count, slowness=count * _SET)
        self.command(device.Rule())
        return pairs

    def keep(self, halves: list[int], until: int, ends: Iterable[int] = BOTH) -> list[bool]:
        """Whether each of these ends says that it still had them all."""
        answers = []
        for end in ends:
            self.command(device.Keep(halves, until), [end])
            if (kept := self.take(end, device.Kept)).first != halves[0]:
                raise Nonconforming(f"a Keep for {halves} was answered with {kept}")
            answers.append(kept.has_all)
        return answers

    def operate(
        self,
        end: int,
        actions: list[device.Action],
        corrections: dict[int, int] | None = None,
        *,
        twice: bool = False,
        between: int = 0,
        restart: bool = False,
    ) -> list[int | None]:
        """Between the two times come so many other operations, or the device's `restart`."""
        command = device.Operate(next(self._numbers), actions, corrections or {})
        answers = []
        for is_repeat in range(1 + twice):
            for _ in range(between * is_repeat):
                self.operate(end, [])
            if is_repeat and restart:
                self.restart_device(end)
            self.command(command, [end])
            answers.append(self.take(end, device.Done))
        first, last = answers[0], answers[-1]
        if (first.operation, len(first.results)) != (command.operation, len(actions)):
            raise Nonconforming(f"{command} was answered with {first}")
        if last != first:
            raise Nonconforming(f"{command} was answered with {first}, and its repeat with {last}")
        return first.results

    def holds(self, end: int, half: int) -> bool:
        return self.operate(end, [device.Rotate(half, "z", 0)]) == [0]
