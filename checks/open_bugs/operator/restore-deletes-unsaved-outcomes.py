"""`restore` deletes a healthy disk that holds the only copy of an application's unsaved outcomes.

Promise: `restore --help`, "The disk that it replaces is kept for as long as it may hold the only
record of something"; G6 and C8, unsaved outcomes wait for their application.

Steps: back up b. Alice saves 500 measured pairs and bob leaves before he has. The order ends.
Restore b.
The command exits 0 and keeps no `replaced-N`, so bob's half of the key is gone for good.
`--control` stops b first, so that the disk is kept, and goes back to it.

Cause: cli/restore.py deletes the former disk once every link is `whole`. That is about the orders'
records. Outcomes are never copied to a neighbour, and nothing looks for them on that disk.
"""

from common import CONTROL, main, need, verdict, wait_until


def scenario(net):
    net.init("a:b")
    net.up()
    net.run("backup", "b", "b.zip")
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    order = alice.create_measure("b", "bob", pairs=500, min_fidelity=0.8, deadline_ms=4000)
    bob.receive(auto_ack=False)
    need(wait_until(lambda: alice.look_up(order).committed == 500, 3), "the pairs were not made")
    bob.close(detach=True)
    saved = sum(len(block) for block in order if not block.lost)
    need(saved == 500, f"alice has {saved} pairs: {order.outcome()}")

    if CONTROL:
        net.run("stop", "b")
    done = net.run("restore", "b", "b.zip", check=False)
    kept = sorted((net.dir / "data" / "b").glob("replaced-*"))
    if kept:
        net.run("restore", "b", kept[0])
    net.run("start", "b")
    need(net.serves("b", "a"), "the link does not serve")
    resumed = net.client("b", "bob").resume(order.name)
    got = sum(len(block) for block in resumed if not block.lost)
    told = f"exit {done.returncode}, {len(kept)} disks kept, and bob can get {got} of {saved} pairs"
    return verdict(got < saved, told, "the disk is kept, and going back to it gives every pair")


main(scenario)
