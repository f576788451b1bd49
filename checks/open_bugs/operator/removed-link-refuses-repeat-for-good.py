"""A repeat of a fulfilled order is refused as `no_such_link`, which is never worth retrying.

Promises: L5, L23 and C10; docs/client.md#repeating-an-order (a link that cannot tell yet says
`catching_up` or `link_down`, "so try the same ID again").
Steps: b's order is fulfilled. c and b are stopped, the link is removed, and only b is started.
A look-up says `catching_up`, for up to the retention time. The repeat gets a final refusal with no
retry time, as an order that was never placed does. Once c is back, the same repeat is `fulfilled`.
Control: the link is not removed.
Cause: `Ordering.place` (node/api/ordering.py) skips the known order as the link has not caught up,
and `End.trouble` (link/end.py) puts `NO_SUCH_LINK` first.
"""

from contextlib import closing

import entlink
from common import CONTROL, in_thread, main, need, read_all, told, verdict


def scenario(net):
    net.init("a:b", "a:c", "b:c")
    net.up()
    bob = net.client("c", "bob")
    bob.accept("*/alice")
    in_thread(read_all, bob)

    def place():
        with closing(net.client("b", "alice")) as alice:
            terms = dict(pairs=100, min_fidelity=0.8, deadline_ms=60_000)
            order = alice.create_measure("c", "bob", id="key", **terms)
            list(order)
            return told(order.outcome())

    need(place() == "fulfilled", "the order failed")
    net.run("stop", "c")
    net.run("stop", "b")
    if not CONTROL:
        net.run("link", "remove", "b:c")
    net.run("start", "b", "--timeout", 3, check=False)
    need(net.serves("b", "a"), "b is not back")
    try:
        got, is_final = place(), False
    except entlink.Refused as refused:
        quote = refused.quote
        got, is_final = (quote.reason.value, quote.retry_after_ms), quote.retry_after_ms is None
    return verdict(is_final, got, "fulfilled, or a refusal with a time to retry")


main(scenario)
