"""Two channel ends on a seeded, faulty, virtual network."""

import heapq
import itertools
import random

import msgspec

from entlink.model.time import SECOND, US
from entlink.wire.channel import Channel
from entlink.wire.clock import RemoteClock
from entlink.wire.datagram import Route

SECRET = b"s" * 32
ROUTE = Route(("127.0.0.1", 1), "a:b", ("a", "b"), classical=True)


class Note(msgspec.Struct, array_like=True):
    number: int
    padding: bytes = b""


class End:
    """A process with its own drifting clock. `restart` reboots it."""

    def __init__(self, network, dials, secrets, keepalive_ns):
        self.network, self.dials = network, dials
        self.secrets, self.keepalive_ns = secrets, keepalive_ns
        self.cut = False
        """Whether everything that this end sends is lost."""
        self.sent = []
        self.restart()

    def restart(self):
        rng = self.network.rng
        self.offset = rng.randrange(10**15)
        self.rate = 1 + rng.choice([-200e-6, 200e-6, rng.uniform(-200e-6, 200e-6)])
        self.received = []
        self.channel = Channel(
            "peer/a:b",
            ROUTE,
            self.secrets,
            dials=self.dials,
            decoder=msgspec.msgpack.Decoder(Note),
            random_bytes=rng.randbytes,
            clock=RemoteClock(),
            keepalive_ns=self.keepalive_ns,
        )

    def clock(self, true_time):
        return self.offset + int(true_time * self.rate)

    @property
    def now(self):
        return self.clock(self.network.time)

    @property
    def true_wake_at(self):
        return int((self.channel.wake_at - self.offset) / self.rate) + 2

    @property
    def numbers(self):
        return [note.number for note in self.received]

    def receive(self, datagram):
        session = self.channel.session
        notes = self.channel.receive(datagram, self.now)
        if self.channel.session != session:
            self.received = []
        self.received += notes


class Network:
    def __init__(self, seed=0, *, secrets=((SECRET,), (SECRET,)), keepalive_ns=10 * SECOND):
        self.rng = random.Random(seed)
        self.time = 0
        self.loss = self.duplication = 0.0
        self.delay_ns, self.jitter_ns = 100 * US, 0
        self.dialer = End(self, True, secrets[0], keepalive_ns)
        self.listener = End(self, False, secrets[1], keepalive_ns)
        self.ends = self.dialer, self.listener
        self._in_flight = []
        self._order = itertools.count()

    def other(self, end):
        return self.listener if end is self.dialer else self.dialer

    def connect(self):
        self.run(SECOND)
        assert all(end.channel.session for end in self.ends)
        for end in self.ends:
            end.sent.clear()
        return self

    def run(self, duration_ns, until=lambda: False):
        """Let time pass. Returns how much did, which is less if `until` came true."""
        start, stop = self.time, self.time + duration_ns
        while True:
            for end in self.ends:
                self._transmit(end)
            if self.time == stop or until():
                return self.time - start
            arrival = self._in_flight[0][0] if self._in_flight else stop
            self.time = min(stop, arrival, *(end.true_wake_at for end in self.ends))
            while self._in_flight and self._in_flight[0][0] <= self.time:
                _, _, end, datagram = heapq.heappop(self._in_flight)
                end.receive(datagram)

    def _transmit(self, end):
        out = []
        end.channel.transmit(end.now, out)
        assert end.channel.wake_at > end.now
        for _, datagram in out:
            end.sent.append(datagram)
            for _ in range(1 + (self.rng.random() < self.duplication)):
                if not end.cut and self.rng.random() >= self.loss:
                    at = self.time + self.delay_ns + int(self.rng.random() ** 4 * self.jitter_ns)
                    entry = at, next(self._order), self.other(end), datagram
                    heapq.heappush(self._in_flight, entry)
