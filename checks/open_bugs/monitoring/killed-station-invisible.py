"""M8: the dashboard shows nothing of a station that is killed and restarts, and never names one.

Steps: kill the station of an idle link, start it again, and read the events. Then kill it for good, and wait
until the link is down. The control restarts a node in place of the station, which is shown.
Cause: only nodes are polled, and a node's report has nothing about its station (node/api/reports.py:38),
although the lead knows the station's run (link/lead/epochs.py:112) and which channel is silent.
monitor/events.py:40 sees only nodes' restarts, and monitor/overview.py:158 has one text for peer and station.
"""

from common import *


def check(net):
    net.up()
    net.dashboard()
    time.sleep(2)
    victim = "b" if CONTROL else net.stations[0]
    net.kill(victim)
    net.start(victim)
    if not until(
        lambda: any("restart" in f"{kind} {detail}" for _, kind, detail in net.events()), 15
    ):
        yield f"events after the restart of {victim}: {net.events()}", "an event for the restart"
    if not CONTROL:
        net.kill(victim)
        until(lambda: net.get("/healthz")[0] == 503, 40, "the link is down")
        time.sleep(2)
        why = net.api()["overview"]["links"][0]["why"]
        if victim not in net.get("/api/network")[1] and "other end" in why:
            yield f"with {victim} dead and both nodes well: {why!r}", "the station is named"


main(check)
