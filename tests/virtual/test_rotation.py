"""The links' secrets are replaced in three phases, while orders run."""

from hashlib import sha256
from itertools import permutations, product

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from tests.support.open_bugs import fails_if
from tests.support.raw_client import RawClient
from tests.support.virtual import audited, link, run_to_end
from tests.virtual.test_lines import keep


def prepare(secrets):
    return secrets[0], secrets[0][1:] + secrets[0][:1]


def switch(secrets):
    return secrets[::-1]


def retire(secrets):
    return secrets[:1]


def reload(cluster, part, phase):
    if station := cluster.stations.get(part):
        station.reload(replace(station.config, secrets=tuple(map(phase, station.config.secrets))))
    else:
        node = cluster.nodes[part]
        (end,) = node.config.links
        fields = "peer_secrets", "station_secrets", "device_secrets"
        end = replace(end, **{field: phase(getattr(end, field)) for field in fields})
        node.reload(replace(node.config, links=(end,)))


@pytest.mark.parametrize("parts", [*permutations(["a", "b", "a:b"])], ids=" ".join)
def test_a_new_key_fails_no_stored_order(parts):
    cluster = Cluster([link(success_prob=2e-3)])
    for _ in range(10):
        order = cluster.app("a").order("b", keep(200, 900, hold_ms=0))
        for phase in (prepare, switch, retire):
            for part in parts:
                cluster.run(0.004)
                assert not order.is_over
                reload(cluster, part, phase)
        assert run_to_end(cluster, order) == ["fulfilled"]
        cluster.run(0.5)
    audited(cluster)


def test_a_secret_that_was_never_used_is_withdrawn_unnoticed():
    cluster = Cluster([link(success_prob=2e-3)])
    for _ in range(10):
        order = cluster.app("a").order("b", keep(200, 900, hold_ms=0))
        cluster.run(0.02)
        reload(cluster, "b", prepare)
        reload(cluster, "b", retire)
        assert run_to_end(cluster, order) == ["fulfilled"]
        cluster.run(0.5)


@fails_if("misses_switch", "the session ends with its secret, and so do the heralds on their way")
def test_a_new_key_that_every_part_has_fails_no_stored_order(misses_switch):
    cluster = Cluster([link(success_prob=2e-3)])
    rest = [lambda secrets: retire(switch(secrets))] if misses_switch else [switch, retire]
    for parts in [*permutations(["a", "b", "a:b"])] * (20 if misses_switch else 1):
        order = cluster.app("a").order("b", keep(200, 900, hold_ms=0))
        for phase, part in product([prepare, *rest], parts):
            cluster.run(0.004)
            reload(cluster, part, phase)
        assert run_to_end(cluster, order) == ["fulfilled"]
        cluster.run(0.5)


def accept_tokens(cluster, node, *tokens):
    config, digests = cluster.nodes[node].config, (sha256(t.encode()).digest() for t in tokens)
    app = replace(config.applications["app"], token_digests=tuple(digests))
    cluster.nodes[node].reload(replace(config, applications=config.applications | {"app": app}))


@pytest.mark.parametrize("node", "ab")
def test_a_new_token_fails_no_stored_order(node):
    cluster = Cluster([link(success_prob=2e-3)])
    old = (app := cluster.app(node)).credential.token
    for new in map(str, range(30)):
        app.session.rotated_token = lambda new=new: new
        order = cluster.app("a").order("b", keep(200, 900, hold_ms=0))
        for tokens in [old, new], [new, old], [new]:
            cluster.run(0.01)
            assert not order.is_over
            accept_tokens(cluster, node, *tokens)
        assert run_to_end(cluster, order) == ["fulfilled"]
        cluster.run(0.5)
        old = new
    audited(cluster)


def test_a_wrong_token_keeps_no_connection_open():
    cluster = Cluster([link()])
    client = RawClient(cluster, "a", "app")
    cluster.run(0.1)
    accept_tokens(cluster, "a", "new", cluster.app("a").credential.token)
    client.send("show_token", token="wrong")
    cluster.run(0.1)
    assert not client.closed
    accept_tokens(cluster, "a", "new")
    cluster.run(0.1)
    assert client.closed


def test_a_refusal_that_a_closed_connection_lost_is_counted_once():
    cluster, moments_us = Cluster([link()], seed=1), range(1000, 5000, 10)
    cluster.app("b").accept_orders(accepting=False)
    for us in moments_us:
        cluster.run(0.5)
        order = cluster.app("a").order("b", keep(1, 5000))
        cluster.run(us / 1e6)
        cluster.inject("disconnect", "a/app", for_s=0.0001)
        run_to_end(cluster, order)
        assert order.declined.reason == "not_accepting"
    assert [each.count for each in cluster.inspect("a").links[0].setbacks] == [len(moments_us)]
