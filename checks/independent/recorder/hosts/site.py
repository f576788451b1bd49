"""Four nodes on four loopback hosts and a spare, run with the commands that an operator uses."""

import itertools
import json
import os
import select
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from entlink.lab.bench.etcd import LocalEtcd
from entlink.runtime.config.addresses import LOOPBACK, free_ports
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts import locks
from entlink.runtime.takeover import recall

from ..network import ENTLINK, command
from ..network import Layout as Described
from ..processes import family, send
from .firewall import Firewall

*HOSTS, SPARE = (f"127.0.3.{number}" for number in range(1, 6))
MEMBERS = "etcd0", "etcd1", "etcd2"
NODES, ENSEMBLES = "abmz", ("group", "gates")
PERFECT, REST_S = 1e12, 8
DECAY_MS = {"a:m": PERFECT, "m:z": PERFECT, "a:b": 500, "b:m": 500, "b:z": 500}


def peers(node: str) -> list[str]:
    return [link.replace(node, "").strip(":") for link in DECAY_MS if node in link]


def link_of(node: str, peer: str) -> str:
    return ":".join(sorted((node, peer)))


def comes_true(condition: Callable[[], object], within_s: float = 40) -> bool:
    give_up = time.monotonic() + within_s
    while not (holds := condition()) and time.monotonic() < give_up:
        time.sleep(0.1)
    return bool(holds)


class Site:
    def __init__(self, out: Path):
        self.out, self.first = out, out / "first"
        ports = [*itertools.islice(free_ports(LOOPBACK), 3)]
        self.firewall = Firewall([*HOSTS, SPARE, *MEMBERS])
        self.members: dict[str, LocalEtcd] = {}
        self._ports: dict[str, str] = {}
        for n, name in enumerate(MEMBERS):
            with self.firewall.starting(name):
                self.members[name] = member = LocalEtcd(out / name, (), ports[n:] + ports[:n])
            self._ports[name] = f"{ports[n]}, {member.url.rpartition(':')[2]}"
        self._ups: dict[str, subprocess.Popen] = {}

    def create(self, hubs: str, apps: list[str], success_prob: float = 0.0003) -> None:
        rows = (
            f"{a},{b},20,20,10,100000,{success_prob},1,{ms}\n" for (a, _, b), ms in DECAY_MS.items()
        )
        header = "a,b,qubits,emitters,km,attempt_hz,success_prob,fidelity,decay_ms\n"
        (self.out / "links.csv").write_text(header + "".join(rows))
        urls = [member.url for member in self.members.values()]
        comes_true(lambda: all(member.serves() for member in self.members.values()))
        hosts = "--hosts", ",".join(HOSTS), "--standby", SPARE, "--etcd", ",".join(urls)
        options = "--tls", *hosts, *(f"--app={app}" for app in apps)
        self.insist("init", str(self.out / "links.csv"), *options)
        with Described(self.first).editing() as network:
            network["takeover"]["rest_s"] = REST_S
        self.insist("workers", "3", *hubs)
        self.insist("processor", "set", "--decay-ms", "none", "--show-states")
        self.export()
        for host in (*HOSTS, SPARE):
            self.start(host)

    def export(self, but: str = "") -> None:
        for host in {*HOSTS, SPARE} - {but}:
            self.insist("export", host, str(self.out / host))

    def hand_out_credentials(self) -> None:
        """The applications' copies are not rewritten when a node moves."""
        shutil.copytree(self.first / "credentials", self.out / "credentials", dirs_exist_ok=True)
        shutil.copy(self.first / "network.json", self.out)

    def rotate(self, phase: str, but: str = "") -> None:
        self.insist("rotate", phase)
        self.export(but)
        self.hand_out_credentials()
        time.sleep(1)

    def insist(self, *words: str, folder: Path | None = None) -> None:
        """Run a command that must succeed."""
        if (result := command(folder or self.first, *words)).returncode:
            raise SystemExit(result.stdout + result.stderr)

    def close(self) -> None:
        for host in self._ups:
            self.signal(host, signal.SIGCONT)
            self._ups[host].terminate()
        for up in self._ups.values():
            up.wait()
        for member in self.members.values():
            member.kill()
        if self._ups:
            recall.forget(load_network(Layout(self.first)))

    def start(self, machine: str) -> None:
        with self.firewall.starting(machine):
            if machine in MEMBERS:
                self.members[machine].start()
            else:
                self._start_host(machine)

    def _start_host(self, host: str) -> None:
        with (self.out / f"{host}.log").open("ab") as log:
            words = [ENTLINK, "up", "--host", host, "--truth", "--no-pin", "-d", self.out / host]
            self._ups[host] = subprocess.Popen(words, stdout=log, stderr=log)

    def signal(self, machine: str, number: int) -> None:
        send(family(self._process(machine).pid), number)

    def kill(self, machine: str) -> None:
        """Returns once all its processes have ended, as each holds its lock until then."""
        self.signal(machine, signal.SIGSTOP)
        send(pids := family(self._process(machine).pid), signal.SIGKILL)
        self._process(machine).wait()
        for pid in pids:
            with suppress(ProcessLookupError), open(os.pidfd_open(pid)) as has_ended:
                select.select([has_ended], [], [])
        self._ups.pop(machine, None)

    def _process(self, machine: str) -> subprocess.Popen:
        return self.members[machine].process if machine in MEMBERS else self._ups[machine]

    def cut(self, machine: str, *others: str) -> None:
        """Cut a machine off from some of "etcd", "hosts" and "clients"."""
        sent_by, office = self.firewall.sent_by, f"meta skgid {os.getgid()}"
        to_etcd = f"{sent_by(machine)} tcp dport {{ {', '.join(self._ports.values())} }}"
        if machine in MEMBERS:
            to_it = f"tcp dport {{ {self._ports[machine]} }}"
            fellows = (f"{sent_by(each)} {to_it}" for each in MEMBERS if each != machine)
            ways = {
                "etcd": [f"{to_etcd} tcp dport != {{ {self._ports[machine]} }}", *fellows],
                "hosts": [f"{sent_by(host)} {to_it}" for host in (*HOSTS, SPARE)],
                "clients": [f"{office} {to_it}"],
            }
        else:
            rest = f"{{ {', '.join({*HOSTS, SPARE} - {machine})} }}"
            pairs = (machine, rest), (rest, machine)
            ways = {
                "etcd": [to_etcd],
                "hosts": [f"ip saddr {source} ip daddr {target}" for source, target in pairs],
                "clients": [f"{office} ip daddr {machine}"],
            }
        self.firewall.cut(machine, [match for other in others for match in ways[other]])

    def hosts(self, seen_by: str = SPARE) -> dict[str, str]:
        """Each part's host."""
        network = json.loads((self.out / seen_by / "network.json").read_text())
        parts = (
            network["nodes"] | network["stations"] | network["processors"] | network["recorders"]
        )
        return {name: part["host"] for name, part in parts.items()}

    def folder(self, part: str) -> Path:
        return self.out / self.hosts()[part]

    def processes(self, part: str) -> list[int]:
        pid = locks.holder(Layout(self.folder(part)), part)
        return family(pid) if pid else []

    def has_its_secrets(self, host: str) -> bool:
        hosts = json.loads(command(self.first, "status", "--json").stdout)["takeover"]["hosts"]
        return any(each["name"] == host and not each["needs_secrets"] for each in hosts)

    def is_whole(self) -> bool:
        """Whether every link serves, and both of its ends have all its orders."""
        status = command(self.first, "status", *NODES)  # whether or not a host is lost
        return not status.returncode and "copying" not in status.stdout
