"""Shorthand for tests of windows."""

from random import Random

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.windows import Secretary
from tests.support.virtual import link

LINK = link(success_prob=1e-4)
"""200 pairs a second."""
HOUR_S, DAY_S = 3600, 86_400
APPS = "app", "flood", "key"


def other(node):
    return "ba"[node == "b"]


def network(**options):
    return Cluster([LINK], APPS, **options)


class Desk:
    """An application's requests about windows, each of which runs until it is answered."""

    def __init__(self, cluster, node="a", app="app"):
        process = cluster.operator(node) if app == "operator" else cluster.app(node, app)
        self.cluster, self.secretary = cluster, Secretary(cluster, process, other(node))

    def reserve(self, id="w", pairs_per_s=80, qubits=8, from_s=0, until_s=HOUR_S):
        return self._answer(self.secretary.reserve(id, pairs_per_s, qubits, from_s, until_s))

    def look_up(self, name):
        return self._answer(self.secretary.look_up(name)).windows

    def cancel(self, name):
        return self._answer(self.secretary.cancel(name)).windows

    def _answer(self, answers):
        self.cluster.run_until(lambda: answers, within_s=5)
        return answers[0]


def poisson(cluster, node, app, terms, per_s, for_s, *, apart_s=0.0, **options):
    """A list that gets the orders as they are placed, which are at least `apart_s` apart."""
    orders, rng, process = [], Random(f"{node}/{app}/{cluster.now_s}"), cluster.app(node, app)
    at_s, until_s = cluster.now_s, cluster.now_s + for_s
    while (at_s := at_s + apart_s + rng.expovariate(per_s)) < until_s:
        cluster.at(at_s, lambda: orders.append(process.order(other(node), terms, **options)))
    return orders


def fulfilled(orders):
    return sum(str(order.outcome) == "fulfilled" for order in orders)
