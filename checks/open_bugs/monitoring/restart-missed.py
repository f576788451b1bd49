"""M8: with a long `--interval`, the dashboard misses the restart of a node that had only just started.

Steps: start the dashboard with `--interval 48`, restart a just before its first poll, and again just after.
The control leaves the first restart out, and lets a run for 8 s.
Cause: a restart is inferred from uptimes, with 10% of the time between two polls allowed for clock error
(monitor/events.py:31). A report has no ID of the node's run.
"""

from common import *

INTERVAL_S = 48


def check(net):
    net.up()
    if CONTROL:
        time.sleep(8)
    else:
        net.kill("a")
        net.start("a")
    net.spawn(
        "dashboard",
        "--port",
        net.dashboard_port,
        "--interval",
        INTERVAL_S,
        "--timeout",
        5,
        name="dashboard",
    )
    watcher = net.client("a", "operator")
    until(lambda: watcher.inspect().clients > 1, 10, "the dashboard has connected")
    time.sleep(0.2)
    net.kill("a")
    net.start("a")
    time.sleep(2 * INTERVAL_S + 2)
    uptime_s = net.api()["overview"]["nodes"][0]["uptime_s"]
    need(uptime_s and uptime_s > INTERVAL_S / 2, "a second poll")
    if not any(kind == "restarted" for _, kind, _ in net.events()):
        yield f"events: {net.events()}", "a restarted"


main(check)
