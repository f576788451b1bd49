"""J6, C30: an `operate` that is repeated with its `ref` is done twice, once others have sent 1,024.

Steps: alice and bob hold 8 pairs. alice flips her qubits (pi about x) and loses her connection. eve,
who holds nothing, sends 1,100 `operate` for a pair that does not exist. alice reconnects and repeats
the flip with the same `ref`, as the protocol tells her to. Both measure Z. Control: eve is silent.

Cause: one table of 1,024 operations a link is shared by all applications, and takes in requests
that touch no qubit (link/hardware/qubits.py:37, :112, :227).
"""

from common import *


def body():
    net = Net({"a:b": dict(fidelity=1, decay_ms=10**7)})
    bob = Client(net, "b", "bob", release=False).accept()
    alice, eve = Client(net, "a", "alice", release=False), Client(net, "a", "eve")
    name = alice.admitted("b", "bob", keep(8, 3000, together=True, hold_ms=20_000))
    need(alice.wait(lambda: alice.outcomes.get(name), 3) == "fulfilled", alice.outcomes)
    line = alice.find("stored_pairs")
    pairs = pair_ids(line)
    flip = [dict(type="rotate", pair=pair, axis="x", angle=3.141592653589793) for pair in pairs]
    need(alice.ask("operate", ref=1, actions=flip)["results"] == [0] * 8, "no flip")
    alice.close()
    for _ in range(0 if CONTROL else 1100):
        eve.ask("operate", actions=[dict(type="measure", pair="a:b/none", basis={})])
    alice = Client(net, "a", "alice", client=alice.client)
    alice.ask("operate", ref=1, actions=flip)
    reads = [dict(type="measure", pair=pair, basis={}) for pair in pairs]
    ours, theirs = (client.ask("operate", actions=reads)["results"] for client in (alice, bob))
    need(None not in ours + theirs, "the qubits were gone")
    flipped = sum(a ^ b ^ bell >> 1 for a, b, bell in zip(ours, theirs, line["bells"]))
    return verdict(
        flipped < 4, f"{flipped} of 8 qubits are flipped", "8 of 8: the flip is done once"
    )


main(body)
