"""A tiny weight, which `init` and `app add` accept, crashes the lead once that application orders.

Promises: O3 (a wrong value stops the command), and G2 (the node's other links are not touched).

Steps: give alice the weight 1e-320, as one might who is refused 0. She and bob order as fast as they
can. The lead dies with "cannot convert float infinity to integer". `--control` gives her 0.001.

Cause: `wait_ns` in link/load.py rounds a pause that is divided by the weight before it bounds it, and
nothing bounds a weight.
"""

from common import CONTROL, in_thread, main, read_all, try_order, verdict, wait_until


def flood(client):
    while True:
        try_order(client, "b", pairs=1)


def scenario(net):
    net.init("a:b", options=("--weight", f"alice={0.001 if CONTROL else 1e-320}"))
    net.up()
    bob = net.client("b", "bob")
    bob.accept("*/*")
    in_thread(read_all, bob)
    for app in ("alice", "bob") * 8:
        in_thread(flood, net.client("a", app))
    complaints = wait_until(lambda: net.complaints("a"), 20, 0.5)
    return verdict(complaints, f"a has logged {complaints}", "no crash")


main(scenario)
