"""Work that may take longer than a lease, and so runs beside the warden's loop."""

import logging
import time
from collections.abc import Callable
from threading import Thread

log = logging.getLogger(__name__)


class Errand:
    """It runs one job at a time, with a pause between their starts."""

    def __init__(self, every_s: float) -> None:
        self._every_s = every_s
        self._due_s = 0.0
        self._thread: Thread | None = None

    @property
    def is_busy(self) -> bool:
        return self._thread is not None and self._thread.is_alive()

    def start_if_due(self, job: Callable[[], object]) -> None:
        if time.monotonic() < self._due_s or self.is_busy:
            return
        self._due_s = time.monotonic() + self._every_s
        self._thread = Thread(target=job, daemon=True)
        try:
            self._thread.start()
        except RuntimeError as error:
            log.error("cannot start a thread: %s", error)
