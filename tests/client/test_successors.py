"""A client that comes after another, or calls while a node is down. The nodes are real."""

import pytest
from msgspec.structs import replace

import entlink
from entlink import Client, now_ns
from tests.support.cluster import eventually

KEY = {"pairs": 100_000, "min_fidelity": 0.9, "deadline_ms": 300_000, "id": "key"}
STORED = {"pairs": 2000, "min_fidelity": 0.9, "deadline_ms": 60_000, "id": "set", "hold_ms": 0}


@pytest.fixture
def alice(cluster):
    """Makes a new client."""
    return lambda **options: Client(cluster.credential("a", "alice"), **options)


@pytest.fixture(autouse=True)
def bob(cluster):
    with Client(cluster.credential("b", "bob")) as client:
        client.accept("*/alice")
        yield client


def test_a_repeat_spares_a_holder_that_lives_but_cannot_reach_its_node(cluster, alice):
    with alice() as first:
        first.create_measure("b", "bob", **KEY)
        with first._lock:  # so that it cannot reconnect
            cluster.kill_and_restart("a")
            with alice() as second, pytest.raises(entlink.HeldElsewhere, match="resume"):
                second.create_measure("b", "bob", **KEY)


def test_a_client_can_repeat_an_order_that_it_has_detached(alice):
    with alice() as client:
        order = client.create_measure("b", "bob", **KEY)
        next(order), next(order)
        order.detach()
        again = client.create_measure("b", "bob", **KEY)
        assert again.resumed and next(again).position > 0


def test_a_repeat_of_a_stored_order_gives_up_while_the_peer_is_down(cluster, alice):
    with alice() as first:
        first.create_keep("b", "bob", **STORED | {"pairs": 1})
        cluster.supervisor.kill("b")
    with alice(timeout_s=0.5) as second, pytest.raises((entlink.NodeBusy, entlink.NodeUnreachable)):
        second.create_keep("b", "bob", **STORED | {"pairs": 1})


def test_a_resumption_ends_by_the_orders_deadline(cluster, alice):
    with alice() as first:
        order = first.create_measure("b", "bob", **KEY | {"pairs": 100, "deadline_ms": 3000})
        order.detach()
    cluster.supervisor.kill("b")
    with alice(timeout_s=3600) as second:
        cursor = replace(order.cursor, deadline=now_ns() + 10**9)
        with pytest.raises(entlink.NodeUnreachable):
            second.resume(cursor)


def test_a_holders_cancel_by_name_is_its_own(alice):
    with alice() as client:
        order = client.create_measure("b", "bob", **KEY)
        client.cancel("key")
        assert order._order.cancelling and str(order.outcome()) == "failed: cancelled"


def test_a_repeat_gets_the_unread_pairs_of_an_order_that_was_detached_after_its_end(alice, bob):
    with alice() as first, alice() as second:
        order = first.create_measure("b", "bob", **KEY)
        incoming = bob.receive()
        theirs = len(next(incoming))
        incoming.cancel()
        theirs += sum(map(len, incoming))
        order.outcome()
        with pytest.raises(entlink.HeldElsewhere):
            second.create_measure("b", "bob", **KEY)
        order.detach()
        assert sum(map(len, second.create_measure("b", "bob", **KEY))) == theirs


def test_a_repeat_of_a_stored_order_has_its_voids(alice):
    wanted = STORED | {"pairs": 1}
    with alice() as first, alice() as second:
        order = first.create_keep("b", "bob", **wanted)  # which bob never reads
        assert list(order) and eventually(lambda: order.void)
        assert second.create_keep("b", "bob", **wanted).void == order.void


def test_a_holder_can_fetch_the_rest_as_soon_as_its_order_has_failed(cluster, alice):
    with alice() as client:
        order = client.create_measure("b", "bob", **KEY | {"pairs": 10, "deadline_ms": 3000})
        cluster.supervisor.kill("b")  # so that the verdict waits
        assert str(order.outcome()) == "failed: deadline"
        client.timeout_s = 0.2
        with pytest.raises(entlink.NodeUnreachable):
            client.resume(order.cursor)
        client.timeout_s = 30
        cluster.supervisor.start("b")
        again = client.resume(order.cursor)
        list(again)
        assert str(again.outcome()) == "failed: deadline"
