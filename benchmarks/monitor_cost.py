"""What watching costs an idle metro of 400 nodes and 1,200 links, in CPU time.

    python -m benchmarks.monitor_cost [SECONDS]

An idle node pays for a wake-up on every poll, and its CPU is steady enough to show the difference.
"""

import random
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from urllib.request import Request, urlopen

from entlink.lab.scenario.blocks import metro
from entlink.runtime.config.layout import Layout
from entlink.runtime.linux import cpu_s, pss_bytes
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor

ENTLINK = [sys.executable, "-m", "entlink"]
WARM_UP_S = 6
REPEATS = 5


def main(seconds: float) -> None:
    links = metro(random.Random(1), 400, multiplexed=True)
    with TemporaryDirectory() as folder:
        layout = create_network(Path(folder, "network"), {(k.a, k.b): k.calibration for k in links})
        with Supervisor(layout) as service:
            service.wait_ready()
            time.sleep(WARM_UP_S)
            print(f"unwatched: service {cores(seconds, service.cpu_s)[0]:.3f} cores")
            for options in ([], ["--interval", "1"]):
                watch(layout, service, options, seconds)
            print(f"unwatched: service {cores(seconds, service.cpu_s)[0]:.3f} cores")
            time_status(layout, service)


def watch(layout: Layout, service: Supervisor, options: list[str], seconds: float) -> None:
    with dashboard(layout, options) as (pid, url):
        time.sleep(WARM_UP_S)
        theirs, own = cores(seconds, service.cpu_s, lambda: cpu_s(pid))
        print(
            f"dashboard {' '.join(options)}: service {theirs:.3f} cores, "
            f"itself {own:.3f} cores and {pss_bytes(pid) / 1e6:.0f} MB"
        )
        headers = {"Authorization": f"Bearer {layout.dashboard_token.read_text().strip()}"}
        for path in ("metrics", "api/network"):
            before_s = cpu_s(pid)
            sizes = [
                len(urlopen(Request(url + path, headers=headers)).read()) for _ in range(REPEATS)
            ]
            each_ms = 1000 * (cpu_s(pid) - before_s) / REPEATS
            print(f"  /{path}: {each_ms:.0f} ms of CPU, {sizes[-1] / 1000:.0f} kB")


def time_status(layout: Layout, service: Supervisor) -> None:
    started_s, before_s = time.monotonic(), service.cpu_s()
    for _ in range(REPEATS):
        subprocess.run([*ENTLINK, "status", "-d", layout.directory], stdout=subprocess.DEVNULL)
    wall_s, used_s = time.monotonic() - started_s, service.cpu_s() - before_s
    print(
        f"status: {wall_s / REPEATS:.2f} s, while the service used {used_s / REPEATS:.2f} s of CPU"
    )


def cores(seconds: float, *meters: Callable[[], float]) -> list[float]:
    before = [meter() for meter in meters]
    time.sleep(seconds)
    return [(meter() - start) / seconds for meter, start in zip(meters, before, strict=True)]


@contextmanager
def dashboard(layout: Layout, options: list[str]) -> Iterator[tuple[int, str]]:
    command = [*ENTLINK, "dashboard", "-d", str(layout.directory), "--port", "0", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.pid, process.stdout.readline().split()[-1]
        finally:
            process.terminate()


if __name__ == "__main__":
    main(float(sys.argv[1]) if sys.argv[1:] else 20)
