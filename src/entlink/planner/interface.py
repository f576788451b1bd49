"""What the lead of a link asks of a scheduling policy. All times are on the link's clock."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from entlink.model.orders import Quote, Reason, Terms
from entlink.model.physics import idle_cutoff_ns
from entlink.model.time import MS, NEVER, Reach

GLANCE_NS = 10 * MS
"""How often an order that waits for pairs is judged again."""


@dataclass(slots=True, eq=False)
class Job:
    """An order as a policy sees it. The lead keeps `remaining` to `newest` up to date."""

    name: str
    flow: str
    """Who is asking, for fairness: `node/application`."""
    weight: float
    terms: Terms
    deadline: int
    """When the requester must have heard that the order is complete."""
    remaining: int
    """Pairs still to commit."""
    credit: int
    """How many of those its readers have room for."""
    ready: bool = False
    """Whether both ends have it on disk. Until then it can be attempted for, but not assigned."""
    newest: int = 0
    """The last half that it was assigned. Pair IDs increase, so it can take only later ones."""
    overstay_ns: int = 0
    """How much longer than their terms say its flow's orders have lately kept their qubits."""
    lag_ns: int = 0
    """The same on average, where it is slight, and so slows the link but is no hoarding."""
    lag_spread_ns: int = 0
    """Its standard deviation from one commit to the next."""
    stands_for: float = 1.0
    """How many orders its flow places for each that a crowded machine lets through."""
    patience_ns: int = 0
    """How long its answer can be put off."""
    reach: Reach = Reach()  # noqa: RUF009 (a tuple)
    """What the way to its applications and back adds to the link's hand-over times."""

    @property
    def hold_ns(self) -> int:
        return self.terms.hold_ns + self.overstay_ns


class Unheralded(NamedTuple):
    """The hardware is keeping halves under a cut-off, and tells nobody of them."""

    since: int
    """It may have had none then, and has had every qubit that is not held now."""
    cutoff_ns: int
    gather: bool = False

    @property
    def idle_ns(self) -> int:
        """The cut-off while no order waits."""
        return idle_cutoff_ns(self.cutoff_ns, gather=self.gather)

    def serves(self, cutoff_ns: int) -> bool:
        """Cut-offs drift with the hand-over times, and a new one would cost a new plan."""
        return abs(cutoff_ns - self.cutoff_ns) <= self.cutoff_ns // 16


@dataclass(slots=True)
class View:
    """The link as the lead knows it."""

    now: int
    halves: list[int]
    """Attempt times of the stored pairs that no order has yet, oldest first."""
    heard_until: int
    """Successes after this time may exist, their heralds held back as the last `Decision` asked."""
    held: list[tuple[int, int]]
    """(when they should be free, how many) for the qubits of committed pairs."""
    handover_ns: int
    """The usual time from a commit until both applications have its pairs."""
    slow_handover_ns: int
    """The same for nearly the slowest recent ones."""
    strained: bool = False
    """Whether the lead's machine is full, and has no CPU to spare."""
    has_cutoffs: bool = False
    """Whether the hardware can reset old halves by itself, and may be left to."""
    unheralded: Unheralded | None = None
    crowded_handover_ns: int = 0
    """What the slowest ones take, to judge by the waits for a CPU. A link times too few to tell."""
    station_rtt_ns: int = 0
    """A pair loses about this much of its life to its herald's way and to doubt about the clock."""

    @property
    def crowded(self) -> bool:
        return self.crowded_handover_ns > self.slow_handover_ns


class Share(NamedTuple):
    """A measured order's place in the schedule."""

    job: Job
    weight: int
    first: int
    """How many more of its pairs, past those committed, go before any stored pair."""
    batch_ns: int


class Foregone(NamedTuple):
    """The next decision, if nothing happens first but heralds that complete the first order.

    The lead then commits without waiting for the policy, as those pairs are decaying.
    """

    job: Job
    usable_ns: int
    """The age up to which it can take a half."""
    until: int

    def halves(self, spare: Iterable[int], now: int) -> list[int]:
        """Those that complete the job, or none."""
        job, oldest = self.job, max(now - self.usable_ns, self.job.newest)
        usable = [half for half in spare if half > oldest]
        return usable[: job.remaining] if len(usable) >= job.remaining and now < self.until else []


@dataclass(slots=True)
class Decision:
    assign: list[tuple[Job, list[int]]] = field(default_factory=list)
    """Commit these halves, oldest first, to these stored orders."""
    drop: list[int] = field(default_factory=list)
    fail: list[tuple[Job, Reason]] = field(default_factory=list)
    stock: int = 0
    """Store pairs until this many are unassigned; the link's qubit count or more means always."""
    report_at: int = 0
    """Herald without delay once this many are unassigned."""
    report_within_ns: int = 0
    """Until then, a herald may wait this long."""
    cutoff_ns: int = 0
    """`stock` comes first from the unheralded halves of up to this age. Beyond it, and with no
    `shares`, the hardware stores such halves for the next order."""
    gather: bool = False
    """Leave all of `stock` unheralded, and under the cut-off, until it is complete."""
    shares: list[Share] = field(default_factory=list)
    wake_at: int = NEVER
    foregone: Foregone | None = None


class Policy(Protocol):
    """One link's admission and schedule. `entlink.planner.policies.create` makes one by name."""

    def quote(self, job: Job, view: View) -> Quote:
        """What `admit` would answer, changing nothing."""

    def admit(self, job: Job, view: View) -> Quote | Job:
        """Take the job on, unless the answer has a reason.

        One with patience may get a job to wait for instead. Ask again once that is removed
        or the patience is over. If it is the job itself, ask again after `GLANCE_NS`.
        """

    def restore(self, job: Job, view: View) -> None:
        """Take on a job that was admitted before a restart."""

    def remove(self, job: Job) -> None:
        """The job has all its pairs, or has failed."""

    def missed(self, flow: str, now: int) -> None:
        """A stored order of this flow has failed by a late hand-over."""

    def decide(self, view: View) -> Decision:
        """Called after anything changes, and at `wake_at`.

        `stock` and `report_at` describe the link once `assign`, `drop` and `fail` are carried out.
        The lead fails an order at its deadline whatever the policy does.
        """
