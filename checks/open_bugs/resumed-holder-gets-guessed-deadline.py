"""A holder that resumes by name is given a guess as its deadline, though the other end knows it.

Promise: docs/guarantees.md (a deadline survives reboots as long as the station's, a node's or the holder's
clock does), and docs/protocol.md (it is "corrected by an end that has kept running").
Steps: a key order with 40 s is detached. The requester's node restarts, and the station comes back with a
new clock, from a wall clock that is a minute ahead (injected into that process alone). The other node runs
throughout. A client is waiting in `resume(name)`. It is told `failed (deadline)` at once, 30 s early.
Control: it resumes a second after the link serves again, and gets the true deadline.
Cause: `Progress.answer_claim` (node/service/progress.py) waits only until `order.expires` is set. The
first reading of the new clock sets it to a guess, with `uncertainty_ns`, just before the correction comes.
"""

import os
import shutil
import threading
import time

import entlink
from common import CONTROL, main, need, told, verdict

AHEAD = "import time\nreal = time.time_ns\ntime.time_ns = lambda: real() + 60 * 10**9\n"


def scenario(net):
    net.init("a:b")
    station, _, node = (
        net.spawn("station", "station.0"),
        net.spawn("node", "a"),
        net.spawn("node", "b"),
    )
    need(net.serves("b", "a", 30), "the link does not serve")
    net.client("a", "bob").accept("*/alice")
    alice = net.client("b", "alice")
    order = alice.create_measure("a", "bob", pairs=40_000, min_fidelity=0.8, deadline_ms=40_000)
    deadline = order.cursor.deadline
    alice.close(detach=True)
    time.sleep(1)
    for process in station, node:
        process.kill()
        process.wait()
    shutil.rmtree(net.dir / "nature")
    (net.root / "sitecustomize.py").write_text(AHEAD)
    env = os.environ | {"PYTHONPATH": str(net.root)}
    net.spawn("node", "b")
    successor = net.client("b", "alice", timeout_s=15)
    threading.Timer(1.5, lambda: net.spawn("station", "station.0", env=env)).start()
    if CONTROL:
        need(net.serves("b", "a"), "the link does not serve")
        time.sleep(1)
    resumed = successor.resume(order.name)
    need(deadline - entlink.now_ns() > 5e9, "the restarts took too long")
    early_s = (deadline - resumed.cursor.deadline) / 1e9
    time.sleep(1)
    got = f"its deadline is {early_s:.1f} s early, and it is {told(successor.look_up(order.name))}"
    return verdict(abs(early_s) > 3, got, "the deadline that it was placed with")


main(scenario)
