"""M7, M8: a running standing order is said to have "152 of its 4 pairs", and only to await its verdict.

Steps: place a standing order for 4 pairs in each of 400 periods, and `explain` it after 2 s. The control
explains a running measured order.
Cause: monitor/wording.py:49 and :56 compare the pairs of all periods with `terms.pairs`, which is one period's.
The page's queue does the same, and fills its bar (monitor/static/panels.js:138, :144).
"""

import re

from common import *


def check(net):
    net.up()
    net.receiver("b")
    alice = net.client("a")
    if CONTROL:
        order = alice.create_measure(
            "b", "bob", pairs=100_000, min_fidelity=0.8, deadline_ms=600_000
        )
    else:
        order = alice.create_standing(
            "b", "bob", pairs=4, min_fidelity=0.8, period_ms=50, periods=400
        )

    def read():
        for block in order:
            if not (CONTROL or block.lost):
                alice.release(block)

    threading.Thread(target=read, daemon=True).start()
    time.sleep(2)
    text = " ".join(net.must("explain", order.name).stdout.split())
    need(": running" in text, text)
    made = re.search(r"(\d+) of its (\d+) pairs", text)
    if (made and int(made[1]) > int(made[2])) or "yet to give its verdict" in text:
        yield text, "the periods served so far, and the time to go"


main(check)
