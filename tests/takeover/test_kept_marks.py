"""A supervisor leaves its marks in the machine's memory. No old disk may vouch by them."""

import hashlib
import shutil
from pathlib import Path

import pytest

from tests.support.cluster import eventually
from tests.support.commands import await_link
from tests.support.sites import B, C
from tests.takeover.test_lost_hosts import finished_order


@pytest.mark.parametrize("runs_elsewhere", [False, True])
def test_an_old_disk_vouches_for_nothing(site, tmp_path, runs_elsewhere):
    """The host can run on another machine for a while, and come back to its old folder."""
    await_link(site.first, "b", "c")
    site.running.pop(B).close()
    name = hashlib.sha256(bytes(site.layout(B).run / f"supervisor.{B}.marks.json")).hexdigest()
    marks = (note := Path(f"/dev/shm/entlink-{name[:16]}-marks")).read_bytes()
    old = shutil.copytree(disk := site.layout(B).node_disk("b"), tmp_path / "old")
    site.start(B)
    await_link(site.first, "b", "c")
    finished_order(site, "b", "c")
    site.kill(B, C)
    shutil.rmtree(disk)
    old.rename(disk)
    if runs_elsewhere:
        note.write_bytes(marks)
    site.start(B)
    assert not eventually(lambda: site.report("b")).links[1].has_whole_history
