"""In an exported folder, a node that was stopped and removed never starts when its name is used again.

Promises: O16 (a new link serves once its parts have reloaded), and docs/operations.md: `reload` names
the parts that could not start.
Steps: c is stopped on its machine, and removed in the first folder, with an export and a reload. Later
a link to a new node c is added in the same way. `reload` succeeds and names nothing, but c stays
stopped. `status` in the first folder says only that nothing listens. A kept drain stays in the same way.
Control: the network runs from its first folder, where `remove` deletes the node's holds.
Cause: only `upkeep.purge` (runtime/config/upkeep.py) removes holds, and it runs only where one edits.
"""

from common import CONTROL, main, verdict

HOST = "127.0.0.1"


def scenario(net):
    net.init("a:b", "a:c")
    there = net.dir if CONTROL else net.root / "exported"

    def hand_out():
        net.run("export", HOST, there)
        return net.run("reload", dir=there).text

    net.run("export", HOST, there)
    net.up("--host", HOST, dir=there)
    net.run("stop", "c", dir=there)
    net.run("remove", "c")
    hand_out()
    net.run("link", "add", net.csv("a:c", name="more.csv"))
    said, serves = hand_out(), net.serves("a", "c", 10)
    return verdict(not serves, f"{said!r}; a:c is {net.state('a', 'c')}", "a:c serves")


main(scenario)
