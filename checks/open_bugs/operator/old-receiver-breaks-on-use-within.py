"""O19, C30: an order with `use_within_ms` throws a receiving client of 0.1.0 off its node.

Needs ENTLINK_OLD_BIN, the `bin` folder of an installation of 0.1.0.

Steps: a 0.1.0 client accepts orders at b. A current client orders a stored pair from it with
`use_within_ms`. The order should be fulfilled or refused. It is acknowledged; the receiver cannot decode
`incoming` and drops its connection, again at each redial until the order has failed.
It can serve no other order meanwhile. `--control` leaves out `use_within_ms`.

Cause: `Terms` of 0.1.0 forbids unknown fields (model/orders.py:27). Standing orders are kept from such
clients by `max_periods`, but nothing does so for `use_within_ms` (node/clients.py:115-129).
"""

import os
import subprocess
import time
from pathlib import Path

from common import CONTROL, main, need, told, verdict

import entlink

OLD_CLIENT = """
import sys, entlink
from entlink.client import events
def heard(event):
    if isinstance(event, events.Disconnected):
        print("disconnected", flush=True)
client = entlink.Client(sys.argv[1], on_event=heard).connect()
client.accept("*/alice")
print("accepting", flush=True)
while True:
    list(client.receive())
"""


def scenario(net):
    old = Path(need(os.environ.get("ENTLINK_OLD_BIN"), "set ENTLINK_OLD_BIN")) / "python"
    net.init("a:b")
    net.up()
    command = [old, "-c", OLD_CLIENT, net.dir / "credentials/b/bob.json"]
    bob = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    net.processes.append(bob)
    need(bob.stdout.readline() == "accepting\n", "the receiver has not started")
    terms = dict(pairs=1, min_fidelity=0.8, deadline_ms=3000, use_within_ms=None if CONTROL else 10)
    try:
        list(order := net.client("a", "alice").create_keep("b", "bob", **terms))
        outcome = told(order.outcome())
    except entlink.Refused as refusal:
        outcome = f"refused ({refusal.reason.value})"
    time.sleep(1)
    bob.kill()
    lines = bob.stdout.read().splitlines()
    drops = sum("not understood" in line for line in lines)
    got = f"the order: {outcome}; the receiver dropped {drops} connections: {lines[:1]}"
    return verdict(
        drops or "disconnected" in lines,
        got,
        "fulfilled or refused, and the receiver stays connected",
    )


main(scenario)
