"""D3, O15, C23, C28.

Steps: key order `long` has run for longer than the retention time, beside other orders. b is backed up.
Both nodes restart together, and 5,000 more orders finish. b is restored. While it catches up, a is killed
and started at once, with its disk intact.
Cause: on a's first message b drops all its open orders, as its copy is from before the joint restart
(link/history/catch_up.py:100-104), and counts on a to send them again, which comes last. In the next
catch-up b lacks `long`, has dropped later orders from its archive, and so has a erase it too
(catch_up.py:112-118). Unlike half-caught-up-drops-order, this needs no long outage.
Control: a is killed after b has caught up.
"""

from common import *


def main():
    net = Network(retention=25, rate=FAST).up()
    bob = net.client("b", "bob")
    bob.accept("*/*", max_pairs=10**6, max_hold_ms=0)
    long = place(net.client("a", "alice"), "b", "long", 100_000)  # it waits for its readers
    incoming, first = bob.receive(), net.fill("a", "b", 300)[0]
    time.sleep(26)
    need(
        until(lambda: net.fill("a", "b", 150) and net.look_up("b", first) == "unknown", 30, 2),
        "expiry",
    )
    copy, small = net.backup("b"), net.archive_bytes("b")
    net.stop("a", "b")
    net.start("a", "b")
    net.serving()
    net.fill("a", "b", 5000)

    net.restore("b", copy)
    net.start("b")
    if CONTROL:
        net.serving()
    else:
        need(until(lambda: net.archive_bytes("b") > small + 50_000, 30, 0.001), "no catch-up")
    net.kill("a")
    time.sleep(0.3)
    need(CONTROL or net.states("b")["a"] != "serving", "it had caught up before the kill")
    net.start("a")
    net.serving()

    background(lambda: (list(incoming), incoming.outcome()))
    pairs = sum(len(block) for block in long if not block.lost)
    outcome, states = long.outcome(), [net.look_up(node, long.name) for node in "ab"]
    got = f"{outcome.state} ({outcome.reason}) with {pairs} pairs; look-ups at a and b say {states}"
    return judge(not outcome.fulfilled, got, "fulfilled: a never lost its disk")


run(main)
