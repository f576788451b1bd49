"""What the lead of a link asks of a policy. All times are on the link's clock."""

from collections.abc import Collection, Iterator
from typing import NamedTuple, Protocol

from msgspec import Struct

from entlink.model.delays import Delay
from entlink.model.orders import CounterOffer, Quote, Terms
from entlink.model.physics import Calibration
from entlink.model.slot import Slot, Warmth
from entlink.model.time import NEVER


class Delays(NamedTuple):
    """What has been measured of the software around one order, at the slower end."""

    herald: Delay = Delay()
    """From binding a pair until a node reads its herald."""
    taking: Delay = Delay()
    """From there until its application has it."""
    overstay: Delay = Delay()
    """From there until its qubit is released, less the hold."""
    peer_ns: int = 0
    """A round trip between the ends."""
    sync: Delay = Delay()
    queueing_ns: int = 0
    """How long an order may wait for its turn in a node."""
    grace_ns: int = 0
    """For `Recipe`."""
    is_cpu_short: bool = False
    keeping: Delay = Delay()
    """What a hand-over loses to making sure that the device keeps the halves."""
    saving: Delay = Delay()
    """All of a measured order's waits for the disks."""
    is_sealed_at_holder: bool = False
    """A measured order is safe at the follower first, so a holder there hears a hop sooner."""


class Job(Struct, eq=False):
    """An order as a policy sees it."""

    flow: str
    """Who is asking, for fairness: `node/application`."""
    weight: float
    terms: Terms
    deadline: int
    """When the holder must have heard that the order is complete."""
    remaining: int
    delays: Delays
    came_late: bool = False
    """Whether it had lost much of its time on the way to the policy."""
    made: int = 0
    """The pairs that a measured order has had, the lost ones included."""

    stands_for: int = 1
    """How many orders of its flow. A full machine has refused the others unseen."""
    has_lapsed: bool = False
    """Whether its place may have been promised to others. The policy keeps this up to date."""
    returns_by: int = -NEVER
    """After an epoch, a stored job's place is kept for its readers until this time."""

    # Set by the policy
    allotted: float | None = None
    """As in its record. The lead sets it if it restores the order."""
    is_suspended: bool = False
    rank: int = 0
    """Its place in the queue. The lead sets it if the order keeps that through an epoch."""
    stream_weight: int = 0
    """Above 0, a measured order has no place in the queue, but this part of its gaps."""
    owed_until: int = 0
    """Above 0, it has its place only until `made` is this."""
    batch_ns: int = 0
    setting: float = 1.0
    """Of a measured order's attempts."""
    judge_at: int = 0
    """If its answer is put off: until when."""
    grant_at: int = 0
    """If it has been granted no pairs: when to ask again. `NEVER`: after another's grant or end."""

    # Of a standing order
    not_before: int = -NEVER
    """The latest that the link's clock may have read when it came."""
    first_delays: Delays | None = None
    """As they were when the lead first had it, and before any slow spell since."""
    starts: int | None = None
    share: float = 0.0
    """Of its periods, as it was promised. The lead sets both if it restores the order."""
    period: int = 0
    """The first that may yet be served. The lead keeps it up to date, and `delays` too."""
    leaves_search: bool = False
    """Whether a refusal may come without its counter-offers, and leave them to `search`."""
    search: Iterator[CounterOffer | None] | None = None
    """Each step tries one."""
    steps: Iterator[object] | None = None
    """With `leaves_search`, a refusal may only mean: take these steps, and then ask again."""
    trial: object = None
    """What they work out."""


class Policy(Protocol):
    """One link's admission and order of service. `policies.create` makes one by name."""

    @property
    def warmth(self) -> Warmth:
        """How an idle memory is to be kept warm."""

    @property
    def waiting(self) -> Collection[Job]:
        """In the order in which to ask again."""

    @property
    def review_at(self) -> int:
        """When to call `review`. It changes with the jobs."""

    def review(self, now: int) -> list[Job]:
        """The measured jobs that have fallen behind, and now have a place in the queue."""

    def stop_warming(self, idle_ns: int, now: int) -> None:
        """If the memory has been warm and unused for so long, let `warmth` be none."""

    def succeed(self, old: "Policy") -> None:
        """Take over the holds that the policy of an earlier calibration knew of."""

    def begin(self, clock: int, now: int) -> None:
        """An epoch starts, on the clock of this name, with no jobs and an empty memory."""

    def set_rate(self, rate: float) -> None:
        """The success chance that the station sees, over the calibration's."""

    def set_link(self, link: Calibration) -> None:
        """Before an epoch starts: the calibration, lowered by what test pairs have shown."""

    def quote(self, job: Job, now: int) -> Quote:
        """What `admit` would answer, changing nothing."""

    def admit(self, job: Job, now: int) -> Quote | None:
        """Take the job on, unless the answer has a reason.

        With None the job is `waiting`: ask again after each `remove`, and at its `judge_at`.
        """

    def restore(self, job: Job, now: int) -> None:
        """Take on a job that was admitted earlier, and has since been removed."""

    def suspend(self, job: Job, now: int) -> None:
        """Keep the place of an admitted job that cannot be served until the link is less noisy."""

    def remove(self, job: Job, now: int) -> None: ...

    def grant(self, job: Job, now: int) -> tuple[int, Slot]:
        """How many of a stored job's pairs to grant next, and how to serve them.

        None at all if it must wait until its `grant_at`, or its last period is over.
        """

    def streams(self, job: Job) -> None:
        """A measured job is in the devices' table."""

    def bound(self, job: Job, halves: list[int], spare: int, at: int) -> None:
        """The station has bound these to a stored job, and had `spare` left."""

    def holds(self, job: Job, halves: list[int], at: int) -> None:
        """The same for a job that is over."""

    def freed(self, first_half: int, end: int, left: int, now: int) -> None:
        """One end's qubits of those are free, early or late, but for `left` of them."""

    def overstays(
        self, flow: str, first_half: int, end: int, count: int, until: int, now: int
    ) -> None:
        """One end still has so many after their hold. `freed` follows, by `until` at the latest."""

    def takes_reserve_at(self, job: Job, first_half: int) -> int:
        """When a standing job's set that overstays has taken time that other jobs are owed.

        `NEVER` if it is free by then, or no job waits.
        """

    def forget_holds(self) -> None:
        """All the qubits that applications held are being reset."""

    def occupied(self, until: list[int]) -> None:
        """Halves from before the epoch keep their qubits until these times, in order."""

    def pace(self, job: Job, attended: bool, now: int) -> None:
        """A measured job's counts, or whether its readers keep up, may have changed."""
