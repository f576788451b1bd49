"""An operator can stop a node whose disk has room for empty files only."""

import errno

import pytest

from entlink.runtime.config import files
from entlink.runtime.setup import create_network
from tests.support.cluster import FAST
from tests.support.commands import command


@pytest.mark.parametrize("is_full", [False, True])
def test_a_node_can_be_stopped_on_a_full_disk(tmp_path, monkeypatch, is_full):
    layout = create_network(tmp_path / "net", {("a", "b"): FAST}, {"a": ["alice"], "b": ["bob"]})
    layout.node_disk("a").mkdir(parents=True, exist_ok=True)
    write_all = files.write_all

    def write_if_it_fits(contents, *rest, **how):
        if is_full and any(contents.values()):
            raise OSError(errno.ENOSPC, "No space left on device")
        write_all(contents, *rest, **how)

    monkeypatch.setattr(files, "write_all", write_if_it_fits)
    assert command(layout, "stop", "a", "--now") == 0
    assert layout.hold("a", "stopped").exists()
