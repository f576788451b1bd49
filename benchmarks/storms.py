"""The figures of a run with faults that its report.json does not hold."""

from collections.abc import Iterable

from benchmarks.replays import Report
from entlink.lab.audit.records import Acknowledged, Cancelled, HistoryRecord, Measured, Outcome

LAST_BLOCK_NS = 4 * 10**9
"""A key order's blocks come about 3 s apart, and `storm` has no fault in its last 5 s."""


def untouched_share(report: Report, calm: Report) -> float | None:
    """Compares the orders fulfilled on links that no fault names with those of the `calm` run."""
    targets = [
        set(fault["target"].split(":")) for fault in report["faults"] + report["impairments"]
    ]
    links = [k for k in calm["by_link"] if not any(t.issubset(k.split(":")) for t in targets)]
    with_faults, without = (
        sum(each["by_link"][link]["fulfilled"] for link in links) for each in (report, calm)
    )
    return with_faults / without if without else None


def keys_going_on(history: Iterable[HistoryRecord]) -> float | None:
    """Returns the share of admitted key orders that both ends still received as the run ended."""
    last_block: dict[str, dict[str, int]] = {}
    admitted, failed, cancelled = set(), set(), {}
    for record in history:
        match record:
            case Acknowledged() if record.app.startswith("key-"):
                admitted.add(record.order)
            case Measured():
                last_block.setdefault(record.order, {})[record.node] = record.t
            case Cancelled():
                cancelled[record.order] = record.t
            case Outcome() if record.reason != "cancelled":
                failed.add(record.order)
    going_on = [
        order
        for order in (admitted & cancelled.keys()) - failed
        if sum(cancelled[order] - t < LAST_BLOCK_NS for t in last_block.get(order, {}).values())
        == 2
    ]
    return len(going_on) / len(admitted) if admitted else None
