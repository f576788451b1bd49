"""The record store has what two lost hosts have taken with them."""

import pytest

from tests.support.cluster import eventually
from tests.support.commands import await_link, command
from tests.support.sites import A, B
from tests.takeover.test_lost_hosts import TRIANGLE, finished_order, state_of


@pytest.mark.parametrize("are_both", [False, True])
def test_a_removed_links_orders_outlast_the_take_over_of_its_nodes(make_site, are_both):
    site = make_site(TRIANGLE)
    await_link(site.first, "a", "b")
    earlier = finished_order(site, "a", "b")
    assert command(site.first, "link", "remove", "a:b") == 0
    for node in "ab":
        await_link(site.first, node, "c")
    site.lose(*((A, B) if are_both else (A,)))
    await_link(site.first, "a", "c")
    eventually(lambda: state_of(site, "a", earlier) == "fulfilled")
