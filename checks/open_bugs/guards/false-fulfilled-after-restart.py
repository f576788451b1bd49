"""C30, J15, C17: after a plain restart of both nodes, a requester can make the receiver hear `fulfilled` with few of its pairs.

Steps: eve orders 100,000 measured pairs from bob. Both nodes are restarted with SIGTERM. bob resumes, with
the few hundred pairs that he has. eve reconnects and sends the verdict `fulfilled`. Control: only node a restarts.

Cause: any `fulfilled` for a doubted order is believed unless the holder itself has resumed with too few pairs
(node/service/statements.py:98). The receiver's own word on what it has is not used, and its node passes the verdict
on beside a `through` far below the order's size (node/service/readers.py:265-268).
"""

from common import *


def body():
    net = Net()
    bob, eve = Client(net, "b", "bob").accept(), Client(net, "a", "eve")
    name = eve.admitted("b", "bob", measure(100_000, 3_600_000))
    need(bob.find("measured_pairs", timeout_s=10), "no pairs")
    parts = ["a"] if CONTROL else ["a", "b"]
    for part in parts:
        net.stop(part)
    for part in parts:
        net.start(part)
    need(net.serving(20), "not serving")
    bob.close()
    has = sum(len(event["seqs"]) for event in bob.events if event["type"] in PAIRS)
    bob = Client(net, "b", "bob", client=bob.client)
    bob.send("resume", order=name, peer="a", through=has)
    need(bob.find("status", state="running"), "bob cannot resume")
    time.sleep(0.5)
    Client(net, "a", "eve", client=eve.client).send(
        "verdict", order=name, peer="b", outcome="fulfilled"
    )
    ended = need(bob.find("ended"), "bob hears no outcome")
    return verdict(
        ended["state"] == "fulfilled",
        f"bob hears {ended['state']}, through {ended.get('through')} of 100,000",
        "anything but fulfilled",
    )


main(body)
