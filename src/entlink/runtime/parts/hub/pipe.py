"""Batches of messages between a hub's front and one worker.

The front waits for room, so a worker that is stuck holds up its node, as a stuck node would. A
worker never waits, so the two cannot deadlock. It has little to say while its front is silent.
"""

import socket
import struct
from collections.abc import Callable, Sequence
from select import EPOLLIN, EPOLLOUT
from typing import Generic, TypeVar

from msgspec import Struct, msgpack

from entlink.runtime.io.loop import Loop

READ_BYTES_PER_TURN = 32 * 1024

_LENGTH = struct.Struct("!I")
_encode = msgpack.Encoder().encode

T = TypeVar("T")


class Pipe(Generic[T]):
    def __init__(
        self,
        loop: Loop,
        stream: socket.socket,
        decode: Callable[[bytes], list[T]],
        receive: Callable[[T], None],
        *,
        waits: bool,
    ) -> None:
        self.ended = False
        self._loop = loop
        self._stream = stream
        self._decode = decode
        self._receive = receive
        self._unread = b""
        self._unsent = bytearray()
        self._send_flags = 0 if waits else socket.MSG_DONTWAIT
        self._wants_room = False
        loop.watch(stream.fileno(), self._serve)

    def send(self, messages: Sequence[Struct]) -> None:
        batch = _encode(messages)
        self._unsent += _LENGTH.pack(len(batch)) + batch
        self._flush()

    def finish(self) -> None:
        """The other side sees the end once it has read everything."""
        self._stream.shutdown(socket.SHUT_WR)

    def _serve(self, events: int) -> None:
        if events & EPOLLOUT:
            self._flush()
        if events != EPOLLOUT:
            self._read()

    def _read(self) -> None:
        try:
            data = self._stream.recv(READ_BYTES_PER_TURN)
        except ConnectionError:
            data = b""
        if not data:
            self.ended = True
            self._loop.forget(self._stream.fileno())
        data, start = self._unread + data, 0
        while (body := start + _LENGTH.size) <= len(data):
            end = body + _LENGTH.unpack_from(data, start)[0]
            if end > len(data):
                break
            for message in self._decode(data[body:end]):
                self._receive(message)
            start = end
        self._unread = data[start:]

    def _flush(self) -> None:
        try:
            while self._unsent:
                del self._unsent[: self._stream.send(self._unsent, self._send_flags)]
        except BlockingIOError:
            pass
        except ConnectionError:  # Reading finds that out.
            self._unsent.clear()
        if self._wants_room != bool(self._unsent) and not self.ended:
            self._wants_room = not self._wants_room
            self._loop.change(self._stream.fileno(), EPOLLIN | EPOLLOUT * self._wants_room)
