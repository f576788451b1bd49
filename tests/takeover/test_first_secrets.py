"""A network from before 0.6.0 gets its recorders with no export, and no host learns too much."""

import pytest

from entlink.runtime.config import changes, first_secrets, publishing, upkeep
from entlink.runtime.config.network import Takeover
from entlink.runtime.config.network_file import load_network, save_network
from entlink.runtime.config.vault import load_keyrings
from entlink.runtime.setup import TakeoverPlan, create_network
from tests.support.cluster import APPS, FAST
from tests.support.sites import start_etcd


@pytest.mark.parametrize("tls", [True, False])
def test_a_host_derives_the_secrets_of_just_the_parts_that_it_holds(tmp_path, tls):
    links = dict.fromkeys(zip("abcde", "bcdef", strict=True), FAST)
    hosts = [f"127.0.1.{number}" for number in range(1, 7)]
    with start_etcd(tmp_path / "etcd") as etcd:
        plan = TakeoverPlan(Takeover((etcd.url,)), (), standby_count=1)
        apps = dict.fromkeys("abcdef", APPS)
        first = create_network(tmp_path / "net", links, apps, hosts=hosts, tls=tls, takeover=plan)
        with changes.editing(first) as network:
            network.recorders = {}
            save_network(first, network)
            upkeep.purge(first, network)
        exported = load_keyrings(first, load_network(first).parts)
        changes.add_recorders(first)
        network = publishing.publish(first).network
    issued = load_keyrings(first, network.parts)
    for held in network.parts_by_holder().values():
        own = {part: exported[part] for part in exported.keys() & held}
        gained = first_secrets.gained(network, network.parts, own)
        assert gained.keys() == {*network.nodes, *network.recorders}.intersection(held)
        assert all(gained[part].shared == issued[part].shared for part in gained)
