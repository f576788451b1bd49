"""Applications that retry a link that is down make their node slow on its other links.

Promises: G2, C25.
Steps: node b is down, and a has restarted since. Three clients at a try b 3,000 times each, and then go
on trying 20 times a second. Another application places small stored orders with c, before and after.
Control: a has not restarted since b went down.
Cause: each refusal's verdict is parked (see refusals-break-connection). In every turn, each link that has
news goes through all that is parked, with a look in the archive for each (node/node.py:129-130;
node/api/parking.py:36-37; node/link.py:51-56).
"""

from statistics import median

from common import *


def retrier(client, tell):
    def attempt():
        with contextlib.suppress(entlink.Refused, entlink.Unanswered):
            stored(client, 1, 5000)

    for _ in range(30):
        for call in [Call(attempt) for _ in range(100)]:
            call.wait(10)
    tell("done")
    while True:
        attempt()
        time.sleep(0.05)


def scenario():
    net = Net("a:b", "a:c")
    net.receiver("c/bob")
    net.kill("b")
    if not CONTROL:
        net.restart("a")
    other = net.client("a/bob")

    def sample():
        took = []
        for _ in range(60):
            began = time.monotonic()
            with contextlib.suppress(entlink.Refused, entlink.Unanswered):
                if (
                    Reading(other, stored(other, 4, 200, peer="c", together=True, hold_ms=5))
                    .wait(1)
                    .fulfilled
                ):
                    took.append(1000 * (time.monotonic() - began))
            time.sleep(0.03)
        return len(took), median(took or [200])

    time.sleep(1)
    before = sample()
    need(before[0] >= 50, f"only {before[0]} of 60 orders were fulfilled beforehand")
    for each in [net.spawn(retrier, "a/alice") for _ in range(3)]:
        each.hear(80)
    time.sleep(3)
    after = sample()
    return judge(
        after[0] < 0.7 * before[0] or after[1] > 3 * before[1] + 5,
        "orders with c fulfilled of 60, and their median time: before %d, %.1f ms; after %d, %.1f ms"
        % (*before, *after),
        "about the same",
    )


if __name__ == "__main__":
    run(scenario)
