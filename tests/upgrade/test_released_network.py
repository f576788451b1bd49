"""The folder, backups, credentials and cursors of release 0.3.0 work on real processes."""

import json
import shutil
from pathlib import Path

import msgspec
import pytest

from entlink import Cursor
from entlink.runtime.config import addresses
from entlink.runtime.config.layout import Layout
from entlink.runtime.supervisor import Supervisor
from tests.fixtures import write_network as fixture
from tests.support.commands import await_link, command

RELEASED = Path(fixture.__file__).with_name("network-0.3.0")
EXPECTED = json.loads((RELEASED / "expected.json").read_text())


@pytest.fixture
def layout(tmp_path):
    """Only the ports change, as the old ones may be taken."""
    layout = Layout(shutil.copytree(RELEASED / "network", tmp_path / "network"))
    network, free = json.loads(layout.network_file.read_text()), addresses.free_ports("127.0.0.1")
    for part in (*network["nodes"].values(), *network["stations"].values()):
        part["port"] = next(free)
    layout.network_file.write_text(json.dumps(network))
    for path in layout.credential_files():
        credential = json.loads(path.read_text())
        port = network["nodes"][credential["node"]]["port"]
        path.write_text(json.dumps(credential | {"port": port}))
    for path in layout.directory.rglob("*"):  # Git keeps no permissions.
        path.chmod(0o700 if path.is_dir() else 0o600)
    return layout


@pytest.mark.parametrize("from_backups", [False, True])
def test_its_orders_and_unsaved_outcomes_are_all_there(layout, from_backups):
    if from_backups:
        shutil.rmtree(layout.directory / "data")
        for node in "abc":
            assert command(layout, "restore", node, RELEASED / f"{node}.zip") == 0
    with Supervisor(layout, seed=1) as supervisor:
        supervisor.wait_ready()
        await_link(layout, "b", "a")
        with fixture.client(layout, "b", "bob") as bob:
            found = {name: bob.look_up(name).state for name in EXPECTED["finished"]}
        assert found == EXPECTED["finished"]
        for node, app in (("a", "alice"), ("b", "bob")):
            end = EXPECTED["open"][node]
            with fixture.client(layout, node, app) as client:
                order = client.resume(msgspec.convert(end["cursor"], Cursor))
                assert fixture.pairs_of(next(order))[: len(end["unsaved"])] == end["unsaved"]
                order.detach()
        assert not supervisor.deaths()
