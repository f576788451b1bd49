"""A `restart` that gives up ends a kept drain that was asked for meanwhile.

Promises: O12 (`drain --keep` lasts across restarts), and docs/operations.md: "These commands wait
for each other. One that gives up on its way to stopping a node ends its drain."
Steps: `entlink restart a --timeout 6` waits for held qubits. Meanwhile `entlink drain a --keep` is
run. The first gives up. The second says "a is drained." and exits with 0, but its file in holds/ is
gone, and after its next restart the node admits orders. `stop` and `restore` give up in the same way.
Control: the first command gives up before the second is run.
Cause: `drain.run` (cli/drain.py) does not take `steering.alone`. `steering.drained` undoes its own
drain with `client.drain(False)`, at which the node also removes the file (`Console._drain`).
"""

import time

from common import CONTROL, in_thread, main, need, row, verdict, wait_until


def held_at_both_ends(net, pairs, hold_ms):
    """The two clients, each with its halves of a fulfilled order."""
    alice, bob, theirs = net.client("a", "alice"), net.client("b", "bob"), []
    bob.accept("*/alice", max_hold_ms=hold_ms)
    reader = in_thread(lambda: theirs.extend(pair for block in bob.receive() for pair in block))
    terms = dict(min_fidelity=0.8, deadline_ms=3000, hold_ms=hold_ms, confidence=0.5)
    order = alice.create_keep("b", "bob", pairs=pairs, **terms)
    ours = [pair for block in order for pair in block]
    need(order.outcome().fulfilled, "the order failed")
    reader.join(5)
    return alice, ours, bob, theirs


def scenario(net):
    net.init(row("a:b", decay_ms=1e6))
    net.up()
    clients = held_at_both_ends(net, 4, 12_000)
    operator = net.client("a", "operator")
    restart = net.spawn("restart", "a", "--timeout", 6)
    need(wait_until(lambda: operator.inspect().draining, 10), "it does not drain")
    if CONTROL:
        restart.wait(20)
    said = net.run("drain", "a", "--keep").text
    need(clients and restart.wait(20) == 2, f"it did not give up: {restart.output()}")
    net.run("restart", "a")
    time.sleep(1)
    is_kept = operator.inspect().draining
    got = f"{said!r}; after a restart it is {'drained' if is_kept else 'not drained'}"
    return verdict(not is_kept, got, "it stays drained")


main(scenario)
