"""What the two ends of a link tell each other, besides the facts of `records`."""

from typing import get_args

from msgspec import Struct

from entlink.model.orders import Quote, Reason
from entlink.model.time import NEVER, Reach
from entlink.wire.records import Fact, Filed, Forgotten, Known, Marks, Ticket
from entlink.wire.station_messages import Plan

# Catching up, at the start of each session


class Summary(Struct, frozen=True, array_like=True, tag=30):
    marks: Marks
    restarted: bool
    """This end has not caught up since it started."""
    since_cold_ns: int = NEVER
    """How long ago both ends last restarted together, if this one knows."""


class Backlog(Struct, frozen=True, array_like=True, tag=31):
    """Archive entries that the other end lacks. The last one has every open order too."""

    filed: list[Filed]
    open: list[Known] | None = None


class Merged(Struct, frozen=True, array_like=True, tag=32):
    """This end has taken in the whole backlog, whose open orders these are no longer."""

    corrections: list[Filed | Forgotten]


class Synced(Struct, frozen=True, array_like=True, tag=33):
    """How many of this session's facts are on the sender's disk: its own, and those received."""

    own: int
    received: int


# To the lead


class Request(Struct, frozen=True, array_like=True, tag=40):
    """Answered by the order's first fact or by `Answer`. With no holder it asks for a quote."""

    ticket: Ticket
    deadline: int
    holder: str | None
    clock: int = 0
    """The name of the link's clock, as the sender knew it."""
    stands_for: float = 1.0
    """How many orders its application places for each that the ration lets through."""


class Cancel(Struct, frozen=True, array_like=True, tag=41):
    name: str
    reason: Reason


class TakeOver(Struct, frozen=True, array_like=True, tag=42):
    name: str
    client: str


class Attendance(Struct, frozen=True, array_like=True, tag=43):
    """Whether the follower's application is reading these orders."""

    names: list[str]
    present: bool


class Freed(Struct, frozen=True, array_like=True, tag=44):
    """The sender's qubits of a commit are all free again."""

    stamp: int
    """0 if the news is not fresh, as older leads time it by its arrival."""
    earlier: tuple[int, int] | None = None
    """If so: the commit's stamp, and for how many nanoseconds the sender held its qubits."""


class Condition(Struct, frozen=True, array_like=True, tag=45):
    hardware: int
    """Grows each time that the station or the device is reached anew; 0 while one is not."""
    trouble: Reason | None
    deadlines: dict[str, int] = {}
    """On the link's present clock, for the orders that are recorded on an earlier one."""
    sync_ns: int = 0
    """How long the follower's syncs take, if they are slow."""
    clock: int = 0
    """The name of the link's clock, as the follower knows it."""
    bursty: bool = False
    """Whether the follower's process gets orders on many links at once."""
    reaches: dict[str, Reach] = {}
    """By name, of the follower's applications that are slow to answer it."""


# From the lead


class Answer(Struct, frozen=True, array_like=True, tag=50):
    name: str
    quote: Quote


class Attempt(Struct, frozen=True, array_like=True, tag=51):
    """Arm the station with this plan."""

    plan: Plan


class Drop(Struct, frozen=True, array_like=True, tag=52):
    """Free these uncommitted halves."""

    halves: list[int]


Notice = Cancel | TakeOver | Attendance | Freed | Condition
NOTICES: tuple[type, ...] = get_args(Notice)
ToLead = Request | Notice
FromLead = Answer | Attempt | Drop
PeerMessage = Fact | Summary | Backlog | Merged | Synced | ToLead | FromLead
