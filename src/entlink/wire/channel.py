"""A reliable, ordered, encrypted stream of messages over datagrams. It does no I/O."""

import logging
import struct
from collections.abc import Callable
from typing import Any
from zlib import crc32

import msgspec

from entlink.model.time import MS, NEVER
from entlink.wire.clock import RemoteClock
from entlink.wire.datagram import Datagram, Route
from entlink.wire.handshake import Dialer, Listener
from entlink.wire.header import (
    CHANNEL_ID,
    GREETING_NUMBER,
    HEADER,
    Mismatch,
    Rejected,
    channel_id,
    channel_prefix,
)
from entlink.wire.session import KEEPALIVE_NS, MIN_RETRY_NS, Pace, Session

__all__ = [
    "CHANNEL_ID",
    "KEEPALIVE_NS",
    "MAX_BACKLOG_BYTES",
    "Channel",
    "Pace",
    "channel_id",
    "device_channel_name",
    "peer_channel_name",
    "station_channel_name",
]

MAX_BACKLOG_BYTES = 32 << 20
SILENCE_NS = 100 * MS

_encode = msgspec.msgpack.Encoder().encode
_log = logging.getLogger("entlink.wire")


def peer_channel_name(link: str) -> str:
    return f"peer/{link}"


def station_channel_name(link: str, node: str) -> str:
    return f"station/{link}/{node}"


def device_channel_name(link: str, node: str) -> str:
    return f"device/{link}/{node}"


class Channel:
    """One end of a channel. Exactly one of the two ends `dials`.

    Within a session, messages arrive in order and exactly once. A session ends only when an end
    restarts or resets, never through silence; what was then undelivered is dropped.

    `now` must be read after the input was received, and before the output is sent.
    """

    def __init__(
        self,
        name: str,
        route: Route,
        secrets: tuple[bytes, ...],
        *,
        dials: bool,
        decoder: msgspec.msgpack.Decoder[Any],
        random_bytes: Callable[[int], bytes],
        clock: RemoteClock | None = None,
        keepalive_ns: int = KEEPALIVE_NS,
    ) -> None:
        self.name = name
        self.route = route
        self.clock = clock
        """Bounds on the other end's clock, for a caller that wants them kept."""
        self._prefix = channel_prefix(name)
        self.id = channel_id(self._prefix)
        self._dials = dials
        self._decode = decoder.decode
        self._keepalive_ns = keepalive_ns
        self._handshake = (Dialer if dials else Listener)(name, secrets, random_bytes)
        self._current: Session | None = None
        self._sessions_begun = 0
        self._has_complained = False
        self._greeting = True  # The handshake may have something to send.

        self.session = 0
        """0 while there is none; otherwise a number that grows with each new session."""
        self.clock_name = 0
        """What the other end called its clock when the session began."""
        self.wake_at = 0
        """When to call `transmit` again, or 0 if something may have changed since the last call."""
        self.silent_since = NEVER
        """Since when an answer has been owed, or when one will be."""
        self.heard_at = 0
        """When the other end's newest datagram arrived."""
        self.rtt_ns = 0
        self.rejected = 0
        """Datagrams that were garbled, forged or from another session."""

    @property
    def secrets(self) -> tuple[bytes, ...]:
        """The first is used and all are accepted. A change takes effect at the next session."""
        return self._handshake.secrets

    @secrets.setter
    def secrets(self, secrets: tuple[bytes, ...]) -> None:
        self._handshake.secrets = secrets

    @property
    def backlog(self) -> int:
        """Bytes not yet acknowledged."""
        return len(self._current.outbound.buffer) if self._current else 0

    @property
    def usual_rtt_ns(self) -> int:
        """What to plan with, where `rtt_ns` is nearer the quickest."""
        return self._current.usual_rtt_ns if self._current else 0

    def name_own_clock(self, name: int) -> None:
        """For a listener whose readings others keep, to tell them when those no longer compare."""
        self._handshake.clock_name = name

    @property
    def patience_ns(self) -> int:
        """After this, an answer that should have come at once is taken for lost."""
        return max(MIN_RETRY_NS, 2 * self.rtt_ns)

    def waiting_ns(self, now: int) -> int:
        """How long an urgent message, a probe or a keep-alive has gone unanswered; 0 if none."""
        return now - self.silent_since if now > self.silent_since else 0

    def is_silent(self, now: int) -> bool:
        """Whether it has no session, or has owed an answer for too long."""
        waited_ns = now - self.silent_since
        return not self.session or (waited_ns > SILENCE_NS and waited_ns > 4 * self.rtt_ns)

    def receive(self, datagram: bytes, now: int) -> list[Any]:
        """The messages that a datagram completes. It may instead begin a new `session`."""
        try:
            prefix, number = HEADER.unpack_from(datagram)
            if prefix != self._prefix:
                raise Mismatch(f"a datagram is for another channel, or wire version {prefix[0]}")
            if number == GREETING_NUMBER:
                self._greeted(datagram, now)
                return []
            if (session := self._current) is None:
                raise Rejected("there is no session")
            if (messages := session.receive(number, datagram, now)) is None:
                return []
            if self.wake_at != NEVER or session.must_send or session.outbound.lost:
                self.wake_at = 0
            self.silent_since = session.silent_since
            self.heard_at = session.heard_at
            self.rtt_ns = session.rtt_ns
            return messages
        except (Rejected, struct.error) as cause:
            self.rejected += 1
            if isinstance(cause, Mismatch) and not (self._current or self._has_complained):
                self._has_complained = True
                _log.info("%s: cannot begin a session, as %s", self.name, cause)
        except msgspec.DecodeError as cause:
            _log.error("%s: ending the session over an unreadable message: %s", self.name, cause)
            self.reset()
        return []

    def send(self, message: msgspec.Struct, pace: Pace = Pace.URGENT) -> None:
        """Queue a message of any size for `transmit`. Without a session it is dropped."""
        if (session := self._current) is None:
            return
        if len(session.outbound.buffer) > MAX_BACKLOG_BYTES:
            _log.warning("%s: ending the session, as the other end is too far behind", self.name)
            self.reset()
            return
        session.send(_encode(message), pace)
        self.wake_at = 0

    def probe(self) -> None:
        """Ask for a prompt answer, which refreshes the clock bounds and `waiting_ns`."""
        if self._current:
            self._current.probe()
            self.wake_at = 0

    def repeat(self, sent_before: int) -> None:
        """Send unacknowledged messages once more, unless they last went at or after this time."""
        if self._current and self._current.repeat(sent_before):
            self.wake_at = 0

    def reset(self) -> None:
        """End the session. A new one follows."""
        self._enter(None)
        self._handshake.reset()
        self._greeting, self.wake_at = True, 0

    def transmit(self, now: int, out: list[Datagram]) -> None:
        """Append the datagrams that are due, and update `wake_at`."""
        if now < self.wake_at:
            return
        if self._greeting:
            out += [(self.route, greeting) for greeting in self._handshake.transmit(now)]
            self.wake_at = self._handshake.wake_at
            self._greeting = self.wake_at != NEVER
        if (session := self._current) is not None:
            for datagram in session.transmit(now):
                out.append((self.route, datagram))
            if not self._greeting or session.wake_at < self.wake_at:
                self.wake_at = session.wake_at
            self.silent_since = session.silent_since

    def _greeted(self, datagram: bytes, now: int) -> None:
        was_greeting = self._handshake.wake_at != NEVER
        agreement = self._handshake.receive(datagram, now)
        self._greeting, self.wake_at = True, 0
        if agreement:
            self._sessions_begun += 1
            self.clock_name = agreement.greeting.clock_name
            self._enter(
                Session(
                    self._prefix,
                    agreement,
                    self.clock,
                    self._decode,
                    now,
                    dials=self._dials,
                    keepalive_ns=self._keepalive_ns,
                    tick_phase_ns=self._tick_phase_ns(),
                )
            )
        elif was_greeting and self._handshake.wake_at == NEVER and self.backlog:
            self.probe()  # What was sent before the listener had the keys is lost.

    def _enter(self, session: Session | None) -> None:
        self._current, self._has_complained = session, False
        self.session = self._sessions_begun if session else 0
        self.silent_since = session.silent_since if session else NEVER
        self.heard_at = session.heard_at if session else 0
        self.rtt_ns = session.rtt_ns if session else 0

    def _tick_phase_ns(self) -> int:
        """The same for all of a node's channels, but not for all the nodes on a machine."""
        node = min(self.route.nodes) if self._dials else max(self.route.nodes)
        return crc32(node.encode()) * MS
