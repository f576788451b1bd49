"""B3, P9: once a noisy link's rate is calibrated anew, it delivers pairs that it knows to be below the order's minimum.

Steps (with `Supervisor`, for the `noisy` fault): alice has a key order of fidelity 0.9, with Z as both ends' basis. The link turns
noisy by 0.25, notices, and the order waits. The operator applies a links.csv with half the `success_prob`. alice and bob resume.
Control: with 95% of it.

Cause: `is_too_noisy` is false for an order that is also hopeless by the calibration (policy/explanations.py:66), and it is the only
thing that keeps such an order from being served (link/lead/lead.py:186).
"""

from common import *


def body():
    net = Net({"a:b": dict(success_prob=0.002)}, start=False)
    supervisor = net.supervised()
    bob, alice = Client(net, "b", "bob").accept(bases=[{}]), Client(net, "a", "alice")
    name = alice.admitted("b", "bob", measure(9_000_000, 3_600_000, 0.9), bases=[{}])
    net.turn_noisy(supervisor, "a:b", 0.25)
    time.sleep(2)
    net.recalibrate("a:b", success_prob=0.0019 if CONTROL else 0.001)
    time.sleep(1)
    need(net.serving(10), "not serving")
    clients = []
    for old, peer in (alice, "b"), (bob, "a"):
        old.close()
        clients.append(new := Client(net, old.node, old.app, client=old.client))
        new.lost = old.lost
        has = sum(len(event["seqs"]) for event in old.events if event["type"] in PAIRS)
        new.send("resume", order=name, peer=peer, through=has, lost=old.lost.get(name, []))
    time.sleep(8)
    lines = [
        [event for event in client.events if event["type"] == "measured_pairs"]
        for client in clients
    ]
    ours, theirs = (
        {
            pair: (bit, bell)
            for line in each
            for pair, bit, bell in zip(pair_ids(line), line["outcomes"], line["bells"])
        }
        for each in lines
    )
    errors = [
        ours[pair][0] ^ theirs[pair][0] ^ ours[pair][1] >> 1 for pair in ours.keys() & theirs.keys()
    ]
    fidelity = 1 - 1.5 * sum(errors) / len(errors) if errors else None
    stated = {round(line["fidelity"], 2) for line in lines[0]}
    return verdict(
        len(errors) > 500 and fidelity < 0.85,
        f"{len(errors)} pairs since; their outcomes show a fidelity of {fidelity}; the node states {stated}",
        "none below 0.9: the order waits or fails",
    )


main(body)
