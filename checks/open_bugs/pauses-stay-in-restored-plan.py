"""A stored order that is planned anew just after its node's pauses gets no pair, on a sound and idle link.

Promises: contract promise 5 (admitted work is not starved), while nodes are paused for any time; a stored order
that lost no pair survives a restart; one second after the last fault the link serves.
Steps: a stored order needs 0.5 s of the link. Its station hangs, and is killed and started again. Meanwhile the lead
is paused four times for 5 s, and runs for 50 ms in between. The order then has 5 s left, and has lost no pair.
It gets none, and fails at its deadline. A like order, placed 2 s after the faults, is refused for `qubits`.
`--follower`: the follower is the one that is paused.
Control: one pause of the same total length.
Cause: `Stalls.waited` (link/stalls.py) takes three pauses of any length for a spell, with no cap, and
`Timings.delays` (link/lead/timing.py) then takes each herald to be as slow. The spell is over within a second. But
`Admissions._plan_again` has put those delays in the job for good, so its slot expires `closing_ns`, which is more
than a pause, before its deadline (`policy/queue.py`).
"""

import os
import signal
import sys
import time

import entlink

from common import CONTROL, in_thread, main, need, row, told, verdict

PAUSES, PAUSE_S, GAP_S, LEFT_S = 4, 5, 0.05, 5
TERMS = dict(pairs=100, min_fidelity=0.8, hold_ms=20)


def read(client, order, blocks):
    for block in order:
        blocks.append(block)
        if not block.lost:
            client.release(block)


def receive(bob):
    while True:
        in_thread(read, bob, bob.receive(), [])


def scenario(net):
    net.init(row("a:b", p=0.0001))
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    in_thread(receive, bob)
    need(net.serves("a", "b"), "the link does not serve")
    time.sleep(1.5)
    node, station = net.pid("b" if "--follower" in sys.argv else "a"), net.pid("station.0")
    total_s = PAUSES * (PAUSE_S + GAP_S)
    os.kill(station, signal.SIGSTOP)
    try:
        order = alice.create_keep("b", "bob", deadline_ms=1000 * (total_s + LEFT_S), **TERMS)
        reader = in_thread(read, alice, order, blocks := [])
        time.sleep(0.1)
        for _ in range(PAUSES - 1):
            os.kill(node, signal.SIGSTOP)
            time.sleep(PAUSE_S)
            os.kill(node, signal.SIGSTOP if CONTROL else signal.SIGCONT)
            time.sleep(GAP_S)
        os.kill(node, signal.SIGSTOP)
    finally:
        os.kill(station, signal.SIGKILL)
    time.sleep(PAUSE_S)
    os.kill(node, signal.SIGCONT)
    time.sleep(2)
    try:
        read(alice, later := alice.create_keep("b", "bob", deadline_ms=2000, **TERMS), [])
        beside = told(later.outcome())
    except entlink.Refused as refusal:
        beside = f"refused ({refusal})"
    reader.join()
    need(not any(block.lost for block in blocks), "a pair was lost")
    outcome = told(order.outcome())
    need(outcome in ("fulfilled", "failed (deadline)"), outcome)
    return verdict(
        outcome != "fulfilled",
        f"{outcome} with {sum(map(len, blocks))} of 100 pairs; a later order was {beside}",
        "it is fulfilled, as it had 5 s left and needs 0.5 s",
    )


main(scenario)
