"""Finds the functions that a node's start runs, by starting a node of a throwaway network.

Python writes to a function's code when it runs it. These few hundred functions lie on as many
pages, which every node would copy, unless the parent first gathers them in the compact heap.
"""

import os
import signal
import sys
import tempfile
from array import array
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from threading import Thread
from types import FrameType

from entlink.model.physics import Calibration
from entlink.runtime.config.layout import Layout
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts.control import PartOptions
from entlink.runtime.parts.forking import fork
from entlink.runtime.parts.node_settings import read_node_settings
from entlink.runtime.parts.part import run_part
from entlink.runtime.setup import create_network

_LINK = Calibration(2, 2, 1, 1000, 0.01, 0.9, 100)


def code_of_a_start(greet: Callable[[], object], patience_s: int = 2) -> set[int]:
    """The `id` of each code object. `greet` runs what a node does when it meets its neighbours."""
    with suppress(NetworkError, OSError), tempfile.TemporaryDirectory(prefix="entlink-") as folder:
        layout = create_network(Path(folder, "network"), {("a", "b"): _LINK}, {"a": ["app"]})
        read_node_settings(layout, "a")  # Each node would otherwise build the same decoders.
        return _trace(layout, greet, Path(folder, "found"), patience_s)
    return set()


def _trace(layout: Layout, greet: Callable[[], object], found: Path, patience_s: int) -> set[int]:
    ran: set[int] = set()

    def note(frame: FrameType, _event: str, _value: object) -> None:
        ran.add(id(frame.f_code))

    def start_and_stop() -> None:
        signal.alarm(patience_s)
        greet()
        Thread().start()
        signal.raise_signal(signal.SIGTERM)  # It waits until the node has started.
        run_part(layout, "a", PartOptions(log_to_file=True))
        found.write_bytes(array("Q", ran.copy()))

    other_tracer = sys.gettrace()
    sys.settrace(note)
    try:
        scout = fork("scout", start_and_stop)
    finally:
        sys.settrace(other_tracer)
    has_failed = os.waitpid(scout, 0)[1]
    return set() if has_failed else {*array("Q", found.read_bytes())}
