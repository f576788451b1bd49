"""L10, C3: closing a client resets the qubits of its fulfilled orders, within their hold.

Steps: inside a `with` block, take two stored pairs with `hold_ms=5000`. The order is fulfilled.
Then measure them through another client of the application. Control: the first stays open.
The documents say that closing cancels open orders, and that qubits "are yours for at least
`hold_ms`, unless a node restarts".

Cause: `Session.close` (client/session.py:294) releases every qubit that is still in its hold, also
with `detach=True`. That is deliberate, but no page says so.
"""

import entlink
from common import Net, admitted, judge, need, read_all, run


def main(control):
    net = Net()
    net.receive()
    first, second = entlink.Client(net.alice).connect(), entlink.Client(net.alice).connect()
    terms = {
        "pairs": 2,
        "min_fidelity": 0.8,
        "deadline_ms": 2000,
        "together": True,
        "hold_ms": 5000,
    }
    (block,), outcome = read_all(admitted(first.create_keep, "b", "bob", **terms))
    need(outcome.fulfilled, str(outcome))
    if not control:
        first.close(detach=True)
    bits = second.measure(block)
    age = f"{(entlink.now_ns() - block.at_ns) / 1e6:.0f} ms into a hold of 5000 ms"
    return judge(None not in bits, f"{bits}, {age}", "two bits")


run(main)
