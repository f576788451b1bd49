"""A session's keys, which change with volume and with the secret while its stream carries on.

A datagram's number says which generation of keys seals it, so a renewal needs no message.
"""

from collections.abc import Callable
from functools import partial

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from entlink.wire.handshake import Agreement, Handshake

DATAGRAMS_A_KEY = 1 << 20
"""A key seals under 2^27 blocks, far within AES-GCM's limits (journal/key-renewal.md)."""

Cipher = Callable[[bytes, bytes, bytes], bytes]


class Sealers(dict[int, Cipher]):
    """The cipher that seals each generation. Only the newest is kept."""

    def __init__(self, handshake: Handshake, agreement: Agreement) -> None:
        self._handshake = handshake
        self._challenges = agreement.challenges
        self.secret = agreement.secret

    def seal_under(self, secret: bytes) -> None:
        self.secret = secret
        self.clear()

    def __missing__(self, generation: int) -> Cipher:
        key = self._handshake.send_key(self.secret, self._challenges, generation)
        self.clear()
        encrypt = self[generation] = AESGCM(key).encrypt
        return encrypt


class Openers(dict[int, Cipher]):
    """The cipher that opens each generation, under every accepted secret.

    One secret seals, and the dialer picks it. The listener uses the secret of the newest datagram
    that it got. With one secret, only the first datagram of a generation runs any Python.
    """

    def __init__(
        self, handshake: Handshake, agreement: Agreement, sealers: Sealers, *, dials: bool
    ) -> None:
        self._sealers = sealers
        self._handshake = handshake
        self._challenges = agreement.challenges
        self._dials = dials
        self._heard_under = agreement.secret
        self._newest_nonce = b""
        self._generation = 0
        self.accept(handshake.secrets)

    def accept(self, secrets: tuple[bytes, ...]) -> bool:
        """Returns whether both ends have left all other secrets, so that the session can go on."""
        self._secrets = secrets
        self._keep(self._derive(self._generation))
        return self._sealers.secret in secrets and self._heard_under in secrets

    def __missing__(self, generation: int) -> Cipher:
        return partial(self._open, generation)

    def _derive(self, generation: int) -> dict[bytes, Cipher]:
        key_of = self._handshake.receive_key
        return {
            secret: AESGCM(key_of(secret, self._challenges, generation)).decrypt
            for secret in self._secrets
        }

    def _keep(self, openers: dict[bytes, Cipher]) -> None:
        self._by_secret = openers
        self.clear()
        if len(openers) == 1:
            (self[self._generation],) = openers.values()

    def _open(self, generation: int, nonce: bytes, sealed: bytes, header: bytes) -> bytes:
        """Anyone can write a number, so only an authentic datagram changes what is kept."""
        openers = self._by_secret if generation == self._generation else self._derive(generation)
        for secret, decrypt in openers.items():
            try:
                frame = decrypt(nonce, sealed, header)
            except InvalidTag:
                continue
            if generation > self._generation:
                self._generation = generation
                self._keep(openers)
            if nonce > self._newest_nonce:  # The nonce ends in the datagram's number.
                self._newest_nonce, self._heard_under = nonce, secret
                if not self._dials and secret != self._sealers.secret:
                    self._sealers.seal_under(secret)
            return frame
        raise InvalidTag
