"""A caller's enums, subclasses and NumPy scalars do what the plain texts and numbers would."""

from enum import Enum, IntEnum

import numpy as np
import pytest

import entlink
from entlink.client.codec import plain
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.cluster import PATIENCE_S
from tests.support.virtual import link

Site = Enum("Site", {"B": "b"}, type=str)
Place = Enum("Place", {"B": "b"})
Size = IntEnum("Size", {"TWO": 2})


class Label(str):
    def __str__(self):
        return "a label"


PEERS = pytest.mark.parametrize("peer", [Site.B, Place.B, Label("b"), np.str_("b")], ids=repr)


@pytest.mark.parametrize(
    ("given", "meant"),
    [(Site.B, "b"), (Label("b"), "b"), (Size.TWO, 2), (np.int8(2), 2), (np.float64(2), 2.0)],
)
def test_each_has_a_plain_value(given, meant):
    assert (type(plain(given)), plain(given)) == (type(meant), meant)


@PEERS
def test_short_orders_use_tickets_whatever_the_peers_type(peer):
    cluster = Cluster([link()])
    session = cluster.app("a").session
    for each in peer, "b", peer:
        terms = Terms("keep", Size.TWO, np.float32(0.8), np.int16(500))
        order = session.place(each, "app", terms, cluster.app("a").now())
        assert type(order.peer) is str and "~b~" in order.name


@PEERS
def test_every_call_takes_them(cluster, peer):
    with (
        entlink.Client(cluster.credential("a", "alice"), timeout_s=np.int8(PATIENCE_S)) as alice,
        entlink.Client(cluster.credential("b", "bob")) as bob,
    ):
        bob.accept(Label("a/alice"))
        terms = {"pairs": Size.TWO, "min_fidelity": 0.7, "confidence": 0.5, "wait": True}
        times = {"period_ms": np.int16(1000), "periods": np.int16(100)}
        order = alice.create_standing(peer, Label("bob"), **terms, **times, id=Label("mine"))
        assert order.terms.deadline_ms > 100_000 and type(order.peer) is str
        assert bob.receive(timeout_s=np.int8(PATIENCE_S)).name == "a/alice/mine"
        assert [each.order for each in alice.open_orders(peer)] == ["a/alice/mine"]
        assert alice.cancel(Label("mine")) is None
