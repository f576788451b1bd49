"""A standing order whose receiver stops reading takes the whole link from an admitted key order.

Promises: C9 (a slow reader slows its own order and nothing else), contract promise 5, and docs/scheduling.md ("If a
set is read so late that it takes half of the reserve from waiting orders, the next period gets none").
Steps: on a link of one qubit, a key order needs a fifth of the link, and is told 0.999. Another application's standing
order then has one pair every 50 ms. Its receiver stays connected, but reads nothing. The standing order rests
a few times, and then hardly again. The key order gets 2 to 3% of the link, and fails at its deadline.
`--slow`: the receiver reads on, but pauses for 190 ms after each set. `--four`: sets of four, on four qubits.
Control: the receiver reads at once.
Cause: `Schedule.takes_reserve_at` (policy/schedule.py) counts lateness from `Held.due_at`. `StandingOrders.heralded`
and `regranting` renew the job's delays, so that time soon includes the reader's own usual lateness. No set is then late.
"""

import sys
import time

from common import CONTROL, in_thread, main, need, read_all, row, told, verdict

QUBITS, PERIOD_MS, PAIRS = (4, 100, 3000) if "--four" in sys.argv else (1, 50, 2000)
SECONDS = 20
PAUSE_S = 0 if CONTROL else 0.19 if "--slow" in sys.argv else 60


def read(client, order, blocks, pause_s):
    for block in order:
        blocks.append(block)
        if not block.lost:
            client.release(block)
            time.sleep(pause_s)


def scenario(net):
    link = row("a:b", qubits=QUBITS, emitters=QUBITS, p=0.005)
    net.init(link, options=("--app", "carol", "--app", "dave"))
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    carol, dave = net.client("a", "carol"), net.client("b", "dave")
    bob.accept("*/alice")
    dave.accept("*/carol")
    in_thread(read_all, bob)
    need(net.serves("a", "b"), "the link does not serve")
    time.sleep(1)
    key = alice.create_measure(
        "b", "bob", pairs=PAIRS, min_fidelity=0.8, deadline_ms=SECONDS * 1000
    )
    periods = (SECONDS + 5) * 1000 // PERIOD_MS
    terms = dict(pairs=QUBITS, min_fidelity=0.8, period_ms=PERIOD_MS, periods=periods)
    standing = carol.create_standing("b", "dave", hold_ms=5, confidence=0.9, **terms)
    in_thread(read, carol, standing, sets := [], 0)
    in_thread(read, dave, dave.receive(), [], PAUSE_S)
    pairs = sum(len(block) for block in key if not block.lost)
    rests = sum(block.lost for block in sets)
    return verdict(
        key.outcome().state != "fulfilled",
        f"the key order, told {key.chance:.3f}, is {told(key.outcome())} with {pairs} of {PAIRS} "
        f"pairs; {rests} of {len(sets)} periods had no set",
        "it is fulfilled",
    )


main(scenario)
