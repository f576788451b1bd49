"""Shared set-up: a throw-away network of real processes, its clients, and the simulator's truth.

A script calls `run(main)`. It exits 1 if the bug showed, 0 if the system behaved as promised, and
2 if the set-up failed. With `--control` the trigger is left out.
"""

import json
import math
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import entlink
from entlink.model.physics import Calibration
from entlink.runtime.errors import PartFailed
from entlink.runtime.faults import Fault
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor

CONTROL = "--control" in sys.argv
ENTLINK = str(Path(sys.executable).parent / "entlink")
PORTS = range(21000, 22000)


class SetUpFailed(Exception):
    pass


def need(condition, what):
    if not condition:
        raise SetUpFailed(what)


def verdict(is_broken, got, expected):
    print(f"got:      {got}\nexpected: {expected}")
    print("THE BUG SHOWED" if is_broken else "as promised")
    return int(bool(is_broken))


def run(main):
    try:
        status = main()
    except BaseException:
        traceback.print_exc()
        status = 2
    sys.stdout.flush()
    sys.exit(status)


def link(**changes):
    """20 qubits and 200 pairs a second, which stay above 0.9 for about 90 ms."""
    usual = dict(
        qubits=20,
        emitters=20,
        km=10,
        attempt_hz=1e5,
        success_prob=1e-4,
        fidelity=0.97,
        decay_ms=900,
    )
    return Calibration(**usual | changes)


def free_ports(count):
    """The first of so many consecutive free ports."""
    for _ in range(200):
        first = random.SystemRandom().randrange(PORTS.start, PORTS.stop - count)
        try:
            for port in range(first, first + count):
                for kind in (socket.SOCK_DGRAM, socket.SOCK_STREAM):
                    with socket.socket(socket.AF_INET, kind) as probe:
                        probe.bind(("127.0.0.1", port))
        except OSError:
            continue
        return first
    raise SetUpFailed("no free ports")


def wait_for(condition, timeout_s, every_s=0.05):
    """The condition's first true value, or None."""
    until = time.monotonic() + timeout_s
    while time.monotonic() < until:
        if value := condition():
            return value
        time.sleep(every_s)
    return None


def background(function, *arguments):
    """Its errors, such as that of a closed client, end it quietly."""

    def quietly():
        try:
            function(*arguments)
        except entlink.EntlinkError:
            pass

    thread = threading.Thread(target=quietly, daemon=True)
    thread.start()
    return thread


class Network:
    """Nodes and stations under the documented supervisor. Every node has alice and bob."""

    def __init__(self, calibration=None, links=None, before_start=None, **options):
        self.links = links or {("a", "b"): calibration or link()}
        self._options, self._before_start = options, before_start
        self._clients, self._operators, self._faults = [], {}, []

    def __enter__(self):
        for tries_left in (2, 1, 0):
            try:
                return self._start()
            except PartFailed:  # Another program may have taken a port meanwhile.
                if not tries_left:
                    raise

    def _start(self):
        self.folder = Path(tempfile.mkdtemp(prefix="entlink-find-"))
        self.dir = self.folder / "network"
        apps = {node: ["alice", "bob"] for ends in self.links for node in ends}
        self.supervisor = None
        try:
            self.layout = create_network(
                self.dir,
                self.links,
                apps,
                base_port=free_ports(len(apps) + len(self.links)),
                **self._options,
            )
            if self._before_start:
                self._before_start(self)
            self.supervisor = Supervisor(self.layout, pin=False)
            self.supervisor.wait_ready(30)
        except BaseException:
            self.__exit__()
            raise
        self._zero = entlink.now_ns()
        return self

    def __exit__(self, *_):
        for client in self._clients:
            try:
                client.close()
            except Exception:
                pass
        if self.supervisor:
            self.supervisor.close()
        shutil.rmtree(self.folder, ignore_errors=True)

    def cli(self, *words):
        done = subprocess.run(
            [ENTLINK, *words, "--dir", str(self.dir)], capture_output=True, text=True, timeout=60
        )
        return done.returncode, (done.stdout + done.stderr).strip()

    def credential(self, node, app):
        return str(self.layout.credential(node, app))

    def client(self, node, app, **options):
        self._clients.append(entlink.Client(self.credential(node, app), **options).connect())
        return self._clients[-1]

    def receiver(self, node, on_block, app="bob", **terms):
        """It accepts every order, and calls `on_block(client, order, block)`."""
        client = self.client(node, app)
        client.accept("*/*", **terms)

        def read(order):
            for block in order:
                on_block(client, order, block)

        def serve():
            while True:
                background(read, client.receive())

        background(serve)
        return client

    def fault(self, action, target, value=0, for_s=1e6):
        """A row of faults.csv, from now on. Returns a function that ends it."""
        row = [Fault(self._seconds(), action, target, for_s, value)]
        self._faults.append(row)
        self._set_faults()

        def end():
            at_s = row[0].at_s
            row[0] = Fault(at_s, action, target, self._seconds() - at_s, value)
            self._set_faults()

        return end

    def restart(self, part):
        """SIGKILL, and start it again."""
        self.supervisor.kill(part)
        self.supervisor.start(part)

    def recalibrate(self, name="a:b", **changes):
        """Edit network.json, as docs/operations.md allows."""
        network = json.loads(self.layout.network_file.read_text())
        network["links"][name]["calibration"] |= changes
        self.layout.network_file.write_text(json.dumps(network))

    def report(self, node="a", peer="b"):
        """What `entlink status` shows of a link."""
        if node not in self._operators:
            self._operators[node] = self.client(node, "operator")
        return next(each for each in self._operators[node].inspect().links if each.peer == peer)

    def loss(self):
        """By how much the link a:b lowers its bounds."""
        measured = self.report().measured
        return measured.fidelity_loss if measured else 0

    def truth(self):
        return Truth(self.layout.truth_files())

    def _seconds(self):
        return (entlink.now_ns() - self._zero) / 1e9

    def _set_faults(self):
        self.supervisor.set_faults([row[0] for row in self._faults], start_ns=self._zero)


class Truth:
    """The simulator's record of stored pairs, as docs/audit.md defines it."""

    def __init__(self, files):
        self.born, self.ended = {}, {}
        for file in files:
            for line in file.read_text().splitlines():
                try:
                    record = json.loads(line)
                except ValueError:
                    continue
                if record["type"] == "born":
                    self.born[f"{record['prefix']}{record['seq']:012x}"] = record
                elif record["type"] == "halves_ended":
                    for born in record["born"]:
                        self.ended.setdefault((record["link"], born, record["node"]), record)

    def end(self, pair_id, node):
        """The record of that half's leaving memory, or None."""
        return self.ended.get((pair_id.partition("/")[0], self.born[pair_id]["t"], node))

    def fidelity(self, pair_id, at_ns, calibration):
        """What an application does with its half does not count."""
        born, stored_ns = self.born[pair_id], 0
        for node in pair_id.partition("/")[0].split(":"):
            end = self.end(pair_id, node)
            if end and end["t"] <= at_ns and not end["by_application"]:
                return 0.25
            stored_ns += min(at_ns, end["t"] if end else at_ns) - born["t"]
        fresh = born.get("fidelity") or calibration.fidelity
        return 0.25 + (fresh - 0.25) * math.exp(-stored_ns / 2e6 / calibration.decay_ms)


def release(client, order, block):
    if order.terms.mode == "keep" and not block.lost:
        client.release(block)


def poor_pairs_after_150_s(net, calibration, order_pairs, least=0.9):
    """Lower the fidelity by 0.17, and call `order_pairs(delivered)` again and again.

    It appends each pair that it gets to `delivered`. Returns the script's exit status.
    """
    delivered, fell_at = [], entlink.now_ns()
    net.fault("noisy", "a:b", 0.17)
    while (elapsed_s := (entlink.now_ns() - fell_at) / 1e9) < 165:
        try:
            order_pairs(delivered)
        except entlink.Refused as refused:
            if refused.reason == entlink.Reason.LINK_NOISY:
                print(f"refused as link_noisy after {elapsed_s:.0f} s")
                break
            time.sleep(0.05)
        except entlink.Unanswered:
            pass
    need(delivered, "no pair was delivered")
    truth = net.truth()
    late = [pair for pair in delivered if pair.delivered_ns - fell_at > 150e9]
    poor = [(truth.fidelity(p.id, p.delivered_ns, calibration), p.fidelity) for p in late]
    poor = [each for each in poor if 0.25 < each[0] < least]
    example = ", such as a true %.3f with a bound of %.3f" % poor[-1] if poor else ""
    return verdict(
        poor,
        f"{len(poor)} pairs below {least} after 150 s{example}; {net.report().measured}",
        "none: a fall of 0.17 is noticed within 150 s on a link of 200 pairs a second",
    )


def use_driver(net, driver):
    """`entlink driver use DRIVER a:b`, with its new parts on free ports. It needs a reload."""
    status, said = net.cli("driver", "use", driver, "a:b")
    need(status == 0, f"{said} (`pip install ./examples/driver` installs tabletop)")
    network = json.loads(net.layout.network_file.read_text())
    parts = [*network["stations"].values(), *network.get("devices", {}).values()]
    for port, part in enumerate(parts, free_ports(len(parts))):
        part["port"] = port
    net.layout.network_file.write_text(json.dumps(network))
