"""A midpoint on a virtual clock, with the four channels that its two nodes would dial."""

from random import Random

import msgspec

from entlink.hardware.device import (
    Begin,
    Done,
    FromDevice,
    Keep,
    Operate,
    Outcomes,
    Rule,
    Sample,
    Sampled,
    Stream,
    Streams,
)
from entlink.model.config import StationConfig
from entlink.model.physics import Calibration, Z
from entlink.model.slot import Recipe, Slot
from entlink.model.time import MS, NEVER, SECOND
from entlink.simulator.clock import MachineClocks
from entlink.simulator.midpoint import HardwareConditions, Midpoint
from entlink.simulator.store import NatureStore
from entlink.wire.channel import (
    Channel,
    Pace,
    channel_id,
    device_channel_name,
    station_channel_name,
)
from entlink.wire.clock import RemoteClock
from entlink.wire.datagram import Route
from entlink.wire.records import Grant
from entlink.wire.station_messages import Arm, BatchMeasured, FromStation, Herald, LinkHealth

LEAD, FOLLOWER = ENDS = (0, 1)
NONCE = 0xC0FFEE
WALL_NS = 1_800_000_000 * SECOND
HOST = MachineClocks("first boot", WALL_NS)
MANY = 10**12
HOUR = 3600 * SECOND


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


def stream(number, until=MANY, weight=1, batch_ns=50 * MS):
    return Stream(number, until, weight, batch_ns)


def recipe(life_ns=HOUR, *, margin_ns=0, grace_ns=0, batch=MANY, patience_ns=NEVER, fresh_ns=NEVER):
    """By default a whole set at once, of pairs that last."""
    return Recipe(life_ns, margin_ns, grace_ns, batch, patience_ns, fresh_ns)


class Rig:
    """Datagrams arrive at once. `now` is the host's time, and `link_now` the link's."""

    def __init__(
        self, *, seed=1, store=None, ends=("a", "b"), begins=True, relays=False, **hardware
    ):
        self.config = link_config(ends, **hardware)
        self.store = store or NatureStore.in_memory(self.config)
        self.seed = seed
        self.relays = relays  # whether it has test pairs, for which its ends pass messages on
        self.now = SECOND
        self.truth = []
        self.nonce, self.epoch = NONCE, 1
        self.received = []  # (link time, "station" or "device", end, message)
        self.wake_ups = 0
        self._random_bytes = Random(0).randbytes
        self._operations = self._stamp = 0
        self._seq = 1
        self.start()
        if begins:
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
            write_truth=self.truth.extend,
        )
        if not self.relays:
            self.midpoint._station._sampler.due_at = NEVER
        self.channels, self.wake_at = {}, self.now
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
            keepalive_ns=NEVER,
        )
        self.exchange()
        assert self.channels[kind, end].session

    @property
    def link_now(self):
        """True while the link's clock is as the first start set it."""
        return self.now - SECOND + WALL_NS

    def exchange(self, *, wake=False):
        """Pass datagrams until neither side has any more. The midpoint runs only if it asks to."""
        by_id = {channel.id: (key, channel) for key, channel in self.channels.items()}
        while True:
            up, down = [], []
            for channel in self.channels.values():
                channel.transmit(self.now, up)
            for _, data in up:
                wake |= self.midpoint.datagram_received(data, self.now, self.now)
            if wake or self.now >= self.wake_at:
                down, wake = self.midpoint.advance(self.now), False
                self.wake_at = self.midpoint.wake_at()
                assert self.wake_at > self.now
            for _, data in down:
                if channel_id(data) in by_id:  # unless it is not dialled yet
                    key, channel = by_id[channel_id(data)]
                    messages = channel.receive(data, self.now)
                    self.received += [(self.link_now, *key, message) for message in messages]
                    for message in messages if self.relays else ():
                        if to := {Sample: "device", Sampled: "station"}.get(type(message)):
                            self.channels[to, key[1]].send(message, Pace.TWICE)
            if not up and not down:
                return

    def run(self, duration_ns, poll_ns=NEVER):
        """Let time pass, waking the midpoint when it asks, and every `poll_ns` besides."""
        until = self.now + duration_ns
        while self.now < until:
            timers = [channel.wake_at for channel in self.channels.values()]
            self.now = max(self.now, min(until, self.now + poll_ns, self.wake_at, *timers))
            self.wake_ups += self.now == self.wake_at
            self.exchange(wake=poll_ns < NEVER)

    def oversleep(self, duration_ns):
        self.now += duration_ns
        self.exchange()

    def send(self, kind, end, message, pace=Pace.TWICE):
        self.channels[kind, end].send(message, pace)
        self.exchange()

    def command(self, message, ends=ENDS):
        for end in ends:
            self.send("device", end, message)

    def unseen(self, command):
        """Both devices get it, and the process has no turn yet."""
        for end in ENDS:
            self.midpoint.datagram_received(self.datagram_of(command, end), self.now, self.now)
        self.wake_at = self.now

    def datagram_of(self, command, end=LEAD):
        device, sent = self.channels["device", end], []
        device.send(command, Pace.TWICE)
        device.transmit(self.now, sent)
        return sent[0][1]

    def impair(self, **conditions):
        self.exchange(wake=self.midpoint.set_conditions(HardwareConditions(**conditions), self.now))

    def begin(self, keep=(), within_ns=0, ends=ENDS):
        self.command(Begin(self.epoch, self.nonce, list(keep), within_ns), ends)

    def new_epoch(self, keep=(), within_ns=0):
        self.epoch, self.nonce = self.epoch + 1, self.nonce + 2
        self.begin(keep, within_ns)

    def grant(self, count, how=None, *, rank=0, for_ns=HOUR):
        """The arm for a new grant, whose labels count 0, 1, 2, 3, 0..."""
        self._stamp, self._seq = self._stamp + 1, self._seq + count
        bells = bytes(n % 4 for n in range(count))
        grant = Grant(self._stamp, 0, self.epoch, self.nonce, self._seq - count, bells)
        return Arm(grant, Slot(rank, self.link_now + for_ns, how or recipe()))

    def arm(self, arm, ends=ENDS):
        for end in ends:
            self.send("station", end, arm)
        return arm

    def order(self, count, how=None, **slot):
        """What both nodes do for a stored order."""
        arm = self.grant(count, how, **slot)
        self.command(Rule(arm.slot.recipe.cutoff_ns))
        return self.arm(arm)

    def next_herald(self, arm, within_ns=60 * SECOND):
        """The grant's first. Time stops when it comes."""
        until, searched = self.now + within_ns, max(len(self.received) - 8, 0)
        while True:
            for *_, message in self.received[searched:]:
                if isinstance(message, Herald) and message.stamp == arm.grant.stamp:
                    return message
            assert self.wake_at < until
            searched = len(self.received)
            self.run(self.wake_at - self.now)

    def fill(self, count):
        """Store this many more pairs for an hour, and then stop attempting."""
        herald = self.next_herald(self.order(count))
        self.command(Rule())
        self.command(Keep(herald.halves, self.link_now + HOUR))
        return herald

    def measure(self, *streams, bases=((Z,), (Z,)), rule=None):
        for end in ENDS:
            self.send("device", end, Streams(streams, [tuple(bases[end])] * len(streams)))
        self.command(rule or Rule(shared=NEVER))

    def operate(self, end, actions, operation=None, corrections=None):
        self._operations += 1
        command = Operate(operation or self._operations, list(actions), corrections or {})
        self.send("device", end, command)
        return self.messages(Done, end)[-1].results

    def occupied(self):
        self.exchange(wake=True)
        return self.midpoint.occupied()

    def messages(self, kind, end=LEAD):
        return [m for _, _, to, m in self.received if to == end and isinstance(m, kind)]

    def halves(self, arm=None):
        """All that were heralded, or those of one grant."""
        heralds = [h for h in self.messages(Herald) if not arm or h.stamp == arm.grant.stamp]
        return [half for herald in heralds for half in herald.halves]

    def count(self, number):
        return sum(len(m.bells) for m in self.messages(BatchMeasured) if m.stream == number)

    def rate(self):
        return self.messages(LinkHealth)[-1].rate

    def measured(self):
        return self.messages(LinkHealth)[-1].measurements

    def readings(self):
        """Each measured pair as (label, lead's basis, lead's bit, follower's basis, its bit)."""
        batches = zip(
            self.messages(BatchMeasured),
            *(self.messages(Outcomes, end) for end in ENDS),
            strict=True,
        )
        return [
            row
            for herald, a, b in batches
            for row in zip(herald.bells, a.bases, a.bits, b.bases, b.bits, strict=True)
        ]

    def records(self, kind):
        return [record for record in self.truth if isinstance(record, kind)]
