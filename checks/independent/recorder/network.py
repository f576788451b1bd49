"""A network folder, and its nodes, stations and recorders as separate processes."""

import contextlib
import json
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from hashlib import sha256
from pathlib import Path

from .processes import Process, open_files

ENTLINK = str(Path(sys.executable).with_name("entlink"))
START_TIMEOUT_S = 60
HUB, SPOKE, SPOKES = "b", "_spoke", 23

# Both readings of the attempt rate, a small memory, a poor memory and a fast link.
LINKS_CSV = """\
a,b,qubits,emitters,km,attempt_hz,success_prob,fidelity,decay_ms
a,b,20,20,10,100000,0.0001,0.97,600
b,c,16,16,25,100000,0.001,0.98,500
c,a,8,1,5,100000,0.0001,0.97,900
c,d,4,4,40,100000,0.0005,0.95,400
d,e,12,12,2,100000,0.0005,0.97,60
b,e,20,20,15,100000,0.0002,0.93,800
"""
BEST_FIDELITIES = ["", "0.99", "0.995", "", "1", "0.98"]  # the first link serves the probes


def create(
    folder: Path,
    apps: list[str],
    link_count: int | None = None,
    hub: bool = False,
    tunable: bool = False,
    database: str = "",
) -> None:
    folder.parent.mkdir(parents=True, exist_ok=True)
    header, *rows = LINKS_CSV.splitlines()
    if tunable:
        header += ",best_fidelity"
        rows = [f"{row},{best}" for row, best in zip(rows, BEST_FIDELITIES, strict=True)]
    # Half of the spokes have a lower name than the hub, and so lead their links.
    spokes = [
        f"{HUB},{'az'[n % 2]}{SPOKE}{n},{rows[n % len(rows)].split(',', 2)[2]}"
        for n in range(SPOKES if hub else 0)
    ]
    links = folder.parent / "links.csv"
    links.write_text("\n".join([header, *rows[:link_count], *spokes]) + "\n")
    command = [ENTLINK, "init", str(links), "-d", str(folder), "--links-per-station", "1"]
    command += ["--records", database] if database else []
    subprocess.run([*command, *(f"--app={app}" for app in apps)], check=True, capture_output=True)


class Layout:
    """What network.json says."""

    def __init__(self, folder: Path):
        self.folder = folder
        described = json.loads((folder / "network.json").read_text())
        self.nodes: dict[str, dict] = described["nodes"]
        self.stations: dict[str, dict] = described["stations"]
        self.recorders: dict[str, dict] = described["recorders"]
        self.links: dict[str, dict] = described["links"]

    @property
    def is_tunable(self) -> bool:
        return any(link["calibration"].get("best_fidelity") for link in self.links.values())

    def links_of(self, part: str) -> list[str]:
        """The links that depend on a node or a station; or a link itself; or for `*` all."""
        return [
            name
            for name, link in self.links.items()
            if part in name.split(":") or part in (link["station"], name, "*")
        ]

    def links_of_worker(self, node: str, pid: int) -> list[str]:
        """The links whose tags are in the range of the ledger that this process has open."""
        logs = (path for path in open_files(pid) if path.match("shares-*/*/log.*"))
        if (log := next(logs, None)) is None:
            return []  # It is still starting.
        starts = [ledger.name for ledger in log.parents[1].iterdir() if ledger.is_dir()]

        def ledger_of(link: str) -> str:
            return max(start for start in starts if start <= sha256(link.encode()).hexdigest())

        return [link for link in self.links_of(node) if ledger_of(link) == log.parent.name]

    def peers(self, node: str) -> dict[str, dict]:
        """Each neighbour, with the calibration of the link to it."""
        return {
            next(end for end in name.split(":") if end != node): self.links[name]["calibration"]
            for name in self.links_of(node)
        }

    def port(self, part: str) -> int:
        return (self.nodes | self.stations)[part]["port"]

    @contextlib.contextmanager
    def editing(self) -> Iterator[dict]:
        path, draft = self.folder / "network.json", self.folder / "network.draft"
        described = json.loads(path.read_text())
        yield described
        draft.write_text(json.dumps(described))
        draft.replace(path)

    def credential(self, node: str, app: str) -> Path:
        return self.folder / "credentials" / node / f"{app}.json"

    def relayed_credential(self, node: str) -> Path:
        return self.folder.with_name(f"relayed-{node}.json")

    def secrets(self) -> list[bytes]:
        """Every token, and every secret of a channel, as the files write them."""
        tokens = [json.loads(p.read_text())["token"] for p in self.folder.glob("credentials/*/*")]
        shared = (json.loads(p.read_text())["shared"] for p in self.folder.glob("secrets/*.json"))
        keys = [key for channels in shared for keys in channels.values() for key in keys]
        return [secret.encode() for secret in tokens + keys]


def command(folder: Path, *words: str) -> subprocess.CompletedProcess:
    return subprocess.run([ENTLINK, *words, "-d", str(folder)], capture_output=True, text=True)


def service_processes(
    layout: Layout, seed: int, logs: Path, impaired: bool = False
) -> dict[str, Process]:
    def process(kind: str, name: str, *options: str) -> Process:
        command = [ENTLINK, kind, name, "-d", str(layout.folder), *options]
        if impaired and kind != "recorder":
            command = [
                sys.executable,
                "-m",
                f"{__package__}.impaired",
                str(layout.folder),
                name,
                str(seed),
            ]
        return Process(command, logs / f"{name}.log")

    options = "--truth", f"--seed={seed}"
    return (
        {name: process("node", name) for name in layout.nodes}
        | {name: process("station", name, *options) for name in layout.stations}
        | {name: process("recorder", name) for name in layout.recorders}
    )


def wait_until_listening(layout: Layout) -> None:
    give_up = time.monotonic() + START_TIMEOUT_S
    for node in layout.nodes.values():
        while True:
            try:
                socket.create_connection((node["host"], node["port"])).close()
                break
            except ConnectionRefusedError:
                if time.monotonic() > give_up:
                    raise
                time.sleep(0.05)
