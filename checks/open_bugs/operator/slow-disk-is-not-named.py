"""While a slow disk stops every order, `status` and the logs name no disk, and advise a reload.

Promises: C29 (with a slow disk a node says why), M2 (a node that refuses orders for its disk is in
`disk_trouble`) and M10 (the logs record disk trouble).

Steps: b's syncs take 2 s each, until orders are refused as `disk_trouble`. `status b` shows b as idle,
and its link as down because "its parts answer, and do not yet agree". Neither node's log has a line, so
nothing says which end has the disk. With `--control` the syncs fail instead, and both name it.

Cause: `Report.disk_trouble` is only `Log.trouble`, which a slow sync neither sets nor logs
(link/history/log.py), while `Disks.stop_orders` also stops a link for slowness. `_why_down` in
monitor/overview.py then falls back on its last guess.
"""

import json
import subprocess
import time

from common import CONTROL, in_thread, main, need, read_all, try_order, verdict, wait_until


def scenario(net):
    net.init("a:b")
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    fault = "inject=fdatasync:" + ("error=EIO" if CONTROL else "delay_enter=2000000")
    command = ["strace", "-f", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", fault]
    net.processes.append(subprocess.Popen([*command, "-qp", str(net.pid("b"))]))
    time.sleep(0.5)
    is_refused = lambda: "disk_trouble" in try_order(alice, "b")
    need(wait_until(is_refused, 30, 0.2), "no order is refused for the disk")
    time.sleep(5)
    status = json.loads(net.run("status", "b", "--json", check=False).stdout)
    need(is_refused(), "orders are no longer refused")
    told = [
        (each["name"], each["state"], each["why"]) for each in status["nodes"] + status["links"]
    ]
    logged = [line["message"] for line in net.log("b")]
    return verdict("disk" not in str(told), f"{told}; b has logged {logged}", "b's disk is named")


main(scenario)
