"""Finds out whether a host's disk could take more parts, before any is sent to it."""

import shutil
import tempfile
from functools import partial

from entlink.runtime.config.board import Version
from entlink.runtime.config.layout import Layout
from entlink.runtime.takeover.errands import Errand
from entlink.system.paths import exists

TRY_EVERY_S = 1.0
_BYTES_A_HOST, _BYTES_A_NODE = 8 << 20, 256 << 10


class Room:
    def __init__(self, layout: Layout, host: str, version: Version) -> None:
        self.trouble = ""
        self._folders, self._host = (layout.directory, layout.node_disk("")), host
        self._errand = Errand(TRY_EVERY_S)
        self._try(version)

    def try_if_due(self, version: Version) -> None:
        self._errand.start_if_due(partial(self._try, version))

    def _try(self, version: Version) -> None:
        wards = sum(self._host in node.standbys for node in version.network.nodes.values())
        needed = _BYTES_A_HOST + wards * _BYTES_A_NODE + 2 * len(version.data)
        try:
            for folder in filter(exists, self._folders):
                if shutil.disk_usage(folder).free < needed:
                    self.trouble = f"has less than {needed / 1e6:.0f} MB free on its disk"
                    return
                with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
                    file.write(b"?")
            self.trouble = ""
        except OSError as error:
            self.trouble = f"cannot write to its disk ({error.strerror})"
