"""A fulfilled order is made a second time, at an emptied node that knows that it has not got all of its history.

C6, L5, C28, D5. It takes an emptied disk at the lead, and read errors in the follower's archive that later pass.

Steps: alice's order `once` is fulfilled and archived. Reads of b's archive fail with EIO. Node a comes back with an empty
disk, and rightly answers `catching_up` to a look-up. alice repeats her order. Control: no read fails.

Cause: only node/api/look_up.py asks `Book.is_whole`. The lead admits any name that it does not have
(link/lead/admissions.py, `_objection`), and at the follower the new record replaces its unreadable namesake.
"""

from common import *


def main():
    net = Network().up()
    net.receiver("b")
    outcome, first = net.order("a", "b", "once")
    need(outcome.fulfilled, "the first order failed")
    net.fill("a", "b", 200)
    need(until(lambda: net.archives("b"), 10), "nothing is archived")
    net.kill("a")
    net.empty_disk("a")
    if not CONTROL:
        paths = [word for path in net.archives("b") for word in ("-P", path)]
        net.trace("b", *paths, "-e", "trace=pread64", "-e", "inject=pread64:error=EIO")
    net.start("a")
    net.serves(seconds=10)
    state, second = net.look_up("a", "a/alice/once"), []
    with suppress(entlink.Refused, entlink.NodeBusy, entlink.Unanswered):
        _, second = net.order("a", "b", "once")
    got = f"a look-up says {state}; the repeat got {len(set(second) - set(first))} new pairs"
    return judge(set(second) - set(first), got, "no second order")


run(main)
