"""What late timers, slow disks and slow CPUs still cost. Each is a known issue."""

from functools import cache
from random import Random

import pytest
from msgspec.structs import replace

from entlink.lab.audit.promises.chances import tail
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import USUAL, Span, Timing
from entlink.model.time import MS, SECOND, US
from tests.support.open_bugs import fails_if
from tests.support.virtual import ONE_PAIR, key, link, run_to_end
from tests.virtual.test_full_machine import LINKS, modest_and_flood, offer, share_fulfilled


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("timers_are_late", [False, True])
def test_a_link_serves_within_a_second_of_a_cut_in_which_an_end_restarted(timers_are_late, node):
    timing = Timing(timer_lateness=Span(3 * MS, 3 * MS)) if timers_are_late else Timing()
    for cut_s in range(20, 24):
        cluster = Cluster([link()], timing=timing)
        cluster.inject("cut", "a:b", for_s=cut_s)
        cluster.inject("kill", node, for_s=0.1)
        cluster.run(cut_s + 1)
        assert run_to_end(cluster, cluster.app("a").order("b", key(1))) == ["fulfilled"]


@fails_if("is_starved", "a starved machine serves nobody")
def test_a_modest_application_gets_half_of_its_orders_beside_a_flood(is_starved):
    modest, _ = modest_and_flood(link(), 50, "ab", (4000 if is_starved else 300) * US, for_s=10)
    assert share_fulfilled(modest) > 0.5


@fails_if("are_brief", "their chance is stated too low")
def test_orders_are_admitted_if_their_pairs_last_long_enough_to_arrive(are_brief):
    def served(terms):
        cluster, orders = Cluster([link(decay_ms=30 if are_brief else 100)], timing=USUAL), []
        for _ in range(100):
            orders.append(cluster.app("a").order("b", terms))
            cluster.run(0.2)
        cluster.run(1)
        return share_fulfilled(orders)

    assert served(ONE_PAIR) > 0.9 * served(replace(ONE_PAIR, confidence=0.0))


@cache
def risks_and_failures(life, is_withheld):
    cluster, rng = Cluster(LINKS, seed=life), Random(life)
    cpus = cluster.confine(2, turn_ns=200 * US)
    for _ in range(200 * is_withheld):  # a third of both CPUs' time
        at_s = rng.uniform(0, 6)
        cluster.at(at_s, cpus.book, "host", 20 * MS, cluster.start_ns + round(at_s * SECOND))
    admitted = [order for order in offer(cluster, 40, for_s=6) if order.chance]
    failures = sum(str(order.outcome) != "fulfilled" for order in admitted)
    return [1 - order.chance for order in admitted], failures


@pytest.mark.parametrize("is_withheld", [False, True])
def test_orders_fail_as_seldom_as_stated_whatever_cpu_time_the_host_gives(is_withheld):
    for life in range(8 if is_withheld else 1):  # One life can be lucky.
        assert tail(*risks_and_failures(life, is_withheld)) > 1e-3


def test_over_many_lives_they_do_so_even_if_the_host_withholds_a_third():
    risks, failures = zip(*(risks_and_failures(life, True) for life in range(8)), strict=True)
    assert sum(failures) < 1.25 * sum(map(sum, risks))
