"""K14. A node's memory goes on rising long after its retention time.

Steps: with a retention time of 2 s, four small orders a second on each of three links, each with
terms of its own. The nodes' memory is read after 70 s and then every minute, since they tidy their
heaps that often. A node can be level for a minute by luck, so all six must stay so for four.
Control: no orders after the first 5 s.
Cause: the heap keeps its high-water mark, and pages that were shared at the fork are copied late.
This is the first minutes of `benchmarks/soak.py`, which is the full test and has the same limit.
"""

import random
import time
from contextlib import ExitStack, closing
from pathlib import Path

from common import CONTROL, in_thread, main, need_speed, read_all, verdict

import entlink

LEVEL_KB = 1.0
LINKS = "ab", "cd", "ef"
READ_AT_S = range(70, 311, 60)


def private_kb(pid):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("RssAnon:"))


def is_fulfilled(alice, peer, rng):
    terms = {"min_fidelity": rng.uniform(0.85, 0.9), "hold_ms": rng.uniform(1, 20)}
    try:
        order = alice.create_keep(peer, "bob", pairs=rng.randint(1, 4), deadline_ms=500, **terms)
    except entlink.Refused:
        return False
    for block in order:
        alice.release(block)
    return order.outcome().fulfilled


def scenario(net):
    net.init(*map(":".join, LINKS), options=("--retention", 2))
    net.up()
    for _, peer in LINKS:
        bob = net.client(peer, "bob")
        bob.accept("*/alice")
        in_thread(read_all, bob)
    with ExitStack() as stack:
        alices = {b: stack.enter_context(closing(net.client(a, "alice"))) for a, b in LINKS}
        rng, began, readings, fulfilled = random.Random(1), time.monotonic(), [], 0
        for read_at_s in READ_AT_S:
            while (now_s := time.monotonic() - began) < read_at_s:
                time.sleep(0.25)
                if not (CONTROL and now_s > 5):
                    fulfilled += sum(is_fulfilled(alices[peer], peer, rng) for peer in alices)
            readings.append([private_kb(net.pid(node)) for node in "".join(LINKS)])
            rises = [now - first for first, now in zip(readings[0], readings[-1], strict=True)]
            if max(rises) >= LEVEL_KB:
                break
    enough = len(LINKS) * (5 if CONTROL else 200)
    need_speed(fulfilled > enough, f"only {fulfilled} orders were fulfilled")
    return verdict(
        max(rises) >= LEVEL_KB,
        f"after {read_at_s} s the nodes had gained {rises} kB, from {readings[0]}",
        f"less than {LEVEL_KB} kB each",
    )


main(scenario)
