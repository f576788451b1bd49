"""One ID names one order at its node, or the acknowledgement says who could not be asked."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing
from entlink.model.orders import Reason
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import ONE_PAIR, link
from tests.virtual.test_archive_copy import finish_orders, repeated, start_with_one_link_behind

on_hubs_too = pytest.mark.parametrize("workers", [1, 2])


def chain(workers):
    return Cluster([link("a", "b"), link("b", "c")], timing=replace(Timing(), workers=workers))


def answer_to_order(cluster, id, **fields):
    """The client's name is `raw`."""
    client = RawClient(cluster, "b", "app")
    place = {"id": id, "peer": "c", "receiver": "app", "terms": terms(pairs=1, deadline_ms=5000)}
    client.send("order", **place, submitted=cluster.loop.now, **fields)
    cluster.run(2)
    (answer,) = client.of_type("acknowledged") + client.of_type("refused")
    return answer


@on_hubs_too
@pytest.mark.parametrize("is_called_new", [False, True])
def test_an_id_that_another_client_chose_is_in_use_while_its_link_catches_up(
    workers, is_called_new
):
    finish_orders(cluster := chain(workers), "b", "a", ids=["raw-1"])
    cluster.inject("wipe", "b", for_s=0.01)
    start_with_one_link_behind(cluster, "pause", "a", 0.5)
    assert answer_to_order(cluster, "raw-1", new_id=is_called_new)["quote"]["reason"] == "id_in_use"


@on_hubs_too
def test_only_the_client_that_an_id_names_can_place_it(workers):
    cluster = chain(workers)
    assert repeated(cluster, "b", "a", "raw~1").declined.reason is Reason.ID_IN_USE
    assert answer_to_order(cluster, "rawer~1", new_id=True)["quote"]["reason"] == "id_in_use"
    assert answer_to_order(cluster, "raw~1", new_id=True)["type"] == "acknowledged"


@on_hubs_too
def test_another_client_finds_an_order_by_repeating_its_made_up_id(workers):
    cluster = chain(workers)
    finish_orders(cluster, "b", "a", ids=[id := cluster.app("b").session.lanes.made_up_id("1")])
    assert repeated(cluster, "b", "a", id).declined.state == "fulfilled"


@on_hubs_too
@pytest.mark.parametrize("is_silent", [False, True])
def test_an_acknowledgement_lists_the_neighbours_that_may_have_its_id(workers, is_silent):
    finish_orders(cluster := chain(workers), "b", "a", ids=["old"])
    cluster.inject("kill", "a", 60 if is_silent else 0.01)
    cluster.run(2)
    assert "unchecked" not in answer_to_order(cluster, "before")
    cluster.inject("wipe", "b", for_s=0.01)
    cluster.run(3)
    assert answer_to_order(cluster, "new").get("unchecked") == (["a"] if is_silent else None)
    assert "unchecked" not in answer_to_order(cluster, "raw~1", new_id=True, unique_id=True)
    refusal = answer_to_order(cluster, "old", unique_id=True)["quote"]
    assert refusal["reason"] == ("catching_up" if is_silent else "id_in_use")
    cluster.run(90)
    assert "unchecked" not in answer_to_order(cluster, "after", unique_id=True)


def test_the_library_shows_the_unchecked_neighbours():
    cluster = chain(1)
    cluster.inject("kill", "a", 60)
    cluster.inject("kill", "b", 0.01)
    cluster.run(3)
    app = cluster.app("b")
    made_up = app.session.place("c", "app", ONE_PAIR, cluster.loop.now)
    own = app.order("c", ONE_PAIR, id="own")
    cluster.run_until(lambda: own.chance and made_up.chance)
    assert (own.unchecked, made_up.unchecked) == (("a",), ())
