"""After a node's restart, a receiving client that was replaced takes the order back, which then fails.

Promises: C23 (a measured order survives restarts), L19, and docs/client.md#receiving (an order waits
for its client for "3 s after the node's restart").
Steps: a receiving client stays connected, but reads nothing of a key order. A second one resumes the
order, and reads in the usual loop. Their node is restarted, and the second client is back 0.5 s after
the first, as it is paused. It gets no more pairs, and the order fails at its deadline.
If the order has already ended, its acknowledgements are ignored instead, and saved pairs turn void.
Control: the first client closes before the restart.
Cause: `_only_watches` (node/service/progress.py) spares the successor only if that is connected
already. It looks neither at the request's `watching`, nor at `notes.reader`, which names the successor.
"""

import signal
import subprocess
import sys
import time

from common import CONTROL, in_thread, main, need, told, verdict

PROGRAM = """
import sys, entlink
order = entlink.Client(sys.argv[1]).connect().resume("a/alice/key")
print(flush=True)
print(sum(len(block) for block in order if not block.lost), flush=True)
"""


def scenario(net):
    net.init("a:b")
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    terms = dict(pairs=10_000, min_fidelity=0.8, deadline_ms=25_000, id="key")
    in_thread(list, order := alice.create_measure("b", "bob", **terms))
    bob.receive(timeout_s=5)
    command = [sys.executable, "-c", PROGRAM, net.dir / "credentials/b/bob.json"]
    net.processes.append(heir := subprocess.Popen(command, stdout=subprocess.PIPE))
    need(heir.stdout.readline(), "the second client could not resume")
    time.sleep(1)
    if CONTROL:
        bob.close()
    heir.send_signal(signal.SIGSTOP)
    net.run("restart", "b")
    time.sleep(0.5)
    heir.send_signal(signal.SIGCONT)
    outcome, pairs = order.outcome(), int(heir.stdout.readline())
    got = f"{told(outcome)}; the second client has {pairs} pairs"
    return verdict(not outcome.fulfilled, got, "fulfilled, with 10000")


main(scenario)
