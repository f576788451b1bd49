"""An old network of one host, which is upgraded in its exported folder. This is a known issue."""

from entlink.cli import up
from entlink.runtime.config import changes
from entlink.runtime.config.export import export_host
from entlink.runtime.config.network_file import load_network
from entlink.runtime.setup import create_network
from tests.client.test_programs import without_processors
from tests.runtime.test_setup import APPS
from tests.support.cluster import CHAIN
from tests.support.open_bugs import fails_if


@fails_if("is_exported", "`up` edits an exported folder, of which the first one learns nothing")
def test_the_next_export_undoes_nothing_that_an_upgrade_did(tmp_path, is_exported):
    first = create_network(tmp_path / "first", CHAIN, APPS)
    without_processors(first)
    running = export_host(first, "127.0.0.1", tmp_path / "host") if is_exported else first
    up._add_processors(running, load_network(running))
    changes.remove_application(first, "bob")
    again = export_host(first, "127.0.0.1", tmp_path / "again")
    assert load_network(again).processors == load_network(running).processors
