"""The record store has what two lost hosts have taken with them."""

import time

import pytest

from tests.runtime.test_usage import usage
from tests.support.cluster import eventually
from tests.support.commands import await_link, command
from tests.support.sites import B, C
from tests.takeover.test_lost_hosts import TRIANGLE, finished_order, state_of


@pytest.mark.parametrize("are_both", [False, True])
def test_a_removed_links_orders_outlast_the_take_over_of_its_nodes(make_site, capsys, are_both):
    """One of the two stores is lost too, as it is on the host of b."""
    site = make_site(TRIANGLE)

    def has_both_orders():
        rows = usage(site.first, capsys, "--link", "b:c")["rows"]
        return [(row["fulfilled"], row["pairs"]) for row in rows] == [(2, 15)]

    await_link(site.first, "b", "c")
    earlier = finished_order(site, "b", "c")
    assert command(site.first, "link", "remove", "b:c") == 0
    eventually(has_both_orders)
    for node in "bc":
        await_link(site.first, node, "a")
    site.lose(*((B, C) if are_both else (B,)))
    await_link(site.first, "b", "a")
    eventually(lambda: state_of(site, "b", earlier) == "fulfilled")
    eventually(has_both_orders)


@pytest.mark.parametrize("has_etcd", [False, True])
def test_an_end_vouches_alone_only_while_etcd_shows_that_it_is_not_replaced(
    make_site, capsys, has_etcd
):
    """A host that has lost etcd and its neighbour may be the one that is cut off."""
    site = make_site()
    finished_order(site, "a", "b")
    eventually(lambda: usage(site.first, capsys, "--link", "a:b")["complete"])
    if not has_etcd:
        site.etcd.kill()
    site.kill(B)
    time.sleep(4)  # The store may take the last span of both ends so late.
    expected, words = "complete" if has_etcd else "unverified", ("--link", "a:b", "--timeout", 5)
    eventually(lambda: usage(site.first, capsys, *words)["links"][0]["state"] == expected)
