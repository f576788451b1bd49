"""A removed application's orders run on, if it is added again before its node has reloaded.

Promise: docs/operations.md (`entlink app remove key  # its orders are cancelled`), and the changelog
("Removing an application cancels its orders, placed or incoming, which used to keep their part of a link").
Steps: a client with alice's token books the link with a standing order. To revoke that one token, the
operator runs `app remove alice`, `app add alice` and `reload`. The client is denied, but its order stays
`running` until its deadline, which can be 7 days away, and its receiver is told nothing.
With `--two-reloads` there is a `reload` between the edits too, and it shows if the next comes within 2 s.
Control: that `reload`, and then 3 s. The order is cancelled.
Cause: `cancel_for_removed_applications` (node/service/holders.py) looks only at which names the
configuration has now, and runs only with the housekeeping, not at a reload. A link's
removals are counted in network.json, and an application's are not.
"""

import sys
import time

import entlink
from common import CONTROL, in_thread, main, need, read_all, told, verdict, wait_until


def scenario(net):
    net.init("a:b")
    net.up()
    bob, heard = net.client("b", "bob"), {}
    bob.accept("*/alice")
    in_thread(read_all, bob, heard)
    copied = entlink.Credential.load(net.dir / "credentials" / "a" / "alice.json")
    alice = entlink.Client(copied).connect()
    order = alice.create_standing(
        "b", "bob", pairs=1, min_fidelity=0.8, period_ms=500, periods=100_000, confidence=0.5
    )
    need(next(order), "no period came")
    net.run("app", "remove", "alice")
    if CONTROL:
        net.run("reload")
        time.sleep(3)
    elif "--two-reloads" in sys.argv:
        net.run("reload")
    net.run("app", "add", "alice")
    net.run("reload")
    wait_until(lambda: heard, 12)
    status = net.client("b", "operator").look_up(order.name)
    got = f"the order is {told(status)}, and its receiver has {'an' if heard else 'no'} outcome"
    return verdict(status.state == "running", got, "it is cancelled")


main(scenario)
