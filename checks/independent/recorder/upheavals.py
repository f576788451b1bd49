"""More faults for a run: those of clients, of several parts at once, and an operator's changes."""

import asyncio
import contextlib
import itertools
import shutil
import signal
from collections.abc import Callable

from . import disks, network
from .faults import CATCH_UP_S, Faults
from .impaired import Impairments
from .load import HEIR
from .processes import Process
from .record import now
from .tap import BREAKABLE, Tap

IMPAIRMENTS = {  # each action's kind of target, its name in the record, and its values
    "cut": ("link", "cut", [0]),
    "loss": ("link", "lose", [0.01, 0.3]),
    "duplicate": ("link", "jumble", [0.01, 0.3]),
    "reorder": ("link", "jumble", [0.01, 0.3]),
    "delay": ("link", "jumble", [5, 60]),
    "dark": ("link", "dark", [0]),
    "disk_slow": ("node", "slow", [20, 150]),
}
UPHEAVALS = [
    *["kill heir", "close heir", "pause heir", "cut_off heir", "break heir", "second_receiver heir"]
    * 2,
    *["close_unheard heir", "close_alone heir"],
    *["hold_up heir", "stop node", "power_cut all"],
    *["old_disks link", "restore node", "reload all", "recalibrate link", "rotate all"],
    *(f"{action} {what}" for action, (what, _, _) in IMPAIRMENTS.items()),
]
CLOSE_S = 4


class Upheavals(Faults):
    def __init__(self, *arguments, taps: dict[str, Tap], second: Callable[[str], Process]):
        super().__init__(*arguments)
        self._taps, self._second = taps, second
        self._parts = [*self._layout.nodes, *self._layout.stations]
        parts = [self._processes[part] for part in self._parts]
        self._impairments = Impairments(self._layout.folder, parts)
        self._phases = itertools.cycle(["prepare", "switch", "retire"])

    def _targets(self, what: str) -> list[str]:
        named = {"all": ["*"], "heir": [f"{node}/{HEIR}" for node in self._taps]}
        if what not in named:
            return super()._targets(what)
        return [name for name in named[what] if name not in self._busy]

    async def _inject(self, action: str, what: str, for_s: float) -> None:
        script = getattr(self, f"_{action}", None)
        if not script and (action not in IMPAIRMENTS or what == "datagrams"):
            return await super()._inject(action, what, for_s)
        if not (targets := self._targets(what)):
            return None
        target = self._rng.choice(targets)
        return await (script(target, for_s) if script else self._impair(action, target, for_s))

    async def _impair(self, action: str, target: str, for_s: float) -> None:
        _, name, values = IMPAIRMENTS[action]
        with self._during(name, target):
            if action == "cut" and self._rng.random() < 0.5:
                target = ">".join(self._rng.sample(target.split(":"), 2))
            self._impairments.add(action, target, for_s, self._rng.choice(values))
            await asyncio.sleep(for_s)

    # Clients

    def _tap(self, heir: str) -> Tap:
        return self._taps[heir.partition("/")[0]]

    async def _close(self, heir: str, for_s: float) -> None:
        with self._during("kill", heir):
            await self._end(
                self._processes[heir], self._rng.choice([signal.SIGHUP, signal.SIGTERM])
            )
            await asyncio.sleep(for_s)
            self._processes[heir].start()

    async def _close_unheard(self, heir: str, for_s: float) -> None:
        """It closes while it is cut off from its node."""
        with self._during("cut", heir), self._tap(heir).cut():
            await self._close(heir, for_s)

    async def _close_alone(self, heir: str, for_s: float) -> None:
        """It closes while its node is dead."""
        await asyncio.gather(self._restart([heir.partition("/")[0]], 1.5), self._close(heir, for_s))

    async def _end(self, process: Process, number: int) -> None:
        process.signal(number)
        await asyncio.to_thread(process.wait, CLOSE_S)
        process.kill()

    async def _cut_off(self, heir: str, for_s: float) -> None:
        with self._during("cut", heir), self._tap(heir).cut():
            await asyncio.sleep(for_s)

    async def _hold_up(self, heir: str, for_s: float) -> None:
        with self._during("pause", heir):
            self._tap(heir).flowing.clear()
            await asyncio.sleep(for_s)
            self._tap(heir).flowing.set()

    async def _break(self, heir: str, for_s: float) -> None:
        with self._during("cut", heir):
            self._tap(heir).break_at = self._rng.choice(BREAKABLE)
            await asyncio.sleep(max(for_s, 1))
            self._tap(heir).break_at = None

    async def _second_receiver(self, heir: str, for_s: float) -> None:
        """Another process accepts for a while, as in a rolling upgrade."""
        process, cuts_first = self._second(heir.partition("/")[0]), self._rng.random() < 0.5
        with self._during("second", heir):
            with self._tap(heir).cut() if cuts_first else contextlib.nullcontext():
                process.start()
                await asyncio.sleep(0.7 + for_s)
            await asyncio.sleep(for_s)
            await self._end(process, signal.SIGHUP if cuts_first else signal.SIGKILL)

    # Parts

    async def _stop(self, node: str, for_s: float) -> None:
        with self._during("kill", node, planned=True):
            await self._end(self._processes[node], signal.SIGTERM)
            await asyncio.sleep(for_s)
            self._processes[node].start()

    async def _power_cut(self, _: str, for_s: float) -> None:
        await self._restart(self._parts, for_s)

    async def _old_disks(self, link: str, for_s: float) -> None:
        """Both ends go back together, so that the link forgets what happened meanwhile."""
        ends = link.split(":")
        if self._busy & {*ends} or not all(map(self._may_lose_disk, ends)):
            return
        with self._during("rollback", ends[0]), self._during("rollback", ends[1]):
            self._record.write(
                "forgetting", link=link, until=now() + round((for_s + CATCH_UP_S) * 1e9)
            )
            for node in ends:
                disks.copy(self._processes[node], self._disk(node), self._scratch / node)
            await asyncio.sleep(for_s)
            for node in ends:
                self._processes[node].kill()
                shutil.rmtree(self._disk(node))
                shutil.move(self._scratch / node, self._disk(node))
            for node in ends:
                self._processes[node].start()

    # The operator

    async def _command(self, *words: str) -> bool:
        done = await asyncio.to_thread(network.command, self._layout.folder, *words)
        self._record.write("command", words=words, error=done.stderr if done.returncode else None)
        return not done.returncode

    async def _restore(self, node: str, for_s: float) -> None:
        if not self._may_lose_disk(node):
            return
        backup = str(self._layout.folder.with_name(f"{node}.zip"))
        with self._during("rollback", node):
            if await self._command("backup", node, backup):
                await asyncio.sleep(for_s)
                self._processes[node].kill()
                await self._command("restore", node, backup, "--now")
                self._processes[node].start()

    async def _reload(self, _: str, for_s: float) -> None:
        with self._layout.editing() as described:
            for node in described["nodes"].values():
                heir = node["applications"][HEIR]
                heir["weight"] = 3 - heir.get("weight", 1)
        await self._reload_all()

    async def _recalibrate(self, link: str, for_s: float) -> None:
        with self._layout.editing() as described:
            described["links"][link]["calibration"]["km"] += 1
        with self._during("recalibrate", link):
            await self._reload_all()

    async def _rotate(self, _: str, for_s: float) -> None:
        with self._during("reload", "*"):
            await self._command("rotate", next(self._phases))
            await self._reload_all()
            for tap in self._taps.values():
                tap.copy_credential()
            # A paused part reloads late, and a phase must end everywhere before the next.
            while self._busy & {*self._parts}:
                await asyncio.sleep(0.1)
            await asyncio.sleep(1)

    async def _reload_all(self) -> None:
        with self._during("reload", "*"):
            for part in (*self._parts, *self._layout.recorders):
                self._processes[part].tell(signal.SIGHUP)
            await asyncio.sleep(0.5)
