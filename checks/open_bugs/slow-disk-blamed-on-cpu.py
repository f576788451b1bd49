"""Orders that a very slow disk makes impossible are refused for `cpu`, if a node also waits briefly for one.

Promises: a refusal names its true cause (contract, promise 5), and a node with a slow disk says why it refuses.
Steps: b's syncs take 400 ms, and a is paused for 15 ms in every 20. Stored orders with deadlines of 300 ms are
refused, most of them for `cpu`, though no amount of CPU would let one in.
Control: there are no pauses, and they are refused for `disk`. With `--sound-disk`, only the pauses: they are admitted.
Cause: `Admissions._answer` (link/lead/admissions.py) turns every cause in `_FOR_DELAYS` into `cpu` while either end
stalls, however small a part of the delay the stalls are.
"""

import contextlib
import sys
import time
from collections import Counter

import entlink
from entlink.runtime.faults import Fault
from entlink.runtime.config.layout import Layout
from entlink.runtime.supervisor import Supervisor

from common import CONTROL, in_thread, main, need, read_all, row, verdict


def stall(parts, until):
    while time.monotonic() < until:
        parts.pause("a")
        time.sleep(0.015)
        parts.resume("a")
        time.sleep(0.005)


def scenario(net):
    net.init(row("a:b", p=0.0001))
    with contextlib.closing(Supervisor(Layout(net.dir), record_truth=False, pin=False)) as parts:
        parts.wait_ready(30)
        alice, bob = net.client("a", "alice"), net.client("b", "bob")
        bob.accept("*/alice")
        in_thread(read_all, bob)
        need(net.serves("a", "b"), "the link does not serve")
        if "--sound-disk" not in sys.argv:
            parts.set_faults([Fault(0, "disk_slow", "b", 60, 400)], entlink.now_ns())
        began, answers = time.monotonic(), Counter()
        stalls = in_thread(stall, parts, began + (0 if CONTROL else 13))
        while (at_s := time.monotonic() - began) < 12:
            try:
                list(alice.create_keep("b", "bob", pairs=1, min_fidelity=0.8, deadline_ms=300))
                answer = "admitted"
            except entlink.Refused as refusal:
                answer = (refusal.quote.cause or refusal.quote.reason).value
            except entlink.EntlinkError:
                answer = "unanswered"
            answers[answer] += at_s > 4
            time.sleep(0.2)
        stalls.join()
    return verdict(answers["cpu"] > answers.total() / 3, dict(+answers), "refusals name the disk")


main(scenario)
