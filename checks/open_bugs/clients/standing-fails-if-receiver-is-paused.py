"""A standing order that ran to its end fails as `deadline`, because its receiver hangs in the last periods.

L15, G3; docs/client.md#standing-orders: "Faults cost only their own periods", and "`fulfilled` means that it ran to its
end". docs/client-protocol.md: "`complete` comes after the last period, even if the receiver is away". One pause.

Steps: of 30 periods 25 are served, and then `entlink receive` is paused. Control: it is killed.

Cause: `Lead._run` in link/lead/lead.py seals without the receiver's acknowledgements only if it is not `attended`. One
that is paused, or whose machine has vanished, still has its connection.
"""

from common import *


def main(control):
    net = Net()
    bob = net.receive()
    alice = entlink.Client(net.alice).connect()
    terms = {"pairs": 1, "min_fidelity": 0.9, "period_ms": 100, "periods": 30}
    order, served = admitted(alice.create_standing, "b", "bob", **terms), 0
    for block in order:
        alice.release(block)
        served += not block.lost
        if block.period == 24:
            bob.send_signal(signal.SIGKILL if control else signal.SIGSTOP)
    outcome = order.outcome()
    return judge(outcome.fulfilled, f"{outcome}, with {served} sets at alice", "fulfilled")


run(main)
