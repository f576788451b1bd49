"""A reliable, ordered, encrypted stream of messages over datagrams. It does no I/O."""

import logging
from collections.abc import Callable
from enum import IntEnum
from typing import Any
from zlib import crc32

import msgspec

from entlink._native import KEEPALIVE_NS, MAX_BACKLOG_BYTES, RepeatBudget, SealedStream
from entlink.model.config import Address
from entlink.model.incarnations import UNMOVED, Parties
from entlink.model.slotted import Slotted
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire.clock import RemoteClock
from entlink.wire.datagram import Datagram, Route
from entlink.wire.handshake import Agreement, Dialer, Listener
from entlink.wire.header import (
    CHANNEL_ID,
    FromReplaced,
    Mismatch,
    OtherVersion,
    OwnFilesOld,
    channel_id,
    channel_prefix,
)
from entlink.wire.keys import DATAGRAMS_A_KEY, Openers, Sealers

__all__ = [
    "CHANNEL_ID",
    "KEEPALIVE_NS",
    "MAX_BACKLOG_BYTES",
    "Channel",
    "Pace",
    "channel_id",
    "device_channel_name",
    "peer_channel_name",
    "processor_channel_name",
    "station_channel_name",
]

_LONG_SILENCE_NS = 2 * SECOND
_MISSED_KEEPALIVES = 3
_MISMATCH_LASTS_NS = 2 * KEEPALIVE_NS + _LONG_SILENCE_NS
"""An end that is truly at odds with this one is heard again by then, even in an idle session."""
_UNLIMITED = RepeatBudget()

_encode = msgspec.msgpack.Encoder().encode
_log = logging.getLogger("entlink.wire")


class Pace(IntEnum):
    """How much a message's latency is worth. native/session.h has the same numbers."""

    LATER = 0
    """Rides on the next datagram."""
    ONCE = 1
    """As `TWICE`, but with no second copy."""
    TWICE = 2
    """Sent now, twice, and again in later datagrams until one going back acknowledges it."""
    URGENT = 3
    """Sent now, twice. Acknowledged promptly, and retransmitted within milliseconds."""


def peer_channel_name(link: str) -> str:
    return f"peer/{link}"


def station_channel_name(link: str, node: str) -> str:
    return f"station/{link}/{node}"


def device_channel_name(link: str, node: str) -> str:
    return f"device/{link}/{node}"


def processor_channel_name(node: str) -> str:
    return f"processor/{node}"


class Channel(SealedStream, metaclass=Slotted):
    """One end of a channel. Exactly one of the two ends `dials`.

    Within a session, messages arrive in order and exactly once. A session ends only when an end
    restarts or resets, never through silence; what was then undelivered is dropped.

    `now` must be read after the input was received, and before the output is sent. `receive` raises
    `Replaced` if the other end knows of this one's successor.
    """

    clock: RemoteClock | None
    """Bounds on the other end's clock, for a caller that wants them kept."""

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
        parties: Parties = UNMOVED,
    ) -> None:
        self._prefix = channel_prefix(name)
        super().__init__(self._prefix, _encode, decoder.decode, clock)
        self.name = name
        self.route = route
        self.budget = _UNLIMITED
        """The channel's owner gives it the one budget of its process."""
        self.id = channel_id(self._prefix)
        self._dials = dials
        self._keepalive_ns = keepalive_ns
        self._handshake = (Dialer if dials else Listener)(name, secrets, random_bytes)
        self._handshake.parties = parties
        self._announce_to: dict[Route, None] = {}
        self._sealers: Sealers | None = None
        self._openers: Openers | None = None
        self._sessions_begun = 0
        self._complaints: set[type] = set()
        self.session = 0
        """0 while there is none; otherwise a number that grows with each new session."""
        self.agreed = 0
        """The same, but 0 until the other end is known to be in that session too."""
        self.clock_name = 0
        """What the other end called its clock when the session began."""
        self.calibration_name = 0
        """And its calibration, if it is hardware."""
        self.run_name = 0
        """What the other end calls this life of its process, if it is a station."""
        self._mismatch: tuple[type[Mismatch], int, int] | None = None
        """It has the kind, and the times of the last two greetings that showed it."""
        self.on_upset: Callable[[], object] = tuple
        """This is called when the session may have changed, or the other end is silent."""
        self.tells_replaced = False
        """Whether `receive` raises `FromReplaced`, for an owner that can answer a sender."""

    @property
    def secrets(self) -> tuple[bytes, ...]:
        """The first is used and all are accepted. With none, the channel is closed.

        A session moves to the dialer's first. It ends if the one that it uses is withdrawn.
        """
        return self._handshake.secrets

    @secrets.setter
    def secrets(self, secrets: tuple[bytes, ...]) -> None:
        if secrets == self.secrets:
            return
        is_only_added_to = bool(self.secrets) and set(self.secrets) <= set(secrets)
        self._handshake.use(secrets)
        self._greet_at = self.wake_at = 0
        if not (is_only_added_to if self._openers is None else self._openers.accept(secrets)):
            self.reset()

    def readdress(
        self, address: Address, secrets: tuple[bytes, ...], parties: Parties = UNMOVED
    ) -> None:
        """A session ends with either incarnation. The one that is replaced gets a last greeting."""
        former, self._handshake.parties = self._handshake.parties, parties
        if [each.number for each in former] != [each.number for each in parties]:
            if self.secrets:
                self._announce_to[self.route] = None
            self._mismatch = None
            self.reset()
        self.route, self.secrets = self.route._replace(address=address), secrets

    def greet_if_unheard(self, now: int) -> bool:
        """Ask an end that has long been silent whether it has left the session, or has moved on.

        It would ignore anything but a greeting. An end that has only missed a keep-alive is probed,
        as this end may have been the one that was away. Returns whether there is anything to send.
        """
        if is_unasked := self.is_silent(now) and not self.is_stalled(now):
            self.probe()
        is_unheard = self.is_silent(now - _LONG_SILENCE_NS) or (
            now - self.heard_at > _MISSED_KEEPALIVES * self._keepalive_ns
        )
        if is_due := is_unheard and self._handshake.wake_at == NEVER:
            self._announce_to[self.route] = None
            self._greet_at = self.wake_at = 0
        return is_due or is_unasked

    def greet_as_newcomer(self) -> None:
        """Until the next session, greetings stay frequent on a crowded machine too."""
        self._handshake.is_newcomer = True

    def hurry_greetings(self) -> None:
        """A cut may have ended, so greetings that a crowded machine has put off go now."""
        if self.budget.crowded_for and self._handshake.hurry():
            self._greet_at = self.wake_at = 0

    def name_own_clock(self, name: int) -> None:
        """For a listener whose readings others keep, to tell them when those no longer compare."""
        self._handshake.clock_name = name

    def name_own_calibration(self, name: int) -> None:
        """For a station or a device. A node uses it only while their calibrations are the same."""
        self._handshake.calibration_name = name

    def name_own_run(self, name: int) -> None:
        """A station calls this, so that a grant can name the run that is to serve it."""
        self._handshake.run_name = name

    def mismatch(self, now: int) -> type[Mismatch] | None:
        """What keeps the other end from a session, if it is heard and has not been replaced.

        Nothing shows that such a greeting is fresh, so one can only explain a silence, for a while.
        Beside a session that answers, they count only while they keep coming, as a successor's do.
        """
        if self._mismatch is None:
            return None
        kind, before, at = self._mismatch
        if self.session and (at < self.heard_at or not self.is_silent(now)):
            return kind if now - before < 2 * _LONG_SILENCE_NS else None
        return kind if now - at < _MISMATCH_LASTS_NS else None

    def note_other_version(self, datagram: bytes, now: int) -> None:
        """The datagram is of another wire version. It counts only if the other end signed it."""
        if self._handshake.secret_of(datagram) is not None:
            self._refuse(OtherVersion(datagram[0]), now)

    def reset(self) -> None:
        """End the session. A new one follows."""
        self._leave()
        self._handshake.reset()
        self._greet_at = self.wake_at = 0

    def _greet(self, now: int, out: list[Datagram]) -> None:
        routes, self._announce_to = self._announce_to, {}
        if not self.secrets:
            self._greet_at = NEVER
            return
        for route in routes:
            out.append((route, self._handshake.announcement(now)))
        greetings = self._handshake.transmit(now, self.budget)
        out += [(self.route, greeting) for greeting in greetings]
        self._greet_at = self._handshake.wake_at

    def _greeted(self, datagram: bytes, now: int) -> None:
        was_greeting = self._handshake.wake_at != NEVER
        try:
            agreement = self._handshake.receive(datagram, now)
        except Mismatch as error:
            self._refuse(error, now)
            return
        self._greet_at = self.wake_at = 0
        self._mismatch = None
        sealers, confirmed = self._sealers, self._handshake.confirmed
        if agreement:
            self._enter(agreement, now)
        elif sealers is not None and confirmed in self.secrets and confirmed != sealers.secret:
            sealers.seal_under(confirmed)
            self.probe()  # The listener follows, and its answer shows that.
        elif was_greeting and self._handshake.wake_at == NEVER and self.backlog:
            self.probe()  # What was sent before the listener had the keys is lost.
        if self._handshake.confirmed or self._handshake.wake_at == NEVER:
            self.agreed = self.session
        self.on_upset()

    def _failed(self, error: BaseException) -> None:
        if not isinstance(error, msgspec.DecodeError):
            raise error
        _log.error("%s: ending the session over an unreadable message: %s", self.name, error)
        self.reset()

    def _refuse(self, error: Mismatch, now: int) -> None:
        """A session outlives its other end, so another version or a move is news even in one."""
        kind = type(error)
        self.rejected += 1
        if self.session and kind not in (OtherVersion, OwnFilesOld, FromReplaced):
            return
        if kind not in (Mismatch, FromReplaced):
            self._mismatch = kind, self._mismatch[2] if self._mismatch else -NEVER, now
            self.probe()
        if kind not in self._complaints:
            self._complaints.add(kind)
            level = logging.ERROR if kind is OtherVersion else logging.INFO
            _log.log(level, "%s: cannot begin a session, as %s", self.name, error)
        if isinstance(error, FromReplaced) and self.tells_replaced:
            raise error

    def _overflowed(self) -> None:
        _log.warning("%s: ending the session, as the other end is too far behind", self.name)
        self.reset()

    def _enter(self, agreement: Agreement, now: int) -> None:
        self._leave()
        self.session = self._sessions_begun = self._sessions_begun + 1
        greeting = agreement.greeting
        self.clock_name, self.calibration_name = greeting.clock_name, greeting.calibration_name
        self.run_name = greeting.run_name
        if self.clock:
            self.clock.clear(greeting.clock_name)
        self._sealers = Sealers(self._handshake, agreement)
        self._openers = Openers(self._handshake, agreement, self._sealers, dials=self._dials)
        ciphers = self._sealers, self._openers, DATAGRAMS_A_KEY
        stamps = greeting.stamp, greeting.echo_stamp, greeting.echo_receipt
        self._begin(*ciphers, stamps, now, self._dials, self._keepalive_ns, self._tick_phase_ns())

    def _leave(self) -> None:
        self._end()
        self._sealers = self._openers = None
        self.session = self.agreed = 0
        self._complaints.clear()
        self.on_upset()

    def _tick_phase_ns(self) -> int:
        """The same for all of a node's channels, but not for all the nodes on a machine."""
        node = min(self.route.nodes) if self._dials else max(self.route.nodes)
        return crc32(node.encode()) * MS
