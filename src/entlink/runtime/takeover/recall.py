"""What a host has done since its machine booted: its last version, and its last clean stop.

A disk can be restored with no trace of that. These notes are in the machine's memory, so each is
either true or gone. That of the version counts only for a folder that shows that one is kept of it.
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
    with suppress(OSError):
        _write(network, host, "version", msgspec.json.encode(network.revision))
        _sign(layout).touch()


def last_revision(layout: Layout, network: Network, host: str) -> Revision | None:
    with suppress(OSError, msgspec.DecodeError):
        if exists(_sign(layout)):
            return msgspec.json.decode(_read(network, host, "version"), type=Revision)
    return None


def note_stop(network: Network, host: str, run: str) -> None:
    """Call once every part of that run of the host's supervisor has ended."""
    with suppress(OSError):
        _write(network, host, "stop", run.encode())


def check_stop(network: Network, host: str, last_run: str | None) -> None:
    """A run in another container leaves the note as it is, so only etcd can tell the `last_run`."""
    if _read(network, host, "stop").decode(errors="replace") != last_run:
        forget(network, host, "stop")


def take_stop(network: Network, host: str) -> str:
    """The run that has last served as this host, if that is known. Call before any part starts."""
    run = _read(network, host, "stop").decode(errors="replace")
    forget(network, host, "stop")
    return run


def forget(network: Network, host: str | None = None, kind: str = "*") -> None:
    """Without a host, this is for all that have run on this machine."""
    for note in _notes(network, host, kind):
        with suppress(OSError):
            note.unlink()


def _write(network: Network, host: str, kind: str, data: bytes) -> None:
    forget(network, host, kind)
    files.write(_own_note(network, host, kind), data, files.PRIVATE)


def _read(network: Network, host: str, kind: str) -> bytes:
    """Another user's note could not be removed, so it is not known which of the two is true."""
    with suppress(OSError):
        note = _own_note(network, host, kind)
        if _notes(network, host, kind) == [note] and note.lstat().st_uid == os.geteuid():
            return note.read_bytes()
    return b""


def _sign(layout: Layout) -> Path:
    """It exists once the host has noted a version of this folder."""
    return layout.run / "noted"


def _own_note(network: Network, host: str, kind: str) -> Path:
    return FOLDER / f"entlink-{network.id}-{host}+{os.geteuid()}-{kind}"


def _notes(network: Network, host: str | None, kind: str) -> list[Path]:
    """A note that cannot be seen is as good as gone."""
    hosts = glob.escape(host) if host else "*"
    with suppress(OSError):
        return matching(FOLDER, f"entlink-{network.id}-{hosts}+*-{kind}")
    return []
