"""What a node's workers say to each other, as lines of JSON. They always run the same release."""

from collections.abc import Callable

from msgspec import Struct

from entlink.hardware.processor import Executed, Step
from entlink.wire.client_messages import Accept, Hello, RunProgram
from entlink.wire.program_messages import MoveQubit


class _Message(Struct, tag=True):
    pass


class Greeting(_Message):
    """The first line of the stream on which one worker tells another all but `Lane`."""

    worker: int


class _ClientNews(Struct, tag=True, array_like=True):
    number: int
    """That of the client's connection, at its home."""


class Arrived(_ClientNews):
    slot: int
    made_at: int
    hello: Hello
    read_at: int


class Accepting(_ClientNews):
    """The connection's first `accept`."""

    accept: Accept
    read_at: int


class Ponged(_ClientNews):
    reading: int
    at: int
    """The client's clock showed at least `reading` at this time. All workers have one clock."""
    round_trip_ns: int
    """It is 0 if the ping took too long to count."""
    is_first: bool
    is_shared: bool
    """Whether the home still takes the client's clock for the node's own."""


class Left(_ClientNews):
    lanes: list[int]
    """These workers see their lanes close instead, after the client's last words."""


ClientNews = Arrived | Accepting | Ponged | Left


class Bulletin(_Message):
    serial: int
    news: list[ClientNews]
    is_awaited: bool
    """Whether the home waits to hear that this is noted."""
    noted: int
    """The home has acted on the reader's own bulletins up to this serial."""


class Noted(_Message):
    """This answers a bulletin, unless one is about to go back."""

    serial: int


class WantLane(_Message):
    number: int


class Lane(_Message):
    """The first line of a lane. All that follows is a client's own."""

    home: int
    bulletin: int
    """The reader's first bulletin with at least this serial has `arrived`, or else none has."""
    arrived: Arrived
    accepting: Accepting | None = None


class CheckName(_Message):
    name: str


class NameChecked(_Message):
    name: str
    is_taken: bool
    unchecked: set[str]


class FindHalves(_Message):
    app: str
    pairs: list[str]


class HalvesFound(_Message):
    app: str
    pairs: list[str]
    """Those that the application holds."""


class MoveHalves(_Message):
    number: int
    link: str
    app: str
    halves: list[MoveQubit]
    run: int
    slots: dict[str, int]


class HalvesMoved(_Message):
    number: int
    parcels: dict[str, bytes]


class ReleaseHalves(_Message):
    link: str
    app: str
    halves: list[MoveQubit]


class RefuseProgram(_Message):
    number: int
    """That of the client's connection, at its home."""
    program: RunProgram


class RunSteps(_Message):
    number: int
    app: str
    steps: list[Step]


class StepsRun(_Message):
    number: int
    executed: Executed | None


Message = (
    Lane | Greeting | CheckName | NameChecked | MoveHalves | HalvesMoved | ReleaseHalves
    | Bulletin | Noted | WantLane | RunSteps | StepsRun | FindHalves | HalvesFound | RefuseProgram
)  # fmt: skip
Tell = Callable[[int, Message], None]
"""Sends a message to a worker. Those for one worker arrive in order."""
