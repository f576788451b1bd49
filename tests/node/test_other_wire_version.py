"""A neighbour of another wire version is named, although its channels have other IDs."""

from unittest.mock import Mock

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.time import MS, SECOND
from entlink.wire.channel import peer_channel_name
from entlink.wire.handshake import Dialer, Listener
from entlink.wire.header import VERSION
from entlink.wire.strays import Strays
from tests.support.virtual import link

OLD_PREFIX = bytes([VERSION - 1]) + b"other ID"


@pytest.mark.parametrize("is_authentic", [True, False])
@pytest.mark.parametrize(("node", "old"), ["ab", "ba"])
def test_a_node_names_the_version_of_a_greeting_that_its_neighbour_signed(
    node, old, is_authentic, monkeypatch, caplog
):
    cluster = Cluster([link("a", "b")])
    cluster.inject("kill", old, 100)
    cluster.run(1)
    process = cluster.nodes[node]
    secrets = process.config.links[0].peer_secrets if is_authentic else (b"another",)
    monkeypatch.setattr("entlink.wire.handshake.channel_prefix", lambda _: OLD_PREFIX)
    ends = (role(peer_channel_name("a:b"), secrets, bytes) for role in (Dialer, Listener))
    process.datagrams_arrived([b"", OLD_PREFIX, *(end.announcement(0) for end in ends)] * 2)
    cluster.run(0.1)
    assert caplog.text.count(f"speaks wire version {VERSION - 1}") == is_authentic


def test_a_stream_of_strays_gets_few_signatures_checked():
    strays, channel = Strays(), Mock()
    for now in range(SECOND, 2 * SECOND, MS):
        strays.examine(OLD_PREFIX, [channel] * 300, now)
    assert 10_000 < channel.note_other_version.call_count < 25_000
