"""The two halves of a reliable stream of messages, carried in numbered datagrams."""

import struct
from collections.abc import Callable
from typing import Any

WINDOW_DATAGRAMS = 32
"""Unacknowledged datagrams with data: a third of what Linux's default socket buffer holds."""

MAX_SPAN_BYTES = 1 << 20
"""How far the sender may run ahead of a hole, and so the most that the receiver holds back."""

REPEAT_BYTES = 512
"""Unacknowledged data up to this size rides in every datagram, which repairs a loss for free."""

_LENGTH = struct.Struct("!I")
_LENGTH_BYTES = _LENGTH.size


class Outbound:
    """Keeps bytes until they are acknowledged, and chooses which go in each datagram."""

    __slots__ = ("_acked", "_segment_bytes", "_sent", "buffer", "in_flight", "lost")

    def __init__(self, segment_bytes: int) -> None:
        self._segment_bytes = segment_bytes
        self._acked = 0
        self._sent = 0
        self.buffer = bytearray()
        """Everything from the first unacknowledged byte on."""
        self.in_flight: dict[int, tuple[int, int]] = {}
        """The (start, end) offsets that each unanswered datagram carried, by its number."""
        self.lost: list[tuple[int, int]] = []
        """What must be sent again: at most a window's worth."""

    def add(self, message: bytes) -> None:
        self.buffer += _LENGTH.pack(len(message)) + message

    @property
    def has_unsent(self) -> bool:
        return self._sent - self._acked < len(self.buffer)

    @property
    def can_advance(self) -> bool:
        """Whether there are unsent bytes, and room for them."""
        ahead = self._sent - self._acked
        return (
            ahead < len(self.buffer)
            and ahead < MAX_SPAN_BYTES
            and len(self.in_flight) < WINDOW_DATAGRAMS
        )

    def take_all(self, number: int) -> int:
        """Datagram `number` carries the whole buffer, and so replaces all others: its offset."""
        start = self._acked
        if self.buffer:
            end = self._sent = start + len(self.buffer)
            self.in_flight = {number: (start, end)}
            if self.lost:
                self.lost = []
        return start

    def take(self, number: int) -> tuple[int, bytearray]:
        """The offset and the bytes, perhaps none, for datagram `number`."""
        acked = self._acked
        if self.lost:
            start, end = self.lost.pop(0)
        else:
            start = end = self._sent
            if self.can_advance:
                end = self._sent = min(start + self._segment_bytes, acked + len(self.buffer))
        if start - acked <= REPEAT_BYTES and self._sent - acked <= self._segment_bytes:
            start, end = acked, self._sent
            self.in_flight.clear()
            self.lost.clear()
        if start < end:
            self.in_flight[number] = start, end
        return start, self.buffer[start - acked : end - acked]

    def acknowledge(self, offset: int, newest: int, seen: int) -> None:
        """The peer has all bytes below `offset`, and datagram `newest - i` if `seen` has bit i.

        A datagram that a later one has overtaken counts as lost: at worst it is sent twice.
        """
        if offset > self._acked:
            del self.buffer[: offset - self._acked]
            self._acked = offset
        if offset == self._sent:
            self.in_flight.clear()
            self.lost.clear()
        else:
            self._sort_out(offset, newest, seen)

    def presume_oldest_lost(self) -> None:
        """Resend one segment. The answer to it will show what became of the others."""
        if self.in_flight:
            self.lost.append(self.in_flight.pop(next(iter(self.in_flight))))

    def _sort_out(self, offset: int, newest: int, seen: int) -> None:
        if self.lost:
            self.lost = [(max(start, offset), end) for start, end in self.lost if end > offset]
        for number, (start, end) in list(self.in_flight.items()):
            if end <= offset or (number <= newest and seen >> (newest - number) & 1):
                del self.in_flight[number]
            elif number <= newest:
                del self.in_flight[number]
                self.lost.append((max(start, offset), end))
            elif start < offset:
                self.in_flight[number] = offset, end


class Inbound:
    """Puts segments back in order, and cuts the result into messages."""

    __slots__ = ("_decode", "_partial", "early", "offset")

    def __init__(self, decode: Callable[[bytes], Any]) -> None:
        self._decode = decode
        self._partial = bytearray()  # the start of a message
        self.offset = 0
        """Every byte below this has arrived."""
        self.early: dict[int, bytes] = {}
        """Segments beyond a hole, by offset."""

    def add(self, offset: int, segment: bytes) -> list[Any]:
        """The messages that this segment completes."""
        if offset > self.offset:
            if len(segment) > len(self.early.get(offset, b"")):
                self.early[offset] = segment
            return []
        data = segment[self.offset - offset :]
        self.offset += len(data)
        if self._partial or self.early:
            data = self._joined(data)

        messages = []
        start, size = 0, len(data)
        while (body := start + _LENGTH_BYTES) <= size:
            end = body + _LENGTH.unpack_from(data, start)[0]
            if end > size:
                break
            messages.append(self._decode(data[body:end]))
            start = end
        if start < size:
            self._partial += data[start:]
        return messages

    def _joined(self, fresh: bytes) -> bytes:
        """Add what was held back on either side. Returns nothing until a message is complete."""
        partial = self._partial
        partial += fresh
        for start in sorted(self.early):
            if start > self.offset:
                break
            fresh = self.early.pop(start)[self.offset - start :]
            partial += fresh
            self.offset += len(fresh)
        body_bytes = len(partial) - _LENGTH_BYTES
        if body_bytes < 0 or body_bytes < _LENGTH.unpack_from(partial)[0]:
            return b""
        self._partial = bytearray()
        return bytes(partial)
