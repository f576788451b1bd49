"""How a simulated half travels from its link's process to the register: in a sealed parcel.

The node carries the parcel, so neither process waits for the other or needs its address. A parcel
can tell the other end's outcome, so it is sealed under a secret that no node has.
"""

from collections.abc import Mapping
from contextlib import suppress

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec import DecodeError, Struct, msgpack

from entlink.simulator.werner import Frame, Vector

NONCE_BYTES = 12

Place = tuple[int, int]
"""A run of a node's processor, and a slot in it."""


class Parcel(Struct, frozen=True, array_like=True):
    """It is one half of Φ+, with what has befallen it. A pair's parcels may come in any order."""

    pair: Place | None
    """It is where the first half to leave was sent, or None if the other ended in the link."""
    partner_along: Vector | None
    """It is what the other half's measurement in the link found."""
    pauli: int
    frame: Frame | None
    visibility: float


def seal(parcel: Parcel, link: str, secret: bytes, nonce: bytes) -> bytes:
    sealed = AESGCM(secret).encrypt(nonce, msgpack.encode(parcel), link.encode())
    return msgpack.encode((link, nonce, sealed))


def unseal(data: bytes, secrets: Mapping[str, tuple[bytes, ...]]) -> Parcel | None:
    """Returns None unless one of its link's secrets opens it."""
    with suppress(DecodeError, ValueError):
        link, nonce, sealed = msgpack.decode(data, type=tuple[str, bytes, bytes])
        for secret in secrets.get(link, ()):
            with suppress(InvalidTag):
                plain = AESGCM(secret).decrypt(nonce, sealed, link.encode())
                return msgpack.decode(plain, type=Parcel)
    return None
