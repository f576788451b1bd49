"""What the audit takes from a scenario: the hardware, the faults and the orders to expect."""

from entlink.lab.audit.evidence.clocks import FOREVER
from entlink.lab.audit.evidence.links import SECOND, LinkPhysics, link_between
from entlink.lab.audit.records import Fault
from entlink.lab.audit.report import AuditReport, Doubt, OrderFacts, RecordError
from entlink.lab.scenario import Order, Scenario

_LONGEST_S = FOREVER / SECOND / 4


def links_of(scenario: Scenario) -> dict[str, LinkPhysics]:
    return {
        link_between(row.a, row.b): LinkPhysics(
            row.qubits,
            row.emitters,
            row.attempt_hz,
            row.success_prob,
            row.fidelity,
            row.decay_ms,
            row.km,
            row.best_fidelity,
        )
        for row in scenario.links
    }


def schedule_of(scenario: Scenario) -> list[Fault]:
    return [
        Fault(_ns(row.at_s), _ns(row.at_s + row.for_s), row.action, row.target, row.value)
        for row in scenario.faults
    ]


def last_order_ns(scenario: Scenario) -> int:
    return _ns(scenario.last_order_s)


def compare_with_order_book(report: AuditReport, scenario: Scenario) -> None:
    """A verdict on other orders than the scenario's would mean nothing."""
    book, rows = scenario.orders, set()
    for order in report.orders:
        if order.row is None:
            continue
        if not (0 <= order.row < len(book) and _is_row(order, book[order.row])):
            raise RecordError(f"{order.name} is not order {order.row} of this scenario")
        rows.add(order.row)
    if missing := len(book) - len(rows):
        report.unverified[Doubt.SUBMISSION.value] = missing


def _is_row(order: OrderFacts, row: Order) -> bool:
    terms = order.terms
    return (
        order.link == link_between(row.node, row.peer)
        and (order.app, terms.mode, terms.pairs) == (row.app, row.mode, row.pairs)
        and (terms.min_fidelity, terms.deadline_ms) == (row.min_fidelity, row.deadline_ms)
    )


def _ns(seconds: float) -> int:
    return round(min(seconds, _LONGEST_S) * SECOND)
