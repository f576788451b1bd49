"""After the requester's machine crashes, the receiver is told that sets are void which the requester used and keeps.

B1, C14, C18, C30: a void pair is one that the other end lost. One crash of a node with its application.

Steps: alice measures each set of a standing order, and saves the bits with her cursor. Her node and she are killed
together. The node comes back, and 2 s later she resumes from the cursor. She is never told that those sets are lost, so
the two ends keep different pairs. Control: only the node is killed.

Cause: her acknowledgements were not yet on disk or at the peer (`Pace.LATER`, at the node that leads the link). `forsake` in node/service/losses.py sees
her dead lifeline and voids their sets at once, although `start < witnessed_from` says that an acknowledgement may have been
lost. Her `resume` is then believed, and the void that bob has had disappears from look-ups.
"""

import msgspec
from common import *


def requester(credential):
    with entlink.Client(credential) as alice:
        if saved := noted("alice", "cursor"):
            order = alice.resume(msgspec.json.decode(saved[-1], type=entlink.Cursor))
        else:
            terms = {"pairs": 1, "min_fidelity": 0.9, "period_ms": 100, "periods": 80, "id": "s"}
            order = admitted(alice.create_standing, "b", "bob", **terms, hold_ms=50)
        for block in order:
            bits = [] if block.lost else alice.measure(block)
            used = [pair.position for pair, bit in zip(block, bits) if bit is not None]
            note("alice", {"used": used, "cursor": msgspec.json.encode(order.cursor).decode()})
        note("alice", {"outcome": str(order.outcome())})


def main(control):
    net = Net()
    net.receive()
    alice = child(requester, net.alice)
    need(until(lambda: len(notes("alice")) >= 13, 20, 0.002), "no sets came")
    with entlink.Client(net.credential("b", "operator")) as operator:  # only to pick the moment
        until(lambda: len(notes("alice")) - operator.look_up("a/alice/s").acknowledged[0] >= 4, 4)
    net.parts["a"].kill()
    if not control:
        kill(alice)
    net.restart("a")
    net.ready()
    time.sleep(2)
    if not control:
        child(requester, net.alice)
    need(until(lambda: noted("alice", "outcome"), 30), "the order did not end")
    used = {position for each in noted("alice", "used") for position in each}
    runs = [row for row in notes("received.jsonl") if row["type"] == "void"]
    void = {run["position"] + i for run in runs for i in range(run["count"])}
    listed = net.look_up("a/alice/s", "b").void
    now_void = {position for run in listed for position in range(run.position, run.end)}
    got = (
        f"void at bob but used by alice: {sorted(void & used)}; a look-up lists {sorted(now_void)}"
    )
    return judge(not void & used, got, "none")


run(main)
