"""A trickle of small stored orders starves an admitted measured order, as their waits are not charged.

Promises: contract promise 5 (the stated chances are true, and no later order drops an admitted one's chance).
Steps: `entlink bench` replays 30 s on a link of 2,000 pairs a second, whose messages take 5 ms throughout. One
application orders 1 stored pair 50 times a second, which is 2.5% of the link's pairs. Another orders 3,500 measured
pairs within 4 s, every 4 s. It is told up to 0.998, and fails, while hardly a small order is refused.
`--disk`: one end's syncs take 10 ms, and messages are not delayed.
Control: there are no small orders.
Cause: `Grants.enqueue` (link/hardware/grants.py) switches each device from measuring to storing as soon as it has
the grant. The stream so stands still through the sync, the arming and the herald's trip. But `Queue.passing`
(policy/queue.py) charges the orders behind only `new.time`, which is the time to make the pairs. A measured order's
progress is heard of only when a batch closes, so the forecast is not corrected in time.
"""

import csv
import subprocess
import sys

from common import BIN, CONTROL, main, need, row, verdict


def scenario(net):
    (folder := net.root / "scenario").mkdir()
    net.csv(row("a:b"), name="scenario/links.csv")
    small = range(0 if CONTROL else 50 * 28)
    (folder / "orders.csv").write_text(
        "at_s,app,node,peer,mode,pairs,min_fidelity,deadline_ms,together,hold_ms\n"
        + "".join(f"{2 + n / 50:.2f},small,a,b,keep,1,0.8,200,true,5\n" for n in small)
        + "".join(f"{at},key,b,a,measure,3500,0.8,4000,,\n" for at in range(3, 28, 4))
    )
    fault = "disk_slow,b,32,10" if "--disk" in sys.argv else "delay,a:b,32,5"
    (folder / "faults.csv").write_text(f"at_s,action,target,for_s,value\n0,{fault}\n")
    words = BIN / "entlink", "bench", folder, "--out", net.root / "run"
    done = subprocess.run(words, capture_output=True, text=True, timeout=110)
    need(done.returncode in (0, 1), done.stdout + done.stderr)
    with (net.root / "run" / "results.csv").open() as file:
        results = list(csv.DictReader(file))
    admitted = [each for each in results[-7:] if each["outcome"] in ("fulfilled", "failed")]
    need(len(admitted) >= 4, f"too few were admitted: {results[-7:]}")
    failed = [(each["chance"], each["pairs"]) for each in admitted if each["outcome"] == "failed"]
    refused = sum(each["outcome"] == "refused" for each in results[:-7])
    return verdict(
        len(failed) >= 3,
        f"{len(failed)} of {len(admitted)} measured orders failed; (chance, pairs of 3500): {failed}; "
        f"{refused} of {len(small)} small orders were refused",
        "they are fulfilled",
    )


main(scenario)
