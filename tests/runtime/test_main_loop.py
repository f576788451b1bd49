"""A part's main loop, around a host that has nothing to do."""

import subprocess
import sys

SCRIPT = """
import signal, sys
from pathlib import Path
from unittest.mock import Mock

from entlink.model.time import NEVER, SECOND
from entlink.runtime import linux
from entlink.runtime.config.layout import Layout
from entlink.runtime.io.loop import Loop
from entlink.runtime.parts import heap, part
from entlink.runtime.parts.control import PartOptions

def turn():
    if host.turn.call_count == 600:
        signal.raise_signal(signal.SIGTERM)
    return NEVER

host, wait = Mock(turn=Mock(side_effect=turn)), Loop.wait
linux.now_ns = lambda: host.turn.call_count * SECOND
Loop.wait, heap.give_back = lambda loop, _until: wait(loop, 0), Mock(return_value=0)
part.run_worker(Layout(Path(sys.argv[1])), "a", "a", PartOptions(), None, lambda _loop: host)
print(heap.give_back.call_count)
"""


def test_an_idle_node_collects_its_garbage_once_a_minute(tmp_path):
    collections = subprocess.check_output([sys.executable, "-c", SCRIPT, tmp_path], timeout=120)
    assert 9 <= int(collections) <= 11
