"""The last version that a host has taken on since its machine booted.

A disk can be restored with no trace of that. This note is in the machine's memory, so it is either
true or gone.
"""

import os
from contextlib import suppress
from pathlib import Path

import msgspec

from entlink.runtime.config import files
from entlink.runtime.config.network import Network, Revision

FOLDER = Path("/dev/shm")


def note_of(network: Network, host: str, subject: str = "version") -> Path:
    return FOLDER / f"entlink-{network.id}-{host}-{subject}"


def remember(network: Network, host: str) -> None:
    """If this fails, nothing is remembered."""
    with suppress(OSError):
        (note := note_of(network, host)).unlink(missing_ok=True)
        files.write(note, msgspec.json.encode(network.revision), files.PRIVATE)


def last_revision(network: Network, host: str) -> Revision | None:
    with suppress(OSError, msgspec.DecodeError):
        if (note := note_of(network, host)).lstat().st_uid == os.geteuid():
            return msgspec.json.decode(note.read_bytes(), type=Revision)
    return None
