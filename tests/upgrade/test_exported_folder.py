"""An old network of one host, which is upgraded in its exported folder."""

import pytest
from msgspec.structs import replace

from entlink.cli import up
from entlink.runtime.config import changes
from entlink.runtime.config.export import export_host
from entlink.runtime.config.network_file import load_network, save_network
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts.node_settings import read_node_settings
from entlink.runtime.setup import create_network
from tests.client.test_programs import without_processors
from tests.runtime.test_setup import APPS
from tests.support.cluster import CHAIN
from tests.support.commands import command
from tests.support.open_bugs import fails_if


@pytest.mark.parametrize("is_exported", [False, True])
def test_the_next_export_undoes_nothing_that_an_upgrade_did(tmp_path, is_exported):
    first = create_network(tmp_path / "first", CHAIN, APPS)
    without_processors(first)
    running = export_host(first, "127.0.0.1", tmp_path / "host") if is_exported else first
    up._add_new_parts(running, load_network(running))
    changes.remove_application(first, "bob")
    again = export_host(first, "127.0.0.1", tmp_path / "again")
    assert load_network(again).processors == load_network(running).processors


@fails_if("lacks_host", "an export of 0.2.0 then looks just like the first folder")
def test_a_folder_that_may_be_an_unmarked_export_gets_no_id_of_its_own(tmp_path, lacks_host):
    layout = create_network(tmp_path, CHAIN, APPS)
    without_processors(layout)
    save_network(layout, old := replace(load_network(layout), id=""))
    up._add_new_parts(layout, old, None if lacks_host else "127.0.0.1")
    assert load_network(layout) == old


@pytest.mark.parametrize("edit", ["app add x", "link remove a:b", "remove a", "rotate prepare"])
def test_an_exported_folder_refuses_edits(tmp_path, edit, capsys):
    def contents():
        return {path: path.read_bytes() for path in host.directory.rglob("*.json")}

    first = create_network(tmp_path / "first", CHAIN, APPS)
    host = export_host(first, "127.0.0.1", tmp_path / "host")
    before = contents()
    assert command(host, *edit.split()) == 2
    assert "first folder" in capsys.readouterr().err and contents() == before


def test_a_node_takes_on_no_file_whose_id_its_disk_would_refuse(tmp_path):
    layout = create_network(tmp_path, CHAIN, APPS)
    running = read_node_settings(layout, "a")
    save_network(layout, replace(load_network(layout), id="another"))
    with pytest.raises(NetworkError, match=running.network.id):
        read_node_settings(layout, "a", running)
