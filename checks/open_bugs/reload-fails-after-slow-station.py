"""`reload` still fails after a sound change of station, if the old one answers a few seconds late.

Promises: H2 (`driver use` is applied at a reload), O3 (exit 2 is for a failure), and `--timeout`,
which gives a part 30 s to answer.
Steps: two links share a station, and one gets its own by `driver use simulator`. The old station is
paused for the first 3 s of the reload. It then takes the files on, but the command exits 2 with "is the
link's station running?". The link serves soon after, with nothing else done.
Control: no pause.
Cause: the new station fails for as long as the old one has the link, and its back-off doubles up to 5 s
(runtime/supervision/fleet.py). `_await_starts` (cli/reload.py) allows only `RETRIES_S`, 1 s, for its
next start, and so reports a failure from before the old station answered.
"""

import os
import signal
import time

from common import CONTROL, main, need, verdict, wait_until


def scenario(net):
    net.init("a:b", "a:c", options=["--links-per-station", 2])
    net.up()
    net.run("driver", "use", "simulator", "a:c")
    old = net.pid("station.0")
    if not CONTROL:
        os.kill(old, signal.SIGSTOP)
    reload = net.spawn("reload")
    wait_until(lambda: any("reload" in line["message"] for line in net.log("a")), 5)
    time.sleep(3)
    os.kill(old, signal.SIGCONT)
    code = reload.wait(40)
    need(net.fulfils("a", "c"), "the link does not serve")
    return verdict(code, f"exit {code}: {reload.output()}", "exit 0")


main(scenario)
