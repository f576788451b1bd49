"""A paused node drops the unsaved outcomes of a link whose peer has left, as soon as it wakes.

Promises: G6; CHANGELOG.md ("A pause does not count towards the retention time").
Steps: a key order's holder has detached with 100 unsaved outcomes. `remove c`, `reload`. b runs for
1.5 s of its retention time of 6 s, and is paused for 8 s. The application resumes, and gets none of
them.
Control: only the link is removed.
Cause: `Removal.keep_house` (link/removal.py) goes by the clock, where `Lead.file_lingering` adds up
the time in which it ran.
"""

import os
import signal
import time

import entlink
from common import CONTROL, main, verdict


def scenario(net):
    net.init("a:b", "a:c", "b:c", options=("--retention", 6))
    net.up()
    bob, alice = net.client("c", "bob"), net.client("b", "alice")
    bob.accept("*/alice")
    terms = dict(pairs=100, min_fidelity=0.8, deadline_ms=15_000)
    order, had = alice.create_measure("c", "bob", id="key", auto_ack=False, **terms), 0
    while had < 100:
        had += len(next(order))
    alice.close(detach=True)
    bob.close(detach=True)

    net.run(*(("link", "remove", "b:c") if CONTROL else ("remove", "c")))
    net.run("reload")
    time.sleep(1.5)
    os.kill(pid := net.pid("b"), signal.SIGSTOP)
    time.sleep(8)
    os.kill(pid, signal.SIGCONT)
    time.sleep(0.3)

    try:
        got = sum(len(block) for block in net.client("b", "alice").resume("key") if not block.lost)
    except entlink.InvalidRequest as error:
        got = error
    return verdict(got != 100, got, "100 pairs")


main(scenario)
