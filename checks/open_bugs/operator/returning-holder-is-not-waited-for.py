"""A paused client loses the pairs of an ended key order, if it had once detached that order itself.

Promises: docs/guarantees.md#1-the-same-pair-at-both-ends ("A node waits on for a client that is
paused, or that is cut off on its own machine"), C8 and C14.
Steps: a client detaches a key order, and resumes it after its deadline. It is paused while it saves a
block. Its node restarts. After the retention time the receiver is told that the pairs are void. The
client then wakes, and has them as good.
Control: a new client of the same program resumes the order.
Cause: nobody takes an ended order over, so it stays released. `Readers._note_successor` notes nothing,
as the client is the record's holder, and `LastWords._has_had_its_chance` takes it to have let go.
"""

import signal
import subprocess
import sys

from common import CONTROL, in_thread, main, need, verdict, wait_until

PROGRAM = """
import os, signal, sys, time, entlink
client = entlink.Client(sys.argv[1]).connect()
order = client.create_measure("b", "bob", pairs=400, min_fidelity=0.8, deadline_ms=3000, id="key")
time.sleep(1)
order.detach()
time.sleep(4)
order = (client if sys.argv[2] == "same" else entlink.Client(sys.argv[1]).connect()).resume("key")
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
    who = net.dir / "credentials/a/alice.json", "other" if CONTROL else "same"
    alice = subprocess.Popen([sys.executable, "-c", PROGRAM, *who], stdout=subprocess.PIPE)
    net.processes.append(alice)
    in_thread(list, order := bob.receive(timeout_s=20))
    need(alice.stdout.readline(), "the requester has no block")
    net.run("restart", "a")
    wait_until(lambda: order.void, 50)
    alice.send_signal(signal.SIGCONT)
    good, void = int(alice.stdout.readline()), sum(run.count for run in order.void)
    got = f"the requester has {good} good pairs; the receiver was told that {void} are void"
    return verdict(void, got, "no void")


main(scenario)
