"""O8, C19, D8, M7: removing a link loses its orders' outcomes.

Steps: on b:c, fulfil one order and leave a key order running. `link remove b:c`, `reload`.
O8 says that the open order fails and that the archive is kept. Instead:
 - the fulfilled order is `unknown` at both ends, seconds into its hour of retention, and `explain` says
   that it was never placed or is too old;
 - the open order's receiver gets `unconfirmed`, although the holder is alive and says `failed`;
 - look-ups of it say `unknown`, and the holder's reason is `history_lost` ("both ends lost their disks").
`--control` cancels the key order and leaves the link.

Cause: `Links.of_order` finds the archive's entry, but answers only through a link that still exists
(node/links.py:38-45, node/api/look_up.py:18). Open orders are erased with `Forgotten`, not failed and
filed (node/links.py:79-82), and clients make an outcome out of `unknown` (client/order.py:353-355).
"""

import time

from common import CONTROL, in_thread, main, need, read_all, told, try_order, verdict, wait_until


def scenario(net):
    net.init("a:b", "a:c", "b:c")
    net.up()
    bob, alice, received = net.client("c", "bob"), net.client("b", "alice"), {}
    bob.accept("*/alice")
    in_thread(read_all, bob, received)
    need(try_order(alice, "c", id="done") == "fulfilled", "the first order failed")
    key = alice.create_measure(
        "c", "bob", pairs=40000, min_fidelity=0.8, deadline_ms=90e3, id="key"
    )
    reader = in_thread(list, key)
    time.sleep(3)

    if CONTROL:
        key.cancel()
    else:
        net.run("link", "remove", "b:c")
        net.run("reload")
    reader.join(10)
    need(wait_until(lambda: key.name in received, 10), "the receiver has no outcome")
    time.sleep(1)
    got = {"holder": told(key.outcome()), "receiver": told(received[key.name][1])}
    for name in ("done", "key"):
        for node, client in ("b", alice), ("c", bob):
            got[f"{name} at {node}"] = told(client.look_up(f"b/alice/{name}"))
    expected = {who: "fulfilled" if "done" in who else "failed" for who in got}
    bad = any(not got[who].startswith(expected[who]) for who in got)
    return verdict(bad, got, expected)


main(scenario)
