"""After two restores a fulfilled order is `unconfirmed`, if its holder called `detach` on it once it had ended.

Promise: docs/guarantees.md (if the disks have lost a verdict, the outcome is "what the holder says when
asked again", and `unconfirmed` only if that has exited).
Steps: both ends are backed up during a key order, which is then fulfilled. Its holder detaches it, as a
`finally` would, and stays connected. Both ends are stopped, restored and started. Look-ups say `running`
until the deadline, and then `unconfirmed`.
Control: no `detach`. They say `fulfilled`.
Cause: `Session._let_go` (client/session.py) keeps a `let_go` to repeat even for an order with an outcome.
The restored node so forgets the holder, and `Verdicts.recall` finds nobody to ask.
"""

from common import CONTROL, in_thread, main, need, read_all, told, verdict, wait_until


def scenario(net):
    net.init("a:b")
    net.up()
    bob, alice = net.client("b", "bob"), net.client("a", "alice")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    order = alice.create_measure("b", "bob", pairs=200, min_fidelity=0.8, deadline_ms=20_000)
    for node in "ab":
        net.run("backup", node, net.root / f"{node}.zip")
    list(order)
    need(order.outcome().fulfilled, "it was not fulfilled")
    if not CONTROL:
        order.detach()
    for node in "ab":
        net.run("stop", node, "--now")
    for node in "ab":
        net.run("restore", node, net.root / f"{node}.zip")
    for node in "ab":
        net.run("start", node)
    need(net.serves("a", "b"), "the link does not serve")
    wait_until(lambda: alice.look_up(order).state != "running", 30, 0.5)
    status = alice.look_up(order)
    return verdict(status.state != "fulfilled", told(status), "fulfilled")


main(scenario)
