"""Follows the changes of the twin's store, which fills one that was down, lost or restored."""

import asyncio
import time
from contextlib import closing
from functools import partial

from entlink.model.incarnations import Replaced
from entlink.records.database import StoreError
from entlink.records.recorder import Recorder
from entlink.runtime.config.recorders import store_of
from entlink.runtime.errors import NetworkError
from entlink.runtime.recorder.asking import RecorderLine
from entlink.runtime.recorder.keeper import Keeper, now_s
from entlink.runtime.recorder.settings import Settings
from entlink.runtime.recorder.shipping import wait_for
from entlink.wire.queries import Changes

FOLLOW_EVERY_S = 60
"""Nodes send to both stores, so this only mends what one has lost."""
BUSY_ROUND_S = 1
"""After a longer round it pauses less, so that a command can still wait for the next."""
RETRY_S = 0.1, 2
TIMEOUT_S = 5


async def call_twin(settings: Settings) -> RecorderLine:
    if not (twin := settings.twin):
        raise NetworkError("it has no twin")
    keyrings = {settings.name: settings.keyring}
    return await RecorderLine.open(settings.network, twin, keyrings, TIMEOUT_S)


class Following:
    """It lasts for as long as the store stays open."""

    def __init__(self, tasks: asyncio.TaskGroup, keeper: Keeper, settings: Settings) -> None:
        self.trouble: str | None = None
        self.in_step_with: str | None = None
        self._keeper = keeper
        self._settings = settings
        self._began_s = time.monotonic()
        self._tried_s = self._in_step_s = 0.0
        """When the last round that has ended began, and the last one that has succeeded."""
        self._is_wanted = asyncio.Event()
        tasks.create_task(self._follow())

    @property
    def is_filling(self) -> bool:
        return bool(self._settings.twin) and not self._in_step_s

    @property
    def lag_s(self) -> float | None:
        since_s = self._in_step_s or self._began_s
        return time.monotonic() - since_s if self._settings.twin else None

    def configure(self, settings: Settings) -> None:
        self._settings = settings
        self._is_wanted.set()

    def hear_refusal(self) -> None:
        """A node refuses a recorder that has been replaced, and only the twin can confirm that."""
        if time.monotonic() > self._tried_s + RETRY_S[1]:
            self._is_wanted.set()

    async def catch_up(self, patience_s: float) -> bool:
        """Returns whether the store has all that the twin had at the call."""
        asked_s = time.monotonic()
        self._is_wanted.set()
        while self._tried_s < asked_s and time.monotonic() < asked_s + patience_s:
            await asyncio.sleep(0.01)
        return self._in_step_s >= asked_s

    async def _follow(self) -> None:
        await self._keeper.call(Recorder.await_twin)
        while True:
            self._is_wanted.clear()
            began_s, network, twin = time.monotonic(), self._settings.network, self._settings.twin
            try:
                if twin:
                    await self._fetch()
                await self._keeper.call(lambda core: core.note_in_step(now_s()))
                self._in_step_s, self.trouble = began_s, None
                self.in_step_with = twin and store_of(network, twin)
            except NetworkError as error:
                self.trouble = str(error)
                await self._keeper.call(Recorder.await_twin)
            self._tried_s = began_s
            retry_s = min(RETRY_S[0] + (self.lag_s or 0) / 10, RETRY_S[1])
            pause_s = FOLLOW_EVERY_S / max(1, (time.monotonic() - began_s) / BUSY_ROUND_S)
            await wait_for(self._is_wanted, retry_s if self.trouble else pause_s)

    async def _fetch(self) -> None:
        with closing(await call_twin(self._settings)) as twin:
            name, network = self._settings.name, self._settings.network
            if (latest := twin.health.incarnations.get(name, 0)) > network.incarnation(name).number:
                raise Replaced(name, latest)
            while True:
                changes = await twin.ask(await self._keeper.call(Recorder.ask_twin), Changes)
                await self._keeper.call(partial(_take, changes))
                if not changes.has_more:
                    return


def _take(changes: Changes, core: Recorder) -> None:
    try:
        core.take_from_twin(changes, now_s())
    except StoreError as error:
        if error.is_damage:
            core.store.check()
            raise NetworkError("its twin has sent damaged records") from None
        raise
