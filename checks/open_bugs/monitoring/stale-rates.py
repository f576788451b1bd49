"""M2, M8: the dashboard goes on charting a frozen node's last goodput, as new samples, until its poll times out.

Steps: order 20 times a second at a, pause a for 9 s, and add up the chart. The dashboard has `--timeout 6`; with
the default, two samples are invented. The control stops ordering in place of the pause.
Cause: monitor/watch.py:123 drops a node's rates only after the poll has returned, and :135 samples whatever is there.
"""

from common import *


def check(net):
    net.up()
    net.dashboard("--timeout", 6)
    net.receiver("b")
    alice = net.client("a")
    for _ in range(80):
        keep(alice, "b")
        time.sleep(0.045)
    if not CONTROL:
        net.pause("a")
    stopped_s = time.time()
    time.sleep(9)
    late = [s for s in net.api()["history"] if s["known"] and s["time_s"] > stopped_s + 3]
    if rates := [round(sample["fulfilled"], 1) for sample in late if sample["fulfilled"]]:
        yield (
            f"samples from over 3 s after the last order have {rates} fulfilled a second",
            "0, or unknown",
        )


main(check)
