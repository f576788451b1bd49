"""H3, O1, O2: a part whose driver has a worker process or thread is not restarted after an exception.

Steps: a driver wraps the example `tabletop`. As no call may block, its station starts a worker with
`multiprocessing.Process(daemon=True)`, which forks. Its `poll` then raises once. With `--thread`
the worker is a plain thread that ends in `close`, and the station runs alone as under systemd.
Control: there is no worker. Run it from a checkout, for examples/driver.

Cause: the supervisor learns of a death only when a socket closes, which the worker has inherited
(runtime/supervision/fleet.py:119-125,229-238). The part leaves by `os._exit` (forking.py:37), so
the worker lives on, keeps the part's UDP port, and outlives `up`. After an exception no driver's
`close` is called (runtime/parts/part.py:112-120), so a part that runs alone waits for the thread.
"""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

import entlink
from common import CONTROL, is_alive, main, need, verdict, wait_until

THREAD = "--thread" in sys.argv
DRIVER = """
import multiprocessing, os, pathlib, threading, time
import tabletop

open_device = tabletop.open_device
HERE = pathlib.Path(__file__).parent

class open_station(tabletop.open_station):
    def __init__(self, site):
        super().__init__(site)
        self.closed, self.worker = threading.Event(), None
        if os.environ["WORKER"] == "thread":
            threading.Thread(target=self.closed.wait).start()
        elif os.environ["WORKER"] == "process":
            context = multiprocessing.get_context("fork")  # the default before Python 3.14
            self.worker = context.Process(target=time.sleep, args=[100], daemon=True)
            self.worker.start()
            with open(HERE / "workers", "a") as file:
                print(self.worker.pid, file=file)

    def poll(self, now):
        if (HERE / "trip").exists():
            (HERE / "trip").unlink()
            raise RuntimeError("the detector tripped")
        return min(super().poll(now), now + 50_000_000)

    def close(self):
        self.closed.set()
        if self.worker:
            self.worker.kill()
        super().close()
"""


def scenario(net):
    examples = Path(entlink.__file__).parents[2] / "examples" / "driver"
    need(examples.is_dir(), "this needs a checkout")
    site = net.file("site/lab.py", DRIVER).parent
    net.file("site/lab-1.dist-info/METADATA", "Metadata-Version: 2.1\nName: lab\nVersion: 1\n")
    net.file("site/lab-1.dist-info/entry_points.txt", "[entlink.drivers]\nlab = lab\n")
    net.env["PYTHONPATH"] = f"{site}:{examples}"
    net.init("a:b")
    net.run("driver", "use", "lab", "a:b")
    station = net.network()["links"]["a:b"]["station"]
    net.env["WORKER"] = "none" if CONTROL else "thread" if THREAD else "process"
    try:
        return alone(net, station, site) if THREAD else supervised(net, station, site)
    finally:
        workers = (site / "workers").read_text().split() if (site / "workers").exists() else []
        for pid in workers:
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), signal.SIGKILL)


def supervised(net, station, site):
    net.up()
    need(net.fulfils("a", "b") == "fulfilled", "the link does not serve")
    old = net.pid(station)
    (site / "trip").touch()
    need(wait_until(lambda: not is_alive(old), 5), "the station did not end")
    got = net.fulfils("a", "b", 20)
    starts = sum("pid" in line for line in net.log(station))
    return verdict(got != "fulfilled", f"{got}; starts of the station: {starts}", "fulfilled")


def alone(net, station, site):
    process = net.spawn("station", station)
    need(wait_until(lambda: "started" in process.output(), 20), "the station did not start")
    (site / "trip").touch()
    need(wait_until(lambda: "tripped" in process.output(), 5), "the driver did not raise")
    time.sleep(8)
    hangs = process.poll() is None
    process.kill()
    return verdict(
        hangs, "still there after 8 s" if hangs else "it ended", "it ends, to be restarted"
    )


main(scenario)
