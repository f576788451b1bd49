"""What an audit finds."""

from array import array
from collections import Counter
from collections.abc import Mapping
from enum import StrEnum
from typing import Literal

from msgspec import Struct, field

from entlink.lab.audit.records import Asked, Fault, Offer


class RecordError(ValueError):
    """The records cannot be audited at all."""


class Kind(StrEnum):
    """The ways to break a promise. docs/audit.md defines each."""

    PAIR_ID_REUSED = "pair_id_reused"
    PAIR_IN_TWO_ORDERS = "pair_in_two_orders"
    PAIR_NEVER_MADE = "pair_never_made"
    WRONG_LINK = "wrong_link"
    WRONG_MODE = "wrong_mode"
    WRONG_LABEL = "wrong_label"
    WRONG_MEASUREMENT = "wrong_measurement"
    WRONG_PARITY = "wrong_parity"
    WRONG_APPLICATION = "wrong_application"
    WRONG_TERMS = "wrong_terms"
    WRONG_PERIOD = "wrong_period"
    BEFORE_START = "before_start"
    UNREPORTED_PAIR = "unreported_pair"
    REPEATED_NOTICE = "repeated_notice"
    VOID_NOT_TOLD = "void_not_told"
    FALSE_VOID = "false_void"

    BELOW_MINIMUM = "below_minimum"
    BELOW_MINIMUM_AT_USE = "below_minimum_at_use"
    BELOW_CLAIMED_BOUND = "below_claimed_bound"
    RESET_WITHIN_HOLD = "reset_within_hold"

    NO_OUTCOME = "no_outcome"
    LATE_OUTCOME = "late_outcome"
    TWO_OUTCOMES = "two_outcomes"
    NO_REASON = "no_reason"
    CONTRADICTION = "contradiction"
    FALSE_FULFILMENT = "false_fulfilment"
    TOO_MANY_PAIRS = "too_many_pairs"
    UNREPORTED_PERIOD = "unreported_period"
    NOT_TOGETHER = "not_together"
    NEEDLESS_UNCONFIRMED = "needless_unconfirmed"
    LEFT_RUNNING = "left_running"
    UNACKNOWLEDGED_HANDOVER = "unacknowledged_handover"
    RECEIVER_NOT_TOLD = "receiver_not_told"
    ORDER_FORGOTTEN = "order_forgotten"
    UNKNOWN_ORDER = "unknown_order"
    SECOND_ORDER = "second_order"
    NEEDLESS_DOUBT = "needless_doubt"
    NOT_RESTORED = "not_restored"
    GAVE_UP_EARLY = "gave_up_early"
    ADMITTED_AFTER_GIVING_UP = "admitted_after_giving_up"

    OUT_OF_ORDER = "out_of_order"
    PERIOD_OUT_OF_ORDER = "period_out_of_order"
    LINE_JUMPED = "line_jumped"

    CHANCE_BELOW_CONFIDENCE = "chance_below_confidence"
    CHANCES_OVERSTATED = "chances_overstated"
    SHARE_OVERSTATED = "share_overstated"
    STANDSTILL = "standstill"
    STARVED = "starved"
    ABANDONED = "abandoned"
    SHARE_DENIED = "share_denied"
    WINDOW_LOST = "window_lost"
    WINDOW_REVIVED = "window_revived"
    WINDOW_DENIED = "window_denied"
    OUTSIDE_WINDOW = "outside_window"
    OVERBOOKED = "overbooked"
    OVER_LIMIT = "over_limit"
    SERVED_WHILE_DRAINED = "served_while_drained"

    @property
    def promise(self) -> int:
        """Its number in docs/guarantees.md: the kinds are listed promise by promise."""
        firsts = (
            Kind.PAIR_ID_REUSED,
            Kind.BELOW_MINIMUM,
            Kind.NO_OUTCOME,
            Kind.OUT_OF_ORDER,
            Kind.CHANCE_BELOW_CONFIDENCE,
        )
        kinds = list(Kind)
        return sum(kinds.index(first) <= kinds.index(self) for first in firsts)


class Doubt(StrEnum):
    """What the records leave undecided. None of it counts as passed."""

    PAIR_TRUTH = "pairs_without_truth"
    FIDELITY = "fidelities_undecided"
    CLAIMED_BOUND = "claimed_bounds_undecided"
    PAIR_REPORT = "pair_reports_outstanding"
    VOID = "voids_outstanding"
    OUTCOME = "outcomes_outstanding"
    RECEIVER_OUTCOME = "receiver_outcomes_outstanding"
    TIMING = "timings_undecided"
    ORDER_RECORDS = "orders_with_lost_records"
    BUSY_NODE = "owed_orders_refused_for_cpu"
    SUBMISSION = "orders_not_submitted"


MOST_UNJUDGED = 100
"""A run that leaves more orders to `Doubt.BUSY_NODE`, and judges none, says nothing on fairness."""


def is_undecided(owed_orders: int, unverified: Mapping[str, int]) -> bool:
    return not owed_orders and unverified.get(Doubt.BUSY_NODE, 0) > MOST_UNJUDGED


class Violation(Struct, frozen=True):
    promise: int
    kind: Kind
    detail: str
    order: str | None = None
    link: str | None = None

    def __str__(self) -> str:
        return f"promise {self.promise}, {self.kind}: {self.order or self.link}: {self.detail}"


class ChanceTally(Struct):
    """Admitted orders that ended without being cancelled."""

    orders: int = 0
    failed: int = 0
    stated: float = 0.0
    """The failures that their chances predict."""

    def add(self, risk: float, failed: bool) -> None:
        self.orders += 1
        self.failed += failed
        self.stated += risk

    def __add__(self, other: "ChanceTally") -> "ChanceTally":
        return ChanceTally(
            self.orders + other.orders, self.failed + other.failed, self.stated + other.stated
        )

    def __str__(self) -> str:
        return f"{self.failed:,} of {self.orders:,} failed, against {self.stated:,.1f} stated"


class Chances(Struct):
    all: ChanceTally = field(default_factory=ChanceTally)
    tested: ChanceTally = field(default_factory=ChanceTally)
    """Those that nothing excuses."""
    off_calibration: ChanceTally = field(default_factory=ChanceTally)
    """Those excused only by hardware that had left its calibration too recently to be noticed."""
    pooled: ChanceTally = field(default_factory=ChanceTally)
    """The tested ones, where each link's worst drought counts as the failures that it foretold."""

    def __add__(self, other: "Chances") -> "Chances":
        return Chances(
            self.all + other.all,
            self.tested + other.tested,
            self.off_calibration + other.off_calibration,
            self.pooled + other.pooled,
        )


class ViolationLog:
    """Collects what the checks find, keeping the first violation of each kind for each order."""

    def __init__(self) -> None:
        self.tested_orders: set[str] = set()
        self._violations: dict[tuple[Kind, str | None], Violation] = {}
        self.unverified: Counter[str] = Counter()
        self.late_while_frozen = 0
        self.chances = Chances()
        self.owed_orders = self.owed_unserved = self.pairs_off_calibration = 0

    def violation(
        self, kind: Kind, detail: str, order: str | None = None, link: str | None = None
    ) -> None:
        key = kind, order or link
        if key not in self._violations:
            self._violations[key] = Violation(kind.promise, kind, detail, order, link)

    def doubt(self, doubt: Doubt, count: int = 1) -> None:
        self.unverified[doubt.value] += count

    def violations(self) -> list[Violation]:
        return sorted(self._violations.values(), key=lambda violation: violation.promise)


class PeriodFacts(Struct, gc=False):
    reported: int
    """By the requester, as served or missed."""
    served: int
    """At both ends."""
    longest_gap_ns: int
    """With no set for both, from its start to the last report."""


class OrderFacts(Struct, gc=False):
    """One order, as its requester saw it. Times are on the reference clock."""

    name: str
    row: int | None
    link: str
    app: str
    terms: Asked
    submitted: int
    outcome: Literal["fulfilled", "failed", "refused", "unanswered", "open"]
    reason: str | None
    chance: float | None
    answered: int | None
    ended: int | None
    pairs: int
    """Received by both applications."""
    one_sided: int
    """Received by only one."""
    handover_ns: int | None
    """For a fulfilled stored order: from its last pair's attempt, or from its acknowledgement if
    that is later, until both applications had the pair."""
    counter_offers: tuple[Offer, ...]
    last_delivery: int | None
    tested: bool = False
    """Whether it counted in the test of stated chances."""
    cause: str | None = None
    """Of a refusal."""
    periods: PeriodFacts | None = None
    """Of a standing order that was acknowledged."""


class AuditReport(Struct):
    violations: list[Violation]
    unverified: dict[str, int]
    late_while_frozen: int
    """Outcomes that came late only because the application's process was not running."""
    chances: Chances
    owed_orders: int
    """The orders within their application's share, on which the test of fairness rests."""
    owed_unserved: int
    pairs_off_calibration: int
    """Pairs that fell short only by noise that was too recent to be noticed."""
    orders: list[OrderFacts]
    started: int
    ended: int
    last_order_at: int
    pairs_delivered: int
    pairs_one_sided: int
    heralds_for_orders: int
    """Heralds made while an order of their mode was open on their link, up to the last order."""
    simulator_late_ns: "array[int]"
    """One figure for each stored pair and each measured batch."""
    deliveries: "dict[str, array[int]]"
    """For each link, sorted: when a requester got a measured batch or its first stored pairs."""
    faults: list[Fault]
    """As they were injected, on the reference clock."""
    frozen_ns: int
    """The sum of the applications' recorded freezes."""
    clock_error_ns: int
    """The widest interval that a comparison of two clocks gave; 0 on one machine."""
