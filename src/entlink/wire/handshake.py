"""Agreeing on a session through a fresh two-way challenge.

Both ends speak in greetings, each of which states the sender's challenge and current session.

    dialer                                      listener
    knock(a, no session)        ->
                                <-              offer(b, answers a, its session)
    adopts session (a, b)
    knock(a', session (a, b))   ->              adopts session (a, b)
                                <-              offer(b', answers a', session (a, b))

An end adopts only a session built on its current challenge, and draws a new challenge when it
does. So a replayed greeting can provoke an answer, but can change nothing. A listener without a
session sends offers that answer nothing, which make the dialer knock.

A dialer whose first secret changes knocks again. An offer of the same session under that secret
shows that the listener has it, and so the session can move to it.

A greeting names the incarnations of both ends, and counts only if the receiver has the same two.
An end that is called by a later number than its own has been replaced. That stays true, so a replay
of such a greeting is harmless too.

Every wire version signs its greetings alike, so that one can tell another from a forgery.
"""

import hmac
import struct
from collections.abc import Callable
from typing import NamedTuple
from zlib import crc32

from entlink._native import MAX_RETRY_NS, RepeatBudget
from entlink.model.incarnations import UNMOVED, Parties, Replaced
from entlink.model.time import MS, NEVER
from entlink.wire.header import (
    GREETING_NUMBER,
    HEADER,
    VERSION,
    FromReplaced,
    Mismatch,
    OtherFilesOld,
    OtherVersion,
    OwnFilesOld,
    UnprovenVersion,
    channel_prefix,
)

FIRST_RETRY_NS = 20 * MS

_CROWDED_RETRY_NS, _NEWCOMERS_RETRY_NS = 2000 * MS, 500 * MS
_CHALLENGE_BYTES = 16
_PROOF_BYTES = 8
_MAC_BYTES = 16
_SESSION_ID_BYTES = 2 * _CHALLENGE_BYTES + _PROOF_BYTES
_NO_CHALLENGE = bytes(_CHALLENGE_BYTES)
_NO_SESSION = b""
_MAX_UNANSWERED_KNOCKS = 8
_GREETING = struct.Struct(f"!{_CHALLENGE_BYTES}s{_CHALLENGE_BYTES}s{_SESSION_ID_BYTES}sqqqQQQIII")

_FROM_DIALER = b"dialer"
_FROM_LISTENER = b"listener"


class Greeting(NamedTuple):
    challenge: bytes
    answers: bytes
    session_id: bytes
    stamp: int
    echo_stamp: int
    echo_receipt: int
    clock_name: int
    calibration_name: int
    run_name: int
    sender_incarnation: int
    receiver_incarnation: int
    receiver_name: int
    """A checksum of it. A link can pass to another station, whose incarnations count apart."""


class Agreement(NamedTuple):
    """A new session, and the greeting that proved it fresh."""

    secret: bytes
    challenges: bytes
    greeting: Greeting


class Handshake:
    """What both roles share: authenticating greetings, deriving keys, and repeating themselves."""

    _own_role: bytes
    _peer_role: bytes

    def __init__(
        self, name: str, secrets: tuple[bytes, ...], random_bytes: Callable[[int], bytes]
    ) -> None:
        self.secrets = secrets
        self.confirmed: bytes | None = None
        """For a dialer: the secret under which the listener last confirmed the session."""
        self.clock_name = self.calibration_name = self.run_name = 0
        self.parties: Parties = UNMOVED
        self.is_newcomer = False
        """Whether the other end counts on this one to say that it has started."""
        self._name = name.encode()
        self._header = HEADER.pack(channel_prefix(name), GREETING_NUMBER)
        self._random_bytes = random_bytes
        self.reset()

    def reset(self) -> None:
        """Leave the current session, and ask for another."""
        self._enter(_NO_SESSION)
        self._start_greeting()

    def use(self, secrets: tuple[bytes, ...]) -> None:
        self.secrets = secrets

    def hurry(self) -> bool:
        """Returns whether it had backed off from greeting."""
        if has_backed_off := self.wake_at != NEVER and self._retry_ns == MAX_RETRY_NS:
            self._start_greeting()
        return has_backed_off

    def send_key(self, secret: bytes, challenges: bytes, generation: int) -> bytes:
        return self._derive(secret, b"key %d of %b" % (generation, self._own_role), challenges)

    def receive_key(self, secret: bytes, challenges: bytes, generation: int) -> bytes:
        return self._derive(secret, b"key %d of %b" % (generation, self._peer_role), challenges)

    def receive(self, datagram: bytes, now: int) -> Agreement | None:
        if (secret := self.secret_of(datagram)) is not None:
            if datagram[0] != VERSION:
                raise OtherVersion(datagram[0])
            greeting = Greeting(*_GREETING.unpack_from(datagram[:-_MAC_BYTES], HEADER.size))
            self._check_parties(greeting, secret, now)
            return self._greeted(greeting, secret, now)
        if datagram[0] != VERSION:  # An end that is still in its last session sends no greeting.
            raise UnprovenVersion(datagram[0])
        raise Mismatch("a greeting matches none of the secrets")

    def secret_of(self, datagram: bytes) -> bytes | None:
        """Returns the secret with which the other end has signed this greeting, if it has."""
        signed, mac = datagram[:-_MAC_BYTES], datagram[-_MAC_BYTES:]
        for secret in self.secrets:
            if hmac.compare_digest(mac, self._mac(secret, self._peer_role, signed)):
                return secret
        return None

    def announcement(self, now: int, secret: bytes | None = None) -> bytes:
        """A greeting that answers nothing. It disturbs no session that both ends are in."""
        return self._greeting(secret or self.secrets[0], _NO_CHALLENGE, now, (0, 0))

    def transmit(self, now: int, budget: RepeatBudget) -> list[bytes]:
        raise NotImplementedError

    def _check_parties(self, greeting: Greeting, secret: bytes, now: int) -> None:
        own, other = self.parties
        is_for_this_part = greeting.receiver_name == crc32(own.part.encode())
        if is_for_this_part and greeting.receiver_incarnation > own.number:
            raise Replaced(own.part, greeting.receiver_incarnation)
        if greeting.sender_incarnation < other.number:
            raise FromReplaced(self.announcement(now, secret))
        if greeting.sender_incarnation > other.number:
            raise OwnFilesOld
        if greeting.receiver_incarnation != own.number:
            raise OtherFilesOld

    def _greeted(self, greeting: Greeting, secret: bytes, now: int) -> Agreement | None:
        raise NotImplementedError

    def _enter(self, challenges: bytes, confirmed: bytes | None = None) -> None:
        self._session, self.confirmed = challenges, confirmed
        self._challenge = self._random_bytes(_CHALLENGE_BYTES)

    def _start_greeting(self) -> None:
        self.wake_at = -NEVER
        self._retry_ns = FIRST_RETRY_NS

    def _back_off(self, now: int, budget: RepeatBudget) -> None:
        """An end that has long been absent will greet this one when it starts."""
        pause_ns = budget.pause_ns
        if self._retry_ns == MAX_RETRY_NS and budget.crowded_for:
            rest_ns = max(budget.idle_pause_ns, _CROWDED_RETRY_NS)
            pause_ns = max(pause_ns, _NEWCOMERS_RETRY_NS) if self.is_newcomer else rest_ns
        self.wake_at = now + max(self._retry_ns, pause_ns)
        self._retry_ns = min(2 * self._retry_ns, MAX_RETRY_NS)

    def _greeting(self, secret: bytes, answers: bytes, now: int, echo: tuple[int, int]) -> bytes:
        names = self.clock_name, self.calibration_name, self.run_name
        session_id = self._session_id_for(secret, self._session)
        own, other = self.parties
        parties = own.number, other.number, crc32(other.part.encode())
        body = _GREETING.pack(self._challenge, answers, session_id, now, *echo, *names, *parties)
        signed = self._header + body
        return signed + self._mac(secret, self._own_role, signed)

    def _session_id_for(self, secret: bytes, challenges: bytes) -> bytes:
        """Both challenges, and a proof that tells the listener which secret the keys come from."""
        if challenges == _NO_SESSION:
            return bytes(_SESSION_ID_BYTES)
        return challenges + self._derive(secret, b"proof", challenges)[:_PROOF_BYTES]

    def _adopt(self, secret: bytes, challenges: bytes, greeting: Greeting) -> Agreement:
        self._enter(challenges)
        self.is_newcomer = False
        return Agreement(secret, challenges, greeting)

    def _mac(self, secret: bytes, role: bytes, signed: bytes) -> bytes:
        return self._derive(secret, b"greeting of " + role, signed)[:_MAC_BYTES]

    def _derive(self, secret: bytes, purpose: bytes, data: bytes) -> bytes:
        return hmac.digest(secret, b"\0".join((b"entlink", purpose, self._name, data)), "sha256")


class Dialer(Handshake):
    """Knocks until the listener says that it is in the same session."""

    _own_role, _peer_role = _FROM_DIALER, _FROM_LISTENER
    _echo = (0, 0)

    def use(self, secrets: tuple[bytes, ...]) -> None:
        if secrets[:1] != self.secrets[:1]:
            self._start_greeting()
        super().use(secrets)

    def transmit(self, now: int, budget: RepeatBudget) -> list[bytes]:
        if now < self.wake_at:
            return []
        self._back_off(now, budget)
        return [self._greeting(self.secrets[0], _NO_CHALLENGE, now, self._echo)]

    def _greeted(self, greeting: Greeting, secret: bytes, now: int) -> Agreement | None:
        if greeting.answers == _NO_CHALLENGE:  # The listener has restarted, or this is a replay.
            if self.wake_at == NEVER:
                self._start_greeting()
            self.wake_at = -NEVER  # A dialer that is knocking already keeps its back-off.
        elif greeting.answers == self._challenge:
            if self._session and greeting.session_id == self._session_id_for(secret, self._session):
                self._enter(self._session, confirmed=secret)
                if secret == self.secrets[0]:
                    self.wake_at = NEVER
            else:
                self._echo = greeting.stamp, now
                self._start_greeting()
                return self._adopt(secret, self._challenge + greeting.challenge, greeting)
        return None


class Listener(Handshake):
    """Answers every knock, and announces itself while it has no session."""

    _own_role, _peer_role = _FROM_LISTENER, _FROM_DIALER

    def __init__(
        self, name: str, secrets: tuple[bytes, ...], random_bytes: Callable[[int], bytes]
    ) -> None:
        super().__init__(name, secrets, random_bytes)
        self._knocks: dict[tuple[bytes, bytes], tuple[int, int]] = {}
        """What to echo, by secret and challenge. A knock that was repeated gets one answer."""

    def transmit(self, now: int, budget: RepeatBudget) -> list[bytes]:
        offers = [
            self._greeting(secret, challenge, now, echo)
            for (secret, challenge), echo in self._knocks.items()
        ]
        self._knocks.clear()
        if now >= self.wake_at:
            self._back_off(now, budget)
            return offers or [self.announcement(now)]
        return offers

    def _greeted(self, greeting: Greeting, secret: bytes, now: int) -> Agreement | None:
        self._knocks[secret, greeting.challenge] = greeting.stamp, now
        if len(self._knocks) > _MAX_UNANSWERED_KNOCKS:
            del self._knocks[next(iter(self._knocks))]
        challenges = greeting.session_id[:-_PROOF_BYTES]
        if challenges.endswith(self._challenge):
            for candidate in self.secrets:
                if self._session_id_for(candidate, challenges) == greeting.session_id:
                    self.wake_at = NEVER
                    return self._adopt(candidate, challenges, greeting)
        return None
