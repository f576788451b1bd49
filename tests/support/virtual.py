"""Shorthand for tests on the virtual cluster."""

from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.scenario import Link
from entlink.model.names import pair_id
from entlink.model.orders import Terms

SENSING = Terms("keep", 8, 0.9, 200, together=True, hold_ms=5)
ONE_PAIR = Terms("keep", 1, 0.9, 1000, hold_ms=5)


def link(a="a", b="b", *, qubits=20, emitters=None, success_prob=2e-4, decay_ms=700, fidelity=0.98):
    """By default 400 pairs a second, each above fidelity 0.9 for 81 ms."""
    return Link(a, b, qubits, emitters or qubits, 10, 100_000, success_prob, fidelity, decay_ms)


def tunable(*, qubits=20, decay_ms=689.2):
    """By default `overload`'s link: 200 pairs a second of 0.98 at the setting 1."""
    return replace(link(qubits=qubits, success_prob=1e-4, decay_ms=decay_ms), best_fidelity=1.0)


def key(pairs, deadline_ms=60_000):
    return Terms("measure", pairs, 0.9, deadline_ms)


def run_to_end(cluster, *orders, within_s=60):
    """Run until the orders are over, and return how each ended."""
    cluster.run_until(lambda: all(order.is_over for order in orders), within_s)
    return [str(order.outcome or order.declined) for order in orders]


def flood(cluster, terms, per_s, seconds):
    orders = []
    for number in range(per_s * seconds):
        orders.append(cluster.app("ab"[number % 2]).order("ba"[number % 2], terms))
        cluster.run(1 / per_s)
    return run_to_end(cluster, *orders)


def audited(cluster, unverified=()):
    """End the run. Every promise must be seen to have been kept."""
    cluster.finish()
    report = cluster.audit()
    assert [str(violation) for violation in report.violations] == []
    assert report.unverified.keys() <= set(unverified)
    return report


def recorded(cluster, kind, node=None, order=None):
    return [
        record
        for record in cluster.history
        if isinstance(record, kind)
        and node in (None, record.node)
        and (order is None or record.order == order.name)
    ]


def delivered(cluster, node, order=None):
    """(pair ID, order, Bell label) for each pair that the node's applications got, in order."""
    return [
        (pair_id(batch.prefix, seq), batch.order, bell)
        for batch in recorded(cluster, records.Stored | records.Measured, node, order)
        for seq, bell in zip(batch.seqs, batch.bells, strict=True)
    ]


def occupied(cluster, name="a:b"):
    return cluster.stations[name].occupied()
