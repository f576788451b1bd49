"""A paused client that is fetching what is left of an ended key order is taken for dead.

Promises: docs/guarantees.md#1-the-same-pair-at-both-ends ("A node waits on for a client that is
paused, or that is cut off on its own machine"), C8 and C14.
Steps: a key order is cancelled, and its holder closes with pairs unsaved. A new client resumes it,
and is paused while it saves a block. Its node restarts. After the retention time the receiver is told
that the pairs are void. The client then wakes, and has them as good.
Control: the paused client is the order's first holder.
Cause: such a client reads without holding, so the record keeps the first holder's name and lifeline.
`LastWords._has_had_its_chance` (node/service/last_words.py) asks only after that one.
"""

import signal
import subprocess
import sys

from common import CONTROL, in_thread, main, need, verdict, wait_until

PROGRAM = """
import os, signal, sys, time, entlink
client = entlink.Client(sys.argv[1]).connect()
order = client.create_measure("b", "bob", pairs=400, min_fidelity=0.8, deadline_ms=8000, id="key")
time.sleep(2)
order.cancel()
order.outcome()
if sys.argv[2] == "successor":
    client.close()
    order = entlink.Client(sys.argv[1]).connect().resume("key")
blocks = [next(order)]
print(flush=True)
os.kill(os.getpid(), signal.SIGSTOP)
print(sum(len(block) for block in [*blocks, *order] if not block.lost), flush=True)
"""


def scenario(net):
    net.init("a:b", options=("--retention", 5))
    net.up()
    bob = net.client("b", "bob")
    bob.accept("*/alice")
    who = net.dir / "credentials/a/alice.json", "holder" if CONTROL else "successor"
    alice = subprocess.Popen([sys.executable, "-c", PROGRAM, *who], stdout=subprocess.PIPE)
    net.processes.append(alice)
    in_thread(list, order := bob.receive(timeout_s=20))
    need(alice.stdout.readline(), "the requester has no block")
    net.run("stop", "a")
    net.run("start", "a")
    need(net.serves("a", "b"), "a is not back")

    wait_until(lambda: order.void, 50)
    alice.send_signal(signal.SIGCONT)
    good, void = int(alice.stdout.readline()), sum(run.count for run in order.void)
    got = f"the requester has {good} good pairs; the receiver was told that {void} are void"
    return verdict(void, got, "no void")


main(scenario)
