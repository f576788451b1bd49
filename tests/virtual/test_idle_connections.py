"""Connections and orders that only wait cost a node little, and keep nobody out."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.model.time import MS
from entlink.node.connection import ClientConnection
from tests.support.backlogs import idle_reader
from tests.support.raw_client import RawClient
from tests.support.virtual import key, link, run_to_end

WORKERS, ORDERS = 300, 40


@pytest.mark.parametrize("accepted", ["a/app/other-", "a/app"])
def test_the_search_for_a_reader_takes_little_of_any_turn(monkeypatch, accepted):
    cluster = Cluster([link()], seed=1)
    reader = idle_reader(cluster)
    orders = []
    for _ in range(ORDERS):
        orders.append(cluster.app("a").order("b", key(1)))
        cluster.run_until(lambda: orders[-1].stream.seen)
        cluster.app("a").cancel(orders[-1])
    run_to_end(cluster, *orders)
    workers = [RawClient(cluster, "b", "app", f"w{number}") for number in range(WORKERS)]
    for worker in workers:
        worker.send("accept", ref=1, senders=[accepted], max_open=0)
    cluster.run(1)
    asked_at, accepts = [], ClientConnection.accepts
    monkeypatch.setattr(
        ClientConnection,
        "accepts",
        lambda *both: asked_at.append(cluster.loop.now) or accepts(*both),
    )
    reader.close()
    cluster.run(10)
    assert max(sum(0 <= t - at < 10 * MS for t in asked_at) for at in set(asked_at)) <= 3 * WORKERS
    if accepted != "a/app":
        assert len(asked_at) <= (WORKERS + 1) * ORDERS
    workers[0].send("accept", ref=2, senders=["*"])
    cluster.run(0.01)
    assert len(workers[0].of_type("incoming")) == ORDERS


def test_standing_orders_that_have_run_out_do_not_fill_their_receiver():
    cluster = Cluster([link()], ["app", "gone"])
    receiver, gone = cluster.app("b"), cluster.app("a", "gone")
    limits = {"max_open": 3, "max_periods": 1}
    receiver.post(lambda: receiver.session.accept(["*/*"], receiver.now(), **limits))
    cluster.run(0.1)
    for _ in range(3):
        terms = Terms.standing(1, 0.9, 100, 1, deadline_ms=3_600_000)
        order = gone.order("b", terms, receiver="app")
        cluster.run_until(lambda order=order: order.stream.reported)
        gone.post(gone.session.detach, order, gone.now())
        cluster.run(1)
    cluster.run(5)
    assert run_to_end(cluster, cluster.app("a").order("b", key(10))) == ["fulfilled"]
