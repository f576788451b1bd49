"""How long the operator's commands take on a large network, and what they disturb.

    unshare -rn python -m benchmarks.control_plane NODES [STEP ...] [--etcd] [--all-run]

The network has 3 links and 8 applications a node, TLS, and a host for each 64 nodes. The hosts are
addresses on loopback, so it needs a network namespace of its own. With `--etcd`, etcd has its
default limits, and asks for a user.

The steps are `watch`, `browse` (with Chromium), `edit` and `rotate`, and by default all are taken.
Two hosts run during the edits, or with `--all-run` every one. Stored orders keep going over a link
between them, whose own nodes are edited. Each line has the time that a command took, the files
that it wrote in the first folder, and the running parts that have reloaded.
"""

import argparse
import os
import random
import shutil
import statistics
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from subprocess import DEVNULL, PIPE
from tempfile import TemporaryDirectory
from threading import Event
from urllib.error import HTTPError
from urllib.request import urlopen

from entlink import Client, Refused, Unanswered
from entlink.lab.bench.etcd import LocalEtcd
from entlink.lab.scenario.blocks import metro
from entlink.model.names import ends_of, link_name
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.supervisor import Supervisor
from entlink.runtime.takeover import recall

ENTLINK = [sys.executable, "-m", "entlink"]
HEADER = "a,b,qubits,emitters,km,attempt_hz,success_prob,fidelity,decay_ms\n"
HARDWARE = "20,20,10,100000,0.0005,0.98,689.2\n"
NODES_A_HOST = 64
SETTLE_S = 2


class Bench:
    def __init__(self, work: Path) -> None:
        self.work, self.first = work, Layout(work / "first")
        self.running: dict[str, Supervisor] = {}

    def host(self, name: str) -> Layout:
        return Layout(self.work / "hosts" / name)

    def step(self, title: str, *words: object, at: Layout | None = None) -> None:
        reloads, began_ns, began_s = self._reloads(), time.time_ns(), time.monotonic()
        command = [*ENTLINK, *map(str, words), "-d", str((at or self.first).directory)]
        cpu_s = sum(os.times()[2:4])
        done = subprocess.run(command, capture_output=True, text=True)
        took_s, cpu_s = time.monotonic() - began_s, sum(os.times()[2:4]) - cpu_s
        paths = (Path(at, n) for at, _, names in os.walk(self.first.directory) for n in names)
        written = sum(path.stat().st_mtime_ns >= began_ns for path in paths)
        time.sleep(SETTLE_S * bool(self.running))
        said = done.stdout.partition("\n")[0] if title.startswith("status") else ""
        print(
            f"{title:26} {took_s:5.1f} s {cpu_s:5.1f} s of CPU {written:7} files "
            f"{self._reloads() - reloads:5} reloads "
            f"{len(done.stderr.splitlines()):3} lines of progress  {said[:70]}",
            flush=True,
        )
        if done.returncode and not said:
            raise SystemExit(done.stderr)

    def edit(self, title: str, *words: object) -> None:
        """With the export that brings it to the running hosts, and without etcd their reload."""
        self.step(title, *words)
        if len(self.running) == 2:
            for host in self.running:
                self.step("  export of a running host", "export", host, self.host(host).directory)
                if not self.first.versions():
                    self.step("  its reload", "reload", at=self.host(host))

    def _reloads(self) -> int:
        logs = (log for host in self.running for log in self.host(host).logs.iterdir())
        return sum(log.read_text().count('"reloaded"') for log in logs)


def etcd_with_user(stack: ExitStack, work: Path) -> list[object]:
    url = stack.enter_context(LocalEtcd(work / "etcd")).url
    for words in (
        *("user add root:root", "user add entlink:secret", "role add entlink"),
        "role grant-permission entlink --prefix readwrite /entlink/",
        *("user grant-role entlink entlink", "auth enable"),
    ):
        command = "etcdctl", f"--endpoints={url}", *words.split()
        subprocess.run(command, check=True, capture_output=True)
    (work / "user").write_text("entlink:secret")
    return ["--etcd", url, "--etcd-user", work / "user"]


@contextmanager
def orders_on(layout: Layout, link: str) -> Iterator[None]:
    (lead, follower), outcomes, is_over = ends_of(link), Counter[str](), Event()
    terms = {"pairs": 2, "min_fidelity": 0.8, "deadline_ms": 200}

    def place() -> None:
        with (
            Client(layout.credential(lead, "app0")) as requester,
            Client(layout.credential(follower, "app0")) as receiver,
            ThreadPoolExecutor(1) as pool,
        ):
            receiver.accept("*/app0")
            while not is_over.wait(0.01):
                try:
                    order = requester.create_keep(follower, "app0", **terms)
                except (Refused, Unanswered) as error:
                    outcomes[type(error).__name__.lower()] += 1
                    continue
                other = pool.submit(lambda: release(receiver, receiver.receive(timeout_s=10)))
                outcomes[release(requester, order)] += 1
                other.result()

    def release(client: Client, order) -> str:
        for pairs in order:
            client.release(pairs)
        return order.outcome().state

    with ThreadPoolExecutor(1) as thread:
        placing = thread.submit(place)
        try:
            yield
        finally:
            is_over.set()
        placing.result()
    print("orders meanwhile:", dict(outcomes), flush=True)


def watch(bench: Bench, title: str, *, in_browser: bool) -> None:
    for _ in range(3):
        bench.step(f"status, {title}", "status")
    began_s = time.monotonic()
    command = [*ENTLINK, "dashboard", "--port", "0", "-d", str(bench.first.directory)]
    with subprocess.Popen(command, stdout=PIPE, stderr=DEVNULL, text=True) as dashboard:
        try:
            url = dashboard.stdout.readline().split()[-1]
            while not has_metrics(url):
                time.sleep(0.1)
            print(f"the dashboard's first metrics {time.monotonic() - began_s:.1f} s", flush=True)
            if in_browser:
                browse(f"{url}#token={bench.first.dashboard_token.read_text().strip()}")
        finally:
            dashboard.terminate()


def has_metrics(url: str) -> bool:
    try:
        return bool(urlopen(f"{url}metrics").read())
    except HTTPError:
        return False


def browse(url: str) -> None:
    """Each time runs until the browser has drawn the result."""
    from playwright.sync_api import sync_playwright

    def timed(action) -> float:
        began_s = time.monotonic()
        action()
        page.evaluate("new Promise(f => requestAnimationFrame(() => requestAnimationFrame(f)))")
        return time.monotonic() - began_s

    with sync_playwright() as driver:
        browser = driver.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(viewport={"width": 1600, "height": 1000})
        node = page.locator("#map circle").first
        times = {"load": [timed(lambda: (page.goto(url), node.wait_for(state="attached")))]}
        box, rng = page.locator("#map").bounding_box(), random.Random(1)

        def place() -> list[float]:
            return [box[a] + rng.random() * box[b] for a, b in (("x", "width"), ("y", "height"))]

        for name, action in {
            "hover": lambda: page.mouse.move(*place()),
            "click": lambda: page.mouse.click(*place()),
            "zoom": lambda: page.mouse.wheel(0, -50),
        }.items():
            times[name] = [timed(action) for _ in range(10)]
        if picture := os.environ.get("SCREENSHOT"):
            page.reload()
            node.wait_for(state="attached")
            page.screenshot(path=picture)
        browser.close()
    for name, each in times.items():
        print(f"  {name:5} median {statistics.median(each):.2f} s, worst {max(each):.2f} s")


def main(args: argparse.Namespace, stack: ExitStack) -> None:
    for words in ("link set lo up", "address add 10.20.0.1/16 dev lo"):
        subprocess.run(["ip", *words.split()], check=True)
    bench = Bench(work := Path(stack.enter_context(TemporaryDirectory())))
    links = metro(random.Random(1), args.nodes, multiplexed=True)
    (work / "links.csv").write_text(HEADER + "".join(f"{k.a},{k.b},{HARDWARE}" for k in links))
    hosts = [f"10.20.{i // 200}.{i % 200 + 1}" for i in range(-(-args.nodes // NODES_A_HOST))]
    options = etcd_with_user(stack, work) if args.etcd else []
    options += [f"--app=app{number}" for number in range(8)]
    bench.step("init", "init", work / "links.csv", "--hosts", ",".join(hosts), *options)
    bench.step("export --all", "export", "--all", work / "hosts")
    if "watch" in args.steps and not args.all_run:
        watch(bench, "all down", in_browser="browse" in args.steps)
    if "edit" in args.steps or args.all_run:
        run_hosts(bench, args, hosts, stack)
    for phase in ("prepare", "switch", "retire") if "rotate" in args.steps else ():
        bench.step(f"rotate {phase}", "rotate", phase)
        if phase == "prepare":
            bench.step("export --all", "export", "--all", work / "hosts")
            bench.step("app add meanwhile", "app", "add", "other", links[0].a)


def run_hosts(bench: Bench, args: argparse.Namespace, hosts: list[str], stack: ExitStack) -> None:
    work = bench.work
    network = load_network(bench.first)
    stack.callback(recall.forget, network)
    homes = {name: node.host for name, node in network.nodes.items()}
    link = next(n for n in network.links if {*map(homes.get, ends_of(n))} == {*hosts[:2]})
    lead, follower = ends_of(link)
    near = (n for n in homes if homes[n] == homes[follower])
    new = next(link_name(lead, n) for n in near if link_name(lead, n) not in network.links)
    (work / "new.csv").write_text(HEADER + f"{','.join(ends_of(new))},{HARDWARE}")
    for host in (chosen := hosts if args.all_run else hosts[:2]):
        supervisor = Supervisor(bench.host(host), host, cpu_share=1 / len(chosen))
        bench.running[host] = stack.enter_context(supervisor)
    if args.all_run:
        for supervisor in bench.running.values():
            supervisor.wait_ready(600)
    time.sleep(10)
    if args.all_run and "watch" in args.steps:
        watch(bench, "all running", in_browser="browse" in args.steps)
    if "edit" in args.steps:
        with orders_on(bench.first, link):
            bench.edit("app add", "app", "add", "new", lead, follower)
            bench.edit("link add", "link", "add", work / "new.csv")
            bench.edit("link remove", "link", "remove", new)
            bench.edit("app remove", "app", "remove", "new")
    while bench.running:
        bench.running.popitem()[1].close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("nodes", type=int)
    parser.add_argument("steps", nargs="*", default=["watch", "browse", "edit", "rotate"])
    for flag in ("--etcd", "--all-run"):
        parser.add_argument(flag, action="store_true")
    with ExitStack() as stack:
        main(parser.parse_args(), stack)
