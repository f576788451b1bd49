"""Pairs that a successor has saved and acknowledged turn void, if the first holder merely reconnects.

Promises: C8 and L18 (acknowledging saves pairs), C14, and docs/guarantees.md#1-the-same-pair-at-both-ends
(only unacknowledged pairs expire, and "a node waits on for a client that is paused").
Steps: a key order is cancelled with 400 pairs unread. Its holder stays connected, and does nothing
more. A second client resumes the order, and reads them all. Their node is restarted. The second client
then acknowledges, with no error. The node ignores that, and after the retention time the receiver is
told that all 400 are void.
With `--paused`, the second client is instead paused across the restart, and is not waited for.
Control: the first holder closes before the restart.
Cause: a client that reads the rest of an ended order does not replace its holder. So the holder's
`resume` on reconnecting is no stranger's (`_claim`, node/service/progress.py), and makes it the reader
again, though it only listens for voids. `acknowledge` then drops what the successor says, as
`_is_read_by_another`, and `Readers._note_successor` makes the holder the client to wait for.
"""

import signal
import subprocess
import sys
import time

from common import CONTROL, in_thread, main, need, verdict, wait_until

PAUSED = "--paused" in sys.argv
PROGRAM = """
import sys, time, entlink
order = entlink.Client(sys.argv[1]).connect().resume("key", auto_ack=False)
print(sum(len(block) for block in order if not block.lost), flush=True)
input()
order.acknowledge()
time.sleep(100)
"""


def scenario(net):
    net.init("a:b", options=("--retention", 5))
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    terms = dict(pairs=400, min_fidelity=0.8, deadline_ms=8000, id="key")
    first = alice.create_measure("b", "bob", **terms)
    in_thread(list, order := bob.receive(timeout_s=20))
    time.sleep(2)
    first.cancel()
    first.outcome()
    command = [sys.executable, "-c", PROGRAM, net.dir / "credentials/a/alice.json"]
    heir = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    net.processes.append(heir)
    need(good := int(heir.stdout.readline() or 0), "the successor has no pairs")
    if PAUSED:
        heir.send_signal(signal.SIGSTOP)
    if CONTROL:
        alice.close()
    net.run("restart", "a")
    need(net.serves("a", "b"), "a is not back")
    time.sleep(2)
    heir.stdin.write(b"\n")

    wait_until(lambda: order.void, 50)
    void = sum(run.count for run in order.void)
    got = f"the successor has {good} good pairs; the receiver was told that {void} are void"
    return verdict(void, got, "no void")


main(scenario)
