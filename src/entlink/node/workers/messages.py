"""What a node's workers say to each other, as lines of JSON. They always run the same release."""

from collections.abc import Callable

from msgspec import Struct

from entlink.hardware.processor import Executed, Step
from entlink.wire.program_messages import MoveQubit


class _Message(Struct, tag=True):
    pass


class Lane(_Message):
    """The first line of a lane. All that follows is a client's own."""

    slot: int
    home: int
    number: int
    """That of the client's connection, at its home."""
    made_at: int
    """When that connection was made."""


class Greeting(_Message):
    """The first line of the stream on which one worker tells another all that follows here."""

    worker: int


class Ponged(Struct, array_like=True):
    app: str
    client: str
    number: int
    reading: int
    at: int
    """The client's clock showed at least `reading` at this time. All workers have one clock."""
    round_trip_ns: int
    """It is 0 if the ping took too long to count."""
    is_first: bool


class Pongs(_Message):
    pongs: list[Ponged]


class CheckName(_Message):
    name: str


class NameChecked(_Message):
    name: str
    is_taken: bool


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


class RunSteps(_Message):
    number: int
    app: str
    steps: list[Step]


class StepsRun(_Message):
    number: int
    executed: Executed | None


Message = (
    Lane | Greeting | CheckName | NameChecked | MoveHalves | HalvesMoved | ReleaseHalves
    | Pongs | RunSteps | StepsRun
)  # fmt: skip
Tell = Callable[[int, Message], None]
"""Sends a message to a worker. Those for one worker arrive in order."""
