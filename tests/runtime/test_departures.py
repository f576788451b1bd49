"""What becomes of a node's applications when the node leaves, and when it returns."""

import pytest

from entlink.runtime.config import changes
from entlink.runtime.config.keyring import load_keyring
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network, save_network
from entlink.runtime.setup import create_network
from tests.support.cluster import APPS, CHAIN, FAST
from tests.support.commands import command


@pytest.fixture
def layout(tmp_path):
    layout = create_network(tmp_path / "net", CHAIN, dict.fromkeys("abc", APPS))
    for app, nodes in (("key", "bc"), ("lab", "c")):
        changes.add_application(layout, app, nodes, 3)
        changes.limit_application(layout, app, {"max_share": 0.3})
    return layout


def apply(layout, links):
    changes.match_links(layout, links, None, lambda *_: True)
    return load_network(layout)


def test_the_earlier_file_brings_a_nodes_applications_back(layout):
    before = load_network(layout)
    assert apply(layout, {("a", "b"): FAST}).limits.keys() == {"key"}
    after = apply(layout, CHAIN)
    assert after.nodes["c"].applications == before.nodes["c"].applications
    assert after.limits == before.limits
    assert layout.credential("c", "lab").exists()


def test_a_returning_node_admits_no_removed_application_and_no_namesake(layout):
    apply(layout, {("a", "b"): FAST})
    changes.remove_application(layout, "key")
    changes.add_application(layout, "lab", "a")
    after = apply(layout, CHAIN)
    assert after.nodes["c"].applications.keys() == {"operator", *APPS}
    assert not after.limits


def test_limits_end_with_their_applications_last_node(layout):
    changes.remove_node(layout, "c")
    assert load_network(layout).limits.keys() == {"key"}
    changes.add_application(layout, "lab")
    assert load_network(layout).limits.keys() == {"key"}


def test_a_new_nodes_applications_have_higher_ids_than_its_namesakes(layout):
    for _ in range(20):
        changes.remove_application(layout, "lab")
        changes.add_application(layout, "lab", "c")
    former = load_keyring(layout, "c").application_ids["lab"]
    changes.remove_node(layout, "c")
    changes.add_links(layout, {("b", "c"): FAST})
    assert min(load_keyring(layout, "c").application_ids.values()) > former


def test_an_export_to_all_includes_a_host_that_an_edit_by_hand_has_emptied(tmp_path):
    hosts = "127.0.1.1", "127.0.1.2", "127.0.1.3"
    layout = create_network(tmp_path / "net", CHAIN, dict.fromkeys("abc", APPS), hosts=hosts)
    assert command(layout, "export", "--all", tmp_path) == 0
    emptied = (network := load_network(layout)).nodes["c"].host
    for part in network.parts.values():
        part.host = "127.0.1.4" if part.host == emptied else part.host
    save_network(layout, network)
    assert command(layout, "export", "--all", tmp_path) == 0
    assert load_network(Layout(tmp_path / emptied)).nodes["c"].host == "127.0.1.4"
