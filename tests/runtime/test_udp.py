"""A part's UDP socket, turned by hand."""

import contextlib
import socket

from entlink.model.time import SECOND
from entlink.runtime.addresses import LOOPBACK, free_ports
from entlink.runtime.linux import now_ns
from entlink.runtime.loop import Loop
from entlink.runtime.udp import UdpPort


def test_only_a_copy_that_directly_follows_its_original_is_dropped():
    address, received = (LOOPBACK, next(free_ports(LOOPBACK))), []
    with contextlib.closing(Loop()) as loop, socket.socket(type=socket.SOCK_DGRAM) as sender:
        UdpPort(loop, address, lambda data, _now: received.append(data))
        for data in (b"", b"one", b"one", b"two", b"one"):
            sender.sendto(data, address)
        loop.wait(now_ns() + 30 * SECOND)
    assert received == [b"", b"one", b"two", b"one"]
