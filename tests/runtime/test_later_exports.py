"""Without etcd, an export reaches each host that needs one, and destroys no later secrets."""

import pytest

from entlink.runtime.config import changes
from entlink.runtime.config.export import export_all, export_host
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.errors import NetworkError
from entlink.runtime.setup import create_network
from tests.support.cluster import FAST

OTHER = "127.0.0.2"


@pytest.fixture
def layout(tmp_path):
    layout = create_network(tmp_path / "first", {("a", "b"): FAST})
    changes.add_links(layout, {("b", "c"): FAST}, OTHER)
    for recorder, entry in load_network(layout).recorders.items():
        if entry.host == OTHER:
            changes.remove_recorder(layout, recorder, {})
    return layout


def test_a_host_whose_last_node_is_removed_gets_that_news(layout, tmp_path):
    changes.add_links(layout, {("a", "d"): FAST}, lone := "127.0.0.3")
    export_all(layout, out := tmp_path / "out")
    changes.remove_node(layout, "d")
    assert not load_network(layout).parts_on(lone)
    export_all(layout, out)
    assert "d" not in load_network(Layout(out / lone)).nodes


def test_a_revoked_token_is_not_exported_over_its_successor(layout, tmp_path):
    changes.add_application(layout, "key")
    backup = layout.secrets("c").read_bytes()
    changes.renew_application(layout, "key")
    current = (host := export_host(layout, OTHER, tmp_path / "out")).secrets("c").read_bytes()
    layout.secrets("c").write_bytes(backup)
    with pytest.raises(NetworkError, match="has later secrets of c"):
        export_host(layout, OTHER, host.directory)
    assert host.secrets("c").read_bytes() == current
    changes.renew_application(layout, "key")
    export_host(layout, OTHER, host.directory)
