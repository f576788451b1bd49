"""Shared set-up: a small network of real processes, its commands, and its dashboard.

A script exits with 1 if the bug showed, 0 if the system behaved as promised, and 2 if the set-up failed.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

import entlink

ENTLINK = str(Path(sys.executable).with_name("entlink"))
CONTROL = "--control" in sys.argv
HEADER = "a,b,qubits,emitters,km,attempt_hz,success_prob,fidelity,decay_ms"
FAST = "20,20,10,100000,0.001,0.97,2000"
"""2,000 pairs a second, which last long."""
ONE_PAIR = {"pairs": 1, "min_fidelity": 0.8, "deadline_ms": 2000, "hold_ms": 50}
PORTS = range(28000, 29000)
_HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetupFailed(Exception):
    pass


def need(condition, what):
    if not condition:
        raise SetupFailed(what)


def until(condition, within_s, what=None):
    """The first true value. With `what`, none is a failed set-up."""
    end = time.monotonic() + within_s
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    need(value or not what, f"timed out: {what}")
    return value


def free_ports(count):
    """The first of a run of ports that are free for both TCP and UDP."""
    for _ in range(200):
        first = random.randrange(PORTS.start, PORTS.stop - count)
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            for port in range(first, first + count):
                for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    stack.enter_context(socket.socket(type=kind)).bind(("127.0.0.1", port))
            return first
    raise SetupFailed("no free ports")


class Folder:
    """A temporary folder, and the processes and clients that end with it."""

    def __init__(self):
        self.root = Path(tempfile.mkdtemp(prefix="entlink-"))
        self.processes = []
        self.clients = []

    def spawn(self, *args, name):
        with open(self.root / f"{name}.err", "ab") as errors:
            process = subprocess.Popen(
                [ENTLINK, *map(str, args)],
                cwd=self.root,
                stdin=subprocess.DEVNULL,
                stdout=errors,
                stderr=errors,
                start_new_session=True,
            )
        self.processes.append(process)
        return process

    def run(self, *args, timeout_s=100):
        command = [ENTLINK, *map(str, args)]
        return subprocess.run(
            command, cwd=self.root, capture_output=True, text=True, timeout=timeout_s
        )

    def must(self, *args):
        done = self.run(*args)
        need(done.returncode == 0, f"entlink {args}: {done.stdout}{done.stderr}")
        return done

    def bench(self, links, orders, faults=(), options=(), name="run"):
        """Replays a scenario on real processes. Returns the command's output and its folder."""
        scenario = self.root / f"{name}-scenario"
        scenario.mkdir()
        columns = "at_s,app,node,peer,mode,pairs,min_fidelity,deadline_ms,together,hold_ms,period_ms,periods"
        files = {"links": [HEADER, *links], "orders": [columns, *orders]}
        if faults:
            files["faults"] = ["at_s,action,target,for_s,value", *faults]
        for file, lines in files.items():
            (scenario / f"{file}.csv").write_text("\n".join(lines) + "\n")
        done = self.run("bench", scenario, "--out", self.root / name, "--seed", 1, *options)
        need(done.returncode in (0, 1), f"bench: {done.stdout}{done.stderr}")
        return done.stdout, self.root / name

    def close(self):
        for process in self.processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        shutil.rmtree(self.root, ignore_errors=True)


class Network(Folder):
    """Each node and station is a process of its own, as under systemd."""

    def create(self, links=(f"a,b,{FAST}",), options=(), header=HEADER):
        self.dir = self.root / "network"
        self.parts = {}
        (self.root / "links.csv").write_text("\n".join([header, *links]) + "\n")
        count = 2 * len(links) + 8
        first = free_ports(count)
        self.dashboard_port = first + count - 1
        apps = "--app", "alice", "--app", "bob"
        self.must("init", "links.csv", *apps, "--base-port", first, *options)
        described = json.loads((self.dir / "network.json").read_text())
        self.nodes, self.stations = list(described["nodes"]), list(described["stations"])
        return self

    def up(self, *args, **options):
        self.create(*args, **options)
        for part in self.stations + self.nodes:
            self.start(part)
        self.wait_serving()
        return self

    def start(self, part):
        self.parts[part] = self.spawn(
            "station" if part in self.stations else "node", part, name=part
        )

    def wait_serving(self):
        until(lambda: self.run("status").returncode == 0, 40, "the network serves")

    def kill(self, part):
        self.parts[part].kill()
        self.parts[part].wait()

    def pause(self, part):
        self.parts[part].send_signal(signal.SIGSTOP)

    def resume(self, part):
        self.parts[part].send_signal(signal.SIGCONT)

    def json(self, *args):
        return json.loads(self.run(*args, "--json").stdout)

    def link(self, name="a:b"):
        return next(link for link in self.json("status")["links"] if link["name"] == name)

    def client(self, node, app="alice", **options):
        client = entlink.Client(
            self.dir / "credentials" / node / f"{app}.json", **options
        ).connect()
        self.clients.append(client)
        return client

    def receiver(self, node, app="bob"):
        """An application that accepts every order, and takes and releases its pairs at once."""
        client = self.client(node, app)
        client.accept("*/*")

        def read(order):
            with contextlib.suppress(entlink.EntlinkError):
                for block in order:
                    if order.terms.mode == "keep" and not block.lost:
                        client.release(block)

        def serve():
            with contextlib.suppress(entlink.EntlinkError):
                while True:
                    threading.Thread(target=read, args=(client.receive(),), daemon=True).start()

        threading.Thread(target=serve, daemon=True).start()
        return client

    def dashboard(self, *options):
        self.board = self.spawn(
            "dashboard", "--port", self.dashboard_port, *options, name="dashboard"
        )

        def is_up():
            with contextlib.suppress(OSError):
                return self.get("/metrics", token=False)[0] == 200

        until(is_up, 40, "the dashboard answers")

    def get(self, path, token=True):
        """The status and the text of the dashboard's answer."""
        headers = {}
        if token:
            headers["Authorization"] = (
                f"Bearer {(self.dir / 'dashboard.token').read_text().strip()}"
            )
        request = urllib.request.Request(
            f"http://127.0.0.1:{self.dashboard_port}{path}", None, headers
        )
        try:
            with _HTTP.open(request, timeout=20) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as answer:
            return answer.code, answer.read().decode()

    def api(self, path="network"):
        return json.loads(self.get(f"/api/{path}")[1])

    def events(self):
        """Oldest first."""
        return [(e["subject"], e["kind"], e["detail"]) for e in reversed(self.api()["events"])]

    def metrics(self):
        lines = (line for line in self.get("/metrics")[1].splitlines() if not line.startswith("#"))
        return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines)}


def keep(client, peer, **terms):
    """Places a stored order and reads it. Returns its name, and `fulfilled` or how it ended."""
    try:
        order = client.create_keep(peer, "bob", **ONE_PAIR | terms)
    except entlink.Refused as refusal:
        return refusal.order, f"refused: {refusal.quote.reason}"
    except entlink.Unanswered:
        return None, "unanswered"
    for block in order:
        if not block.lost:
            client.release(block)
    outcome = order.outcome()
    return order.name, "fulfilled" if outcome.fulfilled else f"{outcome.state}: {outcome.reason}"


def fulfil(client, peer, count=1, **terms):
    """That many fulfilled orders. Returns the last one's name."""
    for _ in range(count + 20):
        name, how = keep(client, peer, **terms)
        count -= how == "fulfilled"
        if not count:
            return name
        time.sleep(0.2 * (how != "fulfilled"))
    raise SetupFailed(f"orders are not fulfilled: {how}")


def main(check, kind=Network):
    """`check` returns what was wrong, as (got, expected) pairs."""
    folder, status = kind(), 2
    try:
        wrong = list(check(folder) or ())
        for got, expected in wrong:
            print(f"got:      {got}\nexpected: {expected}")
        print("BUG" if wrong else "as promised")
        status = int(bool(wrong))
    except BaseException:
        traceback.print_exc()
    finally:
        folder.close()
        sys.stdout.flush()
        os._exit(status)  # The clients' nodes are gone, so closing them would only wait.
