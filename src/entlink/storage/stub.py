"""An SQLite database with no tables, which stands where format 1 had its archive.

Every release reads its version first, so an earlier one refuses the folder and spares the logs.
"""

import struct

from entlink.storage.disk import FORMAT_VERSION

_VERSIONS = struct.Struct("!60xI4xI")
"""SQLite's `user_version` and `application_id`."""

STUB = (
    struct.pack("!16sH6B", b"SQLite format 3", 512, 1, 1, 0, 64, 32, 32).ljust(60, b"\0")
    + struct.pack("!I4xI28x", FORMAT_VERSION, FORMAT_VERSION)
    + struct.pack("!B4xH", 13, 512)
).ljust(512, b"\0")


def declared_version(database: bytes) -> int:
    """The stub says its version twice, so that damage does not pass for a later release."""
    if not database.startswith(STUB[:16]) or len(database) < _VERSIONS.size:
        return 0
    versions: tuple[int, int] = _VERSIONS.unpack_from(database)
    return versions[1] if 1 < versions[1] <= FORMAT_VERSION else versions[0]
