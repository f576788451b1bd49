"""On a machine, `status` calls a link healthy while the node there refuses all its orders as `draining`.

Promises: M2 and M3, and the changelog: "A link with a draining end is in the state `draining`, and does
not count as serving". An exported folder judges a link by its own end, and that end knows.

Steps: the lead a and the follower b are on two hosts. Drain b. a refuses orders as `draining`, and
`status` on a's host says `ok` and `idle`. `--control` asks in the first folder.

Cause: `state` in node/api/reports.py has no case for `Reason.DRAINING`, and `_link_state` in
monitor/overview.py looks only at the `draining` of the nodes that it can ask.
"""

import json
import time

from common import CONTROL, main, need, try_order, verdict


def scenario(net):
    net.init("a:b", options=("--hosts", "127.0.0.1,127.0.0.2"))
    net.run("export", "127.0.0.1", host := net.root / "host")
    net.up()
    net.run("drain", "b")
    time.sleep(0.5)
    need("draining" in try_order(net.client("a", "alice"), "b"), "orders are not refused")
    status = net.run("status", "--json", dir=None if CONTROL else host, check=False)
    state = json.loads(status.stdout)["links"][0]["state"]
    return verdict(state != "draining", f"exit {status.returncode}, a:b is {state}", "draining")


main(scenario)
