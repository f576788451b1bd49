"""The workers' sockets. All have the node's one address, so nobody else need know of workers."""

import ctypes
import logging
import socket
import struct
from contextlib import ExitStack, suppress
from functools import cache
from typing import NamedTuple

from entlink.model.config import Address
from entlink.node.workers.division import Division
from entlink.runtime.config.addresses import LOOPBACK
from entlink.runtime.errors import NetworkError
from entlink.runtime.io.listener import start_listening
from entlink.runtime.io.udp import socket_at
from entlink.wire.header import CHANNEL_ID

_SO_ATTACH_REUSEPORT_CBPF = 51
_ARRIVES_WITHIN_S = 1
_INSTRUCTION = struct.Struct("HBBI")
_LOAD_WORD, _SKIP_IF_AT_LEAST, _RETURN = 0x20, 0x35, 0x06


class Sockets(NamedTuple):
    udp: socket.socket
    tcp: socket.socket


def open_sockets(address: Address, division: Division) -> list[Sockets]:
    """The kernel gives each datagram to its link's worker, and each connection to any worker."""
    socket_at(address, socket.SOCK_DGRAM).close()  # Shared ones would join another hub's silently.
    kinds = socket.SOCK_DGRAM, socket.SOCK_STREAM
    sockets = [
        Sockets(*(socket_at(address, kind, is_shared=True) for kind in kinds))
        for _ in division.workers
    ]
    _steer(sockets[0].udp, division)
    for each in sockets:  # Clients can then return while the workers start, and to all alike.
        start_listening(each.tcp)
    return sockets


@cache
def can_steer() -> bool:
    """Try it on loopback. The kernels of some sandboxes lack the filter, or ignore it."""
    with suppress(OSError, NetworkError), ExitStack() as stack:
        with socket_at((LOOPBACK, 0), socket.SOCK_DGRAM) as spare:
            address = spare.getsockname()
        first, second = (
            stack.enter_context(socket_at(address, socket.SOCK_DGRAM, is_shared=True))
            for _ in range(2)
        )
        _steer(first, Division((0, 1)))
        for member, fill in (first, b"\x00"), (second, b"\xff"):
            first.sendto(fill * CHANNEL_ID.stop, address)
            member.settimeout(_ARRIVES_WITHIN_S)
            member.recv(CHANNEL_ID.stop)
        return True
    logging.getLogger(__name__).warning("stays one process, as workers cannot share a port here")
    return False


def _steer(member: socket.socket, division: Division) -> None:
    """The filter reads a datagram's tag, and names a socket by the order of their binding."""
    program = [(_LOAD_WORD, 0, 0, CHANNEL_ID.start)]
    for worker, end in enumerate(division.starts[1:]):
        program += [(_SKIP_IF_AT_LEAST, 1, 0, end), (_RETURN, 0, 0, worker)]
    program.append((_RETURN, 0, 0, division.workers[-1]))
    code = ctypes.create_string_buffer(b"".join(_INSTRUCTION.pack(*each) for each in program))
    pointer = struct.pack("HP", len(program), ctypes.addressof(code))
    try:
        member.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_REUSEPORT_CBPF, pointer)
    except OSError as error:
        raise NetworkError(
            f"this kernel cannot share a port among workers ({error.strerror}): "
            "give the node one with `entlink workers`"
        ) from error
