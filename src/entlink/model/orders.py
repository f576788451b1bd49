"""What an application asks for, and the ways in which the answer can be no."""

import math
from enum import StrEnum
from typing import Annotated, Literal, Self

from msgspec import Meta, Struct, field
from msgspec.structs import replace

from entlink.model.physics import Basis
from entlink.model.time import MAX_DRIFT, MS, in_words

MAX_PAIRS = 1_000_000_000
MIN_DEADLINE_MS = 6
"""Twice the least margin that lets a client's timer keep a deadline."""
MAX_DEADLINE_MS = 7 * 24 * 3600 * 1000
MAX_HOLD_MS = 60_000
MAX_BASES = 16
MIN_PERIOD_MS = 10
MAX_START_MS = 1000
"""A link may promise all of its time this far ahead. A standing order can start a period later."""

Mode = Literal["keep", "measure"]
Bases = Annotated[tuple[Basis, ...], Meta(min_length=1, max_length=MAX_BASES)]


class Terms(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The part of an order that decides whether a link can serve it."""

    # Earlier releases expect the fields with a factory, which are always written, and no others.
    mode: Mode
    pairs: Annotated[int, Meta(ge=1, le=MAX_PAIRS)]
    min_fidelity: Annotated[float, Meta(ge=0, le=1)]
    deadline_ms: Annotated[float, Meta(gt=0, le=MAX_DEADLINE_MS)]
    together: bool = field(default_factory=bool)
    hold_ms: Annotated[float, Meta(ge=0, le=MAX_HOLD_MS)] = field(default_factory=int)
    confidence: Annotated[float, Meta(ge=0, le=1)] = field(default_factory=lambda: 0.95)
    use_within_ms: Annotated[float, Meta(ge=0, le=MAX_HOLD_MS)] | None = None
    """Stored pairs stay at `min_fidelity` for this long after their delivery."""
    period_ms: Annotated[float, Meta(ge=MIN_PERIOD_MS, le=MAX_DEADLINE_MS)] | None = None
    periods: Annotated[int, Meta(ge=1, le=MAX_PAIRS)] | None = None
    """A standing order is for one set of `pairs` in each of so many periods."""
    start_ms: Annotated[float, Meta(ge=0, le=MAX_DEADLINE_MS)] | None = None
    """A set is gathered, or a standing order's periods run, from so long after the submission."""
    fresh: bool = False
    """The station empties the memory when the set's turn comes, so all its pairs are newer."""
    round: Annotated[int, Meta(ge=0, le=MAX_PAIRS)] | None = None
    """The set is a leg of this round of a group, and is fulfilled only if the round counts."""

    @classmethod
    def standing(
        cls,
        pairs: int,
        min_fidelity: float,
        period_ms: float,
        periods: int,
        *,
        use_within_ms: float | None = None,
        hold_ms: float | None = None,
        confidence: float = 0.95,
        deadline_ms: float | None = None,
    ) -> Self:
        """By default a set is held for 10 ms past its use, and the outcome has 3 s to spare."""
        if hold_ms is None:
            hold_ms = min((use_within_ms or 0) + 10, period_ms)
        if deadline_ms is None:
            deadline_ms = least_deadline_ms(period_ms, periods) + 3000
        holding = True, hold_ms, confidence, use_within_ms
        return cls("keep", pairs, min_fidelity, deadline_ms, *holding, period_ms, periods)

    def __str__(self) -> str:
        kind = "measured" if self.mode == "measure" else "fresh" if self.fresh else "stored"
        pairs = f"{self.pairs} {kind} {'pairs' if self.pairs > 1 else 'pair'}"
        if self.together:
            pairs += " together"
        pairs += f" of fidelity {self.min_fidelity:g}"
        if self.use_within_ms:
            pairs += f" for {in_words(self.use_within_ms)},"
        if self.start_ms:
            pairs = f"{pairs.rstrip(',')}, starting in {in_words(self.start_ms)},"
        if self.periods and self.period_ms:
            length = in_words(self.periods * self.period_ms)
            return f"{pairs} every {in_words(self.period_ms)} for {length}"
        return f"{pairs} within {in_words(self.deadline_ms)}"

    @property
    def objection(self) -> str | None:
        """Why they cannot be asked for. It is no part of the type, as old records may have any."""
        if self.deadline_ms < MIN_DEADLINE_MS:
            return (
                f"`deadline_ms` must be at least {MIN_DEADLINE_MS}, or no outcome would be in time"
            )
        if self.use_within_ms and not (self.mode == "keep" and self.use_within_ms <= self.hold_ms):
            return "`use_within_ms` needs stored pairs, and a `hold_ms` that is at least as long"
        if self.periods is None and self.period_ms is None:
            is_plain = self.start_ms is None and self.round is None and not self.fresh
            return None if is_plain else self._objection_as_a_set
        if self.fresh or self.round is not None:
            return "a standing order can have neither `fresh` nor `round`"
        if self.start_ms and self.start_ms > MAX_START_MS + (self.period_ms or 0):
            return f"a standing order must start within {MAX_START_MS} ms and one period"
        if not (self.periods and self.period_ms):
            return "a standing order needs both `period_ms` and `periods`"
        if self.mode != "keep" or not self.together:
            return "a standing order is for stored pairs, `together`"
        if not self.hold_ms <= self.period_ms:
            return "a standing order's `hold_ms` must be at most its `period_ms`"
        if self.pairs * self.periods > MAX_PAIRS:
            return f"`pairs` times `periods` must be at most {MAX_PAIRS}"
        least_ms = least_deadline_ms(self.period_ms, self.periods) + (self.start_ms or 0)
        if not self.deadline_ms >= least_ms - 0.001:  # which may have been rounded up
            return f"`deadline_ms` must be at least {least_ms:.12g} for these periods"
        return None

    @property
    def _objection_as_a_set(self) -> str | None:
        if self.mode != "keep" or not (self.together or self.pairs == 1):
            return "a start, `fresh` and `round` need stored pairs, `together`"
        if self.start_ms is None:
            return None if self.round is None else "`round` needs `start_ms`"
        if self.start_ms > MAX_START_MS:
            return f"a set must start within {MAX_START_MS} ms"
        if self.deadline_ms <= self.start_ms:
            return "`deadline_ms` counts from the submission, and must end after the start"
        return None

    @property
    def is_resumable(self) -> bool:
        """Whether it outlives its clients, and the loss of pairs."""
        return self.mode == "measure" or self.periods is not None

    def starting_in(self, start_ms: float) -> Self:
        """A standing order's deadline moves with its start."""
        later_ms = start_ms - (self.start_ms or 0) if self.periods else 0
        return replace(self, start_ms=start_ms, deadline_ms=self.deadline_ms + later_ms)

    def min_at_delivery(self, decay_ms: float) -> float:
        """The fidelity that leaves a pair `min_fidelity` when it is used. It can be above 1."""
        if not self.use_within_ms or self.min_fidelity <= 0.25:
            return self.min_fidelity
        decays = min(self.use_within_ms * (1 + 2 * MAX_DRIFT) / decay_ms, 100)
        return 0.25 + (self.min_fidelity - 0.25) * math.exp(decays)

    @property
    def deadline_ns(self) -> int:
        return int(self.deadline_ms * MS)

    @property
    def start_ns(self) -> int:
        return int((self.start_ms or 0) * MS)

    @property
    def hold_ns(self) -> int:
        return int(self.hold_ms * MS)

    @property
    def period_ns(self) -> int:
        return int((self.period_ms or 0) * MS)

    @property
    def period_grace_ns(self) -> int:
        """How long after a period's end its set may still be on its way."""
        return min(self.period_ns // 2, 200 * MS)

    @property
    def verdict_margin_ns(self) -> int:
        """How long before the deadline a client that has heard nothing declares failure."""
        return min(max(int(self.deadline_ms * MS) // 50, 3 * MS), 50 * MS)

    @property
    def unanswered_margin_ns(self) -> int:
        """The same for an order with no answer yet, which has little to lose by a safer one."""
        return max(self.verdict_margin_ns, min(20 * MS, self.deadline_ns // 4))


def group_of(leg: str) -> str:
    """The names of a group's legs differ only after their last dot."""
    return leg.rpartition(".")[0]


def least_deadline_ms(period_ms: float, periods: int) -> float:
    """The link's clock times the periods, and the requester's the deadline."""
    return round(1.01 * period_ms * periods + min(period_ms / 2, 200) + 200, 3)


class Reason(StrEnum):
    """Why an order was refused or failed."""

    # The hardware cannot do it, even when idle.
    FIDELITY_UNREACHABLE = "fidelity_unreachable"
    TOO_FEW_QUBITS = "too_few_qubits"
    HOPELESS = "hopeless"
    # The link cannot do it now.
    OVERLOADED = "overloaded"
    OVER_SHARE = "over_share"
    LINK_DARK = "link_dark"
    LINK_NOISY = "link_noisy"
    LINK_DOWN = "link_down"
    CATCHING_UP = "catching_up"
    DISK_TROUBLE = "disk_trouble"
    DRAINING = "draining"
    TOO_MANY_ORDERS = "too_many_orders"
    # The order is not welcome.
    NO_SUCH_LINK = "no_such_link"
    NOT_ACCEPTING = "not_accepting"
    OVER_RECEIVER_LIMIT = "over_receiver_limit"
    ID_IN_USE = "id_in_use"
    WINDOW_CLOSED = "window_closed"
    # It was acknowledged, and then failed.
    DEADLINE = "deadline"
    HANDOVER_MISSED = "handover_missed"
    CANCELLED = "cancelled"
    UNMATCHED = "unmatched"
    NODE_UNREACHABLE = "node_unreachable"
    HISTORY_LOST = "history_lost"
    # The nodes lack it, so a client cannot learn more. No record has these reasons.
    FORGOTTEN = "forgotten"
    IN_DOUBT = "in_doubt"


REASONS_OF_ABSENCE = frozenset((Reason.FORGOTTEN, Reason.IN_DOUBT))


class Cause(StrEnum):
    """What lies behind `overloaded`, `over_share`, `too_many_orders` or `link_down`."""

    QUEUE = "queue"
    """Admitted orders take the link's time."""
    QUBITS = "qubits"
    """Applications are holding them."""
    PLACES = "places"
    """The queue has no place left for this application."""
    COLD = "cold"
    """The order needs a memory that has had time to fill."""
    DIM = "dim"
    """The link makes fewer pairs than its calibration says."""
    NOISY = "noisy"
    """Its pairs are worse than its calibration says, and so do not last as long."""
    DELAY = "delay"
    """Messages, or the order's applications, are slow."""
    DISK = "disk"
    CPU = "cpu"
    SHARE = "share"
    """The room is left for applications that have had less."""
    RESERVE = "reserve"
    """The room is left for newcomers."""


LimitName = Literal["max_share", "max_duration"]


class Limits(Struct, frozen=True, array_like=True):
    """The most that a link promises one application at one of its ends."""

    max_share: float = 1.0
    """Of the link's time, and of its qubits for long holds."""
    max_duration_ms: float = math.inf
    """Of a deadline, a hold or a window."""


class CounterOffer(Struct, frozen=True):
    """A nearby order that the link would admit."""

    terms: Terms
    chance: float


class Quote(Struct, frozen=True):
    """A link's answer to some terms. With no `reason`, it would admit them."""

    chance: float
    reason: Reason | None = None
    retry_after_ms: float | None = None
    """When the same terms are worth trying again; None if they never are."""
    counter_offers: tuple[CounterOffer, ...] = ()
    cause: Cause | None = None
    """Where the reason has several, the one that applies."""
    limit: LimitName | None = None
    """With the cause `share`: the operator's limit that stands in the way, if one does."""


class Lost(Struct, frozen=True, order=True, forbid_unknown_fields=True):
    """A run of an order's pairs that one application did not get."""

    position: int
    count: int
    first_pair: Annotated[str, Meta(max_length=200)]
    last_pair: Annotated[str, Meta(max_length=200)]

    @property
    def end(self) -> int:
        return self.position + self.count
