"""A session's keys, which pass from one secret to the next while its stream carries on."""

from collections.abc import Callable

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from entlink.wire.handshake import Agreement, Handshake

Cipher = Callable[[bytes, bytes, bytes], bytes]


class SessionKeys:
    """Opens datagrams under every accepted secret, and seals them under one.

    The dialer picks that one. The listener uses the secret of the newest datagram that it got.
    """

    def __init__(self, handshake: Handshake, agreement: Agreement, *, dials: bool) -> None:
        self._handshake = handshake
        self._challenges = agreement.challenges
        self._dials = dials
        self._heard_under = agreement.secret
        self._newest_nonce = b""
        self.seal_under(agreement.secret)
        self.accept(handshake.secrets)

    @property
    def ciphers(self) -> tuple[Cipher, Cipher]:
        """To seal and to open, until the next `accept`. With one secret they run no Python."""
        if len(self._openers) == 1:
            return self._encrypt, self._openers[0][1]
        return self._seal, self._open

    def accept(self, secrets: tuple[bytes, ...]) -> bool:
        """Returns whether both ends have left all other secrets, so that the session can go on."""
        self._openers = [
            (secret, AESGCM(self._handshake.receive_key(secret, self._challenges)).decrypt)
            for secret in secrets
        ]
        return self.secret in secrets and self._heard_under in secrets

    def seal_under(self, secret: bytes) -> None:
        self.secret = secret
        self._encrypt = AESGCM(self._handshake.send_key(secret, self._challenges)).encrypt

    def _seal(self, nonce: bytes, frame: bytes, header: bytes) -> bytes:
        return self._encrypt(nonce, frame, header)

    def _open(self, nonce: bytes, sealed: bytes, header: bytes) -> bytes:
        for secret, decrypt in self._openers:
            try:
                frame = decrypt(nonce, sealed, header)
            except InvalidTag:
                continue
            if nonce > self._newest_nonce:  # It ends in the datagram's number.
                self._newest_nonce, self._heard_under = nonce, secret
                if not self._dials and secret != self.secret:
                    self.seal_under(secret)
            return frame
        raise InvalidTag
