"""A busy client's `close` leaves its longest-held qubits taken, for up to a minute.

Promises: docs/client.md, "Closing ... releases the qubits that it was given, even within their hold".
Steps: alice gets 4 pairs with a hold of 60 s, and keeps them. She then takes and releases 4,200
blocks with the default hold, and closes. Bob releases all of his at once.
Control: 1,000 blocks.
Cause: `Outbox.hold` (client/outbox.py) forgets blocks only from the head of a queue of 4,096. The
long hold blocks the head, so the queue fills with released blocks, which push it out.
"""

from common import *


def main(control):
    net = Net()
    net.receive()
    with entlink.Client(net.alice) as alice:
        terms = {"min_fidelity": 0.8, "deadline_ms": 5000}
        held = admitted(alice.create_keep, "b", "bob", pairs=4, hold_ms=60_000, **terms)
        need(read_all(held)[1].fulfilled, "the first order failed")
        began, blocks = time.monotonic(), 0
        while blocks < (1000 if control else 4200):
            for block in admitted(alice.create_keep, "b", "bob", pairs=1, **terms):
                alice.release(block)
                blocks += not block.lost
    time.sleep(2)
    need(time.monotonic() - began < 55, "the hold has run out")
    with entlink.Client(net.credential("a", "operator")) as operator:
        qubits = operator.inspect("b").links[0].held_qubits
    return judge(not qubits, f"{qubits} qubits are held 2 s after `close`", "none")


if __name__ == "__main__":
    run(main)
