"""A client that gives an order up and asks for it again gets it, whatever is on its way or lost."""

import pytest

from entlink.client.stream import Cursor
from entlink.lab.virtual.cluster import Cluster
from tests.support.disks import ENDS, acknowledged
from tests.support.virtual import key, link

TERMS = key(200_000, 900_000)


def detached(requester, receiver, node):
    cluster = Cluster([link()], seed=1)
    name = acknowledged(cluster, requester, receiver, TERMS).name
    cluster.run(0.1)
    app = cluster.app(node)
    app.player.handle = lambda _: None
    app.session.detach(app.session.open_order(name), app.now())
    app.nudge()
    cluster.run(0.1)
    return cluster, app, name


@ENDS
def test_a_resumption_does_not_take_the_answer_to_an_abandoned_repeat(requester, receiver):
    cluster, first, name = detached(requester, receiver, requester)
    app = first.second_client(lambda _: None)
    app.player.handle = lambda _: None
    cluster.run(0.1)
    session, now = app.session, app.now()
    repeat = session.place(receiver, "app", TERMS, now, id=name.rpartition("/")[2], may_repeat=True)
    session.abandon(repeat, now)
    order = session.resume(Cursor(name, receiver), now)
    app.nudge()
    cluster.run(1)
    assert order.holding and order.declined is None


@ENDS
@pytest.mark.parametrize("how", ["accept", "give up resuming"])
def test_an_order_is_offered_again_though_the_connection_was_broken(requester, receiver, how):
    cluster, app, name = detached(requester, receiver, receiver)
    cluster.inject("disconnect", receiver, for_s=0.001)
    if how == "accept":
        app.session.accept(["*/app"], app.now())
    else:
        app.session.detach(app.session.resume(Cursor(name, requester), app.now()), app.now())
    app.nudge()
    cluster.run(5)
    assert app.session.open_order(name)
