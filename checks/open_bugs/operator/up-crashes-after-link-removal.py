"""Once a link has been removed, `entlink up` never starts the network again.

Promises: O8, G2, and docs/operations.md#start-a-network ("`entlink up` carries on from it").
Steps: `link remove b:c`, `reload`, stop `up`, and start it again. b and c die with a KeyError, over
and over, so their other links are down too.
Control: no link is removed.
Cause: `NodeHost.unready_links` (runtime/parts/node_host.py) goes through all of `Node.links`, but
`link_states` has only those that are present.
"""

from common import CONTROL, main, verdict, wait_until


def scenario(net):
    net.init("a:b", "a:c", "b:c")
    up = net.up()
    if not CONTROL:
        net.run("link", "remove", "b:c")
    net.run("reload")
    net.end(up)
    up = net.up(wait=False)
    is_ready = wait_until(lambda: "Ready" in up.output(), 10)
    got = dict(ready=is_ready, crashes=len(net.complaints("b") + net.complaints("c")))
    return verdict(not is_ready or got["crashes"], got, "ready, with no crash")


main(scenario)
