"""An order that waits, with its client's `hello`, in the socket of a paused node."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.model.time import MS
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import key, link, run_to_end


def placed_during_a_pause(asked, pause_s):
    cluster = Cluster([link(), link("a", "c")], seed=1)
    cluster.inject("pause", "a", for_s=pause_s)
    cluster.inject("disconnect", "a/app", for_s=0.01)
    orders = [cluster.app("a").order(peer, asked) for peer in "bc"]
    run_to_end(cluster, *orders)
    return orders


@pytest.mark.parametrize(
    "asked", [Terms.standing(3, 0.9, 100, 30), key(300, 5500)], ids=["standing", "measured"]
)
def test_an_order_is_refused_if_it_no_longer_fits(asked):
    """The node wakes about a second before the deadline, or less."""
    assert all(order.declined for order in placed_during_a_pause(asked, 5))


def test_an_order_that_still_fits_is_fulfilled():
    assert all(order.outcome.fulfilled for order in placed_during_a_pause(key(20, 3000), 1))


def order_from(raw, id_, **asked):
    fields = {"peer": "b", "receiver": "app", "submitted": raw.cluster.loop.now}
    raw.send("order", id=id_, terms=terms(**asked), **fields)


def test_a_pong_that_has_waited_too_does_not_count():
    cluster = Cluster([link()], seed=1)
    cluster.inject("pause", "a", for_s=2)
    raw = RawClient(cluster, "a", "app")
    order_from(raw, "1", pairs=200, deadline_ms=4300)
    cluster.run_until(lambda: raw.of_type("ping"))
    cluster.inject("pause", "a", for_s=2)
    raw.answer_pings()
    cluster.run(3)
    assert raw.of_type("refused") and not raw.of_type("acknowledged")


@pytest.mark.parametrize(("pause_s", "within_ms"), [(0, 20), (1, 1270)])
def test_a_client_that_answers_no_ping_waits_once_and_only_after_a_pause(pause_s, within_ms):
    cluster = Cluster([link()], seed=1)
    if pause_s:
        cluster.inject("pause", "a", for_s=pause_s)
    raw, start = RawClient(cluster, "a", "app"), cluster.loop.now
    for count in 1, 2:
        order_from(raw, str(count))
        cluster.run_until(lambda count=count: len(raw.of_type("acknowledged")) == count)
    assert cluster.loop.now - start < within_ms * MS
