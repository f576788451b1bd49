"""The dashboard calls a silent node up for 2 s longer for each of its links that somebody looks at.

Promises: M1 (a node that is silent for `--timeout`, 2 s, counts as down), M2 and M9 (`node_up`).
Steps: six of a's links are open on pages, each of which asks for its link every second. a is paused.
`/metrics` goes on saying `node_up` 1, and the page and `/healthz` that it serves, for 10 s or more.
Control: no link is open. It takes under 5 s: the time-out, and up to two rounds.
Cause: a link's close poll and the node's own share one `Probe`, which asks one question at a time
(`Probe._ask` in monitor/probe.py). Each waits out its own time-out, and only the node's own poll is kept
as its reading (`Watcher._poll` in monitor/watch.py).
"""

import contextlib
import os
import signal
import time
import urllib.request

from common import CONTROL, in_thread, main, need, verdict, wait_until


def scenario(net):
    links = [f"a:{peer}" for peer in "bcdefg"]
    net.init(*links)
    net.up()
    port = net.base + 12
    net.spawn("dashboard", "--port", port)
    need(wait_until((net.dir / "dashboard.token").exists, 10), "the dashboard did not start")
    headers = {"Authorization": f"Bearer {(net.dir / 'dashboard.token').read_text().strip()}"}

    def get(path):
        request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", headers=headers)
        with contextlib.suppress(OSError), urllib.request.urlopen(request) as answer:
            return answer.read().decode()
        return ""

    def look_at(link, delay_s):
        time.sleep(delay_s)
        while True:
            get(f"/api/links/{link}")
            time.sleep(1)

    for number, link in enumerate([] if CONTROL else links):
        in_thread(look_at, link, number / len(links))
    waits_s = []
    for _ in range(3):
        need(wait_until(lambda: 'node_up{node="a"} 1' in get("/metrics"), 10), "a is not up")
        time.sleep(2)
        os.kill(net.pid("a"), signal.SIGSTOP)
        paused_s = time.monotonic()
        wait_until(lambda: 'node_up{node="a"} 0' in get("/metrics"), 12, 0.1)
        waits_s.append(round(time.monotonic() - paused_s, 1))
        os.kill(net.pid("a"), signal.SIGCONT)
    return verdict(max(waits_s) > 7, f"shown as up for {waits_s} s of its pauses", "under 5 s")


main(scenario)
