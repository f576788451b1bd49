"""A small network of its own for one drill, and a holder that does only what it is told."""

import shutil
import signal
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path
from random import Random

import entlink

from .. import network, skewed
from ..disks import copy as copy_files
from ..network import Layout
from ..probes import APPS, Line, Probes
from ..processes import Process
from ..record import Record, now

MS = 1_000_000
SECOND = 1000 * MS


class Stage(Probes):
    def __init__(self, folder: Path, record: Record, seed: int):
        layout = Layout(folder / "network")
        super().__init__(layout, record)
        self.layout, self.record, self.logs = layout, record, folder / "logs"
        self.name, self.seed, self.rng = folder.name, seed, Random(f"{seed}/{folder.name}")
        self.parts = network.service_processes(layout, seed, self.logs)

    @staticmethod
    def create(folder: Path) -> None:
        """The links a:b and b:c."""
        network.create(folder / "network", APPS, link_count=2)

    def start(self, *names: str) -> None:
        for name in names:
            self.parts[name].start()
        network.wait_until_listening(self.layout)
        for peer in self.layout.peers(self.b):
            self.wait_until_serving(peer)

    @contextmanager
    def clients(self, app: str = "probe") -> Iterator[tuple[entlink.Client, entlink.Client]]:
        """Blocking ones: at b, and at a, which accepts its orders."""
        here, there = (str(self.layout.credential(node, app)) for node in (self.b, self.a))
        with entlink.Client(here) as client, entlink.Client(there) as receiver:
            receiver.accept(f"*/{app}")
            yield client, receiver

    def disk(self, node: str) -> Path:
        return self.layout.folder / "data" / node

    def copy_disk(self, node: str) -> Path:
        copy = self.logs.with_name(f"old-{node}-{now()}")
        copy_files(self.parts[node], self.disk(node), copy)
        return copy

    def copy_both(self) -> dict[str, Path]:
        return {node: self.copy_disk(node) for node in (self.a, self.b)}

    def states(self, name: str) -> set[str]:
        """What the two ends of a:b say of an order. The operator is not its holder."""
        said = set()
        for node in (self.a, self.b):
            with closing(Line(self.layout, node, "operator")) as line:
                said.add(line.ask("look_up", order=name)["state"])
        return said

    def replace_disks(self, disks: dict[str, Path | None], *others: str) -> None:
        """These nodes restart together, each with that disk or an empty one. Others keep theirs."""
        for node in (*disks, *others):
            self.parts[node].kill()
        for node, disk in disks.items():
            shutil.rmtree(self.disk(node))
            if disk:
                shutil.move(disk, self.disk(node))
        self.start(*disks, *others)

    def change(self, *command: str) -> None:
        """Runs a command that edits the files, if one is given, and has every part reload them."""
        if command:
            network.command(self.layout.folder, *command).check_returncode()
        for process in self.parts.values():
            process.tell(signal.SIGHUP)
        time.sleep(1)

    def set_retention(self, seconds: float) -> None:
        with self.layout.editing() as described:
            described["retention_s"] = seconds
        for node in self.layout.nodes:
            self.parts[node].stop()
        self.start(*self.layout.nodes)

    def recalibrate(self, **changes) -> None:
        """The link a:b."""
        with self.layout.editing() as described:
            described["links"][f"{self.a}:{self.b}"]["calibration"] |= changes
        self.change()
        self.wait_until_serving()

    def reboot_station(self, skew_s: int, *nodes: str) -> None:
        """The station of a:b gets a new, wrong clock, and these nodes restart with it."""
        name = self.layout.links[f"{self.a}:{self.b}"]["station"]
        for part in (name, *nodes):
            self.parts[part].kill()
        next((self.layout.folder / "nature").rglob(f"{self.a}*{self.b}.nature")).unlink()
        self.misdate("station", name, skew_s)
        self.start(name, *nodes)

    def misdate(self, kind: str, name: str, skew_s: int) -> None:
        """Kills the part. From its next start on, its process alone reads a wrong wall clock."""
        self.parts[name].kill()
        command = [sys.executable, "-m", skewed.__name__, str(skew_s), network.ENTLINK]
        command += [kind, name, "-d", str(self.layout.folder)]
        self.parts[name] = Process(command, self.logs / f"{name}.log")

    def hang_up(self) -> None:
        """Closes every line."""
        super().close()

    def close(self) -> None:
        self.hang_up()
        for name, process in self.parts.items():
            self.record.observe("0.2 nothing crashes", process.is_running(), name)
            self.record.observe("0.2 nothing crashes", process.stop(), f"{name} ignored SIGTERM")
        for log in self.logs.iterdir():
            self.record.observe("0.2 nothing crashes", "Traceback" not in log.read_text(), log)


def read_both(order, incoming) -> list[list[str]]:
    """Each end's pair IDs. Neither end finishes unless the other is being read."""

    def read(end) -> list[str]:
        return [pair_id for block in end for pair_id in block.ids]

    with ThreadPoolExecutor(2) as ends:
        return list(ends.map(read, (order, incoming)))


class Holder:
    """Places one order from b to a."""

    def __init__(self, stage: Stage, terms: dict):
        self._stage = stage
        self.receiver = stage.connect(stage.a, client="receiver")
        self.receiver.ask("accept", senders=["*/probe"])
        self.line = self.reconnect()
        self.line.ask("get_links")
        answer = self.line.order(stage.a, terms)
        self.deadline = self.line.last_order["submitted"] + terms["deadline_ms"] * MS
        if answer["type"] != "acknowledged":
            raise RuntimeError(f"an idle link answered {answer}")
        self.name = answer["order"]

    def reconnect(self, client: str = "holder") -> Line:
        self.line = self._stage.connect(self._stage.b, client=client)
        return self.line

    def take_its_pair(self) -> None:
        """After this the order is sealed, and only its verdict is missing."""
        for line in (self.receiver, self.line):
            line.wait("stored_pairs")
            line.send("ack", order=self.name, through=1)
        self.line.wait("complete")

    def resume(self, **fields) -> dict:
        self.line.send("resume", order=self.name, peer=self._stage.a, **fields)
        return self.line.wait("status", order=self.name)

    def decide(self, outcome: str, reason: str | None = None) -> None:
        verdict = {"outcome": outcome, "reason": reason, "hurry": True}
        self.line.send("verdict", order=self.name, peer=self._stage.a, **verdict)
