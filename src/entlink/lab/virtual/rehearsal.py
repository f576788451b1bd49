"""A few orders of each kind, for a parent to run before it forks its nodes.

Python specialises code only once it has run a few times, and a node of a metro takes many seconds
to get there by itself. Forked after this, it serves its first orders as fast as its later ones.
"""

import logging

from msgspec.structs import replace

from entlink.lab.scenario import Link, Order
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing

_ROUNDS = 5
_GAP_S = 0.5
"""A round then lasts long enough for a mark and a shipment of records."""
_LINK = Link("a", "b", 20, 20, 10, 100_000, 1e-4, 0.98, 700)
_TIMING = Timing(local_devices=True, lifelines=True, names_clocks=True)
_ORDERS = (
    Order(0, "app", "a", "b", "keep", 8, 0.9, 200, together=True, hold_ms=5),
    Order(0, "app", "a", "b", "keep", 4, 0.9, 200, together=False, hold_ms=5),
    Order(0, "app", "a", "b", "keep", 1, 0.9, 1000, together=False, hold_ms=5),
    Order(0, "app", "a", "b", "measure", 10, 0.9, 1000, together=False, hold_ms=0),
    Order(0, "app", "a", "b", "keep", 20, 0.97, 10, together=True, hold_ms=5),  # hopeless
)


def rehearse(rounds: int = _ROUNDS) -> Cluster:
    logging.disable()
    try:
        cluster = Cluster([_LINK], timing=_TIMING, stores=1)
        both_ways = (*_ORDERS, *(replace(order, node="b", peer="a") for order in _ORDERS))
        for row, order in enumerate(both_ways * rounds):
            application = cluster.app(order.node)
            application.post(application.player.submit, row, replace(order, at_s=cluster.now_s))
            cluster.run(_GAP_S)
        cluster.close()
        return cluster
    finally:
        logging.disable(logging.NOTSET)
