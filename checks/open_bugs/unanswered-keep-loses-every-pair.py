"""After one restart of a station, every stored pair is lost for as long as orders keep coming.

Promises: contract promise 5 (chances are true while ends, station and applications run; goodput does not
collapse); "a fault costs time"; one second after the last fault the link serves.
Steps: an application orders one stored pair every 50 ms, with the default hold. The station is killed just after a
herald, before the device has answered its `Keep`. To hit that moment, the nodes are paused for 20 ms first.
The station is back in about 0.1 s. Orders are then admitted as usual, and fail as `handover_missed`.
It kills up to six times, as the chain below can break in its first 200 ms.
`--no-pause`: no node is paused, and it is left to chance, which is about one kill in ten.
Control: the same pause, and no kill.
Cause: `Heralds` (link/hardware/heralds.py) keeps its line through a new session with the device, and `kept` heeds
only an answer for the first in line. The herald whose answer was lost waits until its T. The answers for those behind
it are dropped, so each of them also waits until its T, and so drops the answers for those that came meanwhile.
"""

import os
import signal
import sys
import time
from collections import Counter

import entlink

from common import CONTROL, in_thread, main, need, row, told, verdict, wait_until

KILLS, STEADY_S, WATCH_S = 6, 3.5, 8


def read(client, order):
    for block in order:
        if not block.lost:
            client.release(block)


def receive(bob):
    while True:
        in_thread(read, bob, bob.receive())


def order_one(alice, results, **terms):
    terms = dict(pairs=1, deadline_ms=1000, together=True) | terms
    try:
        read(alice, order := alice.create_keep("b", "bob", min_fidelity=0.8, **terms))
        results.append((told(order.outcome()), order.chance))
    except entlink.Refused as refusal:
        results.append((f"refused ({refusal.reason.value})", 0))


def load(alice, seconds):
    results, end = [], time.monotonic() + seconds
    while time.monotonic() < end:
        in_thread(order_one, alice, results)
        time.sleep(0.05)
    return results


def kill_station(net, alice):
    nodes, station = [net.pid("a"), net.pid("b")], net.pid("station.0")
    for _ in range(2):  # The second has no pair yet, and so is served as soon as the link is.
        in_thread(lambda: order_one(alice, [], pairs=60, deadline_ms=5000, together=False))
    time.sleep(0.05)
    for node in nodes if "--no-pause" not in sys.argv else ():
        os.kill(node, signal.SIGSTOP)
    time.sleep(0.02)
    if not CONTROL:
        os.kill(station, signal.SIGKILL)
    time.sleep(0.002)
    for node in nodes:
        os.kill(node, signal.SIGCONT)
    load(alice, 0.3)
    need(CONTROL or wait_until(lambda: net.pid("station.0") != station, 5), "no station is back")


def scenario(net):
    net.init(row("a:b"))
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    in_thread(receive, bob)
    need(net.serves("a", "b"), "the link does not serve")
    for kills in range(1, KILLS + 1):  # noqa: B007
        time.sleep(STEADY_S)
        kill_station(net, alice)
        if [outcome for outcome, _ in load(alice, 2)][-10:].count("fulfilled") < 5:
            break
    results = load(alice, WATCH_S)
    time.sleep(1.2)
    outcomes = Counter(outcome for outcome, _ in results)
    least = min((chance for _, chance in results if chance), default=0)
    return verdict(
        outcomes["fulfilled"] < 0.8 * len(results),
        f"2 to {2 + WATCH_S} s after kill {kills}: {dict(outcomes)}; told {least:.3f} or more",
        "nearly all are fulfilled",
    )


main(scenario)
