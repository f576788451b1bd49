"""One session of a channel: sealing datagrams, and deciding when to send them.

Waking a process costs far more than any datagram's bytes. So whatever can wait, and most
acknowledgements, ride on the next datagram, which at the latest is a keep-alive or its answer.
"""

import struct
from bisect import bisect_right
from collections import deque
from collections.abc import Callable
from enum import IntEnum
from typing import Any

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from entlink.model.time import MS, NEVER, SECOND
from entlink.wire.clock import RemoteClock
from entlink.wire.handshake import MAX_RETRY_NS, Agreement
from entlink.wire.header import HEADER, MAX_DATAGRAM_BYTES, Rejected
from entlink.wire.stream import REPEAT_BYTES, Inbound, Outbound

MIN_RETRY_NS = 2 * MS
KEEPALIVE_NS = 10 * SECOND
KEEPALIVE_GRACE_NS = SECOND

_MAX_DOUBLED_DATAGRAMS = 4
"""A longer burst is bulk, and sending it twice would only crowd the socket."""
_MAX_SAMPLE_HOLD_NS = 100 * MS
"""Drift spoils a round-trip sample that the peer held for longer."""
_ROUND_TRIPS = 7
_MAX_JITTER_NS = 3 * MS
_SEEN_BITS = 64
_SEEN_MASK = (1 << _SEEN_BITS) - 1
_TAG_BYTES = 16
_HEADER_BYTES = HEADER.size
_CLEAR, _SEALED = slice(_HEADER_BYTES), slice(_HEADER_BYTES, None)
_NONCE = slice(_HEADER_BYTES - 12, _HEADER_BYTES)

_FRAME = struct.Struct("!qqqQQQQ?")
"""Stamp, echoed stamp and its receipt time; newest number, seen bits and offset acknowledged;
the segment's offset; whether to answer promptly. The segment follows."""

_FRAME_BYTES = _FRAME.size
_SEGMENT_BYTES = MAX_DATAGRAM_BYTES - _HEADER_BYTES - _FRAME_BYTES - _TAG_BYTES


class Pace(IntEnum):
    """How much a message's latency is worth."""

    LATER = 0
    """Rides on the next datagram."""
    TWICE = 1
    """Sent now, twice, and again in later datagrams until one going back acknowledges it."""
    URGENT = 2
    """Sent now, twice. Acknowledged promptly, and retransmitted within milliseconds."""


_URGENT = Pace.URGENT  # Looking up an enum's member costs as much as a call.


class Session:
    """Nearly every datagram is small and in order, so that case takes few calls."""

    def __init__(
        self,
        prefix: bytes,
        agreement: Agreement,
        clock: RemoteClock | None,
        decode: Callable[[bytes], Any],
        now: int,
        *,
        dials: bool,
        keepalive_ns: int,
        tick_phase_ns: int,
    ) -> None:
        self._prefix = prefix
        self._seal = AESGCM(agreement.send_key).encrypt
        self._open = AESGCM(agreement.receive_key).decrypt
        self._clock = clock
        self._dials = dials
        self._keeps_alive = keepalive_ns != NEVER
        self._keepalive_ns = keepalive_ns if self._keeps_alive else KEEPALIVE_NS
        self._tick_phase_ns = tick_phase_ns
        self.outbound = Outbound(_SEGMENT_BYTES)
        self._inbound = Inbound(decode)

        # What has arrived. Bit i of `_seen` stands for datagram `_newest - i`.
        self._newest = 0
        self._seen = 1
        self._heard_stamp = agreement.greeting.stamp
        self.heard_at = now

        # What has been sent, and how much of it the peer has answered.
        self._number = 0
        self._sent_at = now
        self._answered_number = 0
        self._prompt_number = 0  # The last that asked for an answer, until that comes.
        self._prompt_since = NEVER
        self._last_unacknowledged_at = NEVER

        # What is due.
        self._hurried = self._urgent = False  # By the pace of what is unsent.
        self._must_ask = self.must_send = False
        self._retry_at = NEVER
        self._retry_ns = 0
        self._busy_since = 0  # With no keep-alives: since when there has been something to repeat.
        self.wake_at = NEVER
        self.silent_since = NEVER if dials else min(now + keepalive_ns + KEEPALIVE_GRACE_NS, NEVER)

        *_, stamp, echo_stamp, echo_receipt, clock_name = agreement.greeting
        self.rtt_ns = max(0, now - echo_stamp - (stamp - echo_receipt))
        """Near the quickest of the recent round trips."""
        self._round_trips = deque([self.rtt_ns], maxlen=_ROUND_TRIPS)
        self._usual_rtt_ns: int | None = None
        if clock is not None:
            clock.clear(clock_name)
            clock.sent_at(stamp, now)
            clock.received_at(echo_stamp, echo_receipt)

    @property
    def usual_rtt_ns(self) -> int:
        """The median of the last few, without those of a slow spell that has ended."""
        if self._usual_rtt_ns is None:
            times = sorted(self._round_trips)
            count = bisect_right(times, self.rtt_ns + _MAX_JITTER_NS)
            self._usual_rtt_ns = max(times[(count - 1) // 2] if count else 0, self.rtt_ns)
        return self._usual_rtt_ns

    def send(self, message: bytes, pace: Pace) -> None:
        self.outbound.add(message)
        if pace:
            self._hurried = True
            if pace is _URGENT:
                self._urgent = True

    def probe(self) -> None:
        self._must_ask = True

    def repeat(self, sent_before: int) -> bool:
        """Whether a datagram is now due."""
        self.must_send |= self._last_unacknowledged_at < sent_before
        return self.must_send

    def receive(self, number: int, datagram: bytes, now: int) -> list[Any] | None:
        """The messages that a datagram completes. None if it came before, or is too old to tell."""
        advance = number - self._newest
        if advance <= 0 and (-advance >= _SEEN_BITS or self._seen >> -advance & 1):
            return None
        try:
            frame = self._open(datagram[_NONCE], datagram[_SEALED], datagram[_CLEAR])
            stamp, echo_stamp, echo_receipt, newest, seen, acked, offset, prompt = (
                _FRAME.unpack_from(frame)
            )
        except (InvalidTag, struct.error):
            raise Rejected("it is not sealed with this session's key") from None

        if (clock := self._clock) is not None:
            clock.sent_at(stamp, now)
            clock.received_at(echo_stamp, echo_receipt)
        if advance > 0:
            self._seen = (self._seen << advance | 1) & _SEEN_MASK if advance < _SEEN_BITS else 1
            self._newest = number
            self._heard_stamp, self.heard_at = stamp, now
            outbound = self.outbound
            if outbound.buffer:
                outbound.acknowledge(acked, newest, seen)
                if not outbound.in_flight:
                    self._last_unacknowledged_at = NEVER
            if newest > self._answered_number:
                self._answered(newest, echo_stamp, stamp - echo_receipt, now)
            if self._dials or self._prompt_number or not self._keeps_alive:
                self.silent_since = self._prompt_since
            else:
                self.silent_since = now + self._keepalive_ns + KEEPALIVE_GRACE_NS
        else:
            self._seen |= 1 << -advance

        if prompt:
            self.must_send = True
        inbound, segment = self._inbound, frame[_FRAME_BYTES:]
        if not segment or offset + len(segment) <= inbound.offset:
            return []
        messages = inbound.add(offset, segment)
        if inbound.early:
            self.must_send = True  # Tell the peer of the hole.
        return messages

    def transmit(self, now: int) -> list[bytes]:
        outbound = self.outbound
        if not self._keeps_alive:
            self._busy_since = (self._busy_since or now) if outbound.buffer else 0
        if self._prompt_number:
            if now >= self._retry_at:
                outbound.presume_oldest_lost()
                self._must_ask = True
        elif self._dials and (self._keeps_alive or self._busy_since):
            # Half to one period after either end last heard the other, at a shared moment.
            alive_at = max(min(self.heard_at, self._sent_at), self._busy_since)
            latest = alive_at + self._keepalive_ns
            self.wake_at = latest - (latest - self._tick_phase_ns) % (self._keepalive_ns // 2)
            if now >= self.wake_at:
                self._must_ask = True
        else:
            self.wake_at = NEVER

        datagrams = []
        if self._hurried or self.must_send or self._must_ask or outbound.lost:
            small = len(outbound.buffer) <= REPEAT_BYTES
            datagrams = self._send_all(now) if small else self._burst(now)
        if self._prompt_number:
            self.wake_at = self._retry_at
        return datagrams

    def _send_all(self, now: int) -> list[bytes]:
        """One datagram, with all that is unacknowledged."""
        outbound, doubled = self.outbound, self._hurried
        prompt = self._urgent or self._must_ask or bool(outbound.lost)
        self._number += 1
        datagram = self._datagram(outbound.take_all(self._number), outbound.buffer, prompt, now)
        if prompt:
            self._await_answer(now)
        self._must_ask = self.must_send = self._hurried = self._urgent = False
        self._last_unacknowledged_at = now if outbound.buffer else NEVER
        return [datagram, datagram] if doubled else [datagram]

    def _burst(self, now: int) -> list[bytes]:
        """As many datagrams as the window allows, for data too large to repeat in each."""
        outbound = self.outbound
        doubled = self._hurried and outbound.can_advance
        prompt = self._must_ask
        if not (doubled or prompt or self.must_send or outbound.lost):
            return []

        datagrams: list[bytes] = []
        while not datagrams or outbound.lost or outbound.can_advance:
            self._number += 1
            offset, segment = outbound.take(self._number)
            prompt |= bool(segment)
            datagrams.append(self._datagram(offset, segment, prompt, now))

        if prompt:
            self._await_answer(now)
        self._must_ask = self.must_send = False
        self._hurried = outbound.has_unsent
        self._urgent &= self._hurried
        self._last_unacknowledged_at = now if outbound.in_flight else NEVER
        return datagrams * 2 if doubled and len(datagrams) <= _MAX_DOUBLED_DATAGRAMS else datagrams

    def _datagram(self, offset: int, segment: bytearray, prompt: bool, now: int) -> bytes:
        header, self._sent_at = HEADER.pack(self._prefix, self._number), now
        frame = _FRAME.pack(
            now,
            self._heard_stamp,
            self.heard_at,
            self._newest,
            self._seen,
            self._inbound.offset,
            offset,
            prompt,
        )
        return header + self._seal(header[_NONCE], frame + segment, header)

    def _await_answer(self, now: int) -> None:
        if not self._prompt_number:
            self._prompt_since = now
            if now < self.silent_since:
                self.silent_since = now
            self._restart_retries(now)
        elif now >= self._retry_at:
            self._retry_ns = min(2 * self._retry_ns, MAX_RETRY_NS)
            self._retry_at = now + self._retry_ns
        self._prompt_number = self._number

    def _restart_retries(self, now: int) -> None:
        self._retry_ns = min(max(MIN_RETRY_NS, 2 * self.rtt_ns), MAX_RETRY_NS)
        self._retry_at = now + self._retry_ns

    def _answered(self, number: int, sent_at: int, held_ns: int, now: int) -> None:
        """The peer has heard datagram `number`. Whatever it still lacks was sent after that one."""
        self._answered_number = number
        if held_ns < _MAX_SAMPLE_HOLD_NS:
            sample_ns = now - sent_at - held_ns
            if not 0 <= sample_ns <= SECOND:
                sample_ns = SECOND if sample_ns > 0 else 0
            self._round_trips.append(sample_ns)
            self._usual_rtt_ns = None
            # Slow to rise and quick to fall, so that a pause does not slow later retries.
            error_ns = sample_ns - self.rtt_ns
            self.rtt_ns += error_ns // 8 if error_ns > 0 else error_ns * 7 // 8

        if number < self._prompt_number:
            self._prompt_since = max(self._prompt_since, sent_at)
            self._restart_retries(now)
        else:
            self._prompt_number = 0
            self._prompt_since = self._retry_at = NEVER
