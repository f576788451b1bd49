"""The folder, backups, credentials and cursors of each release work on real processes."""

import json
import shutil
from pathlib import Path

import pytest

from entlink.runtime.config.layout import Layout
from entlink.runtime.supervisor import Supervisor
from tests.fixtures import write_network as fixture
from tests.support import kept_folders as kept
from tests.support.commands import await_link, command

FIXTURES = Path(fixture.__file__).parent


def assert_orders_are_kept(layout, expected):
    with fixture.client(layout, "b", "bob") as bob:
        found = {name: bob.look_up(name).state for name in expected["finished"]}
    assert found == expected["finished"]
    for node, app in (("a", "alice"), ("b", "bob")):
        end = expected["open"][node]
        with fixture.client(layout, node, app) as client:
            order = client.resume(kept.cursor_of(end))
            assert fixture.pairs_of(next(order))[: len(end["unsaved"])] == end["unsaved"]
            order.detach()


@pytest.mark.parametrize(
    ("from_backups", "when"), [(False, kept.a_second_later), (True, kept.rebooted_a_year_later)]
)
@pytest.mark.parametrize("name", sorted(path.name for path in FIXTURES.glob("network-*")))
def test_its_orders_and_unsaved_outcomes_are_all_there(name, from_backups, when, tmp_path):
    released = FIXTURES / name
    layout = Layout(kept.copy_with_free_ports(released / "network", tmp_path / "network"))
    kept.set_link_clocks(tmp_path, when)
    if from_backups:
        shutil.rmtree(layout.directory / "data")
        for node in "abc":
            assert command(layout, "restore", node, released / f"{node}.zip") == 0
    with Supervisor(layout, seed=1) as supervisor:
        supervisor.wait_ready()
        await_link(layout, "b", "a")
        assert_orders_are_kept(layout, json.loads((released / "expected.json").read_text()))
        assert not supervisor.deaths()
