"""The tokens that a host knows to be revoked, whatever its secrets and its network file say.

Each is an empty file, which a full disk still has room for, and which no export overwrites. So the
set only grows, from whichever source: the node's secrets, a version, a command or another host.
"""

import os
from collections.abc import Collection, Iterable
from contextlib import suppress

from msgspec import Struct

from entlink.runtime.config import files
from entlink.runtime.config.keyring import MAX_REVOKED
from entlink.runtime.config.layout import Layout
from entlink.system.paths import matching

ASKING, CONFIRMING = "revoke", "revoked"
"""The purposes with which a `Notice` is sealed on its way to a warden, and back."""
DIGESTS_A_NOTICE = 16


class Notice(Struct, frozen=True):
    """A warden sends it back once its host can never run the node with these tokens.

    Either way it is true whenever it comes, so a replay does no harm.
    """

    host: str
    node: str
    digests: tuple[bytes, ...]
    app: str | None = None
    """With this, it also waits until the host has no other live token of that application."""


def load(layout: Layout, node: str) -> frozenset[bytes]:
    """Their digests."""
    digests = set()
    for path in matching(layout.revocations(node), "[0-9a-f]*"):
        with suppress(ValueError):
            digests.add(bytes.fromhex(path.name))
    return frozenset(digests)


def save(layout: Layout, node: str, digests: Iterable[bytes]) -> None:
    folder = layout.revocations(node)
    files.write_all({folder / digest.hex(): b"" for digest in digests}, files.PRIVATE)
    os.utime(layout.revoked)  # The warden watches it.


def adopt(layout: Layout, node: str, digests: Iterable[bytes], held: Collection[bytes]) -> None:
    """Keep those that the node's files show, and so need no sync here.

    Beyond the bound, the oldest are dropped, unless the secrets still hold the token.
    """
    folder, had = layout.revocations(node), load(layout, node)
    if new := [digest for digest in digests if digest not in had]:
        files.make_private_directory(folder)
        for digest in new:
            (folder / digest.hex()).touch(files.PRIVATE)
        os.utime(layout.revoked)
    if (excess := len(had) + len(new) - MAX_REVOKED) > 0:
        spare = (folder / digest.hex() for digest in had.difference(held, digests))
        for path in sorted(spare, key=files.stamp)[:excess]:
            path.unlink(missing_ok=True)  # Another of its workers does the same.
