"""Runs three nodes and seven application processes under faults, records them, and checks the record.

    .venv/bin/python checks/record/run.py --seed 1 --seconds 60

Exit 1: a promise was broken. 0: none was. 2: the set-up failed. The seed decides the orders and the
faults, but real processes never repeat their timing. After the faults, the run takes 10 to 90 s to settle.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True

import check
import common
import entlink
from common import Call, Net, need, run, until
from entlink import now_ns
from entlink.runtime.faults import Fault
from record import DOWN, SILENT_HOLDER_S, read

NODES, LINKS = "abc", ("a:b", "a:c", "b:c")
FAULTS = {
    "kill_node": 3, "stop_node": 1, "pause_node": 3, "kill_two": 1, "power_cut": 0.5, "wipe": 0.7,
    "kill_station": 1, "pause_station": 1, "cut": 3, "loss": 1, "slow_disk": 1, "dark": 0.5,
    "kill_app": 3, "close_app": 1, "pause_app": 2, "cut_client": 2, "break_client": 4,
    "hold_client": 1, "delay": 1, "duplicate": 0.5, "reorder": 0.5,
    "second_receiver": 2, "old_disk": 1, "two_old_disks": 0.4, "restore": 0.4,
    "reload": 1, "recalibrate": 0.7, "rotate": 1.5,
}  # fmt: skip
GROUPS = {
    "old_disks": ["old_disk", "two_old_disks", "restore"],
    "reloads": ["reload", "recalibrate"],
    "rotations": ["rotate"],
}
DISKS = ("wipe", *GROUPS["old_disks"])
EDITS = (*GROUPS["reloads"], "rotate")
TRAPS = {
    "alice": ["order", "acknowledged", "refused", "stored_pairs", "measured_pairs", "ack", "complete", "verdict", "ended", "cancel"],
    "bob": ["incoming", "stored_pairs", "measured_pairs", "ack", "ended", "void"],
}  # fmt: skip
WIRE = [
    "hello",
    "order",
    "refused",
    "acknowledged",
    "verdict",
    "recorded",
    "complete",
    "ended",
    "resume",
    "status",
    "error",
]


def change_network(network, action, link):
    """A reload changes an application's weight, and a recalibration one link's length."""
    if action == "recalibrate":
        calibration = network["links"][link]["calibration"]
        calibration["km"] = 21 - calibration["km"]
    else:
        for node in network["nodes"].values():
            alice = node["applications"]["alice"]
            alice["weight"] = 3 - alice.get("weight", 1)


class Load:
    def __init__(self, options, folder):
        self.options, self.folder, self.rng = options, folder, random.Random(options.seed)
        self.file = os.open(folder / "run.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.net = Net(*LINKS, rate=options.rate, decay_ms=options.decay_ms, qubits=options.qubits)
        self.apps = [f"{node}/{app}" for app in ("bob", "alice") for node in NODES]
        self.proxies = {who: self.net.proxy(who, self.watcher(who)) for who in self.apps}
        self.processes, self.names, self.lives, self.schedule = {}, {}, {}, []
        self.snapshots = {node: [] for node in NODES}
        self.phases = itertools.cycle(["prepare", "switch", "retire"])
        self.lock, self.paused = threading.Lock(), set()
        common._cleanups.append(lambda: [(p.kill(), p.wait()) for p in self.processes.values()])
        for who in (*self.apps, "all/operator"):
            self.start_app(who)

    def note(self, kind, **fields):
        line = {"t": entlink.now_ns(), "kind": kind} | fields
        os.write(self.file, json.dumps(line).encode() + b"\n")

    def watcher(self, who):
        """Records the lines between a client and its node that the checks of J need."""
        rest, clients = {}, {}

        def watch(number, from_node, data, gets_through):
            place = dict(who=who, connection=f"{who}#{number}")
            if data is None:
                return self.note("hung up", client=clients.get(number), **place)
            *lines, rest[number, from_node] = (rest.get((number, from_node), b"") + data).split(
                b"\n"
            )
            for line in lines:
                if line.split(b'"', 4)[3].decode() in WIRE:
                    if "ref" in (message := json.loads(line)):
                        continue
                    for needless in ("token", "terms", "bases"):
                        message.pop(needless, None)
                    clients.setdefault(number, message.get("client"))
                    self.note(
                        "wire", client=clients[number], passed=gets_through, line=message, **place
                    )

        return watch

    def start_app(self, who, second=False):
        """A second process runs beside the first, and has no proxy. Returns its key in `processes`."""
        key = f"second {who}" if second else who
        with self.lock:
            life = self.lives[who] = self.lives.get(who, 0) + 1
        self.names[key] = f"{who.replace('/', '.')}.{life}"
        settings = dict(who=who, life=life, seed=self.options.seed, folder=str(self.folder))
        settings |= dict(
            peers=[node for node in NODES if node != who[0]], workers=self.options.workers
        )
        if second:
            settings |= dict(credential=self.net.credential(who), second=True)
        elif who in self.proxies:
            settings |= dict(
                credential=self.proxies[who].credential, direct=self.net.credential(who)
            )
        else:
            settings["credentials"] = {
                node: self.net.credential(f"{node}/operator") for node in NODES
            }
        command = [sys.executable, "-B", Path(__file__).with_name("app.py"), json.dumps(settings)]
        mask = signal.pthread_sigmask(
            signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGTERM, signal.SIGINT]
        )
        self.processes[key] = subprocess.Popen(command)
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        return key

    def end_app(self, key, politely=None):
        process = self.processes[key]
        if politely:
            process.send_signal(politely)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(4)
        process.kill(), process.wait()
        self.note("gone", process=self.names[key])

    def command(self, *words):
        if error := self.net.command(*words):
            self.note("command failed", words=words, error=error)
        return not error

    def second_receiver(self, who, seconds, cuts_first):
        """Another process of the application accepts for a while, as in a rolling upgrade."""
        if cuts_first:
            self.proxies[who].cut()
        key = self.start_app(who, second=True)
        time.sleep(0.7 + seconds)
        self.proxies[who].mend()
        time.sleep(seconds)
        self.end_app(key, signal.SIGINT if cuts_first else None)
        del self.processes[key]

    def copy_disk(self, node):
        self.snapshots[node].append((now_ns(), self.net.snapshot(node)))

    def old_disks(self, nodes, seconds, is_recent):
        """Puts back a copy that is made for the purpose, or the oldest. Returns its time."""
        for node in nodes:
            self.copy_disk(node)
        time.sleep(seconds)
        chosen = {node: self.snapshots[node][-1 if is_recent else 0] for node in nodes}
        for node in nodes:
            self.net.kill(node)
        for node in nodes:
            self.net.rollback(node, chosen[node][1])
        for node in nodes:
            self.net.start(node)
        return min(at for at, _ in chosen.values())

    def edit(self, action, target):
        if action == "rotate":
            self.command("rotate", next(self.phases))
            for proxy in self.proxies.values():
                proxy.copy_credential()
        else:
            path = self.net.dir / "network.json"
            network = json.loads(path.read_text())
            change_network(network, action, target)
            path.with_suffix(".new").write_text(json.dumps(network))
            path.with_suffix(".new").replace(path)
        self.command("reload")
        time.sleep(0.5)
        # A part that is paused reloads late, and a phase must end everywhere before the next.
        while action == "rotate" and self.paused:
            time.sleep(0.5)

    def inject(self, action, target, seconds, value=0):
        with self.lock:
            self.schedule.append(
                Fault((now_ns() - self.began) / 1e9, action, target, seconds, value)
            )
            self.net.set_faults(self.schedule, self.began)
        time.sleep(seconds)

    def serving(self):
        states = []
        for client in self.operators.values():
            try:
                states += [link.state for link in client.links()]
            except entlink.EntlinkError:
                return False
        return not {"down", "catching_up"} & set(states)

    def draw(self):
        """A fault, as its action, what it touches, how long it lasts, and a detail."""
        rng = self.rng
        action = rng.choices(self.options.faults, [FAULTS[name] for name in self.options.faults])[0]
        seconds = (
            rng.choice([0.005, 0.04, 0.15, 0.4, 1]) * rng.uniform(0.7, 1.4) * self.options.long_s
        )
        node, link, app = rng.choice(NODES), rng.choice(LINKS), rng.choice(self.apps)
        a, b = rng.sample(link.split(":"), 2)
        direction = rng.choice([link, f"{a}>{b}", f"{a}>*", f"*>{a}"])
        trap, flag = rng.choice(TRAPS[app[2:]]), rng.random() < 0.5
        if action in ("kill_two", "two_old_disks"):
            targets = [a, b]
        elif action == "power_cut":
            targets = [*NODES, "station"]
        elif action in ("reload", "rotate"):
            targets = ["*"]
        elif action == "second_receiver":
            targets = [f"{node}/bob"]
        elif action.endswith("_node") or action in ("slow_disk", *DISKS):
            targets = [node]
        elif action.endswith("_station"):
            targets = ["station"]
        elif action in ("cut", "loss", "dark", "delay", "duplicate", "reorder", "recalibrate"):
            targets = [direction if action == "cut" else link]
        else:
            targets = [app]
        return action, targets, seconds, trap if action == "break_client" else flag

    def strike(self, action, targets, seconds, detail):
        net, target, began = self.net, targets[0], entlink.now_ns()
        parts = [LINKS[0] if part == "station" else part for part in targets]
        fields = {}
        if action in ("kill_node", "stop_node", "kill_two", "power_cut", "kill_station", "wipe"):
            for part in parts:
                {"stop_node": net.stop, "wipe": net.wipe}.get(action, net.kill)(part)
            time.sleep(seconds)
            for part in parts:
                net.start(part)
        elif action in ("old_disk", "two_old_disks"):
            fields = {"copied": self.old_disks(targets, seconds, detail)}
        elif action == "restore":
            backup = str(net.folder / f"{target}.zip")
            if self.command("backup", target, backup):
                time.sleep(seconds)
                self.command("restore", target, backup, "--now")
        elif action in EDITS:
            self.edit(action, target)
        elif action == "second_receiver":
            self.second_receiver(target, seconds, detail)
        elif action == "delay":
            self.inject("delay", target, seconds, 60 if detail else 5)
        elif action == "hold_client":
            flowing = self.proxies[target].flowing
            flowing.clear(), time.sleep(seconds), flowing.set()
        elif action in ("pause_node", "pause_station"):
            self.paused.add(target)
            net.pause(parts[0]), time.sleep(seconds), net.resume(parts[0])
            time.sleep(0.1)
            self.paused.remove(target)
        elif action in ("cut", "dark"):
            self.inject(action, target, seconds)
        elif action in ("loss", "duplicate", "reorder"):
            self.inject(action, target, 2 * seconds, 0.3 if detail else 0.01)
        elif action == "slow_disk":
            self.inject("disk_slow", target, seconds, 150 if detail else 20)
        elif action in ("kill_app", "close_app"):
            self.end_app(
                target, action == "close_app" and (signal.SIGINT if detail else signal.SIGTERM)
            )
            time.sleep(seconds)
            self.start_app(target)
            time.sleep(0.5)
        elif action == "pause_app":
            self.processes[target].send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            self.processes[target].send_signal(signal.SIGCONT)
        elif action == "cut_client":
            self.proxies[target].cut(), time.sleep(seconds), self.proxies[target].mend()
        else:
            proxy, fields = self.proxies[target], {"line": detail}
            (
                proxy.sprung.clear(),
                proxy.break_at(detail),
                proxy.sprung.wait(3),
                proxy.break_at("none"),
            )
        if action in DISKS:  # No further disk is lost before these have caught up.
            time.sleep(0.5)
            until(self.serving, 20, 0.2)
        self.note("fault", action=action, targets=targets, since=began, **fields)

    def go(self):
        self.operators = {node: self.net.client(f"{node}/operator", timeout_s=1) for node in NODES}
        time.sleep(2)
        self.began, end, strikes = now_ns(), time.monotonic() + self.options.seconds, []
        while time.monotonic() < end:
            time.sleep(self.rng.expovariate(self.options.faults_per_s))
            if not self.options.faults:
                continue
            action, targets, *rest = self.draw()
            claims = {
                *targets,
                *(["disks"] if action in DISKS else ["*"] if action in EDITS else []),
            }
            if not any(call.is_alive() and claims & theirs for call, theirs in strikes):
                strikes.append((Call(self.strike, action, targets, *rest), claims))
        for call, _ in strikes:
            need(
                call.wait(40 + 3 * self.options.long_s) and not call.error,
                f"a fault could not be made: {call.error!r}",
            )
        self.settle()

    def settle(self):
        """Every link must serve again, and every order end. Then each is looked up at both its nodes."""
        for process in self.processes.values():
            process.send_signal(signal.SIGUSR1)
        time.sleep(3)
        terms = entlink.Terms("keep", 1, 0.8, 2000)
        for link in LINKS:
            for node, peer in itertools.permutations(link.split(":")):

                def refusal():
                    with contextlib.suppress(entlink.EntlinkError):
                        return self.operators[node].quote(peer, terms).reason
                    return "link_down"

                until(lambda: refusal() not in DOWN, 15, 0.5)
                self.note("probe", node=node, peer=peer, reason=refusal())

        def look_ups(places):
            for name, node in places:
                with contextlib.suppress(entlink.EntlinkError):
                    yield name, node, entlink.now_ns(), self.operators[node].look_up(name)

        calls = [x for x in read(self.folder) if x["kind"] == "call" and x["how"] == "new"]
        running = places = [(x["order"], node) for x in calls for node in (x["node"], x["peer"])]
        give_up_at = time.monotonic() + 22 + SILENT_HOLDER_S
        while running and time.monotonic() < give_up_at:
            time.sleep(1)
            running = [
                (name, node) for name, node, _, s in look_ups(running) if s.state == "running"
            ]
        time.sleep(5)
        for name, node, asked, s in look_ups(places):
            fields = dict(state=s.state, reason=s.reason, committed=s.committed, peer=s.peer)
            fields |= dict(
                void=[(run.position, run.end) for run in s.void], refused=bool(s.refusal)
            )
            self.note("look_up", order=name, node=node, asked=asked, last=True, **fields)
        for death in self.net.deaths():
            if death.status or death.error or "restore" not in self.options.faults:
                self.note("crash", error=str(death))
        for who, process in self.processes.items():
            need(process.poll() is None, f"{who} has exited")
        self.note("end")
        for process in self.processes.values():
            process.kill(), process.wait()
        shutil.copytree(self.net.dir / "logs", self.folder / "logs")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--faults", default=",".join(FAULTS), help="some of %(default)s; or none")
    parser.add_argument(
        "--without", default="", help=f"faults to leave out, or {', '.join(GROUPS)}"
    )
    parser.add_argument("--rate", type=float, default=1500, help="pairs a second on each link")
    parser.add_argument("--decay-ms", type=float, default=4000)
    parser.add_argument("--qubits", type=int, default=20)
    parser.add_argument("--faults-per-s", type=float, default=0.8)
    parser.add_argument(
        "--long-s", type=float, default=4, help="about the longest that a fault lasts"
    )
    parser.add_argument("--workers", type=int, default=3, help="orders that a requester has open")
    parser.add_argument("--out", type=Path, help="a new folder for the record")
    options = parser.parse_args()

    def names(text):
        found = [
            x
            for word in text.split(",")
            if word not in ("", "none")
            for x in GROUPS.get(word, [word])
        ]
        if unknown := set(found) - FAULTS.keys():
            parser.error(f"no such fault: {', '.join(sorted(unknown))}")
        return found

    options.faults = [name for name in names(options.faults) if name not in names(options.without)]

    def scenario():
        folder = (options.out or Path(tempfile.mkdtemp(prefix="entlink-record-"))).absolute()
        folder.mkdir(parents=True, exist_ok=True)
        need(not any(folder.iterdir()), f"{folder} is not empty")
        Load(options, folder).go()
        print("The record is in", folder)
        return check.report(read(folder))

    run(scenario, options.seconds + 400 + 3 * options.long_s)


if __name__ == "__main__":
    main()
