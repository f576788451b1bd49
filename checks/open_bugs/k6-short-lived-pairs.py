"""K6; C1, C22: on a memory ten times worse, admitted orders fail more than stated, or few are served.

Steps: `entlink bench` replays 25 s of 60 orders a second for 2 pairs together within 30 ms, on a link
of 8 qubits and 1,600 pairs a second that stay above 0.9 for 3 ms. With no delays the link would
fulfil them all. It is a bug if the audit finds `chances_overstated`, or under half are fulfilled.
Control: the pairs last 30 ms.

Cause: a hand-over takes about half of a pair's life. `HandOver` (policy/plans.py) gives it an
exponential tail, and the margin is capped at half of the life. So small changes in the measured delay
swing the chance widely, and a link that refuses everything gets few hand-overs to learn from.
"""

import json
import math
import random
import subprocess

from common import BIN, CONTROL, main, need, row, verdict


def scenario(net):
    (folder := net.root / "scenario").mkdir()
    decay_ms = round((30 if CONTROL else 3) / math.log(0.73 / 0.65), 2)
    link = row("a:b", qubits=8, emitters=8, p=0.002, fidelity=0.98, decay_ms=decay_ms)
    net.csv(link, name="scenario/links.csv")
    times = sorted(random.uniform(0, 25) for _ in range(1500))
    (folder / "orders.csv").write_text(
        "at_s,app,node,peer,mode,pairs,min_fidelity,deadline_ms,together,hold_ms\n"
        + "".join(f"{at:.4f},x,a,b,keep,2,0.9,30,true,1\n" for at in times)
    )
    words = BIN / "entlink", "bench", folder, "--out", net.root / "run"
    done = subprocess.run(words, capture_output=True, text=True, timeout=110)
    need(done.returncode in (0, 1), done.stdout + done.stderr)
    report = json.loads((net.root / "run" / "report.json").read_text())
    fulfilled = (net.root / "run" / "results.csv").read_text().count("\nfulfilled")
    return verdict(
        "chances_overstated" in str(report["violation_details"]) or fulfilled < 750,
        f"{fulfilled} of 1500 fulfilled; refused: {report['refusal_reasons']}; "
        f"violations: {report['violation_details']}",
        "most fulfilled, and no more failures than stated",
    )


main(scenario)
