"""K14. A node's memory goes on rising long after its retention time.

Steps: with a retention time of 2 s, four small orders a second, each with terms of its own.
The nodes' memory is read after 70 s and after 130 s, since they tidy their heaps once a minute.
Control: no orders after the first 5 s.
Cause: the heap keeps its high-water mark, and pages that were shared at the fork are copied late.
This is the first two minutes of `benchmarks/soak.py`, which is the full test and has the same limit.
"""

import random
import time
from contextlib import closing, suppress
from pathlib import Path

from common import CONTROL, in_thread, main, need_speed, read_all, verdict

import entlink

LEVEL_KB = 1.0


def private_kb(pid):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("RssAnon:"))


def scenario(net):
    net.init("a:b", options=("--retention", 2))
    net.up()
    bob = net.client("b", "bob")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    rng, began, readings, fulfilled = random.Random(1), time.monotonic(), [], 0
    with closing(net.client("a", "alice")) as alice:
        for read_at_s in (70, 130):
            while (now_s := time.monotonic() - began) < read_at_s:
                time.sleep(0.25)
                if CONTROL and now_s > 5:
                    continue
                terms = {"min_fidelity": rng.uniform(0.85, 0.9), "hold_ms": rng.uniform(1, 20)}
                with suppress(entlink.Refused):
                    order = alice.create_keep(
                        "b", "bob", pairs=rng.randint(1, 4), deadline_ms=500, **terms
                    )
                    for block in order:
                        alice.release(block)
                    fulfilled += order.outcome().fulfilled
            readings.append([private_kb(net.pid(node)) for node in "ab"])
    need_speed(fulfilled > (5 if CONTROL else 200), f"only {fulfilled} orders were fulfilled")
    rises = [after - before for before, after in zip(*readings, strict=True)]
    return verdict(
        max(rises) >= LEVEL_KB,
        f"in that minute the nodes gained {rises} kB, from {readings[0]}",
        f"less than {LEVEL_KB} kB each",
    )


main(scenario)
