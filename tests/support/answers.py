"""Shorthand for tests that place one order at a time from node `a`, and look at the answer."""

from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.virtual import link, run_to_end
from tests.support.windows import APPS

TOO_GOOD = Terms("keep", 1, 0.999, 2000)


def lasting(success_prob=1e-4, **options):
    """A link whose pairs last for half a second. By default it makes 200 of them a second."""
    return link(success_prob=success_prob, **{"decay_ms": 2000, "fidelity": 0.97} | options)


def started(*links, apps=APPS, **options):
    cluster = Cluster(links or [lasting()], apps, **options)
    cluster.run(1)
    return cluster


def answered(cluster, terms, app="app", **options):
    order = cluster.app("a", app).order("b", terms, **options)
    cluster.run_until(lambda: order.chance or order.is_over)
    return order


def refusal(cluster, terms, app="app", **options):
    """None if the order is admitted, which then runs on."""
    return answered(cluster, terms, app, **options).declined


def ending(cluster, terms, app="app", **options):
    (how,) = run_to_end(cluster, answered(cluster, terms, app, **options))
    return how


def quote(cluster, terms, **fields):
    return cluster.app("a").ask(wire.GetQuote, peer="b", terms=terms, **fields).quote


def weigh(cluster, app, weight, at="a"):
    node = cluster.nodes[at]
    apps = node.config.applications
    node.reload(replace(node.config, applications=apps | {app: replace(apps[app], weight=weight)}))
    cluster.run(0.1)
