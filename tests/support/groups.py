"""A hub with sensors around it, on the virtual cluster."""

from random import Random

from entlink.client.errors import GroupFailed, Refused
from entlink.client.groups.handing import Group
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.virtual import SENSING, key, link


def star(count, seed, **options):
    """Links of 200 pairs a second that last 60 ms. The hub `h` leads only some of them."""
    peers = [f"{'s' if number % 2 else 'a'}{number}" for number in range(count)]
    links = [link(*sorted(("h", peer)), success_prob=1e-4, decay_ms=517) for peer in peers]
    return Cluster(links, ["app", "other", "key"], seed=seed, **options), peers


def group_terms(pairs, deadline_ms, confidence=0.0, **more):
    return Terms("keep", pairs, 0.9, deadline_ms, True, 5, confidence, **more)


def make_busy(cluster, peers, seconds, *, with_keys=True):
    """Each link gets a key order and 5 sensing orders a second. Returns a list that gets those."""
    rng, orders = Random(0), []
    for peer in peers:
        if with_keys:
            cluster.app("h", "key").order(peer, key(100_000, 10_000_000))
        app, at_s = cluster.app(peer, "other"), cluster.now_s
        while (at_s := at_s + rng.expovariate(5)) < seconds:
            cluster.at(at_s, lambda app=app: orders.append(app.order("h", SENSING)))
    return orders


def run_group(cluster, peers, terms):
    group = cluster.app("h").group(peers, terms)
    cluster.run_until(lambda: group.result is not None)
    return group.result


def run_groups(cluster, peers, terms, seconds, pause_s=0.4):
    results = []
    while cluster.now_s < seconds:
        results.append(run_group(cluster, peers, terms))
        cluster.run(max(pause_s, 0.02 * isinstance(results[-1], Refused)))
    return results


def successes(results):
    return sum(isinstance(result, Group) for result in results)


def chances(results):
    return [result.chance for result in results if isinstance(result, Group | GroupFailed)]
