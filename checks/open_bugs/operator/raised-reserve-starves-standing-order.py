"""L15, C21, B6: raising `reserve` takes its share from a standing order that was already admitted.

Steps: a standing order, promised 99% of 100 periods, runs beside a key order. Set `reserve` to 0.9 in
network.json, and `restart` the lead, as O5 says. The standing order then misses nearly every period for as
long as the key order runs, and still ends `fulfilled`. `--control` restarts with the same reserve.

Cause: a restarted lead plans its admitted standing orders anew, within `1 - reserve` of the link
(policy/schedule.py:73-77,162-176). Their turns are then too short, and the key order gets the time.
"""

import time

from common import CONTROL, in_thread, main, read_all, row, verdict


def scenario(net):
    net.init(row("a:b", p=0.0002))
    net.up()
    bob, alice = net.client("b", "bob"), net.client("a", "alice")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    order = alice.create_standing("b", "bob", pairs=8, min_fidelity=0.9, period_ms=200, periods=100)
    in_thread(
        list, alice.create_measure("b", "bob", pairs=3000, min_fidelity=0.9, deadline_ms=25e3)
    )
    periods = []

    def read():
        for block in order:
            if block.period is not None:
                periods.append("." if block.lost else "x")
            if not block.lost:
                alice.release(block)

    reader = in_thread(read)
    time.sleep(1)
    with net.editing() as network:
        network["reserve"] = 0.25 if CONTROL else 0.9
    net.run("restart", "a")
    after = len(periods) + 3
    reader.join(30)
    missed = periods[after:].count(".")
    got = f"{missed} of {len(periods[after:])} periods after the restart missed: {''.join(periods)}"
    return verdict(missed > 12, got, f"{order.chance:.0%} are served")


main(scenario)
