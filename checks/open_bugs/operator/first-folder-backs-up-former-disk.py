"""After a node has moved, `backup` in the first folder copies its former disk, and `stop` lies.

Promises: O14 (`backup` copies the node's disk, with its unsaved outcomes) and O13 (`stop`). Both are
meant to refuse a folder that the node does not run from.

Steps: the network runs from its first folder, with `up --host`. Move b to a second host as
docs/deployment.md says, and let it serve there. In the first folder `backup b` still exits 0, as it
would each night, and writes the disk from before the move. `stop b` says that b stays stopped, and b
serves on. With `--control` the first host runs from an exported folder, where both are refused.

Cause: `is_placed_here` in cli/steering.py trusts `Layout.is_for`, which is true of every host in a
folder with no `hosts/`, even while an `up --host` of another host runs from it.
"""

from common import CONTROL, main, need, verdict


def scenario(net):
    net.init("a:b")
    first, second = net.root / "first" if CONTROL else net.dir, net.root / "second"
    if CONTROL:
        net.run("export", "127.0.0.1", first)
    net.up("--host", "127.0.0.1", dir=first)
    with net.editing() as network:
        network["nodes"]["b"]["host"] = "127.0.0.2"
    if CONTROL:
        net.run("export", "127.0.0.1", first)
    net.run("export", "127.0.0.2", second)
    net.run("reload", dir=first)
    net.up("--host", "127.0.0.2", dir=second)
    need(net.fulfils("a", "b"), "b does not serve")
    backup = net.run("backup", "b", "b.zip", dir=first, check=False)
    stop = net.run("stop", "b", "--now", dir=first, check=False)
    serves = bool(net.fulfils("a", "b", 3))
    return verdict(
        backup.returncode == 0 or (stop.returncode == 0 and serves),
        f"{backup.text!r}, {stop.text!r}, and b {'serves' if serves else 'does not serve'}",
        "both are refused",
    )


main(scenario)
