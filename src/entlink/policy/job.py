"""An order as a policy sees it. All times are on the link's clock."""

from collections.abc import Iterator

from msgspec import Struct
from msgspec.structs import replace

from entlink.model.delays import Delays
from entlink.model.orders import CounterOffer, Limits, Terms, group_of
from entlink.model.reservation import Reservation
from entlink.model.time import NEVER
from entlink.policy.windows import Slice


class Job(Struct, eq=False):
    """The lead makes a job and reads it. Only the policy changes it."""

    flow: str
    """Who is asking, for fairness: `node/application`."""
    weight: float
    terms: Terms
    deadline: int
    """When the holder must have heard that the order is complete."""
    remaining: int
    """The pairs that it still needs. The policy counts a stored job's down as they are bound."""
    delays: Delays
    late_ns: int = 0
    """How long the order took on its way to the policy."""
    stands_for: int = 1
    """How many of its flow's orders it counts as, if a full machine has refused others unseen."""
    not_before: int = -NEVER
    """A standing order's periods cannot start before this time, when the order came."""
    spared_ns: int = 0
    """A ticket spares the order this wait for the disks, unless its grant is held back."""
    made: int = 0
    """The pairs that a measured order has had, the lost ones included."""
    unsure: int = 0
    """Those of them that an end may yet report lost."""
    returns_by: int = -NEVER
    """After an epoch starts, a stored job's place is kept for its readers until this time."""
    is_suspended: bool = False
    """Whether the job only keeps its place, until the link is less noisy."""
    limits: Limits | None = None
    """The operator's on the flow, when the job was admitted."""
    app_id: int = 0
    """It tells the flow's application from a namesake."""
    period: int = 0
    """A standing order's first period that may yet be served."""

    # The policy sets these when it admits the job. A restored job is made with them.
    reservation: Reservation | None = None
    starts: int | None = None
    """When a standing order's first period starts, or a set that names its start."""
    share: float = 0.0
    """The part of its periods that a standing order was promised."""

    # The policy sets these.
    rank: int = 0
    """The job's place in the queue. The lowest is served first."""
    window: Slice | None = None
    """The open window that the job has named, if it fits there."""
    holds_in: Slice | None = None
    """That window even if it does not fit. Its holds take the window's qubits before any others."""
    early_ns: int = 0
    """It is served as if its deadline were so much nearer, to be over by its window's end."""
    spared: float = 0.0
    """The part of its time that a queued job's chance leaves to other windows' orders."""
    stream_weight: int = 0
    """If above 0, a measured job has no place in the queue, but this part of the gaps."""
    owed_until: int = 0
    """If above 0, a measured job has its place only until `made` reaches this."""
    batch_ns: int = 0
    """How long a measured job's pairs may wait to be committed together."""
    setting: float = 1.0
    """The setting at which a measured job's attempts are made."""
    grant_at: int = 0
    """If it was granted no pairs, when to ask again. `NEVER` means after another job's turn."""
    search: Iterator[CounterOffer | None] | None = None
    """A refusal's counter-offers, of which each step tries one."""
    steps: Iterator[object] | None = None
    """If set, a refusal means only that the lead must take these steps and then ask again."""
    trial: object = None
    """What the `steps` work out."""

    group: str = ""
    """Legs of one group share this. A later round is needed only if the earlier ones fail."""

    @property
    def owner(self) -> tuple[str, int]:
        return self.flow, self.app_id

    @property
    def due(self) -> int:
        return self.deadline - self.early_ns

    @property
    def max_share(self) -> float:
        return self.limits.max_share if self.limits else 1.0

    @property
    def submitted(self) -> int:
        """About when the order was placed."""
        return self.deadline - self.terms.deadline_ns

    def waited_ns(self, now: int) -> int:
        """How long the policy has put its answer off."""
        return now - self.submitted - self.terms.verdict_margin_ns - self.late_ns

    def like(self, terms: Terms, submitted: int) -> "Job":
        """A fresh job of the same flow, for these terms if they were submitted at that time."""
        deadline = submitted + terms.deadline_ns - terms.verdict_margin_ns
        job = Job(
            self.flow, self.weight, terms, deadline, terms.pairs, self.delays, limits=self.limits
        )
        job.app_id = self.app_id
        return job if terms.start_ms is None else job.timed("", submitted + terms.start_ns)

    def timed(self, name: str, starts: int) -> "Job":
        """The job of the order of this name, with the start that its terms name."""
        group = "" if self.terms.round is None else group_of(name)
        return replace(self, starts=starts, group=group)
