"""A receiver on the virtual cluster that saves nothing."""

from tests.support.raw_client import RawClient
from tests.support.virtual import key


def idle_reader(cluster, app="app", client="raw"):
    """It takes the place of that application at b."""
    cluster.app("b", app).accept_orders(accepting=False)
    reader = RawClient(cluster, "b", app, client)
    reader.send("accept", ref=1, senders=["*"], max_pairs=10**6, max_open=4096)
    cluster.run(0.01)
    return reader


def unread_order(cluster, pairs, *, cancel=True):
    """An order from a, whose requester has saved every pair, and its receiver none."""
    reader, order = idle_reader(cluster), cluster.app("a").order("b", key(pairs, 600_000))
    cluster.run_until(lambda: order.stream.seen == pairs)
    if cancel:
        cluster.app("a").cancel(order)
    return reader, order
