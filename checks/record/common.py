"""A small network of real processes, and a proxy that stands between a client and its node."""

import contextlib
import itertools
import json
import logging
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
from pathlib import Path

sys.dont_write_bytecode = True
os.environ["PYTHONDONTWRITEBYTECODE"] = "1"

import entlink
from entlink.lab.scenario import read_links
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor

PORTS = range(24000, 25000, 10)
ENTLINK = Path(sys.executable).with_name("entlink")
logging.getLogger("entlink.client").setLevel(logging.ERROR)
_cleanups = []


class SetUpFailed(Exception):
    pass


def need(condition, what):
    if not condition:
        raise SetUpFailed(what)
    return condition


def until(condition, seconds, step=0.02):
    """The condition's first true value, or its last false one."""
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(step)
    return value


def run(scenario, limit_s=115):
    """Calls `scenario()`, ends all that it started, and exits with its result."""

    def too_long(*_):
        raise SetUpFailed(f"not done after {limit_s} s")

    signal.signal(signal.SIGALRM, too_long)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    signal.alarm(int(limit_s))
    code = 2
    try:
        code = scenario()
    except SetUpFailed as error:
        print("the set-up failed:", error)
    except BaseException:
        traceback.print_exc()
    signal.alarm(0)
    for cleanup in reversed(_cleanups):
        with contextlib.suppress(Exception):
            cleanup()
    sys.stdout.flush()
    os._exit(code)  # Threads may be stuck in the very calls that are tested.


def _free_ports():
    """The first of ten free ports. The last of them is held, which keeps other scripts out."""
    for base in random.SystemRandom().sample(PORTS, len(PORTS)):
        guard = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        try:
            guard.bind(("127.0.0.1", base + 9))
            for port in range(base, base + 9):
                with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
                    tcp.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    tcp.bind(("127.0.0.1", port))
                    udp.bind(("127.0.0.1", port))
        except OSError:
            guard.close()
        else:
            _cleanups.append(guard.close)
            return base
    raise SetUpFailed("no free ports")


class Net:
    """Every node has the applications alice and bob. Each link makes about `rate` pairs a second.

    `kill`, `start`, `pause`, `resume`, `wipe`, `snapshot` and `rollback` are the supervisor's.
    They take a node, or a link for its station.
    """

    def __init__(self, *links, rate=2000, decay_ms=4000, qubits=20, apps=("alice", "bob")):
        links = [link.split(":") for link in links or ["a:b"]]
        self.folder = Path(tempfile.mkdtemp(prefix="entlink-network-"))
        _cleanups.append(lambda: shutil.rmtree(self.folder))
        rows = [
            f"{a},{b},{qubits},{qubits},10,100000,{rate / qubits / 1e5},0.97,{decay_ms}\n"
            for a, b in links
        ]
        header = "a,b,qubits,emitters,km,attempt_hz,success_prob,fidelity,decay_ms\n"
        (self.folder / "links.csv").write_text(header + "".join(rows))
        calibrations = {(x.a, x.b): x.calibration for x in read_links(self.folder / "links.csv")}
        base = _free_ports()
        self.dir = self.folder / "network"
        self.nodes = sorted({node for link in links for node in link})
        layout = create_network(
            self.dir,
            calibrations,
            dict.fromkeys(self.nodes, apps),
            base_port=base,
        )
        self._spare_ports = list(range(base + 8, base + len(self.nodes), -1))
        self.supervisor = Supervisor(layout, record_truth=False, pin=False)
        _cleanups.append(self.supervisor.close)
        self.supervisor.wait_ready(30)

    def __getattr__(self, name):
        return getattr(self.supervisor, name)

    def command(self, *words):
        """Runs `entlink`. Returns its complaint if it failed."""
        done = subprocess.run([ENTLINK, *words, "--dir", self.dir], capture_output=True, text=True)
        return done.stderr or "failed" if done.returncode else None

    def credential(self, who):
        """`who` is `node/application`."""
        return str(self.dir / "credentials" / f"{who}.json")

    def client(self, who, **options):
        """`who` is `node/application`, or a `Proxy`."""
        path = who.credential if isinstance(who, Proxy) else self.credential(who)
        return entlink.Client(path, **options).connect()

    def proxy(self, who, watch=None):
        if not self._spare_ports:
            base = _free_ports()
            self._spare_ports = list(range(base, base + 9))
        return Proxy(self, who, self._spare_ports.pop(), watch)


class Call(threading.Thread):
    """A call in a thread of its own, so that it can be given up on."""

    def __init__(self, function, *arguments, **options):
        super().__init__(daemon=True)
        self._call = lambda: function(*arguments, **options)
        self.result = self.error = self.ended_at = None
        self.start()

    def run(self):
        try:
            self.result = self._call()
        except Exception as error:
            self.error = error
        self.ended_at = time.monotonic()

    def wait(self, seconds):
        """Whether it has returned or raised."""
        self.join(seconds)
        return not self.is_alive()


class Proxy:
    """The network between one client and its node. It never changes or reorders a byte."""

    def __init__(self, net, who, port, watch=None):
        """`watch(connection, from_node, data, gets_through)` sees all bytes, and None at the end."""
        self._watch = watch or (lambda *_: None)
        self._original, self._port = Path(net.credential(who)), port
        self.credential = str(net.folder / f"proxied-{port}.json")
        self.copy_credential()
        self._listener = socket.create_server(("127.0.0.1", port))
        self._sockets, self._is_cut, self._trap = [], False, None
        self.flowing = threading.Event()  # While it is clear, what the node sends is held up.
        self.flowing.set()
        self.sprung = threading.Event()
        Call(self._serve)

    def copy_credential(self):
        credential = json.loads(self._original.read_text())
        self._node = credential["host"], credential["port"]
        new = Path(f"{self.credential}.new")
        new.write_text(json.dumps(credential | {"port": self._port}))
        new.replace(self.credential)

    def hang_up(self):
        sockets, self._sockets = self._sockets, []
        for each in sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def cut(self):
        """Breaks the connection, and any new one until `mend`."""
        self._is_cut = True
        self.hang_up()

    def mend(self):
        self._is_cut = False

    def break_at(self, kind, stay_cut=False):
        """The connection breaks once, just before a line of this type gets through."""
        self._trap = f'"type":"{kind}"'.encode(), stay_cut

    def _serve(self):
        for number in itertools.count():
            client, _ = self._listener.accept()
            try:
                need(not self._is_cut, "cut")
                node = socket.create_connection(self._node)
            except (OSError, SetUpFailed):
                client.close()
                continue
            self._sockets += [client, node]
            for source, sink in ((client, node), (node, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                Call(self._pump, number, source, sink, source is node)

    def _pump(self, number, source, sink, from_node):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if from_node:
                    self.flowing.wait()
                if (trap := self._trap) and trap[0] in data:
                    self._trap, self._is_cut = None, trap[1]
                    start = data.rfind(b"\n", 0, data.index(trap[0])) + 1
                    self._watch(number, from_node, data[:start], True)
                    self._watch(number, from_node, data[start:], False)
                    sink.sendall(data[:start])
                    self.sprung.set()
                    break
                self._watch(number, from_node, data, True)
                sink.sendall(data)
        self._watch(number, from_node, None, False)
        for each in (source, sink):
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
        source.close()
