"""The keys with which hosts sign their probes, and all that they put in etcd.

A rotation adds a key, and its last phase retires the others. Retired keys still sign, so that a
host which has missed the rotation can learn of it, but their signatures are no longer accepted.
"""

import hmac
from collections.abc import Iterable
from typing import NamedTuple, Self

from entlink.runtime.config import files
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.secret_marks import mark
from entlink.runtime.errors import NetworkError

_KEPT = 4
_REMEMBERED = 1024
"""Older keys sign nothing, but still tell an old snapshot of etcd from a stranger's values."""
_SEAL_BYTES = 16
_ANOTHER = b"\0"
"""It comes before each further seal. No value begins with it."""


class RetiredSeal(NetworkError):
    """Only a retired key has signed a value, as in a snapshot from before a rotation."""


class HostsKeys(NamedTuple):
    signing: list[bytes]
    accepted: list[bytes]
    former: tuple[bytes, ...] = ()

    @classmethod
    def load(cls, layout: Layout, network: Network) -> Self:
        keys = read_keys(layout)
        accepted = [key for key in keys[:_KEPT] if mark(key) not in network.retired_keys]
        return cls(keys[:_KEPT], accepted, tuple(keys[_KEPT:]))

    def seal(self, purpose: str, data: bytes) -> bytes:
        return _ANOTHER.join(_signature(key, purpose, data) for key in self.signing) + data

    def unseal(self, purpose: str, sealed: bytes) -> bytes:
        seals, data = list[bytes](), _ANOTHER + sealed
        while data.startswith(_ANOTHER) and len(seals) < _KEPT:
            seals.append(data[1 : 1 + _SEAL_BYTES])
            data = data[1 + _SEAL_BYTES :]

        def is_signed_by(keys: Iterable[bytes]) -> bool:
            signatures = (_signature(key, purpose, data) for key in keys)
            return any(hmac.compare_digest(each, seal) for each in signatures for seal in seals)

        if is_signed_by(self.accepted):
            return data
        if not self.accepted:
            raise NetworkError("a rotation has retired this host's key: export to it")
        kind = RetiredSeal if is_signed_by((*self.signing, *self.former)) else NetworkError
        raise kind(f"{purpose} in etcd is not signed with this folder's key")


def read_keys(layout: Layout) -> list[bytes]:
    """The newest comes first."""
    if not (keys := files.read_bytes(layout.hosts_key, private=True).split()):
        raise NetworkError(f"{layout.hosts_key} is empty")
    return keys


def add_key(layout: Layout, key: bytes) -> None:
    keys = [*dict.fromkeys([key, *read_keys(layout)])]
    files.write(layout.hosts_key, b"\n".join(keys[:_REMEMBERED]), files.PRIVATE)


def _signature(key: bytes, purpose: str, data: bytes) -> bytes:
    return hmac.digest(key, b"%b\0%b" % (purpose.encode(), data), "sha256")[:_SEAL_BYTES]
