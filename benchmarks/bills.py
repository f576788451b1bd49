"""Replays a scenario on real processes, and compares both stores' bills with the clients' record.

    python -m benchmarks.bills SCENARIO DIR [--refill]

SCENARIO is a folder, such as ten minutes of `exchange` at twice its load. DIR is a new folder for
the disks and the history. With `--refill`, both stores are then deleted, and it times how fast they
catch up from the nodes.

The exit status is 1 if a bill is wrong or late, or if catching up is too slow.
"""

import argparse
import sys
import time
from pathlib import Path
from unittest.mock import patch

from entlink.lab.audit.evidence.files import read_history
from entlink.lab.bench import stage
from entlink.lab.bench.local import replay
from entlink.lab.bench.outputs import Outputs
from entlink.lab.bench.settings import Settings
from entlink.lab.scenario import read_scenario
from entlink.lab.usage_check import disagreements
from entlink.runtime.config.network_file import load_network
from entlink.runtime.recorder.asking import NoStore
from entlink.wire.usage import Figures
from tests.bench.test_usage import settled_usage

SETTLED_WITHIN_S = 30
GIVEN_UP_AFTER_S = 900
LEAST_CATCH_UP = 3
"""So many times as fast as the orders came."""


def await_bill(layout, wanted=None):
    """Each account's figures, once both stores agree and have every order, and the seconds."""
    began_s, found = time.monotonic(), None
    while time.monotonic() < began_s + GIVEN_UP_AFTER_S:
        try:
            if (found := settled_usage(layout)) and wanted in (None, found):
                break
        except NoStore as error:
            print(error)
        time.sleep(0.5)
    return found or {}, time.monotonic() - began_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--refill", action="store_true")
    args, bills, inspect = parser.parse_args(), [], stage.inspect_nodes

    def inspect_with_bills(layout, nodes):
        bills.append(await_bill(layout))
        if args.refill:
            for recorder in load_network(layout).recorders:
                for path in sorted(layout.store_file(recorder).parent.iterdir(), reverse=True):
                    path.unlink(missing_ok=True)
            bills.append(await_bill(layout, bills[0][0]))
        return inspect(layout, nodes)

    args.dir.mkdir(parents=True)
    scenario, outputs = read_scenario(args.scenario), Outputs(args.dir)
    with patch.object(stage, "inspect_nodes", inspect_with_bills):
        usage = replay(scenario, outputs, Settings(1, 3, "entlink"), print)
    (accounts, settled_s), *refilled = bills
    played_s = max(order.at_s for order in scenario.orders)
    total = Figures(*map(sum, zip(*accounts.values(), strict=True)))
    orders, wrong = sum(total[:5]), [*disagreements(read_history(outputs.history), accounts)]
    print(*wrong[:20], sep="\n")
    print(f"{orders:,} orders in {played_s:.0f} s, or {orders / played_s:,.0f} a second: {total}")
    print(f"the recorders took {usage.recorder_cores:.2f} cores together")
    print(f"both bills were whole {settled_s:.1f} s after the end; {len(wrong)} figures are wrong")
    has_failed = bool(wrong) or settled_s > SETTLED_WITHIN_S
    for again, took_s in refilled:
        print(f"emptied stores caught up at {orders / took_s:,.0f} orders a second")
        has_failed |= again != accounts or took_s * LEAST_CATCH_UP > played_s
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
