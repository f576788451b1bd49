"""A warden ends the drain of an overdue move. No node may then move undrained."""

import pytest

from entlink.runtime.config import changes
from entlink.runtime.config.board import Board
from tests.support.cluster import eventually
from tests.support.commands import command
from tests.support.sites import C


@pytest.mark.parametrize(("owner", "step"), [(Board, "append"), (changes, "move_parts")])
def test_a_command_that_stalls_moves_no_undrained_node(site, monkeypatch, owner, step):
    def stalled(*args):
        eventually(lambda: not site.report("c").is_moving)
        site.running[C].kill("c")  # This also ends the drain that the connection holds.
        site.running[C].start("c")
        assert not eventually(lambda: site.report("c")).draining
        return go_on(*args)

    go_on = getattr(owner, step)
    monkeypatch.setattr(owner, step, stalled)
    command(site.first, "move", "c")
    assert site.latest.nodes["c"].host == C
