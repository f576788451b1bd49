"""The dashboard shows a link's whole past as one round's traffic when the link is added again.

Promises: M8, and docs/monitoring.md#dashboard (Goodput is "orders fulfilled and failed, a second").
Steps: 300 orders are fulfilled on a:b, and all clients close. The link is removed and added again, with
a reload each. Nobody orders anything, but the headline, the charts and the link's row show some
300 orders a second fulfilled, with their pairs and waits. The charts keep that for 300 rounds.
Control: the same reloads, with a weight changed instead.
Cause: a node keeps a removed link's counters, but leaves the link out of `Report.links`. So
`activity.between` (monitor/activity.py) has no earlier reading of it, and counts up from zero.
"""

import json
import time
import urllib.request

from common import CONTROL, in_thread, main, need, read_all, try_order, verdict


def scenario(net):
    net.init("a:b", "a:c")
    net.up()
    bob, alice = net.client("b", "bob"), net.client("a", "alice")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    done = [try_order(alice, "b", pairs=2) for _ in range(300)].count("fulfilled")
    need(done > 100, "too few orders were fulfilled")
    alice.close()
    bob.close()
    port = net.base + 12
    net.spawn("dashboard", "--port", port)
    time.sleep(4)
    edits = [("link", "remove", "a:b"), ("link", "add", net.csv("a:b", name="more.csv"))]
    for edit in [("app", "add", "alice", "--weight", w) for w in (2, 1)] if CONTROL else edits:
        net.run(*edit)
        net.run("reload")
        time.sleep(4)
    token = (net.dir / "dashboard.token").read_text().strip()
    headers = {"Authorization": f"Bearer {token}"}
    request = urllib.request.Request(f"http://127.0.0.1:{port}/api/network", headers=headers)
    with urllib.request.urlopen(request) as answer:
        history = need(json.load(answer)["history"], "the dashboard has no history")
    peak = max(history, key=lambda sample: sample["fulfilled"])
    got = f"a peak of {peak['fulfilled']:.0f} orders and {peak['pairs']:.0f} pairs a second"
    return verdict(peak["fulfilled"], got, "none, as nobody ordered while the dashboard ran")


main(scenario)
