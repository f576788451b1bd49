"""O21: after `apply` has left two nodes on a core, `up` still starts them at `nice` 15.

Steps: `up` four nodes on one CPU. `apply` a file with two of them, and `restart` one. With `--grow`,
go from two to six: no node is lowered. `--control` starts `up` again after the change.
The nodes' shared measure of a full machine (S3) keeps the old number too.

Cause: `Fleet.__init__` counts the nodes once, into `Machine` (runtime/supervision/fleet.py), and
`rearrange` does not count them again.
"""

import os
import sys

from common import CONTROL, main, verdict

GROWS = "--grow" in sys.argv
BEFORE = ["a:b"] if GROWS else ["a:b", "c:d"]
AFTER = ["a:b", "c:d", "e:f"] if GROWS else ["a:b"]


def scenario(net):
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    net.init(*BEFORE)
    up = net.up()
    net.run("apply", net.csv(*AFTER, name="new.csv"), "--yes")
    if CONTROL:
        net.end(up)
        net.up()
    net.run("restart", "a")
    lowered = os.getpriority(os.PRIO_PROCESS, net.pid("a")) - os.nice(0)
    got = f"with {2 * len(AFTER)} nodes on one core, a is lowered by {lowered}"
    return verdict(bool(lowered) != GROWS, got, "it is lowered only above two nodes a core")


main(scenario)
