"""A machine's links serve again after a spell of long stalls, which had all orders refused."""

from random import Random

import pytest

from entlink.lab.scenario.blocks import arrivals
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.cpus import HOST
from entlink.lab.virtual.injector import Moment
from entlink.model.time import MS, US
from entlink.runtime.faults import Fault
from tests.support.open_bugs import fails_if
from tests.support.virtual import SENSING, link
from tests.virtual.test_full_machine import share_fulfilled

LINKS, CPUS, SPELL_S = [link(f"n{n}", f"n{n + 1}") for n in range(16)], 4, 2


def share_served_after(life, stall_s, after_s, hiccups_per_s=0):
    """In the spell, each node stands still for 30% of the time. Hiccups of 7 ms go on after it."""
    cluster, random, orders = Cluster(LINKS, seed=life), Random(life), []
    cpus = cluster.confine(CPUS, turn_ns=50 * US)
    began_s = cluster.now_s
    ended_s = began_s + 1 + SPELL_S

    def hiccup():
        for _ in range(CPUS):
            cpus.book(HOST, 7 * MS, cluster.loop.now)

    def place(each):
        order = cluster.app(each.a).order(each.b, SENSING)
        if cluster.now_s > ended_s + after_s:
            orders.append(order)

    for node in cluster.nodes:
        at_s = ended_s - SPELL_S + random.uniform(0, 0.2)
        while at_s + (for_s := min(random.expovariate(1 / stall_s), 0.3)) < ended_s:
            cluster.faults.schedule(Fault(at_s, "pause", node, for_s, 0), Moment())
            at_s += for_s + 0.002 + random.expovariate(0.3 / 0.7 / stall_s)
    total_s = 1 + SPELL_S + after_s + 0.5
    for at_s in arrivals(random, total_s, hiccups_per_s) if hiccups_per_s else ():
        cluster.at(began_s + at_s, hiccup)
    for each in LINKS:
        for at_s in arrivals(random, total_s, 10):
            cluster.at(began_s + at_s, place, each)
    cluster.run(total_s + 0.3)
    return share_fulfilled(orders)


@pytest.mark.parametrize("life", range(4))
def test_brief_hiccups_do_not_prolong_a_spell_of_long_stalls(life):
    assert share_served_after(life, 0.12, after_s=2, hiccups_per_s=30) > 0.9


@fails_if("are_long", "the delays that the stalls have swelled take half a second to fade")
def test_links_serve_as_soon_as_a_spell_of_stalls_has_ended(are_long):
    for life in range(4):
        assert share_served_after(life, 0.12 if are_long else 0.01, after_s=0.25) > 0.9
