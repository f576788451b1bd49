"""A running stored order loses its place in a recalibration or a station's restart, and is starved by a later hold.

Promises: contract promise 5 (admitted work is not starved, and no other order evicts it); "a stored order that
lost no pair survives a restart"; after a change of the link an order "keeps its place in the queue".
Steps: a long order of single pairs runs, each held for 150 ms, and a later one of 14 with a long hold waits behind it.
The station is killed, and is back in about 0.1 s. No client leaves, and no pair is lost. After about half of such kills
(it tries four) the later order takes its qubits at once, and the first crawls on the rest until its deadline.
`--reload`: the operator changes `decay_ms` by 1% and reloads instead.
Control: neither.
Cause: a new hardware session fences the grants at once, but `Epochs.active` stays true until the next epoch opens. An
acknowledgement that comes in between makes `Lead._run` close the grant, and `Lead._close` (link/lead/lead.py) removes
the job. `Places.lose` forgets its rank, so `Admissions.keep_places` puts back only the orders that were behind it.
"""

import os
import signal
import sys
import time

from common import CONTROL, in_thread, main, need, row, told, verdict

PAIRS, TRIES = 600, 4


def read(order, blocks):
    for block in order:
        blocks.append(block)


def receive(bob):
    while True:
        in_thread(read, bob.receive(), [])


def place(client, **terms):
    order = client.create_keep("b", "bob", min_fidelity=0.8, **terms)
    return order, in_thread(read, order, blocks := []), blocks


def scenario(net):
    net.init(row("a:b", p=0.00005, decay_ms=100_000), options=("--app", "carol"))
    net.up()
    alice, carol, bob = net.client("a", "alice"), net.client("a", "carol"), net.client("b", "bob")
    bob.accept("*/*")
    in_thread(receive, bob)
    need(net.serves("a", "b"), "the link does not serve")
    time.sleep(1.5)
    order, reader, blocks = place(alice, pairs=PAIRS, deadline_ms=20_000, hold_ms=150)
    _, _, later = place(carol, pairs=14, deadline_ms=25_000, hold_ms=30_000)
    time.sleep(1)
    need(not later, "the later order did not wait")
    for number in range(1, TRIES + 1):
        if "--reload" in sys.argv:
            with net.editing() as network:
                link = network["links"]["a:b"]
                link.get("calibration", link)["decay_ms"] = 100_000 + 1000 * number
            net.run("reload")
        elif not CONTROL:
            os.kill(net.pid("station.0"), signal.SIGKILL)
        time.sleep(1.2)
        if later:
            break
    passed = sum(map(len, later))
    reader.join()
    outcome = told(order.outcome())
    need(outcome in ("fulfilled", "failed (deadline)"), outcome)
    return verdict(
        outcome != "fulfilled",
        f"it was told {order.chance:.3f}, and {outcome} with {sum(map(len, blocks))} of {PAIRS} pairs; "
        f"the later order had {passed} after try {number}",
        "it is fulfilled, and the later order waits for it",
    )


main(scenario)
