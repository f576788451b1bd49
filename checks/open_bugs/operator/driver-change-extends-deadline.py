"""B4, G10, L5: after `driver use`, a key order is fulfilled after its deadline.

It uses the example driver, from the checkout's examples/driver unless that is installed.

Steps: place a key order with a deadline of 15 s, and detach. At 10 s, `driver use tabletop a:b` and
`reload`. No node restarts. The time left jumps from 4 s to 13 s. At 17 s, `resume` by name: the order
is served and `fulfilled`. `--control` uses the simulator as the new driver, and the order fails in time.

Cause: new hardware replaces the `Link` at both ends, and `Book.succeed` leaves out `Order.expires`, the
deadline on the node's own clock (link/history/book.py:149-155). The hardware's clock is new too, so
`deadlines.note` allows the whole `deadline_ms` again (link/history/deadlines.py:27-30).
"""

import os
import time
from pathlib import Path

from common import CONTROL, in_thread, main, need, read_all, told, verdict

import entlink


def provide_tabletop(net):
    source = Path(entlink.__file__).parents[2] / "examples/driver"
    if source.exists():
        (info := net.root / "path/tabletop-1.dist-info").mkdir(parents=True)
        (info / "METADATA").write_text("Name: tabletop\nVersion: 1\n")
        (info / "entry_points.txt").write_text("[entlink.drivers]\ntabletop = tabletop\n")
        os.environ["PYTHONPATH"] = f"{info.parent}:{source}"


def scenario(net):
    provide_tabletop(net)
    net.init("a:b")
    net.up()
    bob, alice = net.client("b", "bob"), net.client("a", "alice")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    began = time.monotonic()
    order = alice.create_measure(
        "b", "bob", pairs=6000, min_fidelity=0.8, deadline_ms=15e3, id="key"
    )
    next(order)
    order.detach()
    alice.close()

    time.sleep(began + 10 - time.monotonic())
    alice = net.client("a", "alice")
    left = [round(alice.look_up("key").remaining_ms / 1000)]
    net.run("driver", "use", "simulator" if CONTROL else "tabletop", "a:b")
    net.run("reload")
    time.sleep(1)
    need(net.serves("a", "b"), "the link does not serve")
    left.append(round(alice.look_up("key").remaining_ms / 1000))
    time.sleep(max(began + 17 - time.monotonic(), 0))
    order = alice.resume("key")
    list(order)
    outcome, took = order.outcome(), time.monotonic() - began
    got = f"seconds left, before and after: {left}; {told(outcome)} at {took:.0f} s"
    return verdict(outcome.fulfilled, got, "it fails at 15 s")


main(scenario)
