"""A trickle of small measured orders keeps an admitted stored order from its grant, on a link that is nearly idle.

Promises: contract promise 5 (the stated chances are true, and later orders do not starve an admitted one).
Steps: `entlink bench` replays 30 s on a link of 2,000 pairs a second, with one end's syncs taking 20 ms throughout.
One application orders 1 measured pair 60 times a second, within 300 ms, which is 3% of the link. Another orders
45 stored pairs with a 300 ms hold every 4 s. That takes under 1 s of its 3. It is told up to 0.998, and fails.
Control: the small orders are for a stored pair.
Cause: `Queue.must_wait` (policy/queue.py) gives a hold no grant while a measured order in front has yet to get its
stream, which takes a sync. When they come more often than that, there is always one. `Queue.passing` charges each
only for its pairs, so they go on passing until the hold has just its own time left. That is without its grant's
sync, and the wait for those in front to start.
"""

import csv
import subprocess

from common import BIN, CONTROL, main, need, row, verdict


def scenario(net):
    (folder := net.root / "scenario").mkdir()
    net.csv(row("a:b", decay_ms=20_000), name="scenario/links.csv")
    small = "keep,1,0.8,300,true,1" if CONTROL else "measure,1,0.8,300,,"
    (folder / "orders.csv").write_text(
        "at_s,app,node,peer,mode,pairs,min_fidelity,deadline_ms,together,hold_ms\n"
        + "".join(f"{2 + n / 60:.4f},small,a,b,{small}\n" for n in range(60 * 28))
        + "".join(f"{at},holder,a,b,keep,45,0.6,3000,false,300\n" for at in range(3, 28, 4))
    )
    (folder / "faults.csv").write_text("at_s,action,target,for_s,value\n0,disk_slow,b,31,20\n")
    words = BIN / "entlink", "bench", folder, "--out", net.root / "run"
    done = subprocess.run(words, capture_output=True, text=True, timeout=110)
    need(done.returncode in (0, 1), done.stdout + done.stderr)
    with (net.root / "run" / "results.csv").open() as file:
        results = list(csv.DictReader(file))
    admitted = [each for each in results[-7:] if each["outcome"] in ("fulfilled", "failed")]
    need(len(admitted) >= 4, f"too few were admitted: {results[-7:]}")
    failed = [(each["chance"], each["pairs"]) for each in admitted if each["outcome"] == "failed"]
    return verdict(
        len(failed) >= 3,
        f"{len(failed)} of {len(admitted)} stored orders failed; (chance, pairs of 45): {failed}",
        "they are fulfilled",
    )


main(scenario)
