"""The tokens that an operator has revoked at a node itself, as its host may not reach etcd.

Each is an empty file, which a full disk still has room for, and which no export overwrites.
"""

from collections.abc import Set
from contextlib import suppress

from entlink.runtime.config import files
from entlink.runtime.config.keyring import load_keyring
from entlink.runtime.config.layout import Layout
from entlink.system.paths import matching


def load(layout: Layout, node: str) -> frozenset[bytes]:
    """Their digests."""
    digests = set()
    for path in matching(layout.revocations(node), "[0-9a-f]*"):
        with suppress(ValueError):
            digests.add(bytes.fromhex(path.name))
    return frozenset(digests)


def save(layout: Layout, node: str, digests: Set[bytes]) -> None:
    """Earlier ones are dropped once the node's secrets no longer have them."""
    folder = layout.revocations(node)
    files.write_all({folder / digest.hex(): b"" for digest in digests}, files.PRIVATE)
    held = {each for some in load_keyring(layout, node).token_digests.values() for each in some}
    with suppress(FileNotFoundError):  # Another of its workers does the same.
        files.remove(folder / digest.hex() for digest in load(layout, node) - held - digests)
