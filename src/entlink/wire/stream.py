"""The two halves of a reliable stream of messages, carried in numbered datagrams."""

import struct
from collections import deque

WINDOW_DATAGRAMS = 32
"""Unacknowledged datagrams with data: a third of what Linux's default socket buffer holds."""

MAX_SPAN_BYTES = 1 << 20
"""How far the sender may run ahead of a hole, and so the most that the receiver holds back."""

REPEAT_BYTES = 512
"""Unacknowledged data up to this size rides in every datagram, which repairs a loss for free."""

_LENGTH = struct.Struct("!I")


class Outbound:
    """Keeps bytes until they are acknowledged, and chooses which go in each datagram."""

    __slots__ = ("_acked", "_lost", "_segment_bytes", "_sent", "buffer", "in_flight")

    def __init__(self, segment_bytes: int) -> None:
        self._segment_bytes = segment_bytes
        self._acked = 0
        self._sent = 0
        self._lost: deque[tuple[int, int]] = deque()
        self.buffer = bytearray()
        """Everything from the first unacknowledged byte on."""
        self.in_flight: dict[int, tuple[int, int]] = {}
        """The (start, end) offsets that each unanswered datagram carried, by its number."""

    def add(self, message: bytes) -> None:
        self.buffer += _LENGTH.pack(len(message))
        self.buffer += message

    @property
    def has_unsent(self) -> bool:
        return self._sent - self._acked < len(self.buffer)

    @property
    def has_lost(self) -> bool:
        return bool(self._lost)

    @property
    def can_advance(self) -> bool:
        """Whether there are unsent bytes, and room for them."""
        ahead = self._sent - self._acked
        return (
            ahead < len(self.buffer)
            and ahead < MAX_SPAN_BYTES
            and len(self.in_flight) < WINDOW_DATAGRAMS
        )

    def take(self, number: int) -> tuple[int, bytearray]:
        """The offset and the bytes, perhaps none, for datagram `number`."""
        acked = self._acked
        if self._lost:
            start, end = self._lost.popleft()
        else:
            start = end = self._sent
            if self.can_advance:
                end = self._sent = min(start + self._segment_bytes, acked + len(self.buffer))
        if start - acked <= REPEAT_BYTES and self._sent - acked <= self._segment_bytes:
            start, end = acked, self._sent
            self.in_flight.clear()
            self._lost.clear()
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
            self._lost.clear()
            return
        self._lost = deque((max(start, offset), end) for start, end in self._lost if end > offset)
        for number, (start, end) in list(self.in_flight.items()):
            if end <= offset or (number <= newest and seen >> (newest - number) & 1):
                del self.in_flight[number]
            elif number <= newest:
                del self.in_flight[number]
                self._lost.append((max(start, offset), end))
            elif start < offset:
                self.in_flight[number] = offset, end

    def presume_oldest_lost(self) -> None:
        """Resend one segment. The answer to it will show what became of the others."""
        if self.in_flight:
            self._lost.append(self.in_flight.pop(next(iter(self.in_flight))))


class Inbound:
    """Puts segments back in order, and cuts the result into messages."""

    __slots__ = ("_buffer", "early", "offset")

    def __init__(self) -> None:
        self._buffer = bytearray()
        self.offset = 0
        """Every byte below this has arrived."""
        self.early: dict[int, bytes] = {}
        """Segments beyond a hole, by offset."""

    def add(self, offset: int, segment: bytes) -> list[bytearray]:
        """The messages that this segment completes."""
        if offset > self.offset:
            if len(segment) > len(self.early.get(offset, b"")):
                self.early[offset] = segment
            return []
        self._extend(offset, segment)
        if self.early:
            for start in sorted(self.early):
                if start > self.offset:
                    break
                self._extend(start, self.early.pop(start))

        buffer = self._buffer
        messages = []
        while len(buffer) >= _LENGTH.size:
            end = _LENGTH.size + _LENGTH.unpack_from(buffer)[0]
            if end > len(buffer):
                break
            messages.append(buffer[_LENGTH.size : end])
            del buffer[:end]
        return messages

    def _extend(self, offset: int, segment: bytes) -> None:
        fresh = segment[self.offset - offset :]
        self._buffer += fresh
        self.offset += len(fresh)
