"""A report in a few lines of text, or as JSON."""

from collections import Counter

import msgspec

from entlink.lab.audit.report import AuditReport, Chances, is_undecided

PROMISES = (
    "same pair at both ends",
    "fidelity",
    "one outcome, by the deadline",
    "order",
    "admitted work is not starved",
)
EXAMPLES_PER_KIND = 3
UNDECIDED = "undecided: the run filled its own CPUs, and no order could be judged for fairness"


def as_text(report: AuditReport) -> str:
    outcomes = Counter(order.outcome for order in report.orders)
    tally = ", ".join(f"{count:,} {outcome}" for outcome, count in outcomes.most_common())
    lines = [
        f"{len(report.orders):,} orders" + (f": {tally}" if tally else ""),
        f"{report.pairs_delivered:,} pairs at both ends, {report.pairs_one_sided:,} at only one",
    ]
    for number, promise in enumerate(PROMISES, start=1):
        broken = [violation for violation in report.violations if violation.promise == number]
        lines.append(f"promise {number}, {promise}: {'BROKEN' if broken else 'no violation'}")
        for kind, count in Counter(violation.kind for violation in broken).most_common():
            lines.append(f"  {kind}: {count:,}")
            examples = [v for v in broken if v.kind is kind][:EXAMPLES_PER_KIND]
            lines += (f"    {v.order or v.link}: {v.detail}" for v in examples)
    lines.append(f"chances: {chances_in_words(report.chances)}")
    lines.append(f"fairness: {fairness_in_words(report.owed_orders, report.owed_unserved)}")
    if off := calibration_in_words(report.chances, report.pairs_off_calibration):
        lines.append(f"off calibration: {off}")
    for doubt, count in sorted(report.unverified.items()):
        lines.append(f"unverified: {count:,} {doubt.replace('_', ' ')}")
    if is_undecided(report.owed_orders, report.unverified):
        lines.append(UNDECIDED)
    if report.late_while_frozen:
        lines.append(f"{report.late_while_frozen:,} outcomes came late to a frozen application")
    return "\n".join(lines)


def chances_in_words(chances: Chances) -> str:
    return f"{chances.all}; of those that nothing excuses, {chances.tested}"


def fairness_in_words(owed: int, unserved: int) -> str:
    return f"{unserved:,} unserved, of the {owed:,} orders that were owed service"


def calibration_in_words(chances: Chances, pairs: int) -> str:
    """Empty if the hardware kept to its calibration."""
    if not (chances.off_calibration.orders or pairs):
        return ""
    return f"{chances.off_calibration}; {pairs:,} pairs were worse than promised"


def as_json(report: AuditReport) -> str:
    summary = {
        "version": 1,
        "violations": report.violations,
        "unverified": report.unverified,
        "late_while_frozen": report.late_while_frozen,
        "chances": report.chances,
        "owed_orders": report.owed_orders,
        "owed_unserved": report.owed_unserved,
        "pairs_off_calibration": report.pairs_off_calibration,
        "orders": dict(Counter(order.outcome for order in report.orders)),
        "pairs_delivered": report.pairs_delivered,
        "pairs_one_sided": report.pairs_one_sided,
        "clock_error_ns": report.clock_error_ns,
    }
    return msgspec.json.format(msgspec.json.encode(summary)).decode()
