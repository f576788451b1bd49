"""The questions that the record store answers, and its answers. docs/records.md describes it.

An answer with a `next` cursor is one page, and may be empty. The same question with that cursor as
its `after` gets the next page. Hours and seconds count from 1970, in UTC.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from entlink.model.orders import Cause, LimitName, Quote, Reason, Terms
from entlink.model.windows import Window

FIRST_HOUR, END_HOUR = -24 << 24, 24 << 24
MAX_PAGE = 20_000

Hour = Annotated[int, Meta(ge=FIRST_HOUR, le=END_HOUR)]
Limit = Annotated[int, Meta(ge=1, le=MAX_PAGE)]
Cursor = Annotated[str, Meta(max_length=600)]
Per = Literal["hour", "day", "month", "total"]
Period = tuple[int, int]
"""From one second to another."""
Outcome = Literal["fulfilled", "failed", "unconfirmed", "running", "failed_or_refused", "refused"]
"""An order is `refused` if the lead admitted it too late for its node. That is no usage."""
Certainty = Literal["complete", "presumed", "unverified", "incomplete", "unavailable"]
"""From best to worst. docs/usage.md explains each."""


class Party(Struct, frozen=True):
    """One application, and none of the others that have had its name."""

    node: str
    app: str
    ids: tuple[int, int]
    """The least and the greatest `Ticket.app_id` that is this application's."""


class Selection(Struct, frozen=True, omit_defaults=True):
    """The orders that a question is about. An empty list leaves nothing out."""

    since: Hour = FIRST_HOUR
    until: Hour = END_HOUR
    """The first hour to leave out."""
    links: tuple[str, ...] = ()
    nodes: tuple[str, ...] = ()
    """Only these nodes' links."""
    apps: tuple[str, ...] = ()
    """Only the orders that they placed. Each is `APP` or `NODE/APP`."""
    receivers: tuple[str, ...] = ()
    party: Party | None = None
    """Only the orders that it placed or accepted, and only its own refusals."""


class _Message(Struct, tag=True, omit_defaults=True):
    pass


# Usage


class GetUsage(_Message):
    of: Selection = Selection()
    per: Per = "hour"
    after: Cursor = ""
    limit: Limit = MAX_PAGE
    """A page ends with the link's period in which it reaches so many rows."""
    has_rows: bool = True
    """Without them it tells only what is known of each link, which takes far less work."""
    with_refusals: bool = False
    """What is known of each link must hold for its refusals too, as service levels need."""


class UsageRow(Struct):
    period: str
    """Such as `2027-01-08T17:00:00Z`, `2027-01-08`, `2027-01` or `total`."""
    link: str
    node: str
    app: str
    receiver: str
    state: Certainty
    fulfilled: int
    failed: int
    unconfirmed: int
    running: int
    failed_or_refused: int
    pairs: int
    pairs_in_doubt: int
    pairs_lost: int
    qubit_s_booked: float
    qubit_s_held: float
    qubits_untimed: int
    app_id: int = 0
    """It tells the requester from other applications that have had its name at its node."""


class Coverage(Struct):
    """What is known of one link in the time that was asked for."""

    link: str
    state: Certainty
    since_s: int | None = None
    """When its records begin."""
    through_s: int | None = None
    """When its ends last said that the store has every order."""
    gaps: list[Period] = []
    """These times are `incomplete`."""
    presumed: list[Period] = []
    unverified: list[Period] = []
    """The link may have orders of these times that the store has yet to hear of."""
    misdated_days: list[int] = []
    """The days that were not asked for, and that only a wrong clock can have given orders."""
    pruned: list[Period] = []
    """The store may have only the usage of these times, so a list may lack their orders."""


class UsageAnswer(_Message):
    links: list[Coverage]
    """Those that begin on this page, and one that goes on if it is not `complete`."""
    rows: list[UsageRow]
    """By link, period, requester and receiver."""
    next: str | None = None
    lacking: list[str] = []
    """The `links` with a gap that is this store's own, and that another may not have."""


# Orders


class ListOrders(_Message):
    """By hour, link and admission."""

    of: Selection = Selection()
    outcomes: tuple[Outcome, ...] = ()
    newest_first: bool = False
    after: Cursor = ""
    limit: Limit = 1000


class FollowOrders(_Message):
    """Each row as it is now, in the order of their last changes. No cursor means from the start.

    A row comes again whenever it changes. Rows are repeated, and none is missed, if the cursor is
    from the twin or from before a restore.
    """

    of: Selection = Selection()
    outcomes: tuple[Outcome, ...] = ()
    after: Cursor = ""
    limit: Limit = 1000


class FindOrder(_Message):
    """Gets the latest orders that have had this name, the newest first."""

    name: Annotated[str, Meta(max_length=300)]
    """`NODE/APP/ID`."""
    party: Party | None = None


class OrderRow(Struct):
    """`link`, `opened` and `order` together identify a row."""

    order: str
    link: str
    opened: int
    hour: int | None
    """None if a release that kept no usage admitted it."""
    admitted_ms: int | None
    node: str
    app: str
    receiver: str
    terms: Terms
    chance: float
    outcome: Outcome
    reason: Reason | None
    wait_ms: float | None
    """How long a fulfilled stored order took."""
    pairs: int
    pairs_in_doubt: int
    pairs_lost: int
    qubit_s_booked: float
    periods_due: int
    periods_served: int
    doubted: bool
    """It was open when both ends restarted, so old disks may have changed its outcome."""
    billed: bool
    """It is false for a refused order, and for one whose request was admitted again."""
    two_outcomes: bool
    """Old disks have called it both fulfilled and failed."""
    app_id: int = 0
    """It tells the requester from other applications that have had its name at its node."""


class OrdersAnswer(_Message):
    rows: list[OrderRow]
    feed: str
    """The `after` of a `FollowOrders` that gets all later changes. Of a list, use the first."""
    next: str | None = None
    refusal: "Refusal | None" = None
    """For `FindOrder`: the latest that is kept of that name."""
    doubts: list[Coverage] = []
    """For an application's `ListOrders`: the links of which the list may lack orders."""


class ListWindows(_Message):
    """The windows that overlap the selection's hours, by link and start."""

    of: Selection = Selection()
    after: Cursor = ""
    limit: Limit = 1000


class WindowsAnswer(_Message):
    rows: list[tuple[str, Window]]
    """Each comes after its link. A page ends with a whole link."""
    next: str | None = None


# Refusals and service levels


class GetRefusals(_Message):
    of: Selection = Selection()
    after: Cursor = ""
    limit: Limit = 1000


class Refusal(Struct, frozen=True):
    order: str
    link: str
    receiver: str
    at_ms: int
    terms: Terms
    quote: Quote


class Setbacks(Struct):
    """One application's orders on one link that ended badly in the same way."""

    link: str
    node: str
    app: str
    outcome: Literal["refused", "failed"]
    reason: Reason | None
    cause: Cause | None
    count: int
    last_hour: int
    """Without `recent`, it may be only the first hour of the last day."""
    recent: list[Refusal] = []
    """The newest first. A failed order has the time and the chance of its admission."""
    limit: LimitName | None = None
    app_id: int = 0


class RefusalsAnswer(_Message):
    groups: list[Setbacks]
    """By link."""
    next: str | None = None


class GetLevels(_Message):
    of: Selection = Selection()
    per: Per = "total"
    by_link: bool = False
    by_app: bool = False
    after: Cursor = ""
    limit: Limit = MAX_PAGE


class Waits(Struct):
    """Of fulfilled stored orders. A percentile is the upper edge of its bucket, or `max_ms`."""

    count: int
    mean_ms: float
    p50_ms: float
    p90_ms: float
    p99_ms: float
    max_ms: float
    buckets: dict[str, int]
    """As `LinkReport.wait_ms_buckets`."""


class ServiceLevel(Struct):
    """`link`, `node` and `app` are empty unless the question asked for them apart."""

    period: str
    link: str
    node: str
    app: str
    state: Certainty
    asked: int
    """The sum of the next five."""
    refused: int
    fulfilled: int
    failed: int
    """With those that usage calls `failed_or_refused`."""
    unconfirmed: int
    running: int
    refused_by: dict[str, int]
    """By `REASON`, `REASON:CAUSE` or `REASON:LIMIT`."""
    failed_by: dict[str, int]
    periods_due: int
    """Those of standing orders, without any that lie ahead or that a cancel gave up."""
    periods_served: int
    waits: Waits | None
    app_id: int = 0
    """As in a bill, if the question asked for applications apart."""


class LevelsAnswer(_Message):
    levels: list[ServiceLevel]
    next: str | None = None


# The store itself


class GetState(_Message):
    pass


class StoreState(_Message):
    place: str
    """The file, or the database's URL without its password."""
    size_bytes: int
    max_bytes: int
    changes: int
    """It grows with each change of a row."""
    through_s: dict[str, int]
    """`Coverage.through_s` of each link that has not been closed for good."""
    pruned_until: int
    """Before this hour, the store or its twin has pruned rows."""
    migrated_until: int
    """Before this hour, an earlier release has counted orders that need have no row."""
    pruned_early: int | None
    """The last hour whose rows made room before their 35 days were over."""
    two_outcomes: int
    """How many rows have been found to have two."""


class GetChanges(_Message):
    """A store asks its twin for everything that has changed."""

    after: Cursor = ""
    limit: Limit = 5000


class Changes(_Message):
    data: bytes
    feed: str
    has_more: bool


class Failure(_Message):
    """The question is wrong, or the store cannot answer."""

    message: str
    is_bad_question: bool = False
    is_damage: bool = False


Question = (
    GetUsage | ListOrders | FollowOrders | FindOrder | GetRefusals | GetLevels | GetState
    | GetChanges | ListWindows
)  # fmt: skip
Answer = (
    UsageAnswer | OrdersAnswer | RefusalsAnswer | LevelsAnswer | StoreState | Changes | Failure
    | WindowsAnswer
)  # fmt: skip
