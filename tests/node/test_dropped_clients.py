"""Whom a node throws out, and what it then logs."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.wire.client_messages import VERSION
from tests.support.raw_client import RawClient
from tests.support.virtual import link


@pytest.fixture
def cluster():
    return Cluster([link()], ("raw",), seed=1)


def test_a_backlog_that_was_sent_slowly_is_not_too_fast(cluster):
    client = RawClient(cluster, "a", "raw")
    cluster.run(0.1)
    backlog = b""
    for _ in range(300):
        backlog += client.line("pong") * 50
        cluster.run(0.01)
    client.write(backlog)
    assert client.answer_to(client.line("get_links", ref=1))["type"] == "links"


def test_each_is_logged_once_and_no_secret_is(cluster, caplog):
    RawClient(cluster, "a").send("hello", version=VERSION, app="raw", token="secret", client="c")
    RawClient(cluster, "a", "raw", "big").write(b"x" * 70_000)
    RawClient(cluster, "a", "raw", "odd").send("secret")
    cluster.run(0.1)
    lines = [record.getMessage() for record in caplog.records if record.name == "entlink.clients"]
    assert sorted(line.partition(":")[0] for line in lines) == [
        "dropped a client of nobody as denied",
        "dropped a client of raw as malformed",
        "dropped a client of raw as too_large",
    ]
    assert "secret" not in caplog.text
