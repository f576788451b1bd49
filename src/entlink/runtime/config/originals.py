"""Tells the first folder that has made exports from a copy of it, which may lack later secrets.

No copy of a file keeps the time of its last change of status. The caller holds the folder's lock.
"""

from contextlib import suppress

from entlink.runtime.config import files, publishing
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import peek_network
from entlink.runtime.errors import NetworkError
from entlink.system.paths import exists


def may_be_outdated(layout: Layout) -> bool:
    """Whether it is a copy, and etcd cannot say which secrets it lacks."""
    if not exists(layout.anchored_at) or _is_anchored(layout):
        return False
    with suppress(NetworkError):
        if peek_network(layout).takeover and publishing.fetch(layout):
            return False
    return True


def note_current(layout: Layout) -> None:
    if not (layout.is_exported or _is_anchored(layout)):
        files.write(layout.anchor, b"", files.PUBLIC)
        files.write(layout.anchored_at, _anchors_time(layout), files.PUBLIC)


def _is_anchored(layout: Layout) -> bool:
    with suppress(OSError):
        return layout.anchored_at.read_bytes() == _anchors_time(layout)
    return False


def _anchors_time(layout: Layout) -> bytes:
    return b"%d\n" % layout.anchor.stat().st_ctime_ns
