"""Each order's story, condensed from its records. All times are stamps (see clocks.py)."""

from array import array

from msgspec import Struct, field

from entlink.lab.audit.evidence.spells import Interval
from entlink.lab.audit.evidence.truth import LinkTruth
from entlink.lab.audit.records import Asked, Offer


class Told(Struct, gc=False):
    """An application was told an order's state."""

    at: int
    state: str
    reason: str | None
    cause: str | None = None
    behind: int = 0


class Lookup(Struct, gc=False):
    node: str
    app: str
    asked: int
    answer: Told


class Reading(Struct, gc=False):
    """An application measured its half of a stored pair."""

    at: int
    basis: str
    bit: int
    gates: int


class PeriodReport(Struct, gc=False):
    """A period's set, some missed periods, or with none at all, where a new client carries on."""

    at: int
    first: int
    count: int
    pairs: int = 0
    key: int = 0
    """Of the set's last pair."""

    @property
    def end(self) -> int:
        return self.first + self.count

    @property
    def is_resumption(self) -> bool:
        return not self.count


class EndStory(Struct, gc=False):
    """What one application saw of an order. A pair is known by its key (see `Epoch.key_base`)."""

    node: str
    app: str
    part: int
    """The part of the history that it last wrote to, which stands for its process."""
    incoming: Asked | None = None
    outcomes: tuple[Told, ...] = ()

    link: LinkTruth | None = None
    reported: "array[int]" = field(default_factory=lambda: array("q"))
    """In order, the lost ones included."""
    last_reported: tuple[str, int] = ("", -1)
    lost: set[int] | None = None
    last_lost_at: int | None = None
    first_miss: Interval | None = None
    """From the birth of the first lost batch's youngest pair, until that report."""
    voids: tuple[tuple[str, str, bool], ...] = ()
    """The first and last pair of each run, and whether it was marked in doubt."""
    labels_without_truth: dict[int, int] | None = None
    first_never_made: tuple[int, int] | None = None
    """The key of a pair that was reported in doubt and did not exist, and when."""

    resumed_at: int | None = None
    unsaved: set[int] | None = None
    """Handed to an earlier client, and beyond the cursor that a later one resumed from."""
    unrecorded: int = 0
    """How many pairs a killed client saved without recording them."""

    modes: int = 0
    first_handed_at: int | None = None
    last_handed_at: int | None = None
    progress: list[tuple[int, int]] | None = None
    """The time and size of each measured batch."""
    first_born: int | None = None
    last_born: int | None = None
    fidelity_at_most: float = 1.0
    """The worst stored pair's true fidelity, on the kindest reading of the records."""
    worst_pair: int = 0
    fidelity_at_least: float = 1.0
    """The same on the harshest."""
    resets: list[tuple[int, int, int]] | None = None
    """For each delivered half that the service ended: its key, its delivery and that end."""
    discards: list[tuple[int, int, int]] | None = None
    """The same for each delivered pair of which it ended either half."""
    readings: dict[str, Reading] | None = None
    """By pair ID."""

    periods: list[PeriodReport] | None = None

    def add_period(self, report: PeriodReport) -> None:
        if self.periods is None:
            self.periods = []
        self.periods.append(report)

    def kept(self) -> set[int]:
        """The pairs that the application has."""
        return set(self.reported).difference(self.lost or ())

    def handed(self) -> set[int]:
        """The pairs that it ever had."""
        return self.kept().union(self.unsaved or ())


class Story(Struct, gc=False):
    name: str
    number: int
    requester: EndStory
    receiver: EndStory | None = None

    terms: Asked | None = None
    """None if the submission is not on record; the fields of this group are then unset."""
    link: str = ""
    peer: str = ""
    receiver_app: str = ""
    row: int | None = None
    window: str = ""
    submitted: int = 0
    deadline: int = 0

    acknowledged_at: int | None = None
    acknowledged_again_at: int | None = None
    refusal: Told | None = None
    chance: float | None = None
    counter_offers: tuple[Offer, ...] = ()
    cancelled_at: int | None = None
    lookups: tuple[Lookup, ...] = ()
    notices: tuple[tuple[int, str, str], ...] = ()
    """When the receiver heard that its ticket is in doubt, with the first and the last pair."""
    was_chosen: bool = False
    was_confirmed: bool = False
    """Whether a leg's set came to the hub again, after the hub had chosen its round."""
    had_its_turn: bool = False
    group_hold_ms: float = 0

    shared: int = 0
    """How many pairs both applications have. Set by the comparison of the two ends."""
    one_sided: int = 0

    @property
    def verdict(self) -> Told | None:
        """How the order ended, as the requester first learnt it."""
        return self.requester.outcomes[0] if self.requester.outcomes else self.refusal

    @property
    def fulfilled(self) -> bool:
        return self.verdict is not None and self.verdict.state == "fulfilled"

    @property
    def was_served(self) -> bool:
        """Whether the link did its part. A group's leg can then still lack the other legs."""
        if self.verdict and self.verdict.reason == "unmatched" and (terms := self.terms):
            if self.was_chosen:
                taken = len(self.receiver.handed()) if self.receiver else 0
                return self.was_confirmed and (taken >= terms.pairs or not self.had_its_turn)
            return terms.round is not None and len(self.requester.reported) >= terms.pairs
        return self.fulfilled

    def is_noticed(self, pair: str) -> bool:
        return any(first <= pair <= last for _, first, last in self.notices)

    @property
    def is_standing(self) -> bool:
        return self.terms is not None and self.terms.periods is not None

    @property
    def ends(self) -> tuple[EndStory, ...]:
        return (self.requester,) if self.receiver is None else (self.requester, self.receiver)

    @property
    def open_until(self) -> int:
        verdict = self.verdict
        return self.deadline if verdict is None else verdict.at
