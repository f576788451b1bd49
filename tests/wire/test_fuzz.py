"""A peer that has the keys, and says anything. `make sanitize` runs this with memory checks."""

import gc
import os
import random
import struct
import sys

import msgspec
import pytest
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from entlink._native import SealedStream
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire.channel import Pace
from entlink.wire.clock import RemoteClock
from entlink.wire.header import HEADER, MAX_DATAGRAM_BYTES, channel_prefix
from tests.support.channels import Network, Note

SEEDS = int(os.environ.get("FUZZ_SEEDS", "60"))
PREFIX = channel_prefix("fuzz")
FRAME = struct.Struct("!7Q?")
KEY = bytes(range(32))
CIPHER = ChaCha20Poly1305(KEY)
EDGES = (0, 1, 63, 64, 512, 1310, 1 << 20, 1 << 32, NEVER, 1 << 63)


class Keys(dict):
    """Each datagram calls `find`."""


class Unsealed(SealedStream):
    """It takes plain datagrams, and messages of bytes. `meddle` runs in each call to Python."""

    def __init__(self, meddle=lambda: None):
        super().__init__(PREFIX, self._pass, self._pass, RemoteClock())
        self.meddle = meddle
        self._greet_at = NEVER
        self.begin((0, 0, 0), dials=True)

    def begin(self, stamps, dials, keepalive_ns=SECOND):
        keys = Keys()
        keys.find = lambda *_: self._pass(KEY)
        self._end()
        self._begin(keys, keys, 3, stamps, 0, dials, keepalive_ns, 0)

    def take(self, data, now):
        header, frame = data[: HEADER.size], data[HEADER.size :]
        sealed = CIPHER.encrypt(header[-12:], frame, header) if frame else b""
        return self.receive(header + sealed, now)

    def frames(self, now):
        self.transmit(now, out := [])
        assert all(len(data) <= MAX_DATAGRAM_BYTES for _, data in out)
        parts = ((data[: HEADER.size], data[HEADER.size :]) for _, data in out)
        frames = ((header, CIPHER.decrypt(header[-12:], rest, header)) for header, rest in parts)
        return [(HEADER.unpack(header)[1], *FRAME.unpack_from(frame)) for header, frame in frames]

    def _pass(self, data):
        self.meddle()
        return data

    def _greeted(self, datagram, now):
        pass

    def _failed(self, error):
        raise error


def datagram(number, *, stamps=(0, 0, 0), newest=0, seen=0, acked=0, offset=0, segment=b""):
    fields = (field % (1 << 64) for field in (*stamps, newest, seen, acked, offset))
    return HEADER.pack(PREFIX, number % (1 << 64)) + FRAME.pack(*fields, number % 3 == 0) + segment


def near(rng, value, spread):
    if rng.random() < 0.05:
        return rng.choice((0, value)) + rng.choice((-1, 1)) * rng.choice(EDGES) + rng.randint(-2, 2)
    return value + rng.choice((0, 0, rng.randint(-spread, spread)))


@pytest.mark.parametrize("seed", range(SEEDS))
def test_no_frame_upsets_a_session(seed):
    rng = random.Random(seed)
    now = number = newest = acked = offset = 0

    def act():
        nonlocal now, number, newest, acked, offset
        now += rng.choice((0, 1000, 3 * MS, SECOND))
        match rng.choices(range(5), (200, 100, 100, 20, 1))[0]:
            case 0:
                number += 1
                data = datagram(
                    near(rng, number, 70),
                    stamps=[near(rng, now, MS) for _ in range(3)],
                    newest=near(rng, newest, 40),
                    seen=rng.getrandbits(64),
                    acked=near(rng, acked, 9000),
                    offset=near(rng, offset, 3000),
                    segment=bytes(rng.choices((0, 1, 255), (999, 9, 1), k=rng.randrange(1400))),
                )
                stream.take(data[: near(rng, len(data), 1400)], now)
            case 1:
                stream.send(bytes(rng.choice((0, 9, 400, 1306, 50_000))), rng.choice(list(Pace)))
            case 2:
                for newest, *_, offset, acked, _ in stream.frames(now):  # noqa: B007
                    pass
                assert stream.wake_at > now or stream.meddle is meddle
            case 3:
                stream.probe()
            case 4:
                stamps = [(near(rng, 0, MS) + (1 << 63)) % (1 << 64) - (1 << 63) for _ in range(3)]
                stream.begin(stamps, rng.random() < 0.5, rng.choice((SECOND, NEVER)))
                number = newest = acked = offset = 0
        clock, time = stream.clock, near(rng, now, SECOND)
        for convert in (clock.at_least, clock.at_most, clock.local_before, clock.local_after):
            convert(time)
        assert 0 <= stream.rtt_ns <= stream.usual_rtt_ns

    def meddle():
        if rng.random() < 0.02:
            act()

    stream = Unsealed()
    if seed % 4 == 0:
        stream.meddle = meddle
    for _ in range(1500):
        act()


@pytest.mark.parametrize("seed", range(SEEDS))
def test_segments_that_overlap_in_any_order_give_the_same_messages(seed):
    rng = random.Random(seed)
    messages = [rng.randbytes(rng.choice((0, 1, 30, 1306, 9000))) for _ in range(40)]
    whole = b"".join(len(message).to_bytes(4) + message for message in messages)
    starts = [*range(0, len(whole), 500), *rng.choices(range(len(whole)), k=100)]
    starts.sort(key=lambda start: start + rng.randrange(10 ** (seed % 6)))
    stream, received = Unsealed(), []
    for number, start in enumerate(starts, 1):
        segment = whole[start : start + rng.randint(500, 1310)]
        received += stream.take(datagram(number, offset=start, segment=segment), 0)
    assert received == messages


@pytest.mark.parametrize(
    "claim", [{"acked": 1}, {"newest": 1}, {"offset": 2 << 20}, {"segment": bytes(1311)}]
)
def test_an_impossible_frame_is_counted_and_changes_nothing(claim):
    stream = Unsealed()
    assert stream.take(datagram(1, **{"segment": bytes(4)} | claim), 5) == []
    assert (stream.rejected, stream.heard_at) == (1, 0)
    assert stream.take(datagram(1, segment=bytes(4)), 5) == [b""]


def test_wrong_arguments_raise():
    stream, clock = Unsealed(), RemoteClock()
    for call in (
        lambda: stream.receive(b""),
        lambda: stream.receive("text", 0),
        lambda: stream.receive(b"", 0.5),
        lambda: stream.send(),
        lambda: stream.send(b"", speed=1),
        lambda: stream.send(msgspec.Struct()),
        lambda: stream.transmit(0, None) or stream.transmit(None, []),
        lambda: clock.sent_at(0),
        lambda: clock.at_least(None),
    ):
        with pytest.raises(TypeError):
            call()
    with pytest.raises(ValueError, match="once"):
        SealedStream.__init__(stream, PREFIX, bytes, bytes, None)


def test_no_object_is_leaked():
    def blocks_after_a_rough_spell():
        network = Network()
        network.loss, network.duplication = 0.2, 0.2
        for number in range(1500):
            end = network.ends[number % 2]
            end.channel.send(Note(number, bytes(number % 3 * 1000)), Pace(number % 3))
            network.run(MS)
            end.receive(network.other(end).sent[-1][:-1] + b"?")
            if number % 10 == 0:
                end.restart()
        del network, end
        gc.collect()
        return sys.getallocatedblocks()

    blocks_after_a_rough_spell()
    before = blocks_after_a_rough_spell()
    assert blocks_after_a_rough_spell() - before < 100
