"""Shared set-up: a small network of real processes in a temporary folder.

Exit codes: 1 the bug showed, 0 the system behaved as promised, 2 the set-up failed.
`--control` leaves the trigger out. `--keep` leaves the folder behind.
"""

import asyncio
import ctypes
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
from collections import Counter
from contextlib import suppress
from pathlib import Path

import entlink

CONTROL = "--control" in sys.argv
ENTLINK = str(Path(sys.executable).with_name("entlink"))
PORTS = range(26000, 26990, 10)
SLOW, FAST = 0.001, 0.1  # success_prob for 2,000 and for 200,000 pairs a second
_SERVING = "idle", "busy", "overloaded", "noisy"
_networks, _children, _clients = [], [], []


class SetUpFailed(Exception):
    pass


def need(condition, what):
    if not condition:
        raise SetUpFailed(what)


def judge(is_bug, got, expected):
    print(f"got:      {got}\nexpected: {expected}\n{'BUG' if is_bug else 'ok'}", flush=True)
    return int(bool(is_bug))


def until(condition, seconds, every=0.05):
    """Its first true value within that time, or else its last."""
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(every)
    return value


def spawn(command, **options):
    """A process that ends when this script does."""
    child = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *map(str, command)], **options)
    _children.append(child)
    return child


def background(function, *args):
    def run():
        with suppress(entlink.EntlinkError):
            function(*args)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread


def _claim_ports():
    """Ten free ports. The last stays bound, which keeps other runs off the rest."""
    for base in random.sample(PORTS, len(PORTS)):
        claim = socket.socket()
        try:
            claim.bind(("127.0.0.1", base + 9))
            for port in range(base, base + 9):
                for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    with socket.socket(type=kind) as probe:
                        probe.bind(("127.0.0.1", port))
            return base, claim
        except OSError:
            claim.close()
    raise SetUpFailed("no free ports")


class Network:
    """Each node and the station is a process of its own: `entlink node`, `entlink station`."""

    def __init__(self, links=("a:b",), retention=3600, apps=("alice", "bob"), rate=SLOW):
        self.home = Path(tempfile.mkdtemp(prefix="entlink-"))
        self.dir, self.parts, self.rate = self.home / "network", {}, rate
        _networks.append(self)
        self.nodes = sorted({node for link in links for node in link.split(":")})
        base, self._claim = _claim_ports()
        options = [word for app in (*apps, "filler") for word in ("--app", app)]
        made = self.cli(
            "init", self.csv(links), "--base-port", base, "--retention", retention, *options
        )
        need(made.returncode == 0, made.stderr)

    def csv(self, links):
        rows = [f"{link.replace(':', ',')},20,20,1,100000,{self.rate},0.99,20000" for link in links]
        head = "a,b,qubits,emitters,km,attempt_hz,success_prob,fidelity,decay_ms"
        (path := self.home / "links.csv").write_text("\n".join([head, *rows]) + "\n")
        return path

    def cli(self, *words, under=()):
        command = [*under, ENTLINK, *map(str, words), "--dir", str(self.dir)]
        return subprocess.run(command, capture_output=True, text=True, timeout=100)

    def must(self, *words):
        done = self.cli(*words)
        need(done.returncode == 0, f"entlink {words[0]}: {done.stderr}")

    def up(self):
        self.start("station.0", *self.nodes)
        self.serving()
        return self

    def start(self, *parts, under=()):
        for part in parts:
            kind = "station" if part.startswith("station.") else "node"
            with open(self.home / f"{part}.log", "a") as log:
                command = [*under, ENTLINK, kind, part, "--dir", self.dir]
                self.parts[part] = spawn(command, stdout=log, stderr=log)

    def send(self, part, number):
        self.parts[part].send_signal(number)

    def stop(self, *parts, how=signal.SIGTERM):
        for part in parts:
            self.send(part, how)
        for part in parts:
            self.parts[part].wait(30)

    def kill(self, *parts):
        self.stop(*parts, how=signal.SIGKILL)

    def backup(self, node):
        self.must("backup", node, path := self.home / f"{node}-{time.monotonic_ns()}.zip")
        return path

    def restore(self, node, path):
        """It stays stopped."""
        self.stop(node)
        self.must("restore", node, path)

    def disk(self, node):
        return self.dir / "data" / node

    def empty_disk(self, node):
        shutil.rmtree(self.disk(node))

    def archives(self, node):
        return sorted(self.disk(node).glob("archive-" + "?" * 16))

    def archive_bytes(self, node):
        with suppress(FileNotFoundError):
            return sum(path.stat().st_size for path in self.archives(node))
        return 0

    def log(self, part):
        lines = (self.home / f"{part}.log").read_text().splitlines()
        return [json.loads(line)["message"] if line.startswith("{") else line for line in lines]

    def credential(self, node, app):
        return str(self.dir / "credentials" / node / f"{app}.json")

    def client(self, node, app, **options):
        _clients.append(client := entlink.Client(self.credential(node, app), **options).connect())
        return client

    def states(self, node):
        try:
            with entlink.Client(self.credential(node, "operator"), timeout_s=2) as client:
                links = client.links()
                return {x.peer: "serving" if x.state in _SERVING else x.state for x in links}
        except entlink.EntlinkError:
            return {"": "unreachable"}

    def serves(self, *nodes, seconds=30):
        nodes = nodes or self.nodes
        ready = lambda: all(set(self.states(node).values()) == {"serving"} for node in nodes)
        return until(ready, seconds)

    def serving(self, *nodes):
        need(self.serves(*nodes), f"links do not serve: {[self.states(n) for n in self.nodes]}")

    def receiver(self, node, app="bob"):
        """A client that accepts everything, and reads it. `.got` has the pairs of each order."""
        client = self.client(node, app)
        client.accept("*/*", max_pairs=10**9, max_hold_ms=1000, max_open=4096)
        client.got = {}

        def read(order):
            client.got[order.name] = pairs = []
            for block in order:
                pairs += [] if block.lost else block.ids
            order.outcome()

        def serve():
            while True:
                background(read, client.receive())

        background(serve)
        return client

    def order(self, node, peer, id, pairs=10, app="alice"):
        """One measured order from a new client, read to its end. Returns its outcome and pairs."""
        with entlink.Client(self.credential(node, app)) as client:
            order = place(client, peer, id, pairs, deadline_ms=4000)
            ids = [pair for block in order if not block.lost for pair in block.ids]
            return order.outcome(), ids

    def fill(self, node, peer, count, seconds=None):
        """That many small orders by `filler`. Returns the names of those that were fulfilled."""
        return asyncio.run(self._fill(node, peer, count, seconds or 30 + count / 50))

    async def _fill(self, node, peer, count, seconds):
        names, reading, left = [], set(), [count]
        async with (
            entlink.AsyncClient(self.credential(peer, "filler")) as far,
            entlink.AsyncClient(self.credential(node, "filler")) as near,
        ):
            await far.accept("*/filler", max_pairs=10, max_hold_ms=100)

            async def read(order):
                async for _ in order:
                    pass
                return await order.outcome()

            async def serve():
                while True:
                    reading.add(task := asyncio.create_task(read(await far.receive())))
                    task.add_done_callback(reading.discard)

            async def ask():
                while left[0] > 0:
                    left[0] -= 1
                    with suppress(entlink.Refused, entlink.Unanswered):
                        terms = dict(pairs=1, min_fidelity=0.6, deadline_ms=2000, hold_ms=0)
                        order = await near.create_keep(peer, "filler", **terms)
                        if (await read(order)).fulfilled:
                            names.append(order.name)
                            continue
                    left[0] += 1
                    await asyncio.sleep(0.02)

            server = asyncio.create_task(serve())
            await asyncio.wait_for(asyncio.gather(*(ask() for _ in range(8))), seconds)
            await asyncio.sleep(0.1)
            for task in (server, *reading):
                task.cancel()
        return names

    def look_up(self, node, name, app="operator"):
        """The state, or `busy`."""
        return self.look_up_all(node, [name], app)[0]

    def look_up_all(self, node, names, app="operator"):
        def state(client, name):
            try:
                return client.look_up(name).state
            except entlink.NodeBusy:
                return "busy"

        with entlink.Client(self.credential(node, app)) as client:
            return [state(client, name) for name in names]

    def trace(self, node, *options):
        """Attach strace to the node, for its fault injection. End it with `untrace`."""
        command = ["strace", "-f", "-o", self.home / "strace.out", *options]
        tracer = spawn([*command, "-p", self.parts[node].pid], stderr=subprocess.PIPE, text=True)
        need("attached" in (line := tracer.stderr.readline()), f"strace: {line}")
        time.sleep(0.2)
        return tracer

    def untrace(self, tracer):
        """Returns how many faults it injected."""
        tracer.terminate()
        tracer.wait(10)
        return (self.home / "strace.out").read_text().count("(INJECTED)")

    def mount(self, node, size):
        """Give the node a volume of its own. Call `private_mounts` first."""
        self.disk(node).mkdir(0o700, parents=True, exist_ok=True)
        mount = ["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", self.disk(node)]
        need(subprocess.run(mount).returncode == 0, "cannot mount a tmpfs")


def place(client, peer, id, pairs, deadline_ms=600_000, receiver="bob", **options):
    """A measured order, tried again for a while if the link refuses it."""
    for attempt in range(100):
        try:
            terms = dict(pairs=pairs, min_fidelity=0.6, deadline_ms=deadline_ms)
            return client.create_measure(peer, receiver, id=id, **terms, **options)
        except entlink.Refused as refused:
            if refused.reason == "id_in_use" or attempt == 99:
                raise
            time.sleep(0.1)


def pile_up(net, orders, pairs, sender="alice", receiver=None):
    """Measured orders from a to bob at b, who acknowledges nothing. The sender has all their pairs.

    They are then cancelled, so their outcomes wait at b for the retention time. Returns the names.
    """
    bob = receiver or net.client("b", "bob")
    bob.accept("*/*", max_pairs=10**6, max_hold_ms=0, max_open=4096)
    names = []
    with entlink.Client(net.credential("a", sender)) as client:
        for _ in range(orders):
            try:
                order, had = place(client, "b", None, pairs), 0
            except entlink.Refused:
                break  # a node may limit the backlog
            incoming = bob.receive(auto_ack=False)
            while had < pairs:
                had += len(next(order))
            order.cancel()
            list(order), list(incoming), order.outcome()
            names.append(order.name)
    if not receiver:
        bob.close(detach=True)
    return names


def refusals(net, node, peer, seconds, app="alice"):
    """The answers to small measured orders in that time, counted. Admitted ones are read."""
    answers, end = Counter(), time.monotonic() + seconds
    with entlink.Client(net.credential(node, app)) as client:
        while time.monotonic() < end:
            try:
                terms = dict(pairs=10, min_fidelity=0.6, deadline_ms=10_000)
                order = client.create_measure(peer, "bob", **terms)
                list(order)
                answers[order.outcome().state] += 1
            except entlink.Refused as refused:
                answers["/".join(map(str, filter(None, (refused.reason, refused.cause))))] += 1
                time.sleep(0.1)
    return dict(answers)


def on_disk(folder, outcomes):
    """The files that hold this run of outcomes, as a byte or as a bit each."""
    forms = [bytes(outcomes)]
    for order in (1, -1):
        for skip in range(8):
            groups = (outcomes[at : at + 8] for at in range(skip, len(outcomes) - 7, 8))
            forms.append(bytes(int("".join(map(str, bits))[::order], 2) for bits in groups))
    files = (path for path in folder.rglob("*") if path.is_file())
    return [path.name for path in files if any(form in path.read_bytes() for form in forms)]


def private_mounts():
    """Run this script again in a mount namespace of its own, which ends with it."""
    if "ENTLINK_PRIVATE_MOUNTS" not in os.environ:
        if subprocess.run(["unshare", "-Urm", "true"]).returncode:
            print("set-up failed: no mount namespace")
            sys.exit(2)
        os.environ["ENTLINK_PRIVATE_MOUNTS"] = "1"
        os.execvp("unshare", ["unshare", "-Urm", sys.executable, *sys.argv])


def use_up_space(folder):
    """Fill the volume with somebody else's file, which is returned."""
    with suppress(OSError), open(path := folder / "other-data", "ab", buffering=0) as file:
        while True:
            file.write(bytes(4096))
    return path


def run(main):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        code = main()
    except BaseException:
        traceback.print_exc()
        print("set-up failed")
        code = 2
    for child in reversed(_children):
        child.kill()
        child.wait()
    for network in _networks:
        for node in network.nodes:
            if network.disk(node).is_mount():
                ctypes.CDLL(None).umount2(bytes(network.disk(node)), 2)
        if "--keep" in sys.argv:
            print("kept", network.home)
        else:
            shutil.rmtree(network.home, ignore_errors=True)
    sys.stdout.flush()
    os._exit(code)
