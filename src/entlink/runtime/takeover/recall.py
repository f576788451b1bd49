"""The last version that a host has taken on since its machine booted.

A disk can be restored with no trace of that. This note is in the machine's memory, so it is either
true or gone. A release that keeps no note leaves it as it is, so it counts only for a folder that
shows that notes are kept of it.
"""

import glob
import os
from contextlib import suppress
from pathlib import Path

import msgspec

from entlink.runtime.config import files
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network, Revision
from entlink.system.paths import exists, matching

FOLDER = Path("/dev/shm")


def remember(layout: Layout, network: Network, host: str) -> None:
    """If this fails, nothing is remembered."""
    forget(network, host)
    with suppress(OSError):
        files.write(_own_note(network, host), msgspec.json.encode(network.revision), files.PRIVATE)
        _sign(layout).touch()


def last_revision(layout: Layout, network: Network, host: str) -> Revision | None:
    """Another user's note could not be removed, so it is not known which of the two is true."""
    with suppress(OSError, msgspec.DecodeError):
        note = _own_note(network, host)
        is_own = _notes(network, host) == [note] and note.lstat().st_uid == os.geteuid()
        if is_own and exists(_sign(layout)):
            return msgspec.json.decode(note.read_bytes(), type=Revision)
    return None


def forget(network: Network, host: str | None = None) -> None:
    """Without a host, this is for all that have run on this machine."""
    for note in _notes(network, host):
        with suppress(OSError):
            note.unlink()


def _sign(layout: Layout) -> Path:
    """It exists once the host has noted a version of this folder."""
    return layout.run / "noted"


def _own_note(network: Network, host: str) -> Path:
    return FOLDER / f"entlink-{network.id}-{host}+{os.geteuid()}-version"


def _notes(network: Network, host: str | None) -> list[Path]:
    """A note that cannot be seen is as good as gone."""
    hosts = glob.escape(host) if host else "*"
    with suppress(OSError):
        return matching(FOLDER, f"entlink-{network.id}-{hosts}+*-version")
    return []
