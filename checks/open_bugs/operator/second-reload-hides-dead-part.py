"""`reload` and `apply` succeed when they are run again, although the new node still cannot start.

Promise: docs/operations.md, `reload` "succeeds only once each has taken them on... Otherwise it
names the parts that refused, could not start, or did not answer".

Steps: add a node whose port is taken. `reload` fails and names it. Run it again with nothing
mended: it exits 0, and says nothing of the node. `--control` frees the port in between.

Cause: cli/reload.py waits only for the parts that this reload has added (`started`), and ignores
the supervisor's `failing` for any other.
"""

import json
import socket

from common import CONTROL, main, need, verdict


def scenario(net):
    net.init("a:b")
    net.up()
    net.run("link", "add", net.csv("b:c", name="more.csv"))
    port = json.loads((net.dir / "network.json").read_text())["nodes"]["c"]["port"]
    with socket.socket(type=socket.SOCK_DGRAM) as taken:
        taken.bind(("127.0.0.1", port))
        need(net.run("reload", check=False).returncode, "the first reload succeeded")
        if CONTROL:
            taken.close()
            need(net.serves("c", "b"), "c does not serve")
        again = net.run("reload", check=False)
        state = net.state("c", "b")
    return verdict(
        again.returncode == 0 and state.startswith("unreachable"),
        f"exit {again.returncode}: {again.text} c is {state}",
        "it fails and names c for as long as c cannot start",
    )


main(scenario)
