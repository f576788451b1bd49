"""Where `entlink move` still holds orders up. It is a known issue."""

import subprocess
import sys

from tests.support.cluster import eventually
from tests.support.open_bugs import fails_if

KILLED_AT = """
import os, sys
from unittest.mock import patch
from entlink import cli
with patch("entlink.runtime.config." + sys.argv[1], lambda *_: os._exit(9)):
    cli.main(sys.argv[2:])
"""


@fails_if("at_its_write", "the node cannot tell that from a write that is still to come")
def test_a_move_that_is_killed_leaves_no_lasting_drain(site, at_its_write):
    step = "board.Board.append" if at_its_write else "generations.keep_removals"
    words = sys.executable, "-c", KILLED_AT, step, "move", "c", "--dir", site.first.directory
    assert subprocess.run(words, check=False).returncode == 9
    assert not eventually(lambda: site.report("c")).is_moving
