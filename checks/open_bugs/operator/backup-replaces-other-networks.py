"""`backup` overwrites the backup of another network's node that has the same name.

Promise: docs/operations.md, `backup`: "It replaces no file but an earlier backup of that node."
Steps: two networks each have a node a. The first one's is backed up to a.zip. `restore` in the second
refuses that file as "a backup from another network", but `backup` there replaces it, and exits with 0.
Control: the file is a backup of the first network's b.
Cause: `backups.is_replaceable` (runtime/supervision/backups.py) compares only the node's name, and
not the network's `id`.
"""

from common import CONTROL, main, verdict


def scenario(net):
    file = net.root / "a.zip"
    net.init("a:b")
    first = net.up()
    net.run("backup", "b" if CONTROL else "a", file)
    net.end(first)
    before = file.read_bytes()
    net.dir = net.root / "second"
    net.init("a:b")
    net.up()
    done = net.run("backup", "a", file, check=False)
    got = f"exit code {done.returncode}: {done.text}"
    return verdict(file.read_bytes() != before, got, "it refuses, and the file stays as it was")


main(scenario)
