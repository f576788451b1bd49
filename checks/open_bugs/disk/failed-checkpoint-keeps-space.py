"""D6, X3, C9, C29.

Steps: b has a volume of 3 MiB. bob falls behind with measured orders, until b's disk is full of his
unsaved outcomes. He then reads and acknowledges them all, so that b need keep nothing. 70 s later
alice orders again, and b's files are searched for his outcomes.
Cause: a checkpoint that met the full disk keeps all the space that it took (storage/ledger.py:138-146,
storage/log.py:91). Every later one would be tiny, and would free both logs, but must first append to the
archive (ledger.py:109), for which nothing is left. So b's own files keep its disk full for good.
Control: the volume has 64 MiB.
"""

from common import *


def main():
    net = Network(rate=FAST)
    net.mount("b", "64m" if CONTROL else "3m")
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/*", max_pairs=10**6, max_hold_ms=0)
    orders, blocks = [], []
    for _ in range(20):
        try:
            order = alice.create_measure(
                "b", "bob", pairs=20_000, min_fidelity=0.6, deadline_ms=20_000
            )
            orders.append(incoming := bob.receive(auto_ack=False, timeout_s=3))
        except (entlink.Refused, TimeoutError):
            break
        background(lambda order: (list(order), order.outcome()), order)
        background(lambda order: blocks.extend(order), incoming)
        time.sleep(0.6)
    need(CONTROL or len(orders) < 20, "the disk did not fill up")
    secret = list(next(block for block in blocks if len(block) > 256).outcomes[:256])
    need(on_disk(net.disk("b"), secret), "the search cannot find them at all")
    for _ in range(70):
        for order in orders:
            order.acknowledge(order.cursor.through)
        time.sleep(1)
    bob.close(), net.receiver("b")
    answers, files = refusals(net, "a", "b", 2), on_disk(net.disk("b"), secret)
    sizes = {path.name: path.stat().st_size for path in net.disk("b").glob("log.*")}
    got = f"70 s after he acknowledged all: {answers}; outcomes in {files}; {sizes}"
    return judge(files or "fulfilled" not in answers, got, "b erases them, and serves again")


private_mounts()
run(main)
