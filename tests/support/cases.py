"""Small scenarios in which one application can lock others out, or be refused for nothing."""

import random

from entlink.lab.scenario import Fault, Order, Scenario
from entlink.lab.scenario.blocks import arrivals, make_link

HOUR_MS = 3_600_000


def _link(number=0, qubits=20, life_ms=80):
    """Each qubit makes 10 pairs a second."""
    return make_link(2 * number, 2 * number + 1, qubits, qubits, life_ms, 10)


def _keep(at_s, app, link, pairs, deadline_ms, *, together=False, hold_ms=5):
    return Order(at_s, app, link.a, link.b, "keep", pairs, 0.9, deadline_ms, together, hold_ms)


def _measure(at_s, app, link, pairs, deadline_ms):
    return Order(at_s, app, link.a, link.b, "measure", pairs, 0.9, deadline_ms, False, 0)


def _lossy(links, orders):
    orders.sort(key=lambda order: order.at_s)
    return Scenario(links, orders, [Fault(0, "loss", "*", orders[-1].at_s + 10, 0.01)])


def queue_slots():
    """130 small key orders need 6% of the link, and would fill its queue."""
    link, rng = _link(), random.Random(1)
    orders = [_measure(n / 50, "booker", link, 8000, 24 * HOUR_MS) for n in range(130)]
    for at_s in arrivals(rng, 20, 2):
        orders.append(_keep(5 + at_s, "modest", link, 8, 200, together=True))
    orders += (_keep(5 + at_s, "single", link, 1, 1000) for at_s in arrivals(rng, 20, 1))
    return _lossy([link], orders)


def long_booking():
    """One order asks for 74% of three hours, and then for 56%. Twelve more then need 2.3% each."""
    link = _link()
    keys = (_measure(2 * n, "modestkey", link, 50_000, 3 * HOUR_MS) for n in range(1, 13))
    bookings = (_measure(0, "booker", link, pairs, 3 * HOUR_MS) for pairs in (1_600_000, 1_210_000))
    return _lossy([link], [*bookings, *keys])


def first_hoarder():
    """The first order would hold every qubit for a minute."""
    link = _link()
    singles = (_keep(at_s, "modest", link, 1, 1000) for at_s in range(5, 60))
    return _lossy([link], [_keep(0, "hoard", link, 20, 30_000, hold_ms=60_000), *singles])


def light_holder():
    """An order a second that is held for 50 ms, beside rare tight ones, on links 5% used."""
    links, orders = [], []
    for qubits, held, sensed, deadline_ms in ((20, 8, 8, 160), (8, 4, 2, 100), (4, 2, 1, 150)):
        links.append(link := _link(len(links), qubits))
        for at_s in range(1, 40):
            orders.append(_keep(at_s, f"holder-{qubits}", link, held, 2000, hold_ms=50))
        for n in range(8):
            sense = f"sense-{qubits}"
            orders.append(_keep(5 * n + 0.5, sense, link, sensed, deadline_ms, together=True))
    return _lossy(links, orders)


def large_set():
    """Sets of 256 and of 257 pairs, each on a link of 400 qubits."""
    links = {pairs: _link(n, qubits=400, life_ms=800) for n, pairs in enumerate((256, 257))}
    orders = [
        _keep(at_s, f"set{pairs}", link, pairs, 800, together=True)
        for pairs, link in links.items()
        for at_s in range(10)
    ]
    return Scenario([*links.values()], orders)
