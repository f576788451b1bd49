"""B1, L16, L21: after `detach()`, the node goes on handing sets to a client that drops them.

Steps: a requester detaches a standing order, and its client stays open for other work. Four seconds
later it cancels the order by name. Control: it closes the client as soon as it has detached.
docs/client.md: until it is resumed "its periods are missed"; `attended` says whether a client has it.

Cause: `Session.detach` (client/session.py:264-267) only forgets the order. The protocol has no way
to let one go, so the node still counts that connection as its reader, and the client ignores its
pairs (session.py:327). Nobody reports them lost, so the other end is never told that they are void.
"""

import time

import entlink
from common import Net, admitted, judge, need, notes, run, until


def main(control):
    net = Net()
    net.receive()
    alice = entlink.Client(net.alice).connect()
    terms = {"pairs": 2, "min_fidelity": 0.8, "period_ms": 100, "periods": 1000}
    order = admitted(alice.create_standing, "b", "bob", **terms)
    next(block for block in order if not block.lost)
    order.detach()
    if control:
        alice.close()
        alice = entlink.Client(net.alice).connect()
    time.sleep(4)
    attended = alice.look_up(order.name).attended
    alice.cancel(order.name)
    rows = lambda kind: [row for row in notes("received.jsonl") if row["type"] == kind]
    has_ended = until(lambda: rows("outcome"), 10)
    need(rows("pair"), "the receiver got nothing")
    void = {at for run in net.look_up(order.name, "b").void for at in range(run.position, run.end)}
    alone = (
        {row["position"] for row in rows("pair") if not row["lost"]}
        - void
        - set(range(order.cursor.through))
    )
    return judge(
        len(alone) <= 2 and not attended,
        f"attended={attended}; the receiver was handed {len(alone)} pairs that nobody else got and "
        f"that are not void; 10 s after the cancel it has {'its' if has_ended else 'no'} outcome",
        "attended=False, and its periods missed or its pairs void",
    )


run(main)
