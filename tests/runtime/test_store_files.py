"""Whatever is done to a running recorder's files, its store ends up with every order."""

import os
import shutil

import pytest

from tests.runtime.test_recorder import FIRST, SECOND, assert_stored, back_up, billed  # noqa: F401
from tests.support.traffic import assert_serves

ENDINGS = "", "-wal", "-shm"
FAULTS = {
    "copy backup": lambda path, old: shutil.copyfile(old / "backup.db", path),
    "move backup": lambda path, old: os.replace(old / "backup.db", path),
    "copy all": lambda path, old: [shutil.copyfile(old / f"db{e}", f"{path}{e}") for e in ENDINGS],
    "copy log": lambda path, old: shutil.copyfile(old / "db-wal", f"{path}-wal"),
    "empty file": lambda path, _: os.truncate(path, 0),
    "empty log": lambda path, _: os.truncate(f"{path}-wal", 0),
    "delete log": lambda path, _: os.unlink(f"{path}-wal"),
    "delete index": lambda path, _: os.unlink(f"{path}-shm"),
}


@pytest.mark.parametrize("has_restarted", [False, True])
@pytest.mark.parametrize("fault", FAULTS)
def test_it_fills_itself_again(billed, tmp_path, fault, has_restarted):  # noqa: F811
    layout, supervisor = billed.layout, billed.supervisor
    path = layout.store_file(FIRST)
    back_up(layout, FIRST, tmp_path / "backup.db")
    supervisor.pause(FIRST)
    for ending in ENDINGS:
        shutil.copyfile(f"{path}{ending}", tmp_path / f"db{ending}")
    supervisor.resume(FIRST)
    assert_serves(layout)
    assert_stored(layout, 2)
    if has_restarted:
        supervisor.stop(FIRST)
        supervisor.start(FIRST)
        assert_stored(layout, 2)
    FAULTS[fault](path, tmp_path)
    assert_serves(layout)
    assert_stored(layout, 3)
    supervisor.kill(FIRST)
    supervisor.start(FIRST)
    assert_stored(layout, 3)
