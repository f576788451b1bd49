"""M8: every wait of over 5 s is shown as 5,000 ms.

Steps: fulfil a stored order that takes about 10 s, and read the waits from `/api/network`. The control's takes 2 s.
Cause: the last edge is 5,000 ms (wire/client_messages.py:425), and monitor/activity.py:108 gives the last bucket
its lower edge, although `long_wait_ms` (:62) knows better. Nothing marks the figure as "at least".
"""

from common import *


def check(net):
    net.up(["a,b,20,1,10,100000,0.0002,0.97,2000"])
    net.dashboard()
    net.receiver("b")
    alice = net.client("a")
    started = time.monotonic()
    fulfil(alice, "b", pairs=40 if CONTROL else 200, deadline_ms=40_000)
    real_ms = 1000 * (time.monotonic() - started)
    shown = until(
        lambda: [s["wait_ms"] for s in net.api()["history"] if s["wait_ms"]], 10, "a wait"
    )[-1]
    if shown[-1] < 0.75 * real_ms:
        yield f"median, p90 and p99 of {shown} ms", f"about {real_ms:.0f} ms, the only wait"


main(check)
