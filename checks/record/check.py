"""Checks a record against the promises. It shares no code with entlink.

    python checks/record/check.py FOLDER [--order NAME]

`--order` prints one order's story. A rule that cannot tell whether it applies does not count.
"""

import sys
from collections import Counter, defaultdict

import rules_of_outcomes as outcomes
import rules_of_pairs as pairs
import rules_of_requests as requests
from record import DOWN, Record, S, read, said

RULES = (
    pairs.both_ends,
    outcomes.deadline,
    outcomes.agreement,
    outcomes.unconfirmed,
    outcomes.unanswered,
    outcomes.cancels,
    pairs.losses,
    requests.repeats,
    requests.wire,
    pairs.bits,
    pairs.holds,
    pairs.loops,
)


def check(record):
    """The violations, as (promise, order's name, text)."""
    owners = {}
    for order in record.orders:
        pairs.identity(record, order, owners)
        for rule in RULES:
            rule(record, order)
    for probe in record.of["probe"]:
        text = f"18 s after the last fault it still refuses with {probe['reason']}"
        link = f"{probe['node']}>{probe['peer']}"
        record.expect("G14", probe["reason"] not in DOWN, link, text)
    for mode in ("measure", "keep"):
        wrong, total = (
            record.agreements[mode, False],
            record.agreements[mode, False] + record.agreements[mode, True],
        )
        record.expect(
            "C13",
            not pairs.too_many(wrong, total),
            mode,
            f"{wrong} of {total} bits contradict their label",
        )
    for crash in record.of["crash"]:
        record.expect("C27", False, crash.get("process", "a part"), crash["error"])
    return record.violations


def report(lines):
    record = Record(lines)
    violations, kinds = check(record), defaultdict(list)
    for promise, name, text in violations:
        kinds[promise].append((name, text))
    ends = Counter(
        said(x[0]) for order in record.orders if order.acknowledged and (x := order.last)
    )
    print(
        f"{len(record.orders)} orders, {len(record.of['fault'])} faults; acknowledged ones ended {dict(ends)}"
    )
    print(
        "checked:",
        ", ".join(f"{promise} {count}" for promise, count in sorted(record.checked.items())),
    )
    for line in record.of["command failed"]:
        print(f"note: entlink {' '.join(line['words'])}: {line['error'].strip()[-200:]}")
    for promise, found in sorted(kinds.items()):
        print(f"VIOLATION {promise} x{len(found)}")
        for name, text in found[:5]:
            print(f"    {name}: {text}")
    return int(bool(violations))


def tell_story(lines, name):
    record = Record(lines)
    order = next(order for order in record.orders if order.name == name)
    story, last = list(order.lines), {}
    story += record.faults(order, order.began - 3 * S, order.deadline + 3 * S)
    story += [x for x in record.of["gone"] if order.began < x["t"] < order.deadline + 3 * S]
    for line in sorted(story, key=lambda x: x.get("since", x["t"])):
        fields = {
            k: v
            for k, v in line.items()
            if k
            not in (
                "t",
                "kind",
                "order",
                "who",
                "at",
                "asked",
                "call",
                "since",
                "bells",
                "cursor",
                "bases",
                "outcomes",
            )
        }
        if "seqs" in fields:
            fields["seqs"] = f"{len(fields['seqs'])} from {fields['seqs'][0]}"
        if line["kind"] == "fault":
            fields["until"] = round((line["t"] - order.began) / S, 3)
        if (line["kind"] == "look_up" and last.get(line["node"]) == said(line)) or line["kind"] in (
            "saved",
            "read",
            "measured",
        ):
            continue
        if line["kind"] == "look_up":
            last[line["node"]] = said(line)
        print(
            f"{(line.get('since', line['t']) - order.began) / S:8.3f} {line['kind']:17}",
            *(f"{k}={v}" for k, v in fields.items()),
        )


if __name__ == "__main__":
    if "--order" in sys.argv:
        tell_story(read(sys.argv[1]), sys.argv[sys.argv.index("--order") + 1])
    else:
        sys.exit(report(read(sys.argv[1])))
