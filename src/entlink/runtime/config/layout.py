"""Where a network's files are."""

import os
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from entlink.runtime.config.memory import VersionMemory
from entlink.system.paths import exists, matching

Hold = Literal["drained", "stopped"]
HOLDS: tuple[Hold, ...] = "drained", "stopped"
RESTORES_HOLD = b"restore: "
"""A hold that starts so keeps a node stopped only while its disk is replaced."""


@dataclass(frozen=True)
class Layout:
    """A network's folder. A part is the process of a node, station or device. No names clash."""

    directory: Path
    memory: VersionMemory | None = None
    """With take-over, a supervisor and its parts read the network file from this."""
    excerpts: VersionMemory | None = None
    """A supervisor keeps those of its parts here."""

    @property
    def awaits_version(self) -> bool:
        """Whether no part may start yet, as the folder's network file may be out of date."""
        return self.memory is not None and self.memory.is_empty

    @property
    def network_file(self) -> Path:
        return self.directory / "network.json"

    @property
    def settled_mark(self) -> Path:
        """It has the hash of the network file, while all secrets and credentials follow that."""
        return self.directory / "settled"

    @property
    def given_id(self) -> Path:
        """That of a network from before 0.3.0, in case its earlier file is put back."""
        return self.directory / "network.id"

    def host_mark(self, host: str) -> Path:
        """It exists in a folder that was exported for that host."""
        return self.directory / "hosts" / host

    @property
    def is_exported(self) -> bool:
        """Otherwise it is the first folder, in which the network is edited."""
        return exists(self.directory / "hosts")

    def is_for(self, host: str) -> bool:
        """A node that moves to another host leaves files behind, which prove nothing."""
        return exists(self.host_mark(host)) or not self.is_exported

    @property
    def whereabouts(self) -> Path:
        """In the first folder: where each part was when it was last exported or moved."""
        return self.directory / "whereabouts.json"

    @property
    def anchor(self) -> Path:
        """Tells the first folder from a copy of it. Each export makes it anew: see `originals`."""
        return self.directory / "anchor"

    def successor(self, part: str) -> Path:
        """It exists once a process of that part has learnt that it has been replaced."""
        return self.directory / "replaced" / f"{part}.json"

    def successors(self) -> list[Path]:
        return matching(self.directory, "replaced/*.json")

    @property
    def revoked(self) -> Path:
        return self.directory / "revoked"

    def revocations(self, node: str) -> Path:
        """A folder with a file for each of the node's tokens that this host knows to be revoked."""
        return self.revoked / node

    @property
    def outdated(self) -> Path:
        """In a first folder from a backup: the parts whose secrets have changed since."""
        return self.directory / "outdated.json"

    @property
    def departures(self) -> Path:
        """In the first folder: what it keeps of removed nodes."""
        return self.directory / "departures.json"

    def version(self, number: int) -> Path:
        """A version of the network file, as it was in etcd."""
        return self.directory / "versions" / f"{number:010}.json"

    def versions(self) -> list[Path]:
        return matching(self.directory, "versions/[0-9]*.json")

    @property
    def hosts_key(self) -> Path:
        """The secret with which hosts sign their probes, and all that they put in etcd."""
        return self.directory / "takeover" / "hosts.key"

    @property
    def etcd_tls_files(self) -> tuple[Path, ...]:
        """The authority of etcd's certificate, and a client's certificate and key."""
        names = "etcd-ca.pem", "etcd-client.pem", "etcd-client.key"
        return tuple(self.directory / "takeover" / name for name in names)

    @property
    def etcd_user(self) -> Path:
        """It has `NAME:PASSWORD`, if etcd asks for them."""
        return self.directory / "takeover" / "etcd-user"

    @property
    def etcd_tag(self) -> Path:
        """A random word that is new whenever one of the files for etcd is."""
        return self.directory / "takeover" / "etcd-tag"

    @property
    def seen_wishes(self) -> Path:
        return self.directory / "takeover" / "wishes.json"

    def secrets(self, part: str) -> Path:
        return self.directory.joinpath(f"secrets/{part}.json")

    @property
    def rotation_file(self) -> Path:
        """The new secrets, while a rotation is under way."""
        return self.directory / "rotation.json"

    @property
    def credentials(self) -> Path:
        return self.directory / "credentials"

    def credential(self, node: str, app: str) -> Path:
        return self.directory.joinpath(f"credentials/{node}/{app}.json")

    def nodes_with_credentials(self) -> list[str]:
        return [path.name for path in matching(self.credentials, "*")]

    @property
    def generations(self) -> Path:
        """With this and its marks, 0.5.0 told applications from removed ones of the same name."""
        return self.directory / "generations.json"

    def nodes_with_marks(self) -> list[str]:
        return [path.name for path in matching(self.directory / "removals", "*")]

    def removal_mark(self, node: str, app: str, first: int) -> Path:
        return self.directory / "removals" / node / f"{app}.{first}"

    def removal_marks(self, node: str) -> list[Path]:
        found = matching(self.directory / "removals" / node, "*")
        return [path for path in found if path.suffix[1:].isdecimal()]

    def drafts(self) -> list[Path]:
        """The files that are being written, or whose writers have crashed."""
        folders = "secrets credentials/* takeover versions holds replaced revoked/* run"
        patterns = ".*.draft", *(f"{folder}/.*.draft" for folder in folders.split())
        return [path for pattern in patterns for path in matching(self.directory, pattern)]

    def parts_with_secrets(self) -> set[str]:
        return {path.stem for path in matching(self.directory, "secrets/*.json")}

    @property
    def dashboard_token(self) -> Path:
        return self.directory / "dashboard.token"

    def node_disk(self, node: str) -> Path:
        return self.directory / "data" / node

    def store_file(self, recorder: str) -> Path:
        return self.directory / "records" / recorder / "records.db"

    @property
    def database_url(self) -> Path:
        """With its password. Only the hosts of recorders get it."""
        return self.directory / "secrets" / "database.url"

    def hold(self, node: str, state: Hold) -> Path:
        """While this file exists, the node stays so across restarts."""
        return self.directory / "holds" / f"{node}.{state}"

    def holds(self) -> list[Path]:
        return matching(self.directory, "holds/[!.]*")

    @property
    def nature(self) -> Path:
        """The simulator's clocks and stored halves, which outlive its processes."""
        return self.directory / "nature"

    def driver_files(self, driver: str) -> Path:
        return self.directory / "drivers" / driver

    def truth(self, station: str, incarnation: int = 0) -> Path:
        name = f"{station}.{incarnation}" if incarnation else station
        return self.directory / "truth" / f"{name}.jsonl"

    def truth_files(self) -> list[Path]:
        return matching(self.directory / "truth", "*.jsonl")

    @property
    def logs(self) -> Path:
        return self.directory / "logs"

    def log(self, part: str) -> Path:
        return self.logs / f"{part}.jsonl"

    @property
    def run(self) -> Path:
        """Lock files of the running processes, and their fault schedules."""
        return self.directory / "run"

    def clean_stop(self, node: str, ledger: Path) -> Path:
        """It exists from a clean stop of the process with that ledger, until its next start."""
        return self.run / f"{node}.{ledger.name}.clean"

    def first_start(self, node: str) -> Path:
        """It exists from the network's creation until the node starts, or may start elsewhere.

        No export has it and no copy of it counts, since those can also replace a lost host.
        """
        return self.run / f"{node}.unstarted"

    def emptied_links(self, node: str) -> Path:
        return self.run / f"{node}.emptied"

    def unplanned_starts(self, node: str) -> Path:
        """It counts the node's starts that followed no clean stop."""
        return self.run / f"{node}.unplanned"

    def loan(self, node: str, link: str) -> Path:
        """It exists while that link's other end has yet to copy some of the node's archive."""
        return self.run / f"{node}.{link}.loan"

    def move_note(self, node: str, life: bytes) -> Path:
        """While it exists, the node starts drained for a move. It needs no room on the disk."""
        return self.run / f"{node}.{life.decode().replace(' ', '-')}.moving"

    def move_notes(self, node: str) -> list[Path]:
        return matching(self.run, f"{node}.*.moving")

    def last_host(self, node: str) -> Path:
        """It names the host that the node had when it last started from this folder."""
        return self.run / f"{node}.host"

    def lock(self, name: str) -> Path:
        return self.run / f"{name}.lock"


def is_lasting(hold: Path) -> bool:
    """Whether the hold exists, and is an operator's wish. Only that excuses an absence for good."""
    try:
        return not hold.read_bytes().startswith(RESTORES_HOLD)
    except OSError:
        return os.path.exists(hold)
