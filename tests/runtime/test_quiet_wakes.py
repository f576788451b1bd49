"""A loop that tends a set of channels, on real sockets. Only news reaches Python."""

import contextlib
import os
import select
import socket

import msgspec
import pytest

from entlink._native import ChannelSet, RepeatBudget
from entlink.model.time import MS, SECOND
from entlink.runtime.config.addresses import LOOPBACK, free_ports
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.udp import UdpPort
from entlink.runtime.linux import now_ns
from entlink.wire.channel import Channel, Pace
from tests.support.channels import ROUTE, SECRET, Note

pytestmark = pytest.mark.usefixtures("closed_sockets")


def channel_to(address, dials):
    route, decoder = ROUTE._replace(address=address), msgspec.msgpack.Decoder(Note)
    return Channel(
        "peer/a:b", route, (SECRET,), dials=dials, decoder=decoder, random_bytes=os.urandom
    )


class Rig:
    """The near channel is in the loop's set, and the far one is turned by hand."""

    def __init__(self, loop):
        self.loop, self.stirred, self.delivered = loop, {}, []
        self.address = LOOPBACK, next(free_ports(LOOPBACK))
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((LOOPBACK, 0))
        self.near = channel_to(self.socket.getsockname(), dials=True)
        self.far = channel_to(self.address, dials=False)
        now = now_ns()
        for sender, receiver in [(self.near, self.far), (self.far, self.near)] * 3:
            sender.transmit(now, greetings := [])
            for _, greeting in greetings:
                receiver.receive(greeting, now)
        self.channels = ChannelSet(self.stirred, RepeatBudget(), self._deliver, lambda *_: None)
        self.channels.add(self.near, "owner", False)
        self.port = port = UdpPort(loop, self.address, self.channels.receive)
        loop.tend(self.channels, port, port.fileno())

    def _deliver(self, _owner, _channel, messages, _now):
        self.delivered.append(messages)

    def far_transmits(self):
        self.far.transmit(now_ns(), out := [])
        for _, datagram in out:
            self.socket.sendto(datagram, self.address)
        return len(out)

    def far_hears(self):
        deadline = now_ns() + 30 * SECOND
        while now_ns() < deadline:
            self.loop.wait(now_ns() + 10 * MS)
            with contextlib.suppress(BlockingIOError):
                return self.far.receive(self.socket.recv(2000, socket.MSG_DONTWAIT), now_ns())
        raise TimeoutError


@pytest.fixture
def rig():
    with contextlib.closing(Loop()) as loop:
        yield Rig(loop)


def test_a_probe_is_answered_without_python(rig):
    rig.far.probe()
    rig.far_transmits()
    assert rig.far.silent_since <= now_ns()
    assert rig.far_hears() == [] and rig.far.silent_since > rig.far.heard_at
    assert not (rig.stirred or rig.delivered)


def test_a_lost_message_is_sent_again_without_python(rig):
    rig.near.send(Note(1))
    rig.channels.transmit(now_ns(), [], [])
    assert rig.far_hears() == [Note(1)] and not rig.delivered


@pytest.mark.parametrize(("pace", "copies"), [(Pace.ONCE, 1), (Pace.TWICE, 2)])
def test_a_message_ends_the_wait(rig, pace, copies):
    rig.far.send(Note(1), pace)
    assert rig.far_transmits() == copies
    rig.loop.wait(deadline := now_ns() + 30 * SECOND)
    assert now_ns() < deadline
    assert (rig.delivered, [*rig.stirred]) == ([[Note(1)]], ["owner"])


def test_a_silence_ends_the_wait(rig):
    rig.near.probe()
    rig.channels.transmit(now_ns(), [], [])
    rig.loop.wait(now_ns() + 30 * SECOND)
    assert [*rig.stirred] == ["owner"] and rig.near.is_silent(now_ns())


def test_routine_work_ends_the_wait(rig):
    rig.channels.routine_at = now_ns() + 20 * MS
    rig.loop.wait(deadline := now_ns() + 30 * SECOND)
    assert rig.channels.routine_at <= now_ns() < deadline


def test_datagrams_go_before_clients_that_were_ready_first_and_those_keep_their_order(rig):
    with contextlib.ExitStack() as stack:
        for client in range(3):
            stack.callback(os.close, ready := os.eventfd(1))
            rig.loop.watch(ready, lambda _, client=client: rig.delivered.append(client))
        rig.far.send(Note(1))
        rig.far_transmits()
        select.select([rig.port], [], [], 30)
        rig.loop.wait(0)
    assert rig.delivered == [[Note(1)], 0, 1, 2]
