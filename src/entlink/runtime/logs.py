"""Logs: one JSON object a line, bounded in rate and in size."""

import datetime
import logging
import logging.handlers
import os
import select
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from threading import Lock, Thread

import msgspec

from entlink.model.time import SECOND
from entlink.runtime.config.files import make_private_directory

MAX_FILE_BYTES = 1 << 20
"""One older file is kept beside the current one."""
MAX_MESSAGE_CHARS = 2000
LINES_PER_S = 20
BURST_LINES = 500
MAX_WAITING_LINES = 1000
LINE_WAIT_S, LAST_LINES_WAIT_S = 0.05, 1

_STANDARD_ERROR = 2
_STANDARD_FIELDS = frozenset(vars(logging.makeLogRecord({}))) | {"message"}


class JsonFormatter(logging.Formatter):
    """Fields given as `extra` are written too."""

    def __init__(self, part: str, skew_ns: Callable[[], int]) -> None:
        super().__init__()
        self._part = part
        self._skew_ns = skew_ns

    def format(self, record: logging.LogRecord) -> str:
        wall_s = record.created + self._skew_ns() / SECOND
        line = {
            "time": datetime.datetime.fromtimestamp(wall_s, datetime.UTC),
            "level": record.levelname.lower(),
            "part": self._part,
            "logger": record.name,
            "message": record.getMessage()[:MAX_MESSAGE_CHARS],
            **{name: value for name, value in vars(record).items() if name not in _STANDARD_FIELDS},
        }
        if record.exc_info:
            line["traceback"] = self.formatException(record.exc_info)
        return msgspec.json.encode(line, enc_hook=str).decode()


class RateLimit(logging.Filter):
    """A token bucket for each level, so that a flood of warnings hides no error.

    The next line that passes says how many were dropped.
    """

    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        super().__init__()
        self._clock = clock
        self._buckets: dict[int, tuple[float, float]] = {}  # each one's allowance, and as of when
        self._dropped = 0

    def filter(self, record: logging.LogRecord) -> bool:
        now = self._clock()
        allowance, at = self._buckets.get(record.levelno, (BURST_LINES, now))
        allowance = min(allowance + (now - at) * LINES_PER_S, BURST_LINES)
        if allowance < 1 and record.levelno < logging.CRITICAL:
            self._dropped += 1
            return False
        self._buckets[record.levelno] = allowance - 1, now
        if self._dropped:
            record.dropped_lines, self._dropped = self._dropped, 0
        return True


class _ErrorStream(logging.Handler):
    """Standard error may be a full pipe, which must not stop the event loop."""

    def emit(self, record: logging.LogRecord) -> None:
        line = f"{self.format(record)}\n".encode()
        poller = select.poll()
        poller.register(_STANDARD_ERROR, select.POLLOUT)
        with suppress(OSError):
            while line and poller.poll(0):
                line = line[os.write(_STANDARD_ERROR, line[: select.PIPE_BUF]) :]


class FileRelay(logging.Handler):
    """Has a thread write each line to `file`, so that a stalled disk cannot stop the event loop.

    The caller waits briefly, so a sound disk has the line before a kill. The thread ends when no
    line waits, because only a process with one thread can fork safely.
    """

    def __init__(self, file: logging.Handler) -> None:
        super().__init__()
        self._file = file
        self._lines: deque[str] = deque()
        self._dropped = 0
        self._writer: Thread | None = None
        self._handover = Lock()

    def emit(self, record: logging.LogRecord) -> None:
        self._dropped += getattr(record, "dropped_lines", 0)
        if len(self._lines) >= MAX_WAITING_LINES:
            self._dropped += 1
            return
        if self._dropped:
            record.dropped_lines, self._dropped = self._dropped, 0
        try:
            self._pass_on(self.format(record))
        except Exception:
            self.handleError(record)

    def flush(self) -> None:
        if writer := self._writer:
            writer.join(LAST_LINES_WAIT_S)

    def close(self) -> None:
        if not self._writer:
            self._file.close()
        super().close()

    def _pass_on(self, line: str) -> None:
        with self._handover:
            self._lines.append(line)
            if self._writer:
                return
            self._writer = writer = Thread(target=self._write, name="log", daemon=True)
        try:
            writer.start()
        except RuntimeError:  # The process is at a limit on tasks.
            self._write()
        else:
            writer.join(LINE_WAIT_S)

    def _write(self) -> None:
        while True:
            with self._handover:
                if not self._lines:
                    self._writer = None
                    return
            self._file.emit(logging.makeLogRecord({"msg": self._lines.popleft()}))


def flush_log() -> None:
    """Call before an exit that skips Python's own clean-up."""
    for handler in logging.root.handlers:
        handler.flush()


def start_logging(part: str, path: Path | None, skew_ns: Callable[[], int] = lambda: 0) -> None:
    """Send this process's log to `path`, or to standard error."""
    handler: logging.Handler = _ErrorStream()
    if path:
        make_private_directory(path.parent)
        handler = logging.handlers.RotatingFileHandler(
            path, maxBytes=MAX_FILE_BYTES, backupCount=1, encoding="utf-8", delay=True
        )
    if path or os.path.isfile(_STANDARD_ERROR):
        handler = FileRelay(handler)
    handler.setFormatter(JsonFormatter(part, skew_ns))
    handler.addFilter(RateLimit())
    logging.raiseExceptions = False  # A full disk must not fill standard error too.
    is_set = logging.root.level == logging.INFO  # To set it is to copy every logger's page.
    logging.basicConfig(handlers=[handler], level=None if is_set else logging.INFO, force=True)
