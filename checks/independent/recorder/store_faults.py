"""Faults of the record store: of its recorders, of their files, or of their database."""

import asyncio
import contextlib
import shutil
import subprocess
import time
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from tests.support.postgres import LocalPostgres

from . import network
from .faults import LOSES_DISK, Faults
from .processes import family, send
from .record import now

PAGE, FLIPS = 4096, 3
OUTAGE_S = 8  # longer than a node waits between two batches
TWIN_CATCHES_UP_S = 25
OF_RECORDERS = ["kill recorder", "pause recorder", "kill recorders", "pause recorders"]
OF_FILES = [f"{action} recorder" for action in ("wipe", "rollback", "corrupt", "corrupt", "fill")]
OF_A_DATABASE = ["kill database", "kill database", "pause database", "rollback database"]


class StoreFaults(Faults):
    """These run beside the others, and disturb no link."""

    def __init__(self, *arguments, database: LocalPostgres | None):
        super().__init__(*arguments)
        self._database = database
        self._last_loss = "", 0
        self._damaged: set[str] = set()  # those whose files have not been seen sound since

    def _usual_kinds(self) -> list[str]:
        return OF_RECORDERS + (OF_A_DATABASE if self._database else OF_FILES)

    def _targets(self, what: str) -> list[str]:
        return [name for name in self._layout.recorders if name not in self._busy]

    def _disk(self, recorder: str) -> Path:
        return self._layout.folder / "records" / recorder

    def _may_lose_disk(self, recorder: str) -> bool:
        """The promises hold if one of the twins has its file."""
        last, at = self._last_loss
        is_due = last == recorder or now() > at + TWIN_CATCHES_UP_S * 1e9
        return is_due and self._damaged <= {recorder}

    async def _notice_repairs(self) -> None:
        """A backup reads the whole file, and tells its recorder nothing."""
        for name in self._damaged - self._busy:
            last_loss, folder = self._last_loss, self._layout.folder
            words = "backup", name, str(self._scratch.with_name(f"{name}.db"))
            backup = await asyncio.to_thread(network.command, folder, *words)
            if not backup.returncode and last_loss == self._last_loss:
                self._damaged.discard(name)

    async def _upset(self, action: str, target: str, for_s: float) -> None:
        if action in LOSES_DISK:
            self._last_loss = target, now() + round(for_s * 1e9)
        if action == "corrupt":
            self._damaged.add(target)
        await super()._upset(action, target, for_s)

    def _corrupt(self, disk: Path) -> None:
        """Overwrites the file's head or one of its pages, flips bits, or cuts the file short."""
        if not (files := [path for path in disk.glob("records.db*") if path.stat().st_size]):
            return
        path = self._rng.choice(sorted(files))
        page = self._rng.choice([0, self._rng.randrange(path.stat().st_size // PAGE or 1)])
        with path.open("r+b") as file:
            file.seek(page * PAGE)
            match self._rng.choice(["cut", "overwrite", "flip"]):
                case "cut":
                    file.truncate()
                case "overwrite":
                    file.write(self._rng.randbytes(PAGE))
                case "flip":
                    data = bytearray(file.read())
                    for _ in range(FLIPS):
                        data[self._rng.randrange(len(data))] ^= 1 << self._rng.randrange(8)
                    file.seek(page * PAGE)
                    file.write(data)

    async def _inject(self, action: str, what: str, for_s: float) -> None:
        if what == "recorder":
            if action in LOSES_DISK:
                await self._notice_repairs()
            await super()._inject(action, what, for_s)
        elif what == "recorders" and not self._busy:
            with contextlib.ExitStack() as faults:
                for name in (names := self._targets(what)):
                    faults.enter_context(self._during(action, name, stops_all_stores=True))
                await asyncio.gather(*(self._upset(action, name, OUTAGE_S) for name in names))
        elif what == "database" and what not in self._busy:
            with self._during(action, what, stops_all_stores=action != "rollback"):
                await asyncio.to_thread(getattr(self, f"_{action}_database"))

    def _kill_database(self) -> None:
        self._database.crash()
        time.sleep(OUTAGE_S)
        self._database.start()

    def _pause_database(self) -> None:
        send(pids := family(self._database.process.pid), SIGSTOP)
        time.sleep(OUTAGE_S)
        send(pids, SIGCONT)

    def _rollback_database(self) -> None:
        data, old = (self._database.folder / name for name in ("data", "old"))
        self._database.crash()
        subprocess.run(["cp", "-a", data, old], check=True)  # with the server's ownership
        self._database.start()
        time.sleep(OUTAGE_S)
        self._database.crash()
        shutil.rmtree(data)
        old.rename(data)
        self._database.start()
