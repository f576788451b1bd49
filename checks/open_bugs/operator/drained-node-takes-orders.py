"""O12, O13: a follower that `drain` has called drained still takes a stored order.

Steps: messages between the nodes take 100 ms (the supervisor's `delay` fault; any delay or a lost
datagram opens the same window). Run `drain b`. Once it has exited with "b is drained.", order from a.
The order is acknowledged, and b then holds its qubits. `restart` and `stop` would have stopped b under
it. `--control` waits a second before it orders.

Cause: only the lead refuses, once the follower's `Condition` has reached it. `drain` is answered at once
(node/api/console.py:22-25), `_in_use` does not wait for the lead to know (cli/steering.py:58-60), and
a draining follower accepts whatever the lead admits (node/service/receiving.py:25-32).
"""

import time

from common import CONTROL, in_thread, main, need, read_all, verdict

import entlink
from entlink.runtime.config.layout import Layout
from entlink.runtime.faults import Fault
from entlink.runtime.linux import now_ns
from entlink.runtime.supervisor import Supervisor

TERMS = dict(pairs=1, min_fidelity=0.5, deadline_ms=10_000, hold_ms=3000, confidence=0.5)


def scenario(net):
    net.init("a:b")
    with Supervisor(Layout(net.dir), pin=False, record_truth=False) as supervisor:
        supervisor.wait_ready()
        supervisor.set_faults([Fault(0, "delay", "b>a", for_s=600, value=100)], now_ns())
        bob, alice, operator = (
            net.client("b", "bob"),
            net.client("a", "alice"),
            net.client("b", "operator"),
        )
        bob.accept("*/alice", max_hold_ms=3000)
        in_thread(read_all, bob)
        need(net.fulfils("b", "a"), "the link does not serve")
        for _ in range(5):
            time.sleep(1)
            said = net.run("drain", "b").text
            time.sleep(CONTROL)
            try:
                list(order := alice.create_keep("b", "bob", **TERMS))
            except entlink.Refused as refusal:
                got = f"refused: {refusal.reason.value}"
                net.run("drain", "b", "--undo")
                continue
            held = operator.inspect().links[0].held_qubits
            got = f"after {said!r}, an order is {order.outcome().state}; b holds {held} qubit"
            return verdict(True, got, "refused: draining")
    return verdict(False, got, "refused: draining")


main(scenario)
