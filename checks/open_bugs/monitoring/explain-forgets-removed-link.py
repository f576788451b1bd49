"""M7, O8, D8: once its link is removed, an order that was fulfilled seconds ago is "never placed", or too old.

Steps: fulfil an order on b:c, remove that link, reload, and explain the order. The control only reloads.
Cause: the archive still has the order, but node/links.py:45 gives no link for it, and node/api/look_up.py:18 and :35
then answer `unknown`. A client's own look-up gets the same.
"""

from common import *


def check(net):
    net.up([f"a,b,{FAST}", f"b,c,{FAST}"])
    net.receiver("c")
    name = fulfil(net.client("b"), "c")
    until(lambda: net.json("explain", name)["outcome"] == "fulfilled", 10, "it is recorded")
    time.sleep(3)
    if not CONTROL:
        net.must("link", "remove", "b:c")
    net.must("reload")
    time.sleep(2)
    done = net.run("explain", name)
    if done.returncode or ": fulfilled" not in done.stdout:
        yield (
            f"exit {done.returncode}: {' '.join(done.stdout.split())}",
            "fulfilled, for the retention time of an hour",
        )


main(check)
