"""The records of disk format 4, as release 0.4.0 defined them. Never change this file.

Those that it shares with format 3 are in `released.py`.
"""

from typing import Literal

from msgspec import Struct

from entlink.upgrade import released
from entlink.upgrade.released import Basis, Cursor, Found, Grant, Settled

Span = tuple[int, int]


class Terms(released.Terms, frozen=True):
    start_ms: float | None = None
    fresh: bool = False
    round: int | None = None


class Ticket(Struct, frozen=True, array_like=True):
    name: str
    receiver: str
    terms: Terms
    bases: tuple[Basis, ...]
    weight: float


class Commit(Struct, frozen=True, array_like=True):
    stamp: int
    position: int
    epoch: int
    nonce: int
    seqs: list[int]
    bells: bytes
    attempts: list[int]
    in_doubt: bool
    fidelity: float


class Verdict(Struct, frozen=True, array_like=True):
    state: Literal["unconfirmed", "failed", "fulfilled"]
    reason: str | None
    refused: bool
    may_be_refused: bool


class Seat(Struct, frozen=True, array_like=True, omit_defaults=True):
    generation: int = 0
    client: str = ""
    lifeline: str = ""
    earlier: tuple[str, ...] = ()
    is_first: bool = False


class Notes(Struct, frozen=True, array_like=True, omit_defaults=True):
    seats: tuple[Seat, Seat] = (Seat(), Seat())
    voided_through: Span = (0, 0)
    short: Span = (0, 0)
    restored: int = 0
    cancelled: bool = False
    released: int = 0
    removed: bool = False
    abandoned: bool = False
    expired: bool = False
    waived: int = 0
    disputed: Span = (0, 0)
    in_doubt: tuple[Span, Span] = ((0, 0), (0, 0))


class Reservation(Struct, frozen=True, array_like=True):
    packed_delays: bytes
    reserve_percent: int
    worth: int
    behind_ns: int
    keep_percent: int
    held: int
    place: int
    part: float | None


class Counted(Struct, frozen=True, array_like=True):
    version: int
    part: int
    amount: tuple[int, ...]
    total: tuple[int, ...]


class Record(Struct, array_like=True):
    ticket: Ticket
    chance: float
    opened: int
    revision: int
    deadline: int
    holder: Seat
    committed: int
    commits: tuple[Commit, ...]
    ended: bool
    failure: str | None
    receiver_bases: tuple[Basis, ...] | None
    cursors: tuple[Cursor, Cursor]
    verdict: Verdict | None
    both_ends_restarted: bool
    clock: int
    settled: Settled
    grant: Grant | None
    span: int
    submitted: int | None
    notes: Notes
    landmark: tuple[int, ...]
    run: int
    reservation: Reservation | None
    hour: int | None
    counted: Counted | None


class OrderOpened(Struct, frozen=True, array_like=True, tag=1):
    record: Record


class OrderArchived(Struct, frozen=True, array_like=True, tag=2):
    position: int
    record: Record


class Epoch(released.Epoch, frozen=True, tag=4):
    after_loss: bool = False
    rests: bool = False


class Committed(Struct, frozen=True, array_like=True, tag=5):
    name: str
    commit: Commit


class TakenOver(Struct, frozen=True, array_like=True, tag=7):
    name: str
    stamp: int
    holder: Seat


class Acked(released.Acked, frozen=True, tag=9):
    is_patient: bool = False


class Decided(Struct, frozen=True, array_like=True, tag=10):
    name: str
    verdict: Verdict
    may_rest: bool


class Granted(Struct, frozen=True, array_like=True, tag=12):
    name: str
    grant: Grant


class Noted(Struct, frozen=True, array_like=True, tag=14):
    name: str
    notes: Notes


class Reserved(Struct, frozen=True, array_like=True, tag=16):
    name: str
    stamp: int
    reservation: Reservation


class Marks(released.Marks, frozen=True, tag=21):
    noisy: Epoch | None = None


class Uncopied(Struct, frozen=True, array_like=True):
    after: int
    through: int
    lineage: int
    is_lost: bool


class Lacks(released.Lacks, frozen=True, tag=22):
    uncopied: Uncopied | None = None


class Removed(Struct, frozen=True, array_like=True, tag=23):
    through: int
    lineage: int
    count: int
    is_whole: bool
    is_in_force: bool


class Paired(Struct, frozen=True, array_like=True, tag=24):
    own: int
    peer: int


class DroppedOutcomes(Struct, frozen=True, array_like=True, tag=25):
    name: str
    after: int


class Drains(Struct, frozen=True, array_like=True, tag=28):
    count: int


class Untold(Struct, frozen=True, array_like=True, tag=30):
    record: Record


class Bequeathed(Struct, frozen=True, array_like=True, tag=31):
    mark: str
    incarnation: int


class SheetLabel(Struct, frozen=True, array_like=True):
    version: int
    rank: int
    last_hour: int
    digest: bytes


class Sheet(Struct, frozen=True, array_like=True, tag=70):
    day: int
    label: SheetLabel
    totals: bytes
    rows: bytes


class UsageRows(Struct, frozen=True, array_like=True, tag=71):
    rows: list[tuple[tuple[int, str, str, int], tuple[int, tuple[int, ...]]]]


class UsageIndex(Struct, frozen=True, array_like=True, tag=72):
    labels: dict[int, SheetLabel]
    gaps: tuple[Span, ...]
    restarts: tuple[Span, ...]


Entry = (
    OrderOpened | OrderArchived | Epoch | Committed | TakenOver | Acked | Decided | Granted | Noted
    | Reserved | Marks | Lacks | Removed | Paired | DroppedOutcomes | Drains | Untold | Bequeathed
    | Sheet | UsageRows | UsageIndex | Found | released.Forgotten | released.Ended
    | released.Accepted | released.Rebased | released.Closed | released.Outcomes
)  # fmt: skip
