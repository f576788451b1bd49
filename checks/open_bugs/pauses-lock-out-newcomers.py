"""After a node's pauses and a restart, one long stored order keeps all others out for as long as it runs.

Promises: one second after the last fault each end admits a fresh order; an application that asks for little is
hardly affected by one that books the link (contract, promise 5).
Steps: alice orders 2,000 stored pairs, 11 s of the link, within 2 minutes. The station hangs, and is killed and
started again. Meanwhile the lead is paused four times for 1 s, and runs for 50 ms in between. From 3 s after that,
another application orders 2 pairs within 500 ms. It is refused for `queue` until alice's order has ended.
Control: one pause of the same total length.
Cause: as in pauses-stay-in-restored-plan.py. The restored job keeps a herald delay of over 1 s, and whoever would
pass it is judged by that.
"""

import os
import signal
import time
from collections import Counter

import entlink

from common import CONTROL, in_thread, main, need, row, verdict

PAUSES, PAUSE_S, GAP_S = 4, 1, 0.05


def read(client, order):
    for block in order:
        if not block.lost:
            client.release(block)


def receive(bob):
    while True:
        in_thread(read, bob, bob.receive())


def scenario(net):
    net.init(row("a:b", p=0.0001))
    net.up()
    alice, other, bob = net.client("a", "alice"), net.client("a", "bob"), net.client("b", "bob")
    bob.accept("*/*")
    in_thread(receive, bob)
    need(net.serves("a", "b"), "the link does not serve")
    time.sleep(1.5)
    node, station = net.pid("a"), net.pid("station.0")
    os.kill(station, signal.SIGSTOP)
    try:
        terms = dict(pairs=2000, min_fidelity=0.8, deadline_ms=120_000, hold_ms=5)
        reader = in_thread(read, alice, alice.create_keep("b", "bob", **terms))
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
    time.sleep(3)
    answers, terms = Counter(), dict(pairs=2, together=True, min_fidelity=0.8, deadline_ms=500)
    for _ in range(12):
        try:
            read(other, other.create_keep("b", "bob", **terms))
            answers["admitted"] += 1
        except entlink.Refused as refusal:
            answers[(refusal.quote.cause or refusal.quote.reason).value] += 1
        time.sleep(0.4)
    need(reader.is_alive(), "the long order has ended")
    return verdict(answers["admitted"] < 4, dict(answers), "they are admitted")


main(scenario)
