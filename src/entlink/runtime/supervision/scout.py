"""Finds the functions that a node's start runs, by starting a node of a throwaway network.

Python writes to a function's code when it runs it. These few hundred functions lie on as many
pages, which every node would copy, unless the parent first gathers them.
"""

import os
import signal
import tempfile
from array import array
from contextlib import suppress
from pathlib import Path
from threading import Thread

from entlink.model.physics import Calibration
from entlink.runtime.compact import noting
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts.control import PartOptions
from entlink.runtime.parts.forking import fork
from entlink.runtime.parts.node_settings import read_node_settings
from entlink.runtime.parts.part import run_part
from entlink.runtime.setup import create_network

_LINK = Calibration(2, 2, 1, 1000, 0.01, 0.9, 100)


def code_of_a_start(patience_s: int = 2) -> set[int]:
    """The `id` of each code object, or none if the scout fails."""
    ran: set[int] = set()

    def start_and_stop() -> None:
        signal.alarm(patience_s)
        Thread().start()
        signal.raise_signal(signal.SIGTERM)  # It waits until the node has started.
        run_part(layout, "a", PartOptions(log_to_file=True))
        found.write_bytes(array("Q", ran.copy()))

    with suppress(NetworkError, OSError), tempfile.TemporaryDirectory(prefix="entlink-") as folder:
        found = Path(folder, "found")
        layout = create_network(Path(folder, "network"), {("a", "b"): _LINK}, {"a": ["app"]})
        read_node_settings(layout, "a")  # Each node would otherwise build the same decoders.
        with noting(ran):
            scout = fork("scout", start_and_stop)
        if not os.waitpid(scout, 0)[1]:
            return {*array("Q", found.read_bytes())}
    return set()
