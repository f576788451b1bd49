"""After both ends lose their disks, `restore` says "caught up" and drops the backups' outcomes.

Promise: docs/operations.md, "a backup matters when both ends of a link lose their disks. Orders
that were open in both ends' backups do not carry on... A client that resumes one gets its unsaved
pairs, and `unconfirmed`."

Steps: a key order has 1,000 unsaved pairs at each end. Back up both ends, and lose both disks. The
network comes up by itself, as under systemd. Restore a and then b. Both exit 0 with no warning, and
there is no order to resume. `--control` restores before the network comes up. Going back to two
`replaced-N` folders, as `restore` advises, drops their open orders in the same way.

Cause: the empty ends have begun a new history, so link/history/catch_up.py (`_has_been_left`,
`_stale`) forgets each restored end's open orders with their outcomes. cli/restore.py neither
notices nor says that both ends must be stopped first.
"""

import shutil
import time

from common import CONTROL, main, need, verdict, wait_until

import entlink

PAIRS = 1000


def scenario(net):
    net.init("a:b")
    up = net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    terms = dict(pairs=PAIRS, min_fidelity=0.8, deadline_ms=600_000, auto_ack=False)
    order = alice.create_measure("b", "bob", id="key", **terms)
    bob.receive(auto_ack=False)
    need(wait_until(lambda: next(order).end == PAIRS, 20), "the pairs did not come")
    alice.close(detach=True)
    bob.close(detach=True)
    time.sleep(2.5)
    for node in "ab":
        net.run("backup", node, f"{node}.zip")
    net.end(up)
    shutil.rmtree(net.dir / "data")

    if not CONTROL:
        net.up()
    done = [net.run("restore", node, f"{node}.zip", check=False) for node in "ab"]
    if CONTROL:
        net.up()
    codes = [each.returncode for each in done]
    try:
        got = sum(len(block) for block in net.client("a", "alice").resume("key") if not block.lost)
    except entlink.InvalidRequest as error:
        got = error
    return verdict(
        got != PAIRS and not any(codes),
        f"exits {codes}; resuming gives: {got}",
        f"{PAIRS} unsaved pairs, or a `restore` that fails and says what to do",
    )


main(scenario)
