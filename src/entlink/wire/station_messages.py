"""Arms and heralds: the midpoint heralding protocol. All times are on the link's clock."""

from msgspec import Struct

from entlink.hardware.device import Sample, Sampled
from entlink.model.cadence import Turn
from entlink.model.milestones import Reach
from entlink.model.physics import MAX_LOSS, Evidence, Measurements
from entlink.model.slot import Slot
from entlink.model.time import NEVER
from entlink.wire.records import Grant


class Arm(Struct, frozen=True, array_like=True, tag=1):
    """The sender's disk has this grant or its ticket. It says so once, in the grant's session."""

    grant: Grant
    slot: Slot
    fidelity_loss: float = MAX_LOSS
    """That its plan and its bounds allow for. It waits while the link may have lost more."""
    opened: int = 0
    """Its order's, by which the station counts its pairs."""
    hold_ns: int = NEVER
    owners: int = 0
    """A checksum of the names of its order's two applications."""
    takes_ready: bool = False
    """It is for a set that need not be fresh. A memory that has that set is not emptied."""


class Withdraw(Struct, frozen=True, array_like=True, tag=2):
    """Bind no more of this grant."""

    stamp: int
    asks_count: bool = False
    run: int = 0
    """As the grant has it."""


class Herald(Struct, frozen=True, array_like=True, omit_defaults=True, tag=3):
    """To both ends: these pairs are the grant's next."""

    stamp: int
    halves: list[int]
    """Their attempt times, which name them in each device."""
    bells: bytes
    """As heralded. The lead's end corrects them to the grant's."""
    bound_at: int
    limit: int
    """T: they are handed over before this time, and no service touches them first."""
    lasts_until: int
    """The devices' timers run at least until then, even without a `Keep`."""
    is_urgent: bool
    """If it is not, the station expects each end to acknowledge it when the hold ends."""
    spare: int
    """How many usable pairs are left for the next order."""
    queued_ns: int
    """How long the station had had both ends' arms by `bound_at`."""
    settings: list[float] | None = None
    """On a tunable link, each pair's."""
    turn: Turn | None = None
    """The one that a standing order's set is for."""


class Dropped(Struct, frozen=True, array_like=True, tag=5):
    """To both ends: no pair from up to this time will be bound."""

    before: int


class Abandoned(Struct, frozen=True, array_like=True, tag=9):
    """To both ends: an epoch has ended, and these halves of it were never bound."""

    halves: list[int]


class Counted(Struct, frozen=True, array_like=True, tag=6):
    """How many pairs a withdrawn grant was bound. None if this run of the station cannot say."""

    stamp: int
    count: int | None


class BatchMeasured(Struct, frozen=True, array_like=True, tag=7):
    """To the lead: one closed batch of a stream, whose pairs are numbered from `seq`."""

    nonce: int
    stream: int
    first_at: int
    bells: bytes
    seq: int


class LinkHealth(Struct, frozen=True, array_like=True, tag=8):
    """To the lead, when a session starts, and after each change or sample."""

    lit: bool = True
    rate: float = 1.0
    """The success chance that is seen, over the calibration's."""
    run: int = 0
    """Names this run of the station."""
    measurements: Measurements = Measurements()
    is_reminded: bool = False
    evidence: Evidence | None = None
    toll: float = 0.0
    """The part of the attempts that test pairs take, unless it is slight."""
    times_sets: bool = False
    """Whether the devices run set timers."""


class Remind(Struct, frozen=True, array_like=True, tag=12):
    """From the lead: what an earlier run of the station had found."""

    health: LinkHealth


class Totals(Struct, frozen=True, array_like=True, tag=20):
    """To the lead, when a session starts: the pairs that this run has made, by order's opening."""

    run: int
    counts: dict[int, int]
    forgotten_through: int
    """A later order that is not listed has had none."""
    are_stored: bool = False


class Reached(Struct, frozen=True, array_like=True, tag=21):
    """Milestones that both disks have had. The station says all of its own as a session starts."""

    reach: Reach
    for_ns: int = 0
    """For how long the station has had any."""


ToStation = Arm | Withdraw | Remind | Sampled | Reached
FromStation = (
    Herald | Dropped | Abandoned | Counted | BatchMeasured | LinkHealth | Sample | Totals | Reached
)
"""Each end passes a `Sample` on to its device, and `Sampled` back."""
