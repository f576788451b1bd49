"""What other tests or the audit let pass, held to the letter of the promises."""

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import SENSING, key, link, recorded, run_to_end
from tests.virtual.test_full_machine import (
    LINKS,
    modest_and_flood,
    share_fulfilled,
)


def still_open(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


def test_no_pair_is_in_doubt_while_a_silent_station_still_knows():
    cluster = Cluster([link(success_prob=1e-5)])
    order = cluster.app("a").order("b", Terms("keep", 8, 0.5, 20_000, False, 5))
    cluster.run(0.02)
    cluster.inject("pause_station", "a:b", for_s=3)
    cluster.inject("kill", "a", for_s=0.1)
    run_to_end(cluster, order)
    cluster.run(5)
    assert not any(lost.in_doubt for lost in recorded(cluster, records.Lost))


@pytest.fixture(scope="module")
def share_beside_a_thinned_flood():
    """The flood is thinned in half of the lives. Luck moves one run's share by 0.05."""
    runs = [modest_and_flood(LINKS[0], 50, seed=seed) for seed in range(2)]
    return share_fulfilled([order for modest, _ in runs for order in modest])


@still_open("about 76% are fulfilled, where 86% are with no flood")
def test_a_thinned_flood_leaves_room_for_sets_that_barely_fit_the_machine(
    share_beside_a_thinned_flood,
):
    assert share_beside_a_thinned_flood > 0.88


def test_it_leaves_them_no_less_room_than_is_known(share_beside_a_thinned_flood):
    assert share_beside_a_thinned_flood > 0.62


@pytest.mark.parametrize("most", [400_000, 530_000])
def test_four_flows_that_book_all_they_can_leave_a_newcomer_its_quarter(most):
    cluster, orders = Cluster([link(success_prob=1e-4)], [*"wxyz", "modest"]), []
    for app in "wxyz":
        pairs = most
        while pairs > 700:
            order = cluster.app("a", app).order("b", key(pairs, 3_600_000))
            cluster.run(0.05)
            pairs = pairs * 4 // 5 if order.declined else pairs
    for _ in range(80):
        orders.append(cluster.app("a", "modest").order("b", SENSING))
        cluster.run(0.4)
    assert share_fulfilled(orders) > 0.9


@pytest.mark.parametrize("waste", ["quotes", "cancelled orders"])
def test_planning_that_gives_no_pairs_stops_no_order_of_another_application(waste):
    cluster = Cluster([link()], ("app", "raw"))
    client, bystanders = RawClient(cluster, "a", "raw"), []
    for number in range(400):
        if waste == "quotes":
            client.send("get_quote", ref=number, peer="b", terms=terms())
        else:
            placing = {"id": str(number), "receiver": "raw", "submitted": cluster.loop.now}
            client.send("order", peer="b", terms=terms(), **placing)
            client.send("cancel", ref=number, order=f"a/raw/{number}")
        if number % 100 == 50:
            bystanders.append(cluster.app("a").order("b", key(10)))
        cluster.run(0.0002)
    assert run_to_end(cluster, *bystanders) == ["fulfilled"] * 4
    assert client.of_type("quoted" if waste == "quotes" else "acknowledged")
