"""A hub answers as a node of one process would."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing
from entlink.node.api import reports
from tests.support.processors import PERFECT, Programmer, op
from tests.support.raw_client import RawClient
from tests.support.twins import Script
from tests.support.virtual import link
from tests.virtual.test_programs import stored
from tests.virtual.test_workers import HUB, how, order

ANY_NODE = pytest.mark.parametrize("workers", [1, 3])


def node_of(workers, seed=1):
    """With three workers, each link has its own, and so has the processor."""
    links = [link(*sorted((HUB, peer)), fidelity=1.0, decay_ms=1e12) for peer in "az"]
    timing = Timing(workers=workers)
    return Cluster(links, ("app", "raw"), seed=seed, timing=timing, processor=PERFECT)


@ANY_NODE
def test_a_program_learns_nothing_of_another_applications_pair(workers):
    def joined_to(pair):
        new = [f"q{number}" for number in range(9)]
        operations = [op("move", pair), *(op("new", name) for name in new)]
        operations += [op("cz", pair, name) for name in new]
        return spy.run(*operations, *(op("release", name) for name in (pair, *new)))

    cluster = node_of(workers)
    spy, far = Programmer(cluster, HUB, "raw"), Programmer(cluster, "a")
    ((pair, _),) = stored(cluster, HUB, "a")
    joins = [each for name in "xyz" for each in (op("new", name), op("cnot", pair, name))]
    assert far.run(op("move", pair), *joins) == [0] * 7
    assert joined_to(pair) == joined_to(pair[:-12] + "f" * 12)


@ANY_NODE
def test_requests_with_one_ref_each_get_their_own_answer(workers):
    client = RawClient(cluster := node_of(workers), HUB, "raw")
    lines = [client.line("look_up", ref=1, order=f"{peer}/app/o") for peer in "az"]
    client.write(b"".join(lines + [client.line(kind, ref=1) for kind in ("inspect", "get_links")]))
    cluster.run(0.1)
    answers = sorted(event["type"] for event in client.events if event.get("ref") == 1)
    assert answers == ["error", "links", "status", "status"]
    assert [each["peer"] for each in client.of_type("links")[0]["links"]] == ["a", "z"]


@ANY_NODE
@pytest.mark.parametrize(("kind", "fields"), [("cancel", {"ref": 1}), ("ack", {"through": 10})])
def test_a_request_that_names_a_peer_changes_no_order_on_another_link(workers, kind, fields):
    client = RawClient(cluster := node_of(workers), HUB, "raw")
    client.write(order(client, "a"))
    cluster.run(1)
    for peer in "za":
        client.send(kind, order="m/raw/o", peer=peer, **fields)
        cluster.run(0.2)
        assert bool(client.of_type("ended") + client.of_type("complete")) == (peer == "a")


@ANY_NODE
def test_an_error_in_a_request_that_only_reads_closes_only_its_connection(workers, monkeypatch):
    cluster = node_of(workers)
    unlucky, other = (RawClient(cluster, HUB, "raw", name) for name in ("unlucky", "other"))
    monkeypatch.setattr(reports, "neighbour", lambda *_: [][0])
    assert unlucky.answer_to(unlucky.line("get_links", ref=1))["code"] == "busy"
    assert how(other.answer_to(order(other, "a"))) == "acknowledged" and unlucky.closed


@pytest.mark.parametrize("seed", range(12))
def test_random_requests_get_the_same_answers(seed):
    plain, hub = (Script(node_of(workers, seed), seed) for workers in (1, 2 + seed % 2))
    for _ in range(100):
        (requests, expected), (_, heard) = plain.step(), hub.step()
        assert heard == expected, requests


@ANY_NODE
def test_an_applications_wildcards_are_counted_over_the_whole_node(workers):
    cluster = node_of(workers)
    cluster.run(1)
    clients = [RawClient(cluster, HUB, "raw", f"client{number}") for number in range(40)]
    cluster.run(0.1)

    def accept(some, ref):
        for client in some:
            client.send("accept", ref=ref, senders=[f"*/x{number}" for number in range(256)])
        cluster.run(1)
        assert not any(client.closed for client in some)
        return [c for c in some if ref not in (ok["ref"] for ok in c.of_type("ok"))]

    refused = accept(clients, 1)  # The application's first client has two, so 31 fit.
    assert [client.of_type("error")[0]["code"] for client in refused] == ["invalid"] * 9
    assert accept(clients, 2) == refused
    for client in [each for each in clients if each not in refused][:5]:
        client.close()
    cluster.run(0.1)
    assert len(accept(refused, 3)) == 4
