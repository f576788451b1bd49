"""An order is `fulfilled`, though the receiving application is given neither it nor any pair.

Promise: C17, B1, L4. No fault.

Steps: `entlink receive` keeps running. `entlink order --id x` orders stored pairs, and `--id y`
measured ones. Their retention time passes, and both nodes forget them. Each ID is used again, as it
may be, for the other mode. With `--wiped`: both nodes lose their disks instead, and the modes stay
the same. Control: the later orders have new IDs.

Cause: the receiving client still has the finished namesake, and takes the new order for a repeat
unless its first pair's ID is higher (client/session.py:333-349, client/stream.py:113-116). But an
epoch's stored and measured pairs have different prefixes (model/names.py:50), and epochs start
again after two lost disks. The pairs go to the old order as "repeated", which acknowledges them
(client/order.py:304-306).
"""

import json
import shutil
import subprocess
import sys
import time

import entlink
from common import ENTLINK, Net, admitted, child, judge, need, notes, run, until


def sink(credential):
    with entlink.Client(credential) as client:
        client.accept("*/*")
        while order := client.receive():
            list(order)


def order(net, id, is_measured):
    """The outcome, and the IDs of the pairs that the command printed."""
    words = ["order", "b/bob", "--credential", net.alice, "--json", "-n", "8", "--id", id]
    words += ["--measure"] if is_measured else ["--together"]
    done = subprocess.run([ENTLINK, *words], capture_output=True, text=True, timeout=30)
    rows = [json.loads(line) for line in done.stdout.splitlines()]
    need(rows and rows[0]["type"] == "acknowledged", f"{id}: {done.stdout}{done.stderr}")
    return rows[-1]["state"], [row["id"] for row in rows if row["type"] == "pair"]


def outlast_retention(net):
    """Nodes forget at a checkpoint, which two other applications' orders bring about."""
    child(sink, net.credential("b", "alice"))

    def is_forgotten():
        for _ in range(300):
            terms = {"pairs": 1, "min_fidelity": 0.8, "deadline_ms": 5000, "hold_ms": 0}
            list(admitted(other.create_keep, "b", "alice", **terms))
        time.sleep(2.5)
        return all(net.look_up(f"a/alice/{i}", n).state == "unknown" for i in "xy" for n in "ab")

    with entlink.Client(net.credential("a", "bob")) as other:
        need(until(is_forgotten, 50), "the nodes keep the orders")


def main(control):
    wiped = "--wiped" in sys.argv
    net = Net() if wiped else Net("--retention", 2)
    net.receive()
    for _ in range(3 * wiped):  # some history
        net.restart("a")
        net.ready()
    time.sleep(0.5)
    modes = {"x": False, "y": True}
    for id, is_measured in modes.items():
        need(order(net, id, is_measured)[0] == "fulfilled", "a first order failed")
    if wiped:
        for node in "ab":
            net.kill(node)
        for node in "ab":
            shutil.rmtree(net.dir / "data" / node)
            net.start(node)
        net.ready()
        time.sleep(0.5)
    else:
        outlast_retention(net)

    got, is_kept = [], True
    for id, was_measured in modes.items():
        state, pairs = order(net, id + "2" * control, was_measured == wiped)
        time.sleep(1)
        received = {row["id"] for row in notes("received.jsonl") if row["type"] == "pair"}
        shared = len(received.intersection(pairs))
        got.append(f"{id} is {state} with {len(pairs)} pairs, of which the receiver has {shared}")
        is_kept &= shared == len(pairs)
    return judge(is_kept, "; ".join(got), "the same 8 pairs at both ends")


run(main, 85)
