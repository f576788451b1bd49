"""What a node knows of its own starts: whether this is the first, and whether it was planned."""

import logging
import os
import socket
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Timer

from entlink.model.config import Start
from entlink.model.names import link_name
from entlink.runtime.config import files, originals
from entlink.runtime.config.addresses import family_of
from entlink.runtime.config.keyring import load_keyring, node_config
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_neighbourhood
from entlink.runtime.errors import NetworkError
from entlink.runtime.linux import now_ns
from entlink.wire.channel import peer_channel_name
from entlink.wire.handshake import Dialer, Listener

_GREETINGS = 3
_READS_WITHIN_S = 3

log = logging.getLogger(__name__)


@contextmanager
def noting_start(
    layout: Layout, node: str, ledgers: Iterable[Path], *, empty_links: Collection[str]
) -> Iterator[Start]:
    """`ledgers` are those of the last run, which may have had other workers.
    `empty_links` are all of the node's if its disk has nothing.

    A start that fails is not counted, and leaves the marks of a clean stop as they were.
    """
    marks, count = [layout.clean_stop(node, ledger) for ledger in ledgers], 0
    is_clean = all(map(os.path.exists, marks))
    with suppress(OSError, ValueError):
        count = int(layout.unplanned_starts(node).read_text())
    emptied = _note_emptied(layout.emptied_links(node), empty_links if count else ())
    is_first = _use_up(layout.first_start(node))
    yield Start(is_clean, count + (not is_clean), is_first, emptied)
    for mark in marks:
        with suppress(OSError):
            mark.unlink()
    if not is_clean:
        with suppress(OSError):
            layout.unplanned_starts(node).write_text(str(count + 1))


@contextmanager
def timing_reads(folder: Path) -> Iterator[None]:
    """A starting node cannot answer, so only its log can name a disk that has stopped."""
    complaint = "reading %s has not ended after %d s: its disk is slow, or does not answer"
    timer = Timer(_READS_WITHIN_S, log.warning, (complaint, folder, _READS_WITHIN_S))
    with suppress(RuntimeError):  # No thread can be started now.
        timer.start()
    try:
        yield
    finally:
        timer.cancel()
        if timer.is_alive():
            timer.join()


def _note_emptied(note: Path, links: Collection[str]) -> tuple[str, ...]:
    """The node may restart before it meets its peers, and its disk is then no longer empty."""
    with suppress(OSError):
        if not links:
            return tuple(note.read_text(errors="replace").split())
        files.write(note, " ".join(links).encode(), files.PRIVATE)
    return tuple(links)


def _use_up(note: Path) -> bool:
    """Whether the original was there. No later start finds it, even after a power cut."""
    try:
        is_original = originals.is_original(note)
        note.unlink()
        files.flush([note.parent])
    except OSError:
        return False
    return is_original


def name_of_stop(mark: Path) -> str:
    """No copy of the file gives the same name, so a folder that was put back follows no stop."""
    try:
        found = os.stat(mark)
    except OSError:
        return ""
    return f"{found.st_ino}:{found.st_ctime_ns}"


def greet_neighbours(layout: Layout, node: str) -> None:
    """Tell them that a stopped node should run again, as it cannot do that if it fails to start."""
    with suppress(NetworkError, OSError):
        network = load_neighbourhood(layout, node)
        host = network.node(node).host
        config = node_config(network, node, load_keyring(layout, node))
        with socket.socket(family_of(host), socket.SOCK_DGRAM) as port:
            for end in config.links:
                name = peer_channel_name(link_name(node, end.peer))
                role = (Dialer if node < end.peer else Listener)(name, end.peer_secrets, os.urandom)
                role.parties = end.parties.with_peer
                with suppress(OSError):
                    for _ in range(_GREETINGS):
                        port.sendto(role.announcement(now_ns()), end.peer_address)
