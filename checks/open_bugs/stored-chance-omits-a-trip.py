"""Where messages are steadily slow, stored orders with a tight deadline are told 0.999, and fail.

Promises: contract promise 5 (an order is admitted only if its chance is at least its confidence, and the chances
are true), and C2 (a hopeless order is refused at once).
Steps: `entlink bench` replays 35 s on an idle link of 2,000 pairs a second, whose messages take 40 ms throughout.
Applications at the follower order 1 stored pair every 0.3 s, with deadlines of 230 to 320 ms. They are told 0.95
to 0.999, over half of those admitted fail, and the audit finds `chances_overstated`. Those of 290 and 300 ms nearly
always fail, though with a later deadline such an order is fulfilled in 255 ms.
Control: the deadlines are 400 to 490 ms.
Cause: `opening_ns` in `_plan` (policy/plans.py) has one trip between the ends, and one to the station. But the
lead arms only once the grant is safe, so the follower's `Synced` must first come back, which is another trip.
The grant then reaches the station after its slot has expired, which is `closing_ns` before the deadline.
"""

import csv
import subprocess

from common import BIN, CONTROL, main, need, row, verdict


def scenario(net):
    (folder := net.root / "scenario").mkdir()
    net.csv(row("a:b", decay_ms=5000), name="scenario/links.csv")
    deadlines = [(400 if CONTROL else 230) + 10 * (n % 10) for n in range(100)]
    (folder / "orders.csv").write_text(
        "at_s,app,node,peer,mode,pairs,min_fidelity,deadline_ms,together,hold_ms\n"
        + "".join(
            f"{5 + n * 0.3:.1f},app-{n % 10},b,a,keep,1,0.9,{ms},true,1\n"
            for n, ms in enumerate(deadlines)
        )
    )
    (folder / "faults.csv").write_text("at_s,action,target,for_s,value\n0,delay,a:b,36,40\n")
    words = BIN / "entlink", "bench", folder, "--out", net.root / "run"
    done = subprocess.run(words, capture_output=True, text=True, timeout=110)
    need(done.returncode in (0, 1), done.stdout + done.stderr)
    with (net.root / "run" / "results.csv").open() as file:
        results = list(zip(deadlines, csv.DictReader(file), strict=True))
    admitted = [(ms, r) for ms, r in results if r["outcome"] in ("fulfilled", "failed")]
    failed = [(ms, r["chance"]) for ms, r in admitted if r["outcome"] == "failed"]
    return verdict(
        len(failed) >= 8,
        f"{len(failed)} of {len(admitted)} admitted orders failed: {failed}",
        "they are refused, or fulfilled",
    )


main(scenario)
