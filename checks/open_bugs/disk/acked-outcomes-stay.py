"""X3, C8. No fault.

Steps: bob gets a block of measured pairs, and acknowledges all but the last. 90 s later b's files are
searched for 256 of the acknowledged outcomes.
Cause: `erase_acknowledged_outcomes` (link/order.py:140) drops only whole batches, so each checkpoint
writes the acknowledged part again, for as long as the order is open.
`--crash`: he acknowledges all, and b is killed before its lazy sync. It learns his cursor from a, by
`Book._learn` (link/history/book.py:176), which erases nothing.
Control: he acknowledges all.
"""

from common import *

CRASH = "--crash" in sys.argv


def main():
    net = Network().up()
    bob = net.client("b", "bob")
    bob.accept("*/*", max_pairs=10**6, max_hold_ms=0)
    place(net.client("a", "alice"), "b", "key", 4000, auto_ack=False)
    incoming, blocks = bob.receive(auto_ack=False), []
    while not blocks or blocks[-1].end < 4000:
        blocks.append(next(incoming))
    block = max(blocks, key=len)
    need(len(block) > 256, "no long block")
    secret = list(block.outcomes[:256])
    need(until(lambda: on_disk(net.disk("b"), secret), 3), "the search cannot find them at all")
    time.sleep(3)
    incoming.acknowledge(4000 if CONTROL or CRASH else block.end - 1)
    if CRASH and not CONTROL:
        time.sleep(0.5)
        net.kill("b")
        net.start("b")
    until(lambda: not on_disk(net.disk("b"), secret), 90, 2)
    files = on_disk(net.disk("b"), secret)
    through = bob.look_up(incoming.name).acknowledged[1]
    need(through >= block.position + 256, "b lacks the acknowledgement")
    return judge(
        files, f"acknowledged through {through}; up to 90 s later they are in {files}", "no file"
    )


run(main)
