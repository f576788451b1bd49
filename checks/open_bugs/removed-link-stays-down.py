"""The removed link to a dead neighbour is `link_down` for an hour, if its node had restarted before.

Promises: C10 and L23 (a refusal names its true cause, and has no `retry_after_ms` if it is never worth
retrying), and L21 (`open_orders`).
Steps: b is stopped for good, and a restarts later. Then, while a runs, the link is removed, which is the
advised step before removing b. For the retention time, orders to b are refused as `link_down` with
"retry in 250 ms". With an order open on that link, `open_orders()` raises `NodeBusy`, though `links`
and `status` show no link that is down.
Control: a does not restart. It says `no_such_link` and lists the order.
Cause: `Removal._look_for_peer` (link/removal.py) waits for any end that has not merged since its start,
and until then `End.trouble` (link/end.py) does not say that the link is removed. Its disk may be old or
empty, so the order may repeat one that only the peer knows of. A quote does say `no_such_link`.
"""

import time

import entlink
from common import CONTROL, in_thread, main, need, read_all, verdict


def scenario(net):
    net.init("a:b", "a:c")
    net.up()
    bob, first = net.client("b", "bob"), net.client("a", "alice")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    first.create_measure("b", "bob", pairs=300_000, min_fidelity=0.8, deadline_ms=600_000)
    time.sleep(2)
    first.close(detach=True)
    net.run("stop", "b")
    if not CONTROL:
        net.run("restart", "a")
    net.run("link", "remove", "a:b")
    net.run("reload")
    time.sleep(8)
    alice = net.client("a", "alice")
    try:
        alice.create_measure("b", "bob", pairs=10, min_fidelity=0.8, deadline_ms=1000)
    except entlink.Refused as refused:
        quote = refused.quote
    else:
        need(False, "the order was admitted")
    try:
        listed = [status.state for status in alice.open_orders()]
    except entlink.NodeBusy as error:
        listed = repr(error)
    got = f"{quote.reason.value}, retry after {quote.retry_after_ms} ms; open orders: {listed}"
    return verdict(quote.reason.value != "no_such_link", got, "no_such_link, with no retry")


main(scenario)
