"""A part's UDP socket, turned by hand."""

import contextlib
import socket
import time

import pytest

from entlink.model.time import MS, SECOND, US
from entlink.runtime.config.addresses import LOOPBACK, free_ports
from entlink.runtime.io import udp
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.udp import StampedUdpPort, UdpPort
from entlink.runtime.linux import now_ns

pytestmark = pytest.mark.usefixtures("closed_sockets")


def test_only_a_copy_that_directly_follows_its_original_is_dropped():
    address, received = (LOOPBACK, next(free_ports(LOOPBACK))), []
    with contextlib.closing(Loop()) as loop, socket.socket(type=socket.SOCK_DGRAM) as sender:
        UdpPort(loop, address, lambda data, _now: received.append(data))
        for data in (b"", b"one", b"one", b"two", b"one"):
            sender.sendto(data, address)
        loop.wait(now_ns() + 30 * SECOND)
    assert received == [b"", b"one", b"two", b"one"]


@pytest.mark.parametrize("jump_ns", [0, SECOND, -SECOND])
def test_the_wait_in_the_socket_is_never_overstated_when_the_wall_clock_jumps(jump_ns, monkeypatch):
    address, waits, wall_ns = (LOOPBACK, next(free_ports(LOOPBACK))), [], time.time_ns
    monkeypatch.setattr(udp, "MAX_WAITED_NS", SECOND // 2 if jump_ns else 60 * SECOND)
    with contextlib.closing(Loop()) as loop, socket.socket(type=socket.SOCK_DGRAM) as sender:
        port = StampedUdpPort(loop, address, lambda _data, _now: waits.append(port.waited_ns))
        time.sleep(0.05)  # The kernel turns stamping on in the background.
        began = now_ns()
        sender.sendto(b"one", address)
        time.sleep(0.002)
        monkeypatch.setattr(time, "time_ns", lambda: wall_ns() + jump_ns)
        loop.wait(now_ns() + 30 * SECOND)
    (waited_ns,) = waits
    assert (0 if jump_ns else 2 * MS) <= waited_ns <= now_ns() - began + US
