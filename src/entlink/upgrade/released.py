"""The records of disk formats 1 to 3, as release 0.3.0 defined them. Never change this file.

Those formats only added fields at the end of a record, with defaults, so these types read all
three. They import nothing of today's, which is therefore free to change.
"""

from typing import Literal

from msgspec import Struct, field

NEVER = 1 << 62


class Terms(Struct, frozen=True, omit_defaults=True):
    mode: Literal["keep", "measure"]
    pairs: int
    min_fidelity: float
    deadline_ms: float
    together: bool = field(default_factory=bool)
    hold_ms: float = field(default_factory=int)
    confidence: float = field(default_factory=lambda: 0.95)
    use_within_ms: float | None = None
    period_ms: float | None = None
    periods: int | None = None


class Lost(Struct, frozen=True):
    position: int
    count: int
    first_pair: str
    last_pair: str


class Basis(Struct, frozen=True):
    theta: float = 0.0
    phi: float = 0.0
    weight: float = 1.0


class Calibration(Struct, frozen=True, omit_defaults=True):
    qubits: int
    emitters: int
    km: float
    attempt_hz: float
    success_prob: float
    fidelity: float
    decay_ms: float
    best_fidelity: float | None = None


class Measurements(Struct, frozen=True):
    pairs_per_s: float | None = None
    fidelity: float | None = None
    test_pairs: int = 0
    fidelity_loss: float = 0.0


class Evidence(Struct, frozen=True, array_like=True):
    tested_at: int
    samples: bytes = b""
    is_dated: bool = True


class Ticket(Struct, frozen=True, array_like=True):
    name: str
    receiver: str
    terms: Terms
    bases: tuple[Basis, ...]
    weight: float


class Grant(Struct, frozen=True, array_like=True):
    stamp: int
    position: int
    epoch: int
    nonce: int
    seq: int
    bells: bytes
    run: int = 0


class Commit(Struct, frozen=True, array_like=True):
    stamp: int
    position: int
    epoch: int
    nonce: int
    seqs: list[int]
    bells: bytes
    attempts: list[int]
    unused: int = 0
    in_doubt: bool = False
    fidelity: float = 0.0


class Cursor(Struct, frozen=True, array_like=True):
    through: int = 0
    lost: tuple[Lost, ...] = ()
    told: int = 0
    told_at: int = 0
    period: int = 0


class Settled(Struct, frozen=True, array_like=True):
    position: int = 0
    lost: int = 0
    committed: int = 0


class Verdict(Struct, frozen=True, array_like=True):
    state: Literal["unconfirmed", "failed", "fulfilled"]
    reason: str | None = None
    refused: bool = False


class Notes(Struct, frozen=True, array_like=True, omit_defaults=True):
    reader: tuple[int, str] = (0, "")
    forsaken: tuple[int, int] = (0, 0)
    short: tuple[int, int] = (0, 0)
    restored: int = 0
    cancelled: bool = False
    released: int = 0
    removed: bool = False
    abandoned: bool = False
    lifeline: str = ""
    expired: bool = False
    waived: int = 0
    successor: tuple[int, str, str] = (0, "", "")
    earlier: tuple[str, ...] = ()
    forgetful: int = 0
    disputed: tuple[int, int] = (0, 0)


class Record(Struct, array_like=True):
    ticket: Ticket
    chance: float
    opened: int
    revision: int
    deadline: int
    holder: str
    committed: int = 0
    commits: tuple[Commit, ...] = ()
    ended: bool = False
    failure: str | None = None
    receiver_bases: tuple[Basis, ...] | None = None
    cursors: tuple[Cursor, Cursor] = (Cursor(), Cursor())
    verdict: Verdict | None = None
    doubted: bool = False
    clock: int = 0
    replaced: tuple[str, ...] = ()
    settled: Settled = Settled()
    grant: Grant | None = None
    span: int = 0
    submitted: int | None = None
    lifeline: str = ""
    notes: Notes = Notes()
    landmark: tuple[int, ...] = ()
    taken_over: int = 0
    run: int = 0
    allotted: float | None = None
    behind_ns: int = 0
    overlooked: int = 0
    taking: tuple[int, int] | None = None


class Known(Struct, frozen=True, array_like=True, tag=1):
    record: Record


class Filed(Struct, frozen=True, array_like=True, tag=2):
    position: int
    record: Record


class Forgotten(Struct, frozen=True, array_like=True, tag=3):
    name: str


class Epoch(Struct, frozen=True, array_like=True, omit_defaults=True, tag=4):
    number: int
    nonce: int
    cold: bool
    fidelity_loss: float = 0.0
    calibrated: float = 0.0
    measured: float | None = None


class Found(Struct, frozen=True, array_like=True, tag=15):
    number: int
    calibration: Calibration
    clock: int
    run: int
    measurements: Measurements
    evidence: Evidence


class Committed(Struct, frozen=True, array_like=True, tag=5):
    name: str
    commit: Commit


class Ended(Struct, frozen=True, array_like=True, tag=6):
    name: str
    stamp: int
    failure: str | None


class TakenOver(Struct, frozen=True, array_like=True, tag=7):
    name: str
    stamp: int
    holder: str
    replaced: tuple[str, ...] = ()
    lifeline: str = ""


class Accepted(Struct, frozen=True, array_like=True, tag=8):
    name: str
    bases: tuple[Basis, ...]
    client: str = ""
    lifeline: str = ""


class Acked(Struct, frozen=True, array_like=True, tag=9):
    name: str
    side: int
    cursor: Cursor
    for_good: bool = False
    settled: Settled | None = None


class Decided(Struct, frozen=True, array_like=True, tag=10):
    name: str
    verdict: Verdict
    hurry: bool = False


class Rebased(Struct, frozen=True, array_like=True, tag=11):
    name: str
    stamp: int
    deadline: int
    clock: int = 0


class Granted(Struct, frozen=True, array_like=True, tag=12):
    name: str
    grant: Grant
    behind_ns: int | None = None


class Closed(Struct, frozen=True, array_like=True, tag=13):
    name: str
    stamp: int
    ceiling: int
    in_doubt: bool


class Noted(Struct, frozen=True, array_like=True, tag=14):
    name: str
    notes: Notes


class Outcomes(Struct, frozen=True, array_like=True, tag=20):
    name: str
    stamp: int
    bases: bytes
    bits: bytes


class Marks(Struct, frozen=True, array_like=True, tag=21):
    epoch: int
    filed_through: int
    forgotten_through: int
    lineage: int = 0
    ancestry: tuple[int, ...] = ()
    noisy: Epoch | None = None
    origins: tuple[int, ...] = ()
    found: Found | None = None


class Lacks(Struct, frozen=True, array_like=True, tag=22):
    filed_after: int = NEVER
    opened_after: int = NEVER
    is_restored: bool = False


class Removed(Struct, frozen=True, array_like=True, tag=23):
    through: int = 0
    lineage: int = 0
    unused: int = 0
    count: int = 0
    is_whole: bool = False


class Untold(Struct, frozen=True, array_like=True, tag=30):
    record: Record


Change = (
    Granted | Closed | Committed | Ended | TakenOver | Rebased | Accepted | Acked | Decided | Noted
)
Entry = (
    Known | Filed | Epoch | Found | Change | Untold | Forgotten | Outcomes | Marks | Lacks | Removed
)
