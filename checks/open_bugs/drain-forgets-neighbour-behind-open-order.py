"""A restart spoils a neighbour's held qubit, as its drain never asked while a stored order was open.

Promises: O12, O13 and docs/operations.md#look-after-a-node (a drain waits until no qubit is held at
either end, and "only 2 s for a neighbour that has been silent since the drain began").
Steps: bob at b keeps the first qubit of a stored order, which has a hold of 30 s. `restart a` begins
while that order runs, and b answers for the next 1.5 s. Then b is paused until after the order's
deadline. The restart goes ahead, and bob's qubit is gone well within its hold.
Control: the order is cancelled before the drain. b is asked, and the same pause is waited out.
Cause: `link_report` (node/api/reports.py) calls `far_holds.forget()` and asks nothing for as long as
a stored order is open. So `FarHolds.count` takes b for a neighbour that was silent from the start.
"""

import os
import signal
import time

from common import CONTROL, in_thread, main, need, row, verdict, wait_until


def scenario(net):
    net.init(row("a:b", qubits=100, p=0.000001))  # 2 pairs a second
    net.up()
    bob, alice, kept = net.client("b", "bob"), net.client("a", "alice"), []
    bob.accept("*/alice")

    def keep_first():
        for block in bob.receive():
            if not block.lost:
                bob.release(block) if kept else kept.append(block)

    def release_all():
        for block in order:
            if not block.lost:
                alice.release(block)

    in_thread(keep_first)
    terms = dict(pairs=14, min_fidelity=0.9, deadline_ms=14_000, hold_ms=30_000, confidence=0.5)
    order, placed_s = alice.create_keep("b", "bob", **terms), time.monotonic()
    in_thread(release_all)
    need(wait_until(lambda: kept, 5), "no pair came")
    if CONTROL:
        order.cancel()
    restart = net.spawn("restart", "a")
    need(wait_until(lambda: any("drained" in x["message"] for x in net.log("a")), 5), "no drain")
    time.sleep(1.5)
    need(CONTROL or alice.look_up(order).committed < 14, "the order ended too soon")
    need(bob.rotate(kept[0], "z", 0.0), "the qubit went before the pause")
    os.kill(net.pid("b"), signal.SIGSTOP)
    time.sleep(placed_s + 20 - time.monotonic())
    os.kill(net.pid("b"), signal.SIGCONT)
    time.sleep(3)
    is_held, age_s = bob.rotate(kept[0], "z", 0.0), time.monotonic() - placed_s
    got = f"the qubit is {'held' if is_held else 'gone'} within {age_s:.0f} s of a hold of 30 s"
    return verdict(not is_held, f"{got}; restart: {restart.output() or 'waits'}", "it is held")


main(scenario)
