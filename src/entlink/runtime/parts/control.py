"""How a part is started and steered.

Requests are signals, which never block the sender, even when the part is paused. A supervised part
answers on a socket.
"""

import signal
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from entlink.link.tickets.notes import TicketNotes
from entlink.model.machine import Machine
from entlink.runtime.config import files
from entlink.runtime.faults import Fault

STOP = frozenset({signal.SIGTERM, signal.SIGINT})
RELOAD = signal.SIGHUP
READ_SCHEDULE = signal.SIGUSR1
REPORT = signal.SIGUSR2
SIGNALS = STOP | {RELOAD, READ_SCHEDULE, REPORT}
TRUST_FILES = signal.SIGUSR2
"""It tells a warden to let its host start without etcd."""
NEW_VERSION = signal.SIGUSR2
"""It tells a launcher that its warden has put another network file in their memory."""
SWITCH = signal.SIGUSR1
"""It tells a launcher to end with `SWITCH_STATUS`, so that the installed release can start."""
SWITCH_STATUS = 75

STOP_GRACE_S = 5
"""How long a part may take to stop before it is killed."""
MAX_STATUS_BYTES = 128 * 1024


class Baton(NamedTuple):
    """What a process is told of the one before it. See `supervision/batons.py`."""

    last: str = ""
    """The mark of the process just before this one, if the supervisor has seen it."""
    own: str = ""
    unused_since: int | None = None
    """The part has had no process on this host since this version of the network file."""
    notes: TicketNotes | None = None
    stops: tuple[str, ...] = ()
    """The names of the clean stops that it follows, which it reads from the folder itself."""


@dataclass(frozen=True)
class PartOptions:
    seed: int | None = None
    """For the simulator and for injected faults. Nothing in the protocol is seeded."""
    record_truth: bool = False
    log_to_file: bool = False
    schedule_file: Path | None = None
    machine: Machine | None = None
    """A node that runs by itself has none."""
    baton: Baton = Baton()  # noqa: RUF009 (it is frozen)


@dataclass(frozen=True)
class WardenOptions:
    host: str
    release: str
    run: str
    """It is new at each start of the supervisor."""
    schedule_file: Path | None = None


class FaultSchedule(files.Versioned):
    faults: list[Fault]
    start_ns: int


class PartStatus(Struct):
    """The answer to `REPORT`, and the last word of a part that cannot go on."""

    unready_links: list[str]
    error: str | None = None
    """Why it stops, what its last reload refused, or why a link cannot open."""
