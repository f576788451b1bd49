"""O12: `drain` says "is drained" of a node that admits orders and has stored orders open.

Steps: a stored order holds its qubits, so `drain b` waits. b is killed, and `up` starts it again.
`drain` exits 0 with "b is drained.", and b takes the next order. `stop`, `restart` and `restore` share
the code, so they then stop an undrained node; `restart` signals the process ID that it read before
the drain, which is stale by then. `--control` leaves out the kill.

Cause: `steering.drain` asks once, and then only waits for `_in_use` to be empty
(cli/steering.py:58-60,111-124). Its client reconnects to the new process unnoticed, and
`Report.draining` is not looked at. cli/restart.py:22,28 has the stale ID.
"""

import os
import signal
import time

from common import CONTROL, in_thread, main, need, read_all, try_order, verdict, wait_until


def scenario(net):
    net.init("a:b")
    net.up()
    bob, alice, operator = (
        net.client("b", "bob"),
        net.client("a", "alice"),
        net.client("b", "operator"),
    )
    bob.accept("*/alice")
    in_thread(read_all, bob)
    list(alice.create_keep("b", "bob", pairs=1, min_fidelity=0.8, deadline_ms=2000, hold_ms=5000))
    drain = net.spawn("drain", "b")
    need(wait_until(lambda: operator.inspect().draining, 4), "b does not drain")
    need(drain.poll() is None, "`drain` did not wait")
    if not CONTROL:
        os.kill(net.pid("b"), signal.SIGKILL)
    status = drain.wait(30)
    net.serves("a", "b")
    time.sleep(0.5)
    draining, order = operator.inspect().draining, try_order(alice, "b")
    got = (
        f"drain exits {status}: {drain.output()!r}; draining={draining}; a new order: {order[:60]}"
    )
    return verdict(status == 0 and not draining, got, "b is drained, or `drain` fails")


main(scenario)
