"""A midpoint on a virtual clock, with the four channels that its two nodes would dial."""

from random import Random

import msgspec

from entlink.model.config import StationConfig
from entlink.model.physics import Calibration, Z
from entlink.model.time import MS, NEVER, SECOND
from entlink.simulator.clock import Host
from entlink.simulator.midpoint import Midpoint
from entlink.simulator.store import NatureStore
from entlink.wire.channel import Channel, channel_id, device_channel_name, station_channel_name
from entlink.wire.clock import RemoteClock
from entlink.wire.datagram import Route
from entlink.wire.device_messages import Begin, Done, FromDevice, Operate, Outcomes, SetBases
from entlink.wire.station_messages import Arm, FromStation, Measured, Plan, Stored, Stream

LEAD, FOLLOWER = ENDS = (0, 1)
NONCE = 0xC0FFEE
WALL_NS = 1_800_000_000 * SECOND
HOST = Host("first boot", WALL_NS)
MANY = 10**12


def link_config(ends=("a", "b"), **hardware):
    defaults = {
        "qubits": 8,
        "emitters": 4,
        "km": 10,
        "attempt_hz": 1e5,
        "success_prob": 1e-3,
        "fidelity": 0.97,
        "decay_ms": 100,
    }
    return StationConfig(
        ends,
        Calibration(**defaults | hardware),
        (("127.0.0.1", 1), ("127.0.0.1", 2)),
        ((b"a" * 32,), (b"b" * 32,)),
    )


def stream(number, until=MANY, first_until=0, weight=1, batch_ns=50 * MS):
    return Stream(number, until, first_until, weight, batch_ns)


class Rig:
    """Datagrams arrive at once. `now` is the host's time, and `link_now` the link's."""

    def __init__(self, *, seed=1, store=None, write_truth=None, ends=("a", "b"), **hardware):
        self.config = link_config(ends, **hardware)
        self.store = store or NatureStore.in_memory(self.config)
        self.seed = seed
        self.now = SECOND
        self.truth = []
        self._write_truth = write_truth or self.truth.extend
        self.nonce, self.epoch, self.version = NONCE, 1, 0
        self.received = []  # (host time, "station" or "device", end, message)
        self.wake_ups = 0
        self._random_bytes = Random(0).randbytes
        self._operations = 0
        self.start()
        self.begin()

    def start(self, host=HOST):
        """Start a midpoint. Any earlier one is as good as killed."""
        self.midpoint = Midpoint(
            self.config,
            self.store,
            seed=self.seed,
            host=host,
            random_bytes=self._random_bytes,
            now=self.now,
            write_truth=self._write_truth,
        )
        self.channels = {}
        for kind in ("station", "device"):
            for end in ENDS:
                self.redial(kind, end)

    def redial(self, kind, end):
        name, messages = {
            "station": (station_channel_name, FromStation),
            "device": (device_channel_name, FromDevice),
        }[kind]
        node = self.config.ends[end]
        self.channels[kind, end] = Channel(
            name(self.config.link, node),
            Route(("127.0.0.1", 3), self.config.link, (node,), kind == "station"),
            self.config.secrets[end],
            dials=True,
            decoder=msgspec.msgpack.Decoder(messages),
            random_bytes=self._random_bytes,
            clock=RemoteClock(),
        )
        self.exchange()
        assert self.channels[kind, end].session

    @property
    def link_now(self):
        """True while the link's clock is as the first start set it."""
        return self.now - SECOND + WALL_NS

    def exchange(self):
        """Pass datagrams until neither side has any more."""
        by_id = {channel.id: (key, channel) for key, channel in self.channels.items()}
        while True:
            up = []
            for channel in self.channels.values():
                channel.transmit(self.now, up)
            for _, data in up:
                self.midpoint.datagram_received(data, self.now)
            down, self.wake_at = self.midpoint.advance(self.now)
            assert self.wake_at > self.now
            for _, data in down:
                if channel_id(data) not in by_id:
                    continue  # not dialled yet
                key, channel = by_id[channel_id(data)]
                self.received += [(self.now, *key, m) for m in channel.receive(data, self.now)]
            if not up and not down:
                return

    def run(self, duration_ns, poll_ns=NEVER):
        """Let time pass, waking the midpoint when it asks, and every `poll_ns` besides."""
        until = self.now + duration_ns
        while self.now < until:
            timers = [channel.wake_at for channel in self.channels.values()]
            self.now = max(self.now, min(until, self.now + poll_ns, self.wake_at, *timers))
            self.wake_ups += self.now == self.wake_at
            self.exchange()

    def send(self, kind, end, message):
        self.channels[kind, end].send(message)
        self.exchange()

    def command(self, message, ends=ENDS):
        for end in ends:
            self.send("device", end, message)

    def begin(self, keep=()):
        self.command(Begin(self.nonce, list(keep)))

    def new_epoch(self, keep=()):
        self.epoch, self.nonce, self.version = self.epoch + 1, self.nonce + 1, 0
        self.begin(keep)

    def plan(self, keep_until=0, streams=(), for_ns=3600 * SECOND, **cutoff):
        self.version += 1
        expires = self.link_now + for_ns
        name = self.epoch, self.nonce, self.version
        return Plan(*name, expires, keep_until, tuple(streams), **cutoff)

    def arm(self, plan, ends=ENDS, **wishes):
        for end in ends:
            self.send("station", end, Arm(plan, **wishes))
        return plan

    def measure(self, *streams, bases=((Z,), (Z,)), **plan):
        for terms in streams:
            for end in ENDS:
                self.send("device", end, SetBases(terms.stream, tuple(bases[end])))
        return self.arm(self.plan(streams=streams, **plan))

    def fill(self, count):
        """Store this many more pairs, and return their heralds as soon as they come."""
        before = len(self.heralds())
        in_epoch = sum(len(m.heralds) for m in self.messages(Stored) if m.nonce == self.nonce)
        self.arm(self.plan(in_epoch + count), report_at=MANY, report_within_ns=NEVER)
        while len(self.heralds()) < before + count:
            assert self.wake_at < self.now + 60 * SECOND
            self.run(self.wake_at - self.now)
        return self.heralds()[before:]

    def operate(self, end, actions, operation=None):
        self._operations += 1
        self.send("device", end, Operate(operation or self._operations, list(actions)))
        return self.messages(Done, end)[-1].results

    def messages(self, kind, end=LEAD):
        return [m for _, _, to, m in self.received if to == end and isinstance(m, kind)]

    def heralds(self):
        return [herald for report in self.messages(Stored) for herald in report.heralds]

    def seqs(self, number):
        return [seq for m in self.messages(Measured) if m.stream == number for seq in m.seqs]

    def readings(self):
        """Each measured pair as (label, lead's basis, lead's bit, follower's basis, its bit)."""
        batches = zip(
            self.messages(Measured), *(self.messages(Outcomes, end) for end in ENDS), strict=True
        )
        return [
            row
            for herald, a, b in batches
            for row in zip(herald.bells, a.bases, a.bits, b.bases, b.bits, strict=True)
        ]

    def records(self, kind):
        return [record for record in self.truth if isinstance(record, kind)]
