"""The steps of a plot. They are taken one by one, and each waits for its answers."""

from msgspec import Struct

from entlink.model.orders import Limits, Terms

NEWCOMERS = {"new0": "b", "new1": "a", "new2": "b"}
"""Each places one order."""
NODES = {"x": "a", "y": "b", "z": "a"} | NEWCOMERS
"""Where each application orders. Node `a` is the lead."""


class Wait(Struct, frozen=True):
    for_s: float


class Limit(Struct, frozen=True):
    app: str
    limits: Limits | None


class Reserve(Struct, frozen=True):
    app: str
    id: str
    pairs_per_s: float
    qubits: int
    in_s: float
    for_s: float


class Release(Struct, frozen=True):
    """The application cancels its window of that ID, or else all of its orders."""

    app: str
    window: str = ""


class Place(Struct, frozen=True):
    app: str
    terms: Terms
    window: str = ""
    times: int = 1
    every_s: float = 0.0
    is_group: bool = False
    is_unwelcome: bool = False
    """Its receiver does not accept it."""
    heeds: bool = False
    """Whether the application asks for a quote first, and follows a refusal's advice."""


class Upset(Struct, frozen=True):
    action: str
    targets: tuple[str, ...]
    for_s: float


Step = Wait | Limit | Reserve | Release | Place | Upset
