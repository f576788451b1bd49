"""Which version of the network file last concerned each part of a host that follows etcd.

The supervisor shares this with the excerpts. A part notes the version that it has taken on, and the
warden reports those that are behind.
"""

from msgspec import Struct, msgpack

from entlink.runtime.config.layout import Layout

ENTRY = ""
"""Its name among the excerpts."""


class Concerns(Struct, frozen=True):
    version: int = 0
    """That of the excerpts."""
    since: dict[str, int] = {}
    """By part. It leaves out any that has had no news since it came to this host."""


def shared_concerns(layout: Layout) -> Concerns:
    data = layout.excerpts and layout.excerpts.read(ENTRY)
    return msgpack.decode(data, type=Concerns) if data else Concerns()
