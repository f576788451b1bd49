"""The last version that a host has taken on since its machine booted.

A disk can be restored with no trace of that. This note is in the machine's memory, so it is either
true or gone.
"""

import glob
import os
from contextlib import suppress
from pathlib import Path

import msgspec

from entlink.runtime.config import files
from entlink.runtime.config.network import Network, Revision
from entlink.system.paths import matching

FOLDER = Path("/dev/shm")


def remember(network: Network, host: str) -> None:
    """If this fails, nothing is remembered."""
    forget(network, host)
    with suppress(OSError):
        files.write(_own_note(network, host), msgspec.json.encode(network.revision), files.PRIVATE)


def last_revision(network: Network, host: str) -> Revision | None:
    """Another user's note could not be removed, so it is not known which of the two is true."""
    with suppress(OSError, msgspec.DecodeError):
        note = _own_note(network, host)
        if _notes(network, host) == [note] and note.lstat().st_uid == os.geteuid():
            return msgspec.json.decode(note.read_bytes(), type=Revision)
    return None


def forget(network: Network, host: str | None = None) -> None:
    """Without a host, this is for all that have run on this machine."""
    for note in _notes(network, host):
        with suppress(OSError):
            note.unlink()


def _own_note(network: Network, host: str) -> Path:
    return FOLDER / f"entlink-{network.id}-{host}+{os.geteuid()}-version"


def _notes(network: Network, host: str | None) -> list[Path]:
    """A note that cannot be seen is as good as gone."""
    hosts = glob.escape(host) if host else "*"
    with suppress(OSError):
        return matching(FOLDER, f"entlink-{network.id}-{hosts}+*-version")
    return []
