"""An order whose peer is removed goes from `running` straight to `unknown`, with no outcome.

Promises: B4, O8, G6 and D8; docs/operations.md#planned-change ("its open orders fail, and can still
be looked up").
Steps: a key order's deadline is longer than the retention time. Its holder detaches. `stop b`,
`remove c`, `reload`, `start b`. Look-ups at b say `running`, for the retention time. Then the order
is `unknown`, and its unsaved outcomes are gone.
If only the link is removed while both ends are down, it says `running` for a whole `deadline_ms`
from each restart, even if its deadline had passed before.
Control: b runs during the removal.
Cause: the order is `doubted`, so `Verdicts.await_verdict` waits for the deadline, which
`deadlines.note_without_clock` counts afresh. `Removal.keep_house` (link/removal.py) counts the
retention time from the abandonment, and forgets a requester's order that has no verdict yet.
"""

import time

from common import CONTROL, main, need, told, verdict


def scenario(net):
    net.init("a:b", "a:c", "b:c", options=("--retention", 6))
    net.up()
    bob, alice = net.client("c", "bob"), net.client("b", "alice")
    bob.accept("*/alice")
    terms = dict(pairs=5000, min_fidelity=0.8, deadline_ms=600_000)
    next(alice.create_measure("c", "bob", id="key", auto_ack=False, **terms))
    alice.close(detach=True)
    bob.close(detach=True)

    if not CONTROL:
        net.run("stop", "b")
    net.run("remove", "c")
    net.run("reload")
    if not CONTROL:
        net.run("start", "b")
    need(net.serves("b", "a"), "b is not back")

    alice, got, end = net.client("b", "alice"), {}, time.monotonic() + 25
    while "unknown" not in got and time.monotonic() < end:
        got[told(alice.look_up("key"))] = None
        time.sleep(0.1)
    has_outcome = any(state.startswith(("failed", "unconfirmed")) for state in got)
    return verdict(not has_outcome, list(got), "an outcome, for the retention time")


main(scenario)
