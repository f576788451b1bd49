"""M8, M9: the waits on the dashboard and in `order_wait_seconds` are too long by 0.04% of each order's deadline.

Steps: fulfil ten orders of one pair, each in a few ms, with a deadline of an hour. They are shown to have waited
1.45 s; with a minute, 30 ms; with a day, 35 s. The control's deadline is 2 s.
Cause: node/service/verdicts.py:59 works the wait out backwards from `order.expires`. That is a lower bound which
allows for drift over the whole deadline (link/history/deadlines.py:25; node/api/ordering.py:111).
"""

from common import *


def check(net):
    net.up()
    net.dashboard()
    net.receiver("b")
    alice, real_ms = net.client("a"), []
    for _ in range(10):
        started = time.monotonic()
        fulfil(alice, "b", deadline_ms=2000 if CONTROL else 3_600_000)
        real_ms.append(1000 * (time.monotonic() - started))
    time.sleep(4)
    shown_ms = max(sample["wait_ms"][0] for sample in net.api()["history"] if sample["wait_ms"])
    metrics = net.metrics()
    total_s, count = (
        metrics[f'entlink_order_wait_seconds_{what}{{node="a"}}'] for what in ("sum", "count")
    )
    if max(shown_ms, 1000 * total_s / count) > max(real_ms) + 50:
        got = f"a median wait of {shown_ms:.0f} ms on the page, and a mean of {1000 * total_s / count:.0f} ms in /metrics"
        yield got, f"at most {max(real_ms):.1f} ms, the longest real wait"


main(check)
