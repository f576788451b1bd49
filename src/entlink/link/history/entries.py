"""What a node's log holds: the facts that both ends share, and entries that never leave this end.

Entries are stored by position, so a release that changes one needs a new disk format.
"""

from msgspec import Struct, msgpack

from entlink.model.time import NEVER
from entlink.wire.records import (
    Counts,
    Covered,
    Drains,
    Fact,
    Forgotten,
    Marks,
    Record,
    StrayVerdicts,
    Uncopied,
)


class SavedOutcomes(Struct, frozen=True, array_like=True, tag=20):
    """This end's results for one commit. They are secret, and are kept only until acknowledged."""

    name: str
    stamp: int
    bases: bytes
    bits: bytes


class DroppedOutcomes(Struct, frozen=True, array_like=True, tag=25):
    """This end gives up its results for an order's commits after this stamp, as they are lost."""

    name: str
    after: int


class Lacks(Struct, frozen=True, array_like=True, tag=22):
    """What this end knows that it has yet to get from its peer. By default, it lacks nothing."""

    filed_after: int = NEVER
    """The peer could not read some of its archive after this position."""
    opened_after: int = NEVER
    """A catch-up is unfinished, so an order that was opened later may be missing and still run."""
    is_restored: bool = False
    """The disk is a backup, and has yet to be merged with the peer's."""
    uncopied: Uncopied | None = None
    """This end serves without these entries, and asks its peer about each unfamiliar name."""


class Owing(Struct, frozen=True, array_like=True, tag=125):
    """Whether the peer has yet to confirm that it has this end's archive of another history."""

    owes_archive: bool


class Paired(Struct, frozen=True, array_like=True, tag=24):
    """The incarnations of the two ends when this one last got the link's whole history."""

    own: int = 0
    peer: int = 0
    """This is -1 while this end is still copying the archive."""


class Bequeathed(Struct, frozen=True, array_like=True, tag=31):
    """A process that had the link's whole history has stopped, and has left it all on this disk."""

    mark: str
    """The supervisor gave this to that process, and tells it only to the next."""
    incarnation: int
    stop: str = ""
    """The name of that stop in the network's folder, which the next start erases."""


class Removed(Struct, frozen=True, array_like=True, tag=23):
    """The link's last removal, as this end has had it."""

    through: int = 0
    """Any order that this end lacks is over, if it was opened up to this stamp."""
    lineage: int = 0
    """The history in which stamps compare with that one."""
    count: int = 0
    """How often the link has been removed."""
    is_whole: bool = False
    """Whether this disk has every order from before that."""
    is_in_force: bool = False
    """Whether the link has stayed removed since."""
    is_outwaited: bool = False
    """The disk counts as whole only because any orders that it lacks have expired."""
    is_presumed: bool = False
    """The other node has left without vouching for this disk, and the link's usage says so."""


class Untold(Struct, frozen=True, array_like=True, tag=30):
    """A filed order, whose client at this end may not have heard how it ended."""

    record: Record


class LastWord(Struct, frozen=True, array_like=True, tag=39):
    """A request of a client that has hung up, which waits until this end can answer for its order.

    With no request, it says that all of the order's last words have been carried out.
    """

    name: str
    app: str = ""
    client: str = ""
    request: bytes = b""
    """A line of the client protocol."""


class EpochClosed(Struct, frozen=True, array_like=True, tag=26):
    """This end has left the epoch, and has every order that its ticket books have served."""

    number: int


class Spooled(Struct, frozen=True, array_like=True, tag=113):
    """A note for the record stores, until a checkpoint puts it in the archive.

    With a link's name it is an order that this end has forgotten, and otherwise a `recording.Note`.
    """

    body: bytes


class CancelledNames(Struct, frozen=True, array_like=True, tag=101):
    """It belongs to no link. Calls that wait under these names must end, if they began before."""

    flow: str
    wall_ns: dict[str, int]
    """When each was cancelled. The empty name stands for all that have been crowded out."""


Entry = (
    Fact | Forgotten | Marks | SavedOutcomes | DroppedOutcomes | Lacks | Paired | Removed | Untold
    | Bequeathed | Drains | LastWord | StrayVerdicts | Covered | Spooled | EpochClosed | Counts
    | Owing | CancelledNames
)  # fmt: skip
"""The log stores each entry with the name of its link."""


def forgetting(record: Record) -> list[Entry]:
    """What drops a finished order that is not archived here. A client or a store may need it."""
    return [Untold(record), Spooled(msgpack.encode(record)), Forgotten(record.ticket.name)]
