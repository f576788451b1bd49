"""A receiver that restarts as the guide says gets a key whose bases it cannot read.

Promises: C8, L8, L19, L24.
Steps: node b and its application are killed just before a key order is placed, and are back within
a second. The application resumes what `open_orders` lists, and then accepts. Every block has an
empty `basis_set`, and iterating over one raises `IndexError`. The order is fulfilled.
Control: it only accepts.
Cause: the `status` of an order that no receiver has accepted yet has no bases (link/order.py:113),
and the client keeps that (client/order.py:373). The node picks them at the `accept`
(node/service/receiving.py:45-50), and does not tell a reader that has resumed (readers.py:63).
"""

from common import *


def scenario():
    net = Net()
    alice = net.client("a/alice")
    for _ in range(8):
        bob = net.client("b/bob")
        bob.accept("*/*")
        until(lambda: not alice.quote("b", entlink.Terms("measure", 500, 0.8, 20_000)).reason, 8)
        net.pause("b")  # as if it had died a moment before the order
        placing = Call(key, alice, 500, 20_000)
        time.sleep(0.02)
        net.kill("b")
        bob.close()
        net.start("b")
        bob = net.client("b/bob")
        listed = [status.order for status in bob.open_orders() if status.state == "running"]
        time.sleep(1)
        if listed and not placing.wait(0):
            break
        bob.close()
    else:
        need(False, "node b was never back within a second")
    order = None if CONTROL else bob.resume(listed[0])
    bob.accept("*/*")
    theirs = Reading(bob, order or bob.receive(timeout_s=5))
    need(placing.wait(5) and placing.result, f"it was not acknowledged: {placing.error}")
    outcome = Reading(alice, placing.result).wait(25)
    need(theirs.wait(5) and theirs.ids, "the receiver got no pairs")
    sets = {block.basis_set for block in theirs.blocks if not block.lost}
    return judge(
        () in sets,
        f"{said(outcome)}; the receiver's {len(theirs.ids)} pairs have the `basis_set` {sets}",
        "Z and X",
    )


if __name__ == "__main__":
    run(scenario)
