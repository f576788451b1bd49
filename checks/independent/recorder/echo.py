"""Sends datagrams again, late and out of order, inside the firewall's network namespace."""

import asyncio
import socket
import struct
from random import Random

ETH_P_IP = 0x0800
IP_HEADER, UDP_HEADER = 20, 8
TOS, PROTOCOL, UDP_CHECKSUM = 1, 9, slice(26, 28)
ECHOED = 0x20  # the type of service that marks a copy
DELAYS_S = [0.001, 0.005, 0.02, 0.2, 2]
GARBLED = 0.2


async def echo(routes: list[tuple[int, int]], for_s: float, rng: Random) -> int:
    """Copies each datagram on these routes, even one that the firewall drops. Returns how many."""
    loop, copies = asyncio.get_running_loop(), []

    async def send_later(packet: bytearray) -> None:
        packet[TOS], packet[UDP_CHECKSUM] = ECHOED, bytes(2)
        if rng.random() < GARBLED:
            packet[rng.randrange(IP_HEADER + UDP_HEADER, len(packet))] ^= 1 << rng.randrange(8)
        await asyncio.sleep(rng.random() * rng.choice(DELAYS_S))
        sender.sendto(packet, ("127.0.0.1", 0))

    def on_packet() -> None:
        packet = tap.recv(1 << 16)
        is_original = packet[PROTOCOL] == socket.IPPROTO_UDP and packet[TOS] != ECHOED
        if is_original and struct.unpack_from("!HH", packet, IP_HEADER) in routes:
            copies.append(loop.create_task(send_later(bytearray(packet))))

    with (
        socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as tap,
        socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as sender,
    ):
        tap.bind(("lo", ETH_P_IP))
        loop.add_reader(tap, on_packet)
        await asyncio.sleep(for_s)
        loop.remove_reader(tap)
        await asyncio.gather(*copies)
    return len(copies)
