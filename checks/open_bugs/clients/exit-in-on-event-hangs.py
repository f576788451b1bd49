"""L2, C17, L25: `sys.exit()` in `on_event` ends the client's thread, and the program hangs.

Steps: `on_event` calls `sys.exit` when the client is disconnected. The main thread reads an order
with a deadline of 6 s. The node is killed. Control: `on_event` raises an ordinary exception.

Cause: `Connection._flush` (client/connection.py:158-161) catches only Exception, so SystemExit
stops the loop. `Client._serve` (client/blocking.py:153-168) has no `finally` that would close the
client and wake the calls that wait, and those have no timer of their own.
"""

import subprocess
import sys

import entlink
from common import Net, admitted, child, ends, judge, need, note, notes, run, until
from entlink.client import events


def program(credential, control):
    def on_event(event):
        if isinstance(event, events.Disconnected):
            raise RuntimeError("the node is gone") if control else sys.exit("the node is gone")

    with entlink.Client(credential, on_event=on_event) as alice:
        order = admitted(
            alice.create_measure, "b", "bob", pairs=4000, min_fidelity=0.9, deadline_ms=6000
        )
        note("placed", True)
        list(order)


def main(control):
    net = Net()
    net.receive()
    process = child(program, net.alice, control, stderr=subprocess.DEVNULL)
    need(until(lambda: notes("placed"), 20), "no order")
    net.kill("a")
    has_ended = ends(process, 16)
    got = "the program ended" if has_ended else "it still waits, 10 s past the order's deadline"
    return judge(has_ended, got, "an exit, an error, or the outcome by the deadline")


run(main)
