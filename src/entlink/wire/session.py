"""One session of a channel: sealing datagrams, and deciding when to send them.

Waking a process costs far more than any datagram's bytes. So whatever can wait, and most
acknowledgements, ride on the next datagram, which at the latest is a keep-alive or its answer.
"""

import struct
from enum import IntEnum

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from entlink.model.time import MS, NEVER, SECOND
from entlink.wire.clock import RemoteClock
from entlink.wire.handshake import MAX_RETRY_NS, Agreement
from entlink.wire.header import HEADER, MAX_DATAGRAM_BYTES, Rejected
from entlink.wire.stream import REPEAT_BYTES, Inbound, Outbound

MIN_RETRY_NS = 4 * MS
KEEPALIVE_NS = 10 * SECOND
KEEPALIVE_GRACE_NS = SECOND

_MAX_DOUBLED_DATAGRAMS = 4
"""A longer burst is bulk, and sending it twice would only crowd the socket."""
_MAX_SAMPLE_HOLD_NS = 100 * MS
"""Drift spoils a round-trip sample that the peer held for longer."""
_SEEN_BITS = 64
_SEEN_MASK = (1 << _SEEN_BITS) - 1
_TAG_BYTES = 16
_NONCE_BYTES = 12

_FRAME = struct.Struct("!qqqQQQQ?")
"""Stamp, echoed stamp and its receipt time; newest number, seen bits and offset acknowledged;
the segment's offset; whether to answer promptly. The segment follows."""

_SEGMENT_BYTES = MAX_DATAGRAM_BYTES - HEADER.size - _FRAME.size - _TAG_BYTES


class Pace(IntEnum):
    """How much a message's latency is worth."""

    LATER = 0
    """Rides on the next datagram."""
    TWICE = 1
    """Sent now, twice, and again in later datagrams until one going back acknowledges it."""
    URGENT = 2
    """Sent now, twice. Acknowledged promptly, and retransmitted within milliseconds."""


class Session:
    def __init__(
        self,
        prefix: bytes,
        agreement: Agreement,
        clock: RemoteClock,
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
        self._keepalive_ns = keepalive_ns
        self._tick_phase_ns = tick_phase_ns
        self.outbound = Outbound(_SEGMENT_BYTES)
        self._inbound = Inbound()

        # What has arrived. Bit i of `_seen` stands for datagram `_newest - i`.
        self._newest = 0
        self._seen = 1
        self._heard_stamp = agreement.greeting.stamp
        self.heard_at = now

        # What has been sent, and how much of it the peer has answered.
        self._number = 0
        self._answered_number = 0
        self._prompt_number = 0
        self._prompt_since = NEVER
        self._last_unacknowledged_at = NEVER

        # What is due.
        self._pace = Pace.LATER
        self._must_ask = self._must_send = False
        self._retry_at = NEVER
        self._retry_ns = 0
        self._busy_since = 0  # With no keep-alives: since when there has been something to repeat.
        self.wake_at = NEVER

        *_, stamp, echo_stamp, echo_receipt = agreement.greeting
        self.rtt_ns = max(0, now - echo_stamp - (stamp - echo_receipt))
        clock.clear()
        clock.sent_at(stamp, now)
        clock.received_at(echo_stamp, echo_receipt)

    def send(self, message: bytes, pace: Pace) -> None:
        self.outbound.add(message)
        if pace > self._pace:
            self._pace = pace

    def probe(self) -> None:
        self._must_ask = True

    def repeat(self, sent_before: int) -> None:
        self._must_send |= self._last_unacknowledged_at < sent_before

    @property
    def silent_since(self) -> int:
        if self._dials:
            return self._prompt_since
        return min(self._prompt_since, self.heard_at + self._keepalive_ns + KEEPALIVE_GRACE_NS)

    def is_repeat(self, number: int) -> bool:
        """Whether a datagram has arrived before, or is too old to tell."""
        age = self._newest - number
        return age >= 0 and (age >= _SEEN_BITS or self._seen >> age & 1 == 1)

    def receive(self, number: int, datagram: bytes, now: int) -> list[bytearray]:
        """The messages that a datagram completes. It must not be a repeat."""
        header = datagram[: HEADER.size]
        try:
            frame = self._open(header[-_NONCE_BYTES:], datagram[HEADER.size :], header)
            stamp, echo_stamp, echo_receipt, newest, seen, acked, offset, prompt = (
                _FRAME.unpack_from(frame)
            )
        except (InvalidTag, struct.error):
            raise Rejected("it is not sealed with this session's key") from None

        self._clock.sent_at(stamp, now)
        self._clock.received_at(echo_stamp, echo_receipt)
        advance = number - self._newest
        if advance > 0:
            self._seen = (self._seen << advance | 1) & _SEEN_MASK if advance < _SEEN_BITS else 1
            self._newest = number
            self._heard_stamp, self.heard_at = stamp, now
            if self.outbound.buffer:
                self.outbound.acknowledge(acked, newest, seen)
                if not self.outbound.in_flight:
                    self._last_unacknowledged_at = NEVER
            if newest > self._answered_number:
                self._answered(newest, echo_stamp, stamp - echo_receipt, now)
        else:
            self._seen |= 1 << -advance

        inbound = self._inbound
        messages = []
        if offset + len(frame) - _FRAME.size > inbound.offset and len(frame) > _FRAME.size:
            messages = inbound.add(offset, frame[_FRAME.size :])
            prompt |= bool(inbound.early)  # Tell the peer of the hole.
        self._must_send |= prompt
        return messages

    def transmit(self, now: int) -> list[bytes]:
        outbound = self.outbound
        if self._keepalive_ns == NEVER:
            self._busy_since = (self._busy_since or now) if outbound.buffer else 0
        if now >= self._retry_at:
            outbound.presume_oldest_lost()
            self._must_ask = True
        elif self._dials and self._retry_at == NEVER and now >= self._keepalive_at():
            self._must_ask = True

        datagrams = []
        if (
            self._must_ask
            or self._must_send
            or outbound.has_lost
            or (self._pace and outbound.can_advance)
        ):
            datagrams = self._burst(now)

        self.wake_at = self._retry_at
        if self._dials and self._retry_at == NEVER:
            self.wake_at = self._keepalive_at()
        return datagrams

    def _burst(self, now: int) -> list[bytes]:
        """At least one datagram, and as many as the window allows."""
        outbound = self.outbound
        doubled = self._pace and outbound.can_advance
        prompt = (doubled and self._pace is Pace.URGENT) or self._must_ask or outbound.has_lost

        datagrams = []
        while True:
            self._number += 1
            offset, segment = outbound.take(self._number)
            more = outbound.has_lost or outbound.can_advance
            if segment and len(outbound.buffer) > REPEAT_BYTES:
                prompt = True  # Too much to repeat in every datagram.
            datagrams.append(self._datagram(offset, segment, prompt, now))
            if not more:
                break

        if prompt:
            self._await_answer(now)
        self._must_ask = self._must_send = False
        self._last_unacknowledged_at = now if outbound.in_flight else NEVER
        if outbound.has_unsent:
            self._pace = max(self._pace, Pace.TWICE)
        else:
            self._pace = Pace.LATER
        if doubled and len(datagrams) <= _MAX_DOUBLED_DATAGRAMS:
            datagrams *= 2
        return datagrams

    def _datagram(self, offset: int, segment: bytearray, prompt: bool, now: int) -> bytes:
        header = HEADER.pack(self._prefix, self._number)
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
        return header + self._seal(header[-_NONCE_BYTES:], frame + segment, header)

    def _await_answer(self, now: int) -> None:
        self._prompt_number = self._number
        if self._prompt_since == NEVER:
            self._prompt_since = now
            self._restart_retries(now)
        elif now >= self._retry_at:
            self._retry_ns = min(2 * self._retry_ns, MAX_RETRY_NS)
            self._retry_at = now + self._retry_ns

    def _restart_retries(self, now: int) -> None:
        self._retry_ns = min(max(MIN_RETRY_NS, 2 * self.rtt_ns), MAX_RETRY_NS)
        self._retry_at = now + self._retry_ns

    def _answered(self, number: int, sent_at: int, held_ns: int, now: int) -> None:
        """The peer has heard datagram `number`. Whatever it still lacks was sent after that one."""
        self._answered_number = number
        if held_ns < _MAX_SAMPLE_HOLD_NS:
            # Slow to rise and quick to fall, so that a pause does not slow later retries.
            error_ns = min(max(0, now - sent_at - held_ns), SECOND) - self.rtt_ns
            self.rtt_ns += error_ns // 8 if error_ns > 0 else error_ns * 7 // 8

        if number < self._prompt_number:
            self._prompt_since = max(self._prompt_since, sent_at)
            self._restart_retries(now)
            return
        self._prompt_since = self._retry_at = NEVER

    def _keepalive_at(self) -> int:
        """Between a half and a whole period after the last sign of life, at a shared moment."""
        period_ns = self._keepalive_ns
        if period_ns == NEVER:
            if not self.outbound.buffer:
                return NEVER
            period_ns = KEEPALIVE_NS
        latest = max(self.heard_at, self._busy_since) + period_ns
        return latest - (latest - self._tick_phase_ns) % (period_ns // 2)
