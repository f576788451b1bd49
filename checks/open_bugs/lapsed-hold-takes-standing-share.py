"""After a restart, a hold that had lost its place takes the qubits that a standing order was promised.

Promises: contract promise 5 (admitted work is not starved); for a standing order, "faults cost only their own
periods" and "other applications cannot take its share" (docs/client.md).
Steps: a set of 15 with a long hold is admitted, and its receiver leaves before it has any pair. A standing order of
8 a period is then admitted. A receiver comes back, and the set rightly waits. Then the station is killed and
started again, in about 0.1 s. The set is served at once, and the standing order misses every later period.
`--lead`: the lead is killed instead. With `--follower` it held.
Control: no kill.
Cause: `Admissions.keep_places` (link/lead/admissions.py) skips standing orders, and `End` then advances the orders
oldest first. So `Admission.restore` (policy/admission.py) asks what the lapsed order would cost the standing orders
while the policy has none, and gives it a place.
"""

import os
import signal
import sys
import time

from common import CONTROL, in_thread, main, need, row, verdict

PERIOD_MS, PERIODS = 250, 48
PART = "a" if "--lead" in sys.argv else "b" if "--follower" in sys.argv else "station.0"


def read(client, order, blocks):
    for block in order:
        blocks.append(block)
        if order.terms.periods and not block.lost:
            client.release(block)


def receive(client):
    while True:
        in_thread(read, client, client.receive(), [])


def scenario(net):
    net.init(row("a:b", p=0.0001, decay_ms=100_000), options=("--app", "carol", "--app", "dave"))
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    carol, dave = net.client("a", "carol"), net.client("b", "dave")
    bob.accept("*/alice")
    dave.accept("*/carol")
    in_thread(receive, dave)
    need(net.serves("a", "b"), "the link does not serve")
    time.sleep(1.5)
    terms = dict(pairs=15, min_fidelity=0.8, deadline_ms=60_000, together=True, hold_ms=30_000)
    in_thread(read, alice, alice.create_keep("b", "bob", **terms), held := [])
    bob.close()
    time.sleep(0.5)
    standing = carol.create_standing(
        "b", "dave", pairs=8, min_fidelity=0.8, period_ms=PERIOD_MS, periods=PERIODS
    )
    reader = in_thread(read, carol, standing, sets := [])
    bob = net.client("b", "bob")
    bob.accept("*/alice")
    in_thread(receive, bob)
    time.sleep(3)
    need(not held, "the set did not wait")
    if not CONTROL:
        os.kill(net.pid(PART), signal.SIGKILL)
    time.sleep(2)
    start, is_held = len(sets), bool(held)
    reader.join()
    periods = [block for block in sets[start:] if block.period is not None]
    served = sum(not block.lost for block in periods)
    return verdict(
        served < 0.8 * len(periods),
        f"{served} of the {len(periods)} periods from 2 s later on were served; "
        f"the set {'had its qubits' if is_held else 'still waited'}",
        f"it was promised {standing.chance:.3f} of them",
    )


main(scenario)
