"""A session's keys, which change with volume and with the secret while its stream carries on.

A datagram's number says which generation of keys seals it, so a renewal needs no message.
"""

from nacl._sodium import ffi, lib  # type: ignore[import-not-found]

from entlink._native import opens, use_cipher
from entlink.wire.handshake import Agreement, Handshake
from entlink.wire.header import HEADER

DATAGRAMS_A_KEY = 1 << 20
"""It is small enough that a busy channel renews within the hour (journal/key-renewal.md)."""


def _address_of(action: str) -> int:
    function = ffi.addressof(lib, f"crypto_aead_chacha20poly1305_ietf_{action}")
    return int(ffi.cast("uintptr_t", function))


# PyNaCl brings libsodium, so the native module needs neither its headers nor a call into Python.
lib.sodium_init()
use_cipher(_address_of("encrypt"), _address_of("decrypt"))


class Sealers(dict[int, bytes]):
    """The key that seals each generation. Only the newest is kept."""

    def __init__(self, handshake: Handshake, agreement: Agreement) -> None:
        self._handshake = handshake
        self._challenges = agreement.challenges
        self.secret = agreement.secret

    def seal_under(self, secret: bytes) -> None:
        self.secret = secret
        self.clear()

    def find(self, generation: int, _header: bytes) -> bytes:
        self.clear()
        key = self[generation] = self._handshake.send_key(self.secret, self._challenges, generation)
        return key


class Openers(dict[int, bytes]):
    """The key that opens each generation, under every accepted secret.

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
        self._newest_header = b""
        self._generation = 0
        self.accept(handshake.secrets)

    def accept(self, secrets: tuple[bytes, ...]) -> bool:
        """Returns whether both ends have left all other secrets, so that the session can go on."""
        self._secrets = secrets
        self._keep(self._derive(self._generation))
        return self._sealers.secret in secrets and self._heard_under in secrets

    def find(self, generation: int, datagram: bytes) -> bytes | None:
        """Anyone can write a number, so only an authentic datagram changes what is kept."""
        keys = self._by_secret if generation == self._generation else self._derive(generation)
        for secret, key in keys.items():
            if not opens(key, datagram):
                continue
            if generation > self._generation:
                self._generation = generation
                self._keep(keys)
            if (header := datagram[: HEADER.size]) > self._newest_header:  # It ends in the number.
                self._newest_header, self._heard_under = header, secret
                if not self._dials and secret != self._sealers.secret:
                    self._sealers.seal_under(secret)
            return key
        return None

    def _derive(self, generation: int) -> dict[bytes, bytes]:
        key_of = self._handshake.receive_key
        return {secret: key_of(secret, self._challenges, generation) for secret in self._secrets}

    def _keep(self, keys: dict[bytes, bytes]) -> None:
        self._by_secret = keys
        self.clear()
        if len(keys) == 1:
            (self[self._generation],) = keys.values()
