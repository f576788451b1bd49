"""What a node reports to its operator."""

# ruff: noqa: RUF012 (msgspec copies an empty default)
from typing import Literal

from msgspec import Struct

from entlink.model.orders import Cause, LimitName, Reason, Terms
from entlink.model.physics import Measurements
from entlink.wire.client_messages.events import BaseEvent, LinkState, Status

UNSTATED_WIRE_VERSION = 4
"""Nodes and hosts of 0.4.0 do not report theirs."""
WAIT_EDGES_MS = (2, 5, 10, 20, 35, 50, 75, 100, 125, 150, 200, 500, 1000, 5000)
WAIT_BUCKETS = (*map(str, WAIT_EDGES_MS), "+Inf")


class Setback(Struct):
    """One refused or failed order."""

    order: str
    terms: Terms
    chance: float
    """The order's chance when it was refused or admitted."""
    age_s: float


class Setbacks(Struct):
    """One application's orders on a link that ended badly in the same way."""

    app: str
    """`*` for all those that a link has no room to count apart."""
    outcome: Literal["refused", "failed"]
    reason: Reason | None
    count: int
    recent: list[Setback]
    """Newest first, within the retention time. Only one, unless `inspect` names the link."""
    cause: Cause | None = None
    receivers: list[str] = []
    """The applications that the latest 16 of these orders were meant for."""
    limit: LimitName | None = None
    """The operator's limit that refused them, if one did."""


Disagreement = Literal["wire_version", "own_files_old", "its_files_old"]
"""Why two parts that hear each other begin no session. Old files lack a move."""


class LinkReport(Struct):
    """Counters run from the node's start, and count the orders placed at this end."""

    peer: str
    state: LinkState
    leads: bool
    epoch: int
    open_orders: int
    counters: dict[str, int]
    """`acknowledged`, `fulfilled`, `pairs`, `refused:REASON` and `failed:REASON`.

    Of the admitted orders that failed and were not cancelled, `rounds_missed` counts the legs of
    groups' unlucky rounds, and `broken` the others.
    """
    wait_ms_buckets: dict[str, int]
    """Fulfilled stored orders by the time that they took, keyed by each bucket's upper edge.

    Empty buckets are left out.
    """
    wait_ms_sum: float = 0
    queue: list[Status] = []
    held_qubits: int = 0
    setbacks: list[Setbacks] = []
    measured: Measurements | None = None
    """At the lead: what the station has seen of the link's rate and fidelity."""
    unsaved_outcomes: int = 0
    """Measured bits that only this end's disk has, whether their orders still run or not."""
    stored_orders: int = 0
    """Orders that a restart would fail: asked for or open, not standing, and not yet overdue."""
    standing_qubits: int = 0
    """Of `held_qubits`, those of standing orders that still run."""
    station_run: int = 0
    """At the lead: it changes when the station restarts. 0 until one has been heard."""
    unreached: list[str] = []
    """Of `peer`, `station` and `device`, those that do not answer this end."""
    far_qubits: int | None = 0
    """In a drain: those held at the other end, but for `far_standing_qubits`. None: ask again."""
    far_standing_qubits: int = 0
    trouble: Reason | None = None
    """Why this end would refuse any order now."""
    disagreements: dict[str, Disagreement] = {}
    """Why this end begins no session with its `peer`, `station` or `device`."""
    incarnation: int = 0
    """A number of this node, which grows with each of its moves."""
    has_whole_history: bool = False
    """This end has the link's whole history, so the other can move and the link serve on."""
    awaits_operator: bool = False
    """After a move, neither end is sure to have the whole history. See `entlink vouch`."""
    replaced_heard_s: float | None = None
    """How long ago this end last told a replaced peer, station or device to stop."""
    removals: int = 0
    """How often the link has been removed. Each time it is added again, it has a new station."""
    is_copying_archive: bool = False
    """This end started with an empty disk, and serves before it has the link's finished orders."""
    drains: int = 0
    """How often the link has been drained, or that undone. It is drained while this is odd."""
    rests: bool = False
    """The drained link has no stored order left, and makes no attempts."""
    retests: bool = False
    """The link has rested for so long that it needs new test pairs."""
    peer_leaves: bool | None = None
    """Whether the peer's drained node has stopped or moved in the last minute. None if unknown."""
    peer_is_stopped: bool = False
    """The peer's last word was that an operator keeps it stopped."""
    station_incarnation: int = 0
    """At the lead: that of the station whose run is given. It grows with each of its moves."""
    hears_peer: bool = False
    """In a `fresh` report: the peer has answered since the request."""
    is_paused: bool = False
    """The node's drain holds measured orders back too, as it does before a move."""
    kept_orders: int = 0
    """The open and finished orders on this end's disk."""
    has_usage: bool = False
    has_ticket_books: bool = False
    """In a move's drain: whether either disk may still have tickets set aside."""
    copied_by: int | None = None
    """The peer's incarnation, if that answers and has all the orders and usage of this end."""
    ended_outcomes: int = 0
    """Of `unsaved_outcomes`, those of orders that have ended."""
    is_too_slow: bool = False
    """The round trip to the peer and the syncs take longer than an order waits for its answer."""
    unsaved_orders: list[str] = []
    """The names of up to three orders that have `unsaved_outcomes`."""
    is_lending_archive: bool = False
    """The peer has yet to copy some of this end's finished orders."""
    refuses_all_for: Cause | None = None
    """For this fault, the link has of late admitted none of the orders placed at this end."""
    unread_orders: int = 0
    """Orders that have ended, and whose receiver at this end has yet to acknowledge their pairs."""
    fails_all: bool = False
    """At the lead: the link goes on admitting orders, and has of late made no pair for any."""


class Report(BaseEvent):
    ref: int
    node: str
    uptime_s: float
    clients: int
    draining: bool
    disk_trouble: str | None
    counters: dict[str, int]
    links: list[LinkReport]
    run: int = 0
    """It changes when the node restarts."""
    wait_ms_buckets: dict[str, int] = {}
    """As each link's, but with those of links that have been removed."""
    wait_ms_sum: float = 0
    removed_links: list[LinkReport] = []
    """The removed links that still have orders, usage, refusals or failures."""
    workers: int = 1
    is_moving: bool = False
    """Whether it is drained until it has moved."""
    wire_version: int = UNSTATED_WIRE_VERSION
    first_generations: dict[str, int] = {}
    """The first generation of each upgraded application that may have had a namesake."""
    store_troubles: dict[str, str] = {}
    """By record store: that the node has a backlog for it, or has lately dropped records."""
    revoked: list[str] = []
    """If asked for: the SHA-256 digest of each revoked token, in hex."""
