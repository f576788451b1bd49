"""A part's UDP socket, turned by hand."""

import contextlib
import socket
import time

import pytest

from entlink._native import time_of_stamp
from entlink.model.time import MS, SECOND, US
from entlink.runtime.config.addresses import LOOPBACK, free_ports
from entlink.runtime.errors import NetworkError
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.udp import StampedUdpPort, UdpPort
from entlink.runtime.linux import now_ns
from entlink.runtime.parts.name_book import NOWHERE
from entlink.wire.datagram import Route
from entlink.wire.header import MAX_DATAGRAM_BYTES

pytestmark = pytest.mark.usefixtures("closed_sockets")


def test_only_a_copy_that_directly_follows_its_original_is_dropped():
    address, received = (LOOPBACK, next(free_ports(LOOPBACK))), []
    with contextlib.closing(Loop()) as loop, socket.socket(type=socket.SOCK_DGRAM) as sender:
        UdpPort(loop, address, lambda data, _now: received.append(data))
        for data in (b"", b"one", b"one", b"two", b"one"):
            sender.sendto(data, address)
        loop.wait(now_ns() + 30 * SECOND)
    assert received == [b"", b"one", b"two", b"one"]


def test_a_sending_error_is_logged_once_and_spares_the_other_datagrams(caplog):
    address, received = (LOOPBACK, next(free_ports(LOOPBACK))), []
    route = Route(address, "a:b", ("a", "b"), classical=True)
    with contextlib.closing(Loop()) as loop:
        port = UdpPort(loop, address, lambda data, _now: received.append(data))
        port.send([(route._replace(address=NOWHERE), b"awaits a look-up")], now_ns())
        for data in (b"one", b"two"):
            port.send([(route, bytes(100_000)), (route, data)], now_ns())
        loop.wait(now_ns() + 30 * SECOND)
    assert received == [b"one", b"two"]
    assert caplog.messages == ["cannot send some datagrams: Message too long"]


def test_an_answer_goes_to_where_its_datagram_came_from():
    address = LOOPBACK, next(free_ports(LOOPBACK))
    senders = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(3)]
    with contextlib.closing(Loop()) as loop:
        UdpPort(loop, address, lambda data, _now: None if data == b"0" else b"to " + data)
        for number, sender in enumerate(senders):
            sender.sendto(b"%d" % number, address)
        loop.wait(now_ns() + 30 * SECOND)
    assert [sender.recv(100) for sender in senders[1:]] == [b"to 1", b"to 2"]
    with pytest.raises(BlockingIOError):
        senders[0].recv(100, socket.MSG_DONTWAIT)


def test_a_stamped_port_knows_when_each_datagram_came_however_late_it_reads():
    address, arrivals, sendings = (LOOPBACK, next(free_ports(LOOPBACK))), [], []
    with contextlib.closing(Loop()) as loop, socket.socket(type=socket.SOCK_DGRAM) as sender:
        port = StampedUdpPort(loop, address, lambda _data, _now, at: arrivals.append(at))
        time.sleep(0.05)  # The kernel turns stamping on in the background.
        for number in range(150):
            began = now_ns()
            sender.sendto(b"%d" % number, address)
            sendings.append((began, now_ns()))
        time.sleep(0.05)
        woke_at = now_ns()
        assert woke_at <= port.read_all() <= now_ns()
    for (began, ended), arrived_at in zip(sendings, arrivals, strict=True):
        assert began - MS < arrived_at < ended + MS


def test_a_flood_does_not_keep_a_stamped_port_reading():
    address, arrivals = (LOOPBACK, next(free_ports(LOOPBACK))), []

    def send_two_more(_data, _now, arrived_at):
        arrivals.append(arrived_at)
        for copy in (b"a", b"b")[: 1 + (len(arrivals) < 40)]:
            sender.sendto(copy + b"%d" % len(arrivals), address)

    with contextlib.closing(Loop()) as loop, socket.socket(type=socket.SOCK_DGRAM) as sender:
        port = StampedUdpPort(loop, address, send_two_more)
        sender.sendto(b"first", address)
        assert port.read_all() == arrivals[-1]


@pytest.mark.parametrize("slew", [-0.1, 0, 0.1])
@pytest.mark.parametrize("jump_ns", [0, -3600 * SECOND, -80 * MS, 80 * MS, 3600 * SECOND])
@pytest.mark.parametrize("jumps_at", [SECOND, 5 * SECOND + 10 * MS], ids=["before", "after"])
def test_the_time_of_arrival_is_right_when_the_wall_clock_is_slewed_or_jumps(
    slew, jump_ns, jumps_at
):
    def clocks(now):
        slewed = round(now * (1 + slew))
        return now, slewed, 1_800_000_000 * SECOND + slewed + jump_ns * (now > jumps_at)

    arrived_at = time_of_stamp(clocks(5 * SECOND)[2], clocks(0), clocks(5 * SECOND + 30 * MS))
    assert arrived_at == pytest.approx(5 * SECOND, abs=US)


@pytest.mark.parametrize(("stamp", "expected"), [(0, 100), (2**63 - 1, 200)])
def test_a_senseless_stamp_gives_a_time_between_the_readings(stamp, expected):
    assert time_of_stamp(stamp, (100, 0, 10**18), (200, 100, 10**18 + 100)) == expected


@pytest.mark.parametrize("host", [LOOPBACK, "::1"])
def test_a_batch_goes_out_in_order_past_a_datagram_that_cannot_be_sent(host):
    try:
        address, received = (host, next(free_ports(host))), []
    except NetworkError:
        pytest.skip(f"this machine has no {host}")
    route, payloads = Route(address, "a:b", ("a", "b"), True), [b"%d" % n for n in range(150)]
    with contextlib.closing(Loop()) as loop:
        port = UdpPort(loop, address, lambda data, _now: received.append(data))
        port.send([(route, data) for data in (*payloads[:3], bytes(70_000), *payloads[3:])], 0)
        loop.wait(now_ns() + 30 * SECOND)
        assert received == payloads[:128]  # which leaves the rest of the process its turn
        loop.wait(now_ns() + 30 * SECOND)
        assert received == payloads
        for wrong in (("localhost", address[1]), (host, 1 << 16)):
            with pytest.raises(ValueError, match="numeric"):
                port.send([(route._replace(address=wrong), b"")], 0)


def test_an_oversized_datagram_is_cut_short_and_a_receivers_error_is_raised():
    address, sizes = (LOOPBACK, next(free_ports(LOOPBACK))), []
    with contextlib.closing(Loop()) as loop, socket.socket(type=socket.SOCK_DGRAM) as sender:
        UdpPort(loop, address, lambda data, _now: sizes.append(len(data)) or 1 / len(data))
        for data in (bytes(60_000), b""):
            sender.sendto(data, address)
        with pytest.raises(ZeroDivisionError):
            loop.wait(now_ns() + 30 * SECOND)
    assert MAX_DATAGRAM_BYTES < sizes[0] < 2 * MAX_DATAGRAM_BYTES
