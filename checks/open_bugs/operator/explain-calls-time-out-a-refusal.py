"""`explain` calls an order that timed out "refused", and says that it is not worth trying again.

Promises: M7, and L23 (`deadline` is worth a retry). The client says `deadline` with no refusal, and
`refusals` and `status` count the same order as failed.

Steps: pause a for half a second while alice places an easy order with a deadline of 200 ms. Then
explain it, and place the same order again, which is fulfilled. `--control` has no pause.

Cause: `Tally.refuse` in node/service/tally.py counts a request that came too late as failed, but
keeps it as a refusal with no retry time. monitor/story.py and `_advice` in monitor/wording.py tell it so.
"""

import os
import signal
import threading
import time
from contextlib import suppress

from common import CONTROL, entlink, in_thread, main, need, read_all, try_order, verdict


def scenario(net):
    net.init("a:b")
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    terms = dict(pairs=10, min_fidelity=0.8, deadline_ms=200)
    if not CONTROL:
        os.kill(pid := net.pid("a"), signal.SIGSTOP)
        threading.Timer(0.5, os.kill, (pid, signal.SIGCONT)).start()
    with suppress(entlink.Unanswered):
        list(alice.create_measure("b", "bob", id="late", **terms))
    time.sleep(2)
    story = " ".join(net.run("explain", "a/alice/late").text.split())
    counted = [" ".join(x.split()) for x in net.run("refusals").text.splitlines() if "/late" in x]
    need(try_order(alice, "b", **terms) == "fulfilled", "the same order fails again")
    return verdict(
        "not worth trying again" in story,
        f"{story} `refusals` lists {counted}",
        "the same outcome in both, and no advice against a retry",
    )


main(scenario)
