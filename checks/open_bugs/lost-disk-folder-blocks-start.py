"""A stopped node whose disk's folder is gone cannot be started.

Promises: docs/operations.md (`start` lets a stopped node run again), and C28 (an end can come back with an empty disk).
Steps: b is stopped, and `data/b` is deleted, as when a drive is replaced. `start` then says that b does not run from
this folder, which is false. It stays stopped until someone makes that folder, or restores a backup.
Control: the folder is made again, empty.
Cause: `own_layout` (cli/steering.py) takes a missing `data/NODE` to mean that the node runs elsewhere, although the
network's folder has its hold.
"""

import shutil

from common import CONTROL, main, need, verdict


def scenario(net):
    net.init("a:b")
    net.up()
    need(net.fulfils("a", "b"), "the link does not serve")
    net.run("stop", "b")
    shutil.rmtree(disk := net.dir / "data" / "b")
    if CONTROL:
        disk.mkdir(mode=0o700)
    start = net.run("start", "b", check=False)
    return verdict(start.returncode, start.text, "b runs, with an empty disk")


main(scenario)
