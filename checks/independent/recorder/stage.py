"""A small network of its own for one drill, and a holder that does only what it is told."""

import sys
from pathlib import Path

from . import network
from .network import Layout
from .probes import APPS, Line, Probes
from .processes import Process
from .record import Record, now

MS = 1_000_000


class Stage(Probes):
    def __init__(self, folder: Path, record: Record):
        layout = Layout(folder / "network")
        super().__init__(layout, record)
        self.layout, self.record, self._logs = layout, record, folder / "logs"
        self.parts = network.service_processes(layout, 1, self._logs)

    @staticmethod
    def create(folder: Path, workers: int) -> None:
        """The links a:b and b:c."""
        network.create(folder / "network", APPS, link_count=2)
        Layout(folder / "network").set_workers("b", workers)

    def start(self, *names: str) -> None:
        for name in names:
            self.parts[name].start()
        network.wait_until_listening(self.layout)
        for peer in self.layout.peers(self.b):
            self.wait_until_serving(peer)

    def reboot_station(self, skew_s: int, *nodes: str) -> None:
        """The station of a:b gets a new, wrong clock, and these nodes restart with it."""
        name = self.layout.links[f"{self.a}:{self.b}"]["station"]
        for part in (name, *nodes):
            self.parts[part].kill()
        next((self.layout.folder / "nature").rglob(f"{self.a}*{self.b}.nature")).unlink()
        command = [sys.executable, "-m", f"{__package__}.skewed", str(skew_s), network.ENTLINK]
        command += ["station", name, "-d", str(self.layout.folder)]
        self.parts[name] = Process(command, self._logs / f"{name}.log")
        self.start(name, *nodes)

    def close(self) -> None:
        super().close()
        for name, process in self.parts.items():
            self.record.observe("0.2 nothing crashes", process.is_running(), name)
            self.record.observe("0.2 nothing crashes", process.stop(), f"{name} ignored SIGTERM")
        for log in self._logs.iterdir():
            self.record.observe("0.2 nothing crashes", "Traceback" not in log.read_text(), log)


class Holder:
    """Places one order from b to a."""

    def __init__(self, stage: Stage, terms: dict):
        self._stage = stage
        self.receiver = stage.connect(stage.a, client="receiver")
        self.receiver.ask("accept", senders=["*/probe"])
        self.line = self.reconnect()
        self.line.ask("get_links")
        submitted = now()
        self.deadline = submitted + terms["deadline_ms"] * MS
        answer = self.line.order(stage.a, terms, submitted=submitted)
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
