"""After a node's restart, one slow reader keeps the link `catching_up` for everybody, for as long as it is behind.

C9, G14, C23, C30. One restart, or anything else that starts a new session between the nodes.

Steps: bob at b is a window behind on a key order. He saves and acknowledges a pair about every millisecond. carol has a
later key order, and reads at once. Node a is killed and started. Control: bob has the same pace, but acknowledges only
every 500th pair.

Cause: `_send_backlog` in link/history/catch_up.py lists the changed open orders afresh for each message, and takes them
from the front. A record of 16,384 pairs or more fills a message. If it has changed by the time that the channel has
room, it goes again, and the orders behind it never do. The slower the path, the fewer acknowledgements this takes.
"""

from common import *

WATCH_S = 15


def main():
    net = Network(apps=("alice", "bob", "carol"), rate=FAST).up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/*", max_pairs=10**9, max_hold_ms=0)
    net.receiver("b", "carol")
    background(list, first := place(alice, "b", "first", 10**6, deadline_ms=3_600_000))
    incoming = bob.receive(auto_ack=False)
    need(until(lambda: alice.look_up(first).committed >= 65_000, 30), "bob is not behind")

    def save_slowly():
        for block in incoming:
            for position in range(block.position, block.end):
                time.sleep(0.001)
                if not CONTROL or position % 500 == 0:
                    incoming.acknowledge(position + 1)

    background(save_slowly)
    background(list, place(alice, "b", "second", 10**6, deadline_ms=3_600_000, receiver="carol"))
    time.sleep(0.5)
    waits = []
    while len(waits) < 3 and max(waits, default=0) < WATCH_S:
        net.kill("a")
        net.start("a")
        need(until(lambda: "b" in net.states("a"), 20), "node a does not start")
        started = time.monotonic()
        net.serves(seconds=WATCH_S)
        waits.append(round(time.monotonic() - started, 1))
    got = f"waits of {waits} s; the link is now {net.states('a')['b']}"
    return judge(max(waits) > 5, got, "it serves about a second after each restart")


run(main)
