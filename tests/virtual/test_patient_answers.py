"""A wait, or a longer memory, gives the right answer where haste would give a wrong one."""

import pytest

from entlink.client import book
from entlink.lab.virtual.cluster import Cluster
from tests.support.disks import acknowledged, copy_disks, restart
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import key, link, run_to_end
from tests.virtual.test_open_outcomes import look_up


@pytest.fixture
def cluster():
    return Cluster([link(), link("a", "c")], seed=1)


def place_with_c(cluster, order_id):
    other = RawClient(cluster, "a", "app")
    asked = {"terms": terms(deadline_ms=5000), "submitted": cluster.loop.now}
    return other.answer_to(other.line("order", id=order_id, peer="c", receiver="app", **asked))


@pytest.mark.parametrize("fault", [("pause", "b"), ("cut", "a>b")])
@pytest.mark.parametrize("for_s", [0.4, 0.7])
def test_an_id_is_in_use_although_its_neighbour_misses_the_first_greetings(cluster, fault, for_s):
    acknowledged(cluster, "a", "b", key(3000))
    cluster.inject(*fault, for_s=for_s)
    cluster.inject("wipe", "a", for_s=0.1)
    cluster.run(0.25)
    assert place_with_c(cluster, "o1").get("quote", {}).get("reason") == "id_in_use"


def test_a_dead_neighbour_only_delays_a_chosen_id(cluster):
    acknowledged(cluster, "a", "b", key(3000))
    cluster.inject("kill", "b", for_s=100)
    cluster.inject("kill", "a", for_s=0.1)
    cluster.run(0.25)
    assert place_with_c(cluster, "new")["type"] == "acknowledged"


@pytest.mark.parametrize("state", ["fulfilled", "failed"])
def test_a_holder_recalls_a_verdict_that_later_orders_have_crowded_out(cluster, monkeypatch, state):
    for limit in "MAX_FINISHED", "MAX_VOIDABLE":
        monkeypatch.setattr(book, limit, 1)
    app = cluster.app("a")
    app.session._orders.past._limit = 1

    def finish(order):
        if state == "failed":
            app.cancel(order)
        run_to_end(cluster, order)

    order = acknowledged(cluster, "a", "b", key(20, 5000))
    disks = copy_disks(cluster)
    finish(order)
    for _ in range(4):
        finish(acknowledged(cluster, "a", "c", key(20)))
    cluster.inject("kill_app", "b", for_s=100)
    cluster.inject("kill_station", "a:b", for_s=0.1)
    restart(cluster, {node: disks[node] for node in "ab"})
    cluster.run(70)
    told = look_up(cluster, "a", order)
    assert (told.state, told.reason) == (state, order.outcome.reason)
