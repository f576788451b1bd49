"""Tries take-over with each host in its own network namespace. It needs root, etcd and openssl.

python checks/namespaces.py [ROUNDS]

On loopback, a dead host's kernel still refuses connections, and clients can see each other die.
Here a host vanishes without a word. The operator's commands are those of docs/take-over.md, and
etcd has three members that ask for client certificates. The machine's own network is not touched.
Pairs are swapped throughout, on perfect links, so every swap has one right result.
"""

import asyncio
import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from itertools import cycle, pairwise
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Thread

from entlink import AsyncClient, Client, EntlinkError, HeldElsewhere, X, Z
from entlink.runtime import linux

OFFICE = "10.9.0.9"
"""The operator, etcd and the applications are here."""
HOSTS = A, B, C, SPARE = [f"10.9.0.{number}" for number in range(1, 5)]
MEMBERS = [f"https://{OFFICE}:{port}" for port in (2379, 2479, 2579)]
ENTLINK = sys.executable, "-m", "entlink"
KEY = {"pairs": 3000, "min_fidelity": 0.9, "deadline_ms": 300_000}
LINKS = """a,b,qubits,emitters,km,attempt_hz,success_prob,fidelity,decay_ms
a,b,20,20,2,100000,0.0002,1,1e12
b,c,20,20,2,100000,0.0002,1,1e12
"""


def ip(words):
    subprocess.run(["ip", *words.split()], check=True)


def build_and_enter(rounds):
    prefix = f"entlink-{os.getpid()}-"
    office = prefix + OFFICE
    with ExitStack() as stack:
        for address in (OFFICE, *HOSTS):
            ip(f"netns add {prefix}{address}")
            stack.callback(ip, f"netns delete {prefix}{address}")
            ip(f"-n {prefix}{address} link set lo up")
        ip(f"-n {office} link add eth0 type bridge")
        for number, host in enumerate(HOSTS):
            ip(f"-n {office} link add to{number} type veth peer name eth0 netns {prefix}{host}")
            ip(f"-n {office} link set to{number} master eth0 up")
        for address in (OFFICE, *HOSTS):
            ip(f"-n {prefix}{address} address add {address}/24 dev eth0")
            ip(f"-n {prefix}{address} link set eth0 address 02:00:00:00:00:0{address[-1]} up")
        folder = stack.enter_context(TemporaryDirectory())
        inside = sys.executable, Path(__file__).absolute(), rounds, prefix
        return subprocess.run(["ip", "netns", "exec", office, *inside], cwd=folder).returncode


class Deployment:
    def __init__(self, prefix, stack):
        self.ups, self._prefix, self._stack = {}, prefix, stack
        self.etcd = self._start_etcd()
        Path("links.csv").write_text(LINKS)
        entlink(
            f"init links.csv --hosts {A},{B},{C} --standby {SPARE} --etcd {','.join(MEMBERS)}",
            "--etcd-ca etcd.pem --etcd-cert client.pem --etcd-key client.key --app key --app probe",
            "--app swap",
        )
        entlink("processor set --decay-ms none")
        network = json.loads((path := Path("network/network.json")).read_text())
        network["takeover"]["rest_s"] = 8
        path.write_text(json.dumps(network))
        for host in HOSTS:
            entlink(f"export {host} {host}")
            self.start(host)

    def spawn(self, address, *command):
        process = subprocess.Popen(
            ["ip", "netns", "exec", self._prefix + address, *command],
            stdout=(log := self._stack.enter_context(open(f"{address}.log", "ab"))),  # noqa: SIM115
            stderr=log,
            preexec_fn=partial(linux.die_with_parent, os.getpid()),
        )
        self._stack.callback(lambda: process.poll() is None and end(process))
        return process

    def start(self, host):
        self.ups[host] = self.spawn(host, *ENTLINK, "up", "--host", host, "--dir", host)

    def plug(self, host, *, is_in):
        """Off the bridge, the host still has a carrier, and so notices nothing."""
        where = "master eth0" if is_in else "nomaster"
        ip(f"-n {self._prefix}{OFFICE} link set to{HOSTS.index(host)} {where}")

    def _start_etcd(self):
        for name in ("etcd", "client"):
            request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc"
            names = f"-addext subjectAltName=IP:{OFFICE} -out {name}.pem -keyout {name}.key"
            subprocess.run(
                f"openssl {request} -subj /O={name} {names}".split(),
                check=True,
                capture_output=True,
            )
        Path("both.pem").write_text(Path("etcd.pem").read_text() + Path("client.pem").read_text())
        peers = [f"https://{OFFICE}:{2380 + 100 * number}" for number in range(3)]
        shared = (
            f"--initial-cluster {','.join(f'm{n}={peer}' for n, peer in enumerate(peers))} "
            "--cert-file etcd.pem --key-file etcd.key --client-cert-auth "
            "--peer-cert-file etcd.pem --peer-key-file etcd.key --peer-client-cert-auth "
            "--trusted-ca-file both.pem --peer-trusted-ca-file etcd.pem"
        )
        commands = (
            f"etcd --name m{number} --listen-client-urls {url} --advertise-client-urls {url} "
            f"--listen-peer-urls {peer} --initial-advertise-peer-urls {peer} {shared}"
            for number, (url, peer) in enumerate(zip(MEMBERS, peers, strict=True))
        )
        members = [self.spawn(OFFICE, *command.split()) for command in commands]
        time.sleep(4)
        return members


def entlink(*phrases):
    words = " ".join(phrases).split()
    return subprocess.run([*ENTLINK, *words], check=True, stdout=subprocess.PIPE, text=True).stdout


def signal_all(process, number):
    for pid in linux.family_of(process.pid):
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def end(process):
    signal_all(process, signal.SIGKILL)
    process.wait()


def client(node, app):
    return Client(f"network/credentials/{node}/{app}.json", timeout_s=30)


def longest_gap_s(events_s, since_s):
    times = [since_s, *(at for at in events_s if at > since_s), time.monotonic()]
    return max(later - earlier for earlier, later in pairwise(times))


class Swaps:
    """The middle node swaps one pair after another, and the ends compare their bits."""

    def __init__(self):
        self.right_at, self.wrong_at = [], []
        Thread(target=asyncio.run, args=(self._run(),), daemon=True).start()

    async def _run(self):
        a, b, c = (AsyncClient(f"network/credentials/{n}/swap.json", timeout_s=30) for n in "abc")
        async with a, b, c:
            await asyncio.gather(a.accept("b/swap"), c.accept("b/swap"))
            for which in cycle((0, 1)):
                try:
                    parity = await asyncio.wait_for(self._swap(a, b, c, which), 1)
                    (self.wrong_at if parity else self.right_at).append(time.monotonic())
                except (EntlinkError, TimeoutError, StopAsyncIteration):
                    await asyncio.sleep(0.05)

    async def _swap(self, a, b, c, which):
        (left, at_a), (right, at_c) = await self._pair(b, a), await self._pair(b, c)
        async with b.program() as program:
            first, second = (program.move(half, phi_plus=True) for half in (left, right))
            program.cnot(first, second)
            program.h(first)
            bits = program.measure(first, second)
        async with c.program() as program:
            found = program.measure(program.move(at_c), basis=(basis := (X, Z)[which]))
        return sum([bits[which], *found, *await a.measure(at_a, basis)]) % 2

    async def _pair(self, near, far):
        terms = {"pairs": 1, "min_fidelity": 0.8, "deadline_ms": 500, "hold_ms": 500}
        (half,) = await anext(await near.create_keep(far.credential.node, "swap", **terms))
        while True:  # Orders of rounds that failed come first.
            async for (other,) in await far.receive_keep():
                if other.id == half.id:
                    return half, other


class Probe:
    """Two clients that stay running, and place one small order after another."""

    def __init__(self):
        self._fulfilled_at = []
        self._requester, self._receiver = (client(node, "probe").connect() for node in "ab")
        self._receiver.accept("*/probe")
        for job in (self._order, self._receive):
            Thread(target=job, daemon=True).start()

    def longest_gap_s(self, since_s, watch_s):
        time.sleep(max(since_s + watch_s - time.monotonic(), 0))
        return longest_gap_s(self._fulfilled_at, since_s)

    def _order(self):
        while not time.sleep(0.05):
            with suppress(EntlinkError):
                terms = {"pairs": 1, "min_fidelity": 0.8, "deadline_ms": 200, "hold_ms": 5}
                list(order := self._requester.create_keep("b", "probe", **terms))
                self._fulfilled_at += [time.monotonic()] * order.outcome().fulfilled

    def _receive(self):
        while True:
            with suppress(EntlinkError, TimeoutError):
                Thread(target=list, args=(self._receiver.receive(),), daemon=True).start()


def lose(site, probe, way):
    """The host of `a` fails under a key order, returns as the standby, and gets its parts back."""
    with client("a", "key") as alice, client("b", "key") as bob, ThreadPoolExecutor() as threads:
        bob.accept("*/key")
        orders = alice.create_measure("b", "key", **KEY), bob.receive()
        reading = [threads.submit(lambda it: [p for b in it for p in b.ids], o) for o in orders]
        since_s = time.monotonic()
        site.plug(A, is_in=way == "paused")
        if way != "cut off":
            signal_all(site.ups[A], signal.SIGSTOP if way == "paused" else signal.SIGKILL)
        gap_s = probe.longest_gap_s(since_s, 7)
        site.plug(A, is_in=True)
        site.start(A) if way == "dead" else signal_all(site.ups[A], signal.SIGCONT)
        ours, theirs = (each.result() for each in reading)
        assert ours == theirs and all(order.outcome().fulfilled for order in orders)
    print(f"A host is {way}: no order was fulfilled for {gap_s:.1f} s.", flush=True)
    move_back(probe)


def move_back(probe):
    time.sleep(4)
    since_s = time.monotonic()
    entlink(f"move --from {SPARE}")
    print(f"  Moving back: {probe.longest_gap_s(since_s, 5):.1f} s.", flush=True)


def lose_the_holder_too(site, probe, name):
    """A lapsed lease proves no client dead, so only `resume` takes its order."""
    script = (
        f"import entlink, time; client = entlink.Client('{A}/credentials/a/key.json').connect();"
        f"order = client.create_measure('b', 'key', id={name!r}, **{KEY}); time.sleep(600)"
    )
    with client("b", "key") as bob, ThreadPoolExecutor() as threads:
        bob.accept("*/key")
        holder = site.spawn(A, sys.executable, "-c", script)
        threads.submit(list, received := bob.receive())
        site.plug(A, is_in=False)
        time.sleep(8)
        with client("a", "key") as alice:
            with suppress(HeldElsewhere):
                alice.create_measure("b", "key", id=name, **KEY)
                raise AssertionError("a repeat took the order of a holder that is only cut off")
            end(holder)
            list(resumed := alice.resume(name))
            assert resumed.outcome().fulfilled and received.outcome().fulfilled
    site.plug(A, is_in=True)
    print("A holder is cut off with its host: only `resume` took its order.", flush=True)
    move_back(probe)


def try_all(rounds, prefix):
    with ExitStack() as stack:
        site, probe, swaps = Deployment(prefix, stack), Probe(), Swaps()
        assert probe.longest_gap_s(time.monotonic(), 5) < 5
        for number in range(rounds):
            for way in ("dead", "paused", "cut off"):
                lose(site, probe, way)
            lose_the_holder_too(site, probe, f"held-{number}")
            since_s = time.monotonic()
            entlink("upgrade")
            print(
                f"All hosts switch releases: {probe.longest_gap_s(since_s, 12):.1f} s.", flush=True
            )
        version = json.loads(entlink("status --json"))["takeover"]["version"]
        for what, members in (("One member of etcd", site.etcd[:1]), ("All of etcd", site.etcd)):
            since_s = time.monotonic()
            for number in (signal.SIGSTOP, signal.SIGCONT):
                for member in members:
                    member.send_signal(number)
                time.sleep(6)
            print(f"{what} is frozen for 6 s: {probe.longest_gap_s(since_s, 0):.1f} s.", flush=True)
        assert json.loads(entlink("status --json"))["takeover"]["version"] == version
        assert swaps.right_at and not swaps.wrong_at
        gap_s = longest_gap_s(swaps.right_at, swaps.right_at[0])
        print(f"All {len(swaps.right_at)} swaps were right. They paused for up to {gap_s:.1f} s.")
        print(entlink("status"))


if __name__ == "__main__":
    rounds, *prefix = sys.argv[1:] or ["1"]
    sys.exit(try_all(int(rounds), *prefix) if prefix else build_and_enter(rounds))
