"""O13, O15, C11, D2: from another PID namespace, `stop` stops nothing and `restore` wipes a running node's disk.

That is a second container on the same volume. Needs `unshare --pid`.

Steps: `restore b` from another PID namespace exits 0, and b runs on, writing to deleted files. A key
order is then acknowledged, and b's application reads outcomes that it does not acknowledge yet. After a
plain `restart b`, they are gone. With `--stop`: `stop b` says that b stays stopped, and b serves on.
`--control` runs the command in the node's namespace.

Cause: `locks.holder` gives None, which means "not running", when the lock is held but the kernel
cannot name the holder (runtime/parts/locks.py:46-47). `disks.replace` does not take data/NODE/lock
(runtime/supervision/disks.py:21-26). `backup` likewise copies without pausing.
"""

import sys
import time

from common import CONTROL, in_thread, main, need, verdict

ELSEWHERE = [] if CONTROL else ["unshare", "--pid", "--fork"]


def scenario(net):
    net.init("a:b")
    net.up()
    net.run("backup", "b", "b.zip")
    words = ("stop", "b") if "--stop" in sys.argv else ("restore", "b", "b.zip")
    command = net.spawn(*words, "--timeout", 5, prefix=ELSEWHERE)
    need(command.wait(30) in (0, 2) and "unshare" not in command.output(), command.output())
    got = f"{words[0]} exits {command.returncode}: {command.output().replace(str(net.root), '.')!r}"
    if "--stop" in sys.argv:
        serves = net.serves("b", "a", 3)
        return verdict(serves and not command.returncode, f"{got}; serving: {serves}", "b stops")

    net.run("start", "b")
    need(net.serves("a", "b") and net.serves("b", "a"), "the link does not serve")
    bob, alice = net.client("b", "bob"), net.client("a", "alice")
    bob.accept("*/alice")
    in_thread(
        list, alice.create_measure("b", "bob", pairs=2000, min_fidelity=0.8, deadline_ms=60e3)
    )
    incoming, seen = bob.receive(auto_ack=False), 0
    while seen < 2000:
        seen += len(next(incoming))
    incoming.detach()
    bob.close()
    time.sleep(3)
    net.run("restart", "b")
    blocks = []
    in_thread(blocks.extend, net.client("b", "bob").resume(incoming.name)).join(10)
    lost = sum(len(block) for block in blocks if block.lost)
    return verdict(
        lost, f"{got}; after a restart, {lost} of 2000 outcomes are lost", "none is lost"
    )


main(scenario)
