"""`drain --undo` from the first folder succeeds, and the node is drained again at its next start.

Promise: O12, `--undo` ends either kind of drain. `--keep`, `stop` and the others refuse a folder
that the node does not run from.

Steps: run a host from its exported folder, and `drain a --keep` there. `drain a --undo` in the
first folder says "a admits orders again". After a restart a refuses every order. `--control` runs
the `--undo` in the host's folder.

Cause: cli/drain.py removes the hold from whichever folder it is given, and does not ask the node
whether it has one.
"""

from common import CONTROL, in_thread, main, read_all, try_order, verdict


def scenario(net):
    net.init("a:b")
    host = net.root / "host"
    net.run("export", "127.0.0.1", host)
    up = net.up(dir=host)
    net.run("drain", "a", "--keep", dir=host)
    undo = net.run("drain", "a", "--undo", dir=host if CONTROL else None, check=False)
    net.end(up)
    net.up(dir=host)
    bob = net.client("b", "bob")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    state = try_order(net.client("a", "alice"), "b")
    return verdict(
        undo.text == "a admits orders again." and "draining" in state,
        f"exit {undo.returncode}: {undo.text} After a restart an order is {state}",
        "the drain has ended, or the command says that it has not",
    )


main(scenario)
