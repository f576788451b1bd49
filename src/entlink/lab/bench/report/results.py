"""results.csv: what became of each row of orders.csv."""

import csv
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

from msgspec import Struct

from entlink.lab.audit.report import AuditReport, OrderFacts
from entlink.lab.scenario import Order, Scenario
from entlink.model.time import MS, SECOND

COLUMNS = (
    "outcome", "reason", "chance", "answer_ms", "outcome_ms", "pairs", "submit_ms", "handover_ms",
    "cause", "periods", "periods_served", "longest_gap_ms",
)  # fmt: skip


class OrderResult(Struct, gc=False):
    """Times run from the order's `at_s`, so they include the load generator's lateness."""

    order: Order
    outcome: Literal["fulfilled", "failed", "refused", "unanswered"]
    reason: str | None
    chance: float | None = None
    answer_ms: float | None = None
    outcome_ms: float | None = None
    pairs: int = 0
    submit_ms: float | None = None
    handover_ms: float | None = None
    has_counter_offer: bool = False
    tested: bool = False
    cause: str | None = None
    periods: int | None = None
    periods_served: int | None = None
    longest_gap_ms: float | None = None

    @property
    def acknowledged(self) -> bool:
        return self.outcome in ("fulfilled", "failed")

    @property
    def cancelled(self) -> bool:
        return self.outcome == "failed" and self.reason == "cancelled"

    @property
    def on_pace(self) -> bool:
        """Fulfilled, or cut short by the end of the run with its share of pairs for the time."""
        if not self.cancelled or self.outcome_ms is None:
            return self.outcome == "fulfilled"
        if self.periods is not None:
            return (self.periods_served or 0) >= (self.chance or 0) * self.periods
        return self.pairs * self.order.deadline_ms >= self.order.pairs * self.outcome_ms


def collect_results(
    scenario: Scenario, report: AuditReport, *, one_clock: bool = True
) -> list[OrderResult]:
    """Hosts keep the scenario's time on their own clocks, which drift apart by milliseconds in
    a long run. Without `one_clock`, times therefore run from the submission."""
    facts = {each.row: each for each in report.orders}
    return [
        _result(order, facts.get(row), report.started if one_clock else None)
        for row, order in enumerate(scenario.orders)
    ]


def write_results(results: Iterable[OrderResult], path: Path) -> None:
    """Only numbers and fixed words, so that a spreadsheet turns nothing into a date or formula."""
    with path.open("w", newline="", encoding="utf-8") as file:
        out = csv.writer(file, lineterminator="\n")
        out.writerow(COLUMNS)
        out.writerows([getattr(result, column) for column in COLUMNS] for result in results)


def _result(order: Order, facts: OrderFacts | None, started: int | None) -> OrderResult:
    if facts is None:
        return OrderResult(order, "unanswered", "application_down")
    due = facts.submitted if started is None else started + round(order.at_s * SECOND)

    def since_due_ms(at: int | None) -> float | None:
        return None if at is None else round((at - due) / MS, 3)

    periods = facts.periods
    return OrderResult(
        order,
        "failed" if facts.outcome == "open" else facts.outcome,
        facts.reason or (None if facts.outcome == "fulfilled" else "no_outcome"),
        None if facts.chance is None else float(f"{facts.chance:.6g}"),
        since_due_ms(facts.answered),
        since_due_ms(facts.answered if facts.outcome == "refused" else facts.ended),
        facts.pairs,
        None if started is None else since_due_ms(facts.submitted),
        None if facts.handover_ns is None else round(facts.handover_ns / MS, 3),
        bool(facts.counter_offers),
        facts.tested,
        facts.cause,
        periods.reported if periods else None,
        periods.served if periods else None,
        round(periods.longest_gap_ns / MS, 3) if periods else None,
    )
