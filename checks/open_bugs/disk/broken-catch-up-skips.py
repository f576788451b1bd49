"""D3, C28, O15, D8.

Steps: b is backed up while order `long` runs. 5,000 more orders finish, and then `long` does. b is
restored, killed while it catches up, and started again. Every order is looked up at b.
Cause: a's `Merged` carries `long` as a correction, with its late position, in the midst of a's
backlog (link/history/catch_up.py:75, 121). `Book._file` (book.py:195) raises `filed_through` to
it, and the next catch-up asks only for what comes after. The gap is never filled.
Control: b is not killed.
"""

from common import *


def main():
    net = Network(rate=FAST).up()
    bob = net.client("b", "bob")
    bob.accept("*/*", max_pairs=10**6, max_hold_ms=0)
    long = place(net.client("a", "alice"), "b", "long", 10)
    incoming = bob.receive()  # it stays open until it is read
    copy = net.backup("b")
    names = net.fill("a", "b", 5000)
    background(lambda: (list(incoming), incoming.outcome()))
    need(list(long) and long.outcome().fulfilled, "the long order")
    net.fill("a", "b", 50)
    time.sleep(3)
    full = net.archive_bytes("b")

    net.restore("b", copy)
    net.start("b")
    if not CONTROL:
        need(until(lambda: net.archive_bytes("b") > full // 2, 30, 0.001), "no catch-up")
        net.kill("b")
        need(net.archive_bytes("b") < full * 0.9, "it had caught up before the kill")
        net.start("b")
    net.serving()
    time.sleep(2)
    wrong = [state for state in net.look_up_all("b", names) if state != "fulfilled"]
    got = (
        f"b serves, and calls {len(wrong)} of {len(names)} fulfilled orders {set(wrong) or 'wrong'}"
    )
    return judge(wrong, got, "all are `fulfilled`")


run(main)
