"""L3: `sys.exit()` in a SIGTERM handler cancels a key order, unless a `with` block is open.

Steps: a program connects with `Client(...).connect()`, as docs/client.md does, and reads a key
order. Its SIGTERM handler calls `sys.exit(1)`. Control: the same inside `with`.
The page says: "So does any exception that ends a `with` block or the program".

Cause: `Client._close_at_exit` (client/blocking.py:151) infers an exception from `sys.last_value`,
which SystemExit does not set. `__exit__` (blocking.py:148) counts SystemExit as one.
"""

import signal
import sys
import time
from contextlib import ExitStack

import entlink
from common import KEY, Net, admitted, child, ends, judge, need, note, notes, run, until


def requester(credential, control):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with ExitStack() as stack:
        alice = entlink.Client(credential)
        alice = stack.enter_context(alice) if control else alice.connect()
        for block in admitted(alice.create_measure, "b", "bob", pairs=500_000, id="key", **KEY):
            note("pairs", block.end)


def main(control):
    net = Net()
    net.receive()
    process = child(requester, net.alice, control)
    need(until(lambda: notes("pairs"), 20), "no pairs came")
    process.terminate()
    need(ends(process, 10), "the program did not end")
    time.sleep(1)
    status = net.look_up("a/alice/key")
    return judge(
        status.state == "running", f"{status.state}, {status.reason}", "running, to be resumed"
    )


run(main)
