"""The thread that writes to the store, so that a slow store holds up no socket."""

import asyncio
import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from typing import TypeVar

from entlink.records.database import StoreError
from entlink.records.recorder import Recorder
from entlink.runtime.recorder.stores import Place, open_store

STUCK_AFTER_S = 10
_CLOSE_WITHIN_S = 1

T = TypeVar("T")

log = logging.getLogger(__name__)


def now_s() -> int:
    return int(time.time())


class Keeper:
    """The first `StoreError` ends the use of the store, until it is opened again."""

    def __init__(self, place: Place) -> None:
        self.place = place
        self.failure: StoreError | None = None
        """The last, until the store has shown that it works again."""
        self.has_failed = asyncio.Event()
        self._thread = ThreadPoolExecutor(1, "store")
        self._core: Recorder | None = None
        self.inode = 0
        """That of the file which it has last opened, or tried to."""
        self._busy_since_s: float | None = None
        self._has_ended = False

    @property
    def stuck(self) -> StoreError | None:
        waited_s = time.monotonic() - (self._busy_since_s or time.monotonic())
        is_stuck = waited_s > STUCK_AFTER_S
        return self._error(f"it has not answered for {waited_s:.0f} s") if is_stuck else None

    async def open(self, place: Place) -> None:
        self.place = place
        self.has_failed.clear()
        await self._on_thread(self._open)

    async def close(self) -> None:
        await self._on_thread(self._close)

    def end(self) -> None:
        """Closing a file empties its log into it, so that the file alone can be copied."""
        self._has_ended = True
        wait([self._thread.submit(self._close)], _CLOSE_WITHIN_S)

    async def call(self, work: Callable[[Recorder], T]) -> T:
        """Calls are carried out in their order."""

        def checked() -> T:
            if self._core is None or self.has_failed.is_set():
                raise self.failure or self._error("it is not open yet")
            try:
                result = work(self._core)
                if self.place.inode != self.inode:
                    raise self._error("it has been deleted or replaced")
            except StoreError:
                self._close()
                raise
            return result

        was_open = self._core is not None
        try:
            return await self._on_thread(checked)
        except StoreError as error:
            if was_open:
                self.fail(error)
            raise

    def fail(self, error: StoreError) -> None:
        if not self.has_failed.is_set():
            if str(error) != str(self.failure):
                log.error("%s", error)
            self.failure = error
            self.has_failed.set()

    def recover(self) -> None:
        if self.failure and not self.has_failed.is_set():
            log.info("the store works again")
            self.failure = None

    async def _on_thread(self, work: Callable[[], T]) -> T:
        def timed() -> T:
            self._busy_since_s = time.monotonic()
            try:
                return work()
            finally:
                self._busy_since_s = None

        loop = asyncio.get_running_loop()
        done = (
            loop.create_future() if self._has_ended else loop.run_in_executor(self._thread, timed)
        )
        try:
            return await done
        except StoreError:
            if self._has_ended:  # It has only come after the end.
                await loop.create_future()
            raise

    def _open(self) -> None:
        try:
            self._core = Recorder(open_store(self.place))
        finally:
            self.inode = self.place.inode

    def _close(self) -> None:
        core, self._core = self._core, None
        if core:
            with suppress(StoreError), core.store.db.named_errors():
                core.store.close()

    def _error(self, problem: str) -> StoreError:
        return StoreError(self.place.shown, problem)
