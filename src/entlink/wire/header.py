"""The clear bytes that start every datagram: version, channel ID and datagram number."""

import struct
from hashlib import sha256

VERSION = 7
ID_BYTES = 8
TAG_BYTES = 4
TAGS = 1 << 8 * TAG_BYTES

HEADER = struct.Struct(f"!{1 + ID_BYTES}sQ")
"""The channel's prefix (version and ID), then the number."""

CHANNEL_ID = slice(1, 1 + ID_BYTES)
"""Where the header has it."""

GREETING_NUMBER = 0
"""Marks a handshake datagram. A session numbers its own from 1."""

MAX_DATAGRAM_BYTES = 1400
"""Fits a 1,500-byte MTU under IPv6 and UDP, with room for a tunnel."""


class Mismatch(Exception):
    """A datagram is forged, or the two ends are set up differently and the operator should know."""


class OtherVersion(Mismatch):
    """A datagram is of another wire version."""

    def __init__(self, version: int) -> None:
        super().__init__(
            f"the other end speaks wire version {version} and this one {VERSION}: "
            "a link's two nodes and its station must all run the same release"
        )


class UnprovenVersion(OtherVersion):
    """It is not a greeting that this end can authenticate, so it may only be garbled."""


class OtherFiles(Mismatch):
    """An authentic greeting names other incarnations than this end's network file does."""


class OwnFilesOld(OtherFiles):
    def __init__(self) -> None:
        super().__init__(
            "the other end has moved, and this end's files do not say so: export them, and reload"
        )


class OtherFilesOld(OtherFiles):
    def __init__(self) -> None:
        super().__init__(
            "the other end's files do not say that this end has moved: export them, and reload"
        )


class FromReplaced(OtherFiles):
    """The sender has a successor, and has not been told."""

    def __init__(self, notice: bytes) -> None:
        super().__init__("the other end has been replaced, and is told to stop")
        self.notice = notice
        """A greeting for the sender's own address, as the channel leads to its successor."""


def tag_of(subject: str) -> int:
    """The number that starts the IDs of a link's channels, or of a node's to its processor."""
    return int.from_bytes(sha256(subject.encode()).digest()[:TAG_BYTES])


def channel_prefix(name: str) -> bytes:
    """A channel's name is its kind, its subject and perhaps a node, with `/` between them."""
    tag = tag_of(name.partition("/")[2].partition("/")[0]).to_bytes(TAG_BYTES)
    return bytes([VERSION]) + tag + sha256(name.encode()).digest()[: ID_BYTES - TAG_BYTES]


def channel_id(datagram: bytes) -> bytes:
    """The ID of the channel that a datagram claims to belong to."""
    return datagram[CHANNEL_ID]
