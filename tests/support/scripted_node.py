"""A client session whose node is played by the test, line by line."""

import msgspec

from entlink.client import events
from entlink.client.credential import Credential
from entlink.client.session import Session
from entlink.model.orders import Lost, Terms
from entlink.model.physics import X, Z
from entlink.model.time import MS, SECOND
from entlink.wire import client_messages as wire

PREFIX = "a:b/00000001-00000000000000aa/"
KEEP = Terms("keep", 2, 0.9, 200, hold_ms=10)
MEASURE = Terms("measure", 6, 0.9, 1000)
OWN, INCOMING = "a/alice/1", "b/bob/1"


def seqs(position, count):
    return [10 + p for p in range(position, position + count)]


def lost_run(position, count):
    first, last = (f"{PREFIX}{seqs(position, count)[i]:012x}" for i in (0, -1))
    return Lost(position, count, first, last)


def stored(order, position, count, now, within_ns=20 * MS):
    head = order, position, PREFIX, seqs(position, count), [1] * count
    return wire.StoredPairs(*head, now + within_ns, [now - MS] * count, 0.97, 500.0)


def measured(order, position, count):
    bits = [p % 2 for p in range(position, position + count)]
    head = order, position, PREFIX, seqs(position, count), [2] * count
    return wire.MeasuredPairs(*head, [0] * count, bits, 0.97)


def lost(order, position, count):
    return wire.LostPairs(order, position, PREFIX, seqs(position, count), [2] * count)


class Script:
    """`now` moves only when the test moves it."""

    def __init__(self, connect=True):
        self.now = SECOND
        self.session = Session(Credential("alice", "a", "127.0.0.1", 1, "secret"), "c1")
        self.events = []
        if connect:
            self.connect()

    def connect(self):
        """Returns what the client says after its hello."""
        self.session.connection_made(self.now)
        hello, *rest = self.sent()
        assert isinstance(hello, wire.Hello)
        self.say(wire.Welcome("a", wire.VERSION))
        return rest

    def disconnect(self):
        self.session.connection_lost(self.now)

    def say(self, *messages):
        self.session.data_received(msgspec.json.Encoder().encode_lines(messages), self.now)

    def sent(self):
        return msgspec.json.Decoder(wire.Request).decode_lines(self.session.data_to_send())

    def told(self, kind):
        """Every event of this kind so far."""
        self.events += iter(self.session.next_event, None)
        return [event for event in self.events if isinstance(event, kind)]

    def reports(self):
        return [
            (e.block.position, len(e.block), e.block.lost) for e in self.told(events.PairsReported)
        ]

    def outcomes(self):
        return [str(event.outcome) for event in self.told(events.OrderEnded)]

    def wait(self, duration_ns):
        """Let time pass, with every timer firing on time."""
        until = self.now + duration_ns
        while self.session.wake_at <= until:
            self.now = max(self.now, self.session.wake_at)
            self.session.advance(self.now)
        self.now = until

    def take(self, order):
        return self.session.take(order, self.now)

    def place(self, terms):
        return self.session.place("b", "bob", terms, self.now, id="1")

    def acknowledged(self, terms):
        order = self.place(terms)
        self.say(wire.Acknowledged(OWN, 0.99))
        self.sent()
        return order

    def incoming(self, terms):
        self.say(wire.Incoming(INCOMING, "b", terms, (Z, X)))
        return self.told(events.OrderIncoming)[-1].order
