"""A holder whose deadline passes while it fetches its unsaved pairs destroys the rest of them.

Promises: C8 (what both ends got before a failure stays usable), G6 and L18 (the node keeps measured
outcomes until they are acknowledged, or for the retention time).
Steps: the requester of a key order detaches, with tens of thousands of pairs unsaved. The receiver
has saved them all. A new client resumes 60 ms before the deadline, and reads in the usual loop.
That ends with `deadline` after a few blocks. The library then reports the others lost, although they
were made seconds ago, and the node erases them.
With `--paused`, the holder is instead paused past its deadline, and its node restarts meanwhile.
Control: the new client resumes 1 s after the deadline, and gets every pair. With `--paused`, the
node keeps running.
Cause: a holder's own time-out ends `Reader.next_block` (client/reader.py) whatever the node has yet
to send, even if `status.committed` has said so. `Reader.lose_late_pairs` then gives up all of that.
"""

import signal
import subprocess
import sys
import time

import entlink
from common import CONTROL, in_thread, main, need, read_all, row, told, verdict, wait_until

TERMS = dict(pairs=80_000, min_fidelity=0.8, deadline_ms=10_000, confidence=0.5, id="key")
PROGRAM = f"""
import sys, time, entlink
with entlink.Client(sys.argv[1]) as client:
    order = client.create_measure("b", "bob", **{TERMS})
    print(flush=True)
    print(sum(len(block) for block in order if not block.lost), flush=True)
    time.sleep(30)
"""


def resumed(net):
    with_backlog = net.client("a", "alice")
    cursor = with_backlog.create_measure("b", "bob", **TERMS).cursor
    time.sleep(6)
    with_backlog.close(detach=True)
    alice = net.client("a", "alice")
    time.sleep((cursor.deadline - entlink.now_ns()) / 1e9 + (1 if CONTROL else -0.06))
    return sum(len(block) for block in alice.resume(cursor) if not block.lost)


def paused(net):
    command = [sys.executable, "-c", PROGRAM, net.dir / "credentials/a/alice.json"]
    net.processes.append(alice := subprocess.Popen(command, stdout=subprocess.PIPE))
    need(alice.stdout.readline(), "the order was not placed")
    alice.send_signal(signal.SIGSTOP)
    time.sleep(6)
    if not CONTROL:
        net.run("stop", "a")
        net.run("start", "a")
    time.sleep(5)
    need(net.serves("a", "b"), "a is not back")
    alice.send_signal(signal.SIGCONT)
    return int(alice.stdout.readline())


def scenario(net):
    net.init(row("a:b", p=0.01))
    net.up()
    bob, outcomes = net.client("b", "bob"), {}
    bob.accept("*/alice")
    in_thread(read_all, bob, outcomes)
    pairs = paused(net) if "--paused" in sys.argv else resumed(net)
    need(wait_until(lambda: outcomes, 10), "the receiver has no outcome")
    time.sleep(3)
    theirs, status = outcomes["a/alice/key"][0], bob.look_up("a/alice/key")
    need(theirs > 30_000, "too few pairs were made")
    void = sum(run.count for run in status.void)
    got = f"{told(status)}; the receiver has {theirs} pairs, the requester {pairs}; {void} are void"
    return verdict(void > 5000, got, "the requester gets them too, or they are kept for it")


main(scenario)
