"""Who may read an order at one end of its link.

Each end has one *seat* for each order. The seated client is sent the order's pairs, and
acknowledges them. Any other client of the application can only *watch*: it hears of voids and of
the outcome. The client that placed the order is also its *holder*, which decides the outcome.

    A client that                  gets                   provided that
    places the order               the seat, and holds
    accepts its sender's orders    the receiver's seat    the seat is empty, and no longer kept
    reconnects                     its seat back          no other client has come after it
    takes over as receiver         the seat
    takes over as requester        the seat, and holds    the order runs, and can be resumed
    asks as any other requester    the seat               the seat is empty, and the order is over

The record keeps each end's last seat, and the holder's, as a `Seat`. A client *gives up* its seat
by `let_go`, which `LinkOrder.is_released` shows.

A take-over can be late. It loses to one that was made after it, and displaces no successor until
its client has shown that it still wants the order.

`place_for` answers a client that asks by `resume`, and `offered_at` says when a receiving client
gets an order unasked. Nothing here changes anything: `Claims` and `Receiving` act on the answers.
"""

from enum import Enum, auto

from msgspec import Struct

from entlink.link import stages
from entlink.link.order import LinkOrder
from entlink.model.limits import RECONNECT_GRACE_NS, VERDICT_GRACE_NS
from entlink.wire.client_messages import Resume, State, Status
from entlink.wire.records import RECEIVER, Seat


class Seating(Enum):
    SEAT = auto()
    """The client reads the order. At the requester's end it was the holder, and still is."""
    TAKE_OVER = auto()
    """The client reads and holds the order once both disks say so, unless the order ends first."""
    READ_ON = auto()
    """The client reads what is left of the order, and the nodes tell it the outcome."""
    WATCH = auto()
    WAIT = auto()
    """The client is judged again once the link's clock has shown how far the order has got."""
    REFUSE = auto()


class Scene(Struct, frozen=True, kw_only=True):
    """What a node knows when a client asks, beyond the order's record."""

    now: int
    stage: stages.Stage
    state: State
    """The outcome that the node may report, or `running`."""
    is_timed: bool = True
    """Whether the node knows the order's deadline as well as it ever will."""
    reader: str = ""
    """The client that is connected and reading, if there is one."""
    is_alive: bool | None = None
    """Whether the seat's client runs. It is None if its lifeline does not tell."""
    may_be_fulfilled: bool = False
    """Both ends have restarted, and their disks may have lost the verdict `fulfilled`."""


def place_for(client: str, request: Resume, seat: Seat, order: LinkOrder, scene: Scene) -> Seating:
    record = order.record
    is_own = order.side == RECEIVER or client == order.holder
    if request.claim and not request.take_over and is_own:  # The client has only reconnected.
        has_spoken = record.verdict and scene.state in ("fulfilled", "failed")
        can_yield = order.side == RECEIVER or has_spoken  # A holder must be able to decide.
        if can_yield and _has_passed_on(client, request, seat, order, scene):
            return Seating.WATCH
    if is_own:
        return Seating.SEAT
    is_resumable = record.ticket.terms.is_resumable
    if request.take_over and is_resumable:
        if order.standing and record.both_ends_restarted and not (scene.is_timed or record.ended):
            return Seating.WAIT
        # A new holder could contradict a verdict that two old disks have lost.
        is_settled = record.verdict or stages.is_complete(order) or stages.is_past_knowing(order)
        return Seating.READ_ON if scene.may_be_fulfilled and not is_settled else Seating.TAKE_OVER
    if request.watching or not request.claim or scene.reader not in ("", client):
        return Seating.REFUSE
    # A client that could not take the order over, for that reason, may have reconnected.
    is_heir = is_resumable and record.both_ends_restarted and client not in record.holder.earlier
    return Seating.READ_ON if is_heir or scene.state != "running" else Seating.REFUSE


def _has_passed_on(
    client: str, request: Resume, seat: Seat, order: LinkOrder, scene: Scene
) -> bool:
    """Whether a later client is reading the order, or has its seat and may yet reconnect."""
    if scene.reader:
        return scene.reader != client
    if order.is_released or scene.stage is stages.ARCHIVED or seat.client in ("", client):
        return False
    if scene.is_alive is None and order.left_at:
        return scene.now < order.left_at + RECONNECT_GRACE_NS
    is_earlier = order.left_at or request.watching or client in seat.earlier
    if is_earlier or order.side != RECEIVER:
        return scene.is_alive is not False
    # This client may be the later one, as a disk can lack the last change of seat after a restart.
    return bool(scene.is_alive) and not order.record.both_ends_restarted


def offered_at(seat: Seat, order: LinkOrder, listening_since: int, *, is_newcomer: bool) -> int:
    """When an empty receiver's seat may go to another client that accepts the order.

    The seat is kept for longer if this process has not seen its client leave, as that client has
    yet to find the node. A client that begins to accept after the other left is its successor.
    """
    if not seat.client or (is_newcomer and order.left_at):
        return 0
    if order.left_at:
        return order.left_at + RECONNECT_GRACE_NS
    return listening_since + VERDICT_GRACE_NS


def may_have_later_client(client: str, order: LinkOrder) -> bool:
    """Whether the seat's client may have come after this one asked.

    Neither the order's first client can have, nor one that this process has never seen.
    """
    has_seen_successor = order.seat.generation and (order.attended or order.left_at)
    return bool(has_seen_successor or order.claimed_at) and order.seat.client != client


def is_overtaken(
    client: str, made_from: int, made_by: int, order: LinkOrder, status: Status
) -> bool:
    """Whether another client has the order, by a take-over that was made after this client's.

    If a delay leaves that in doubt, a client that is connected keeps the order, and no other.
    """
    made = made_from if status.attended else made_by + order.claim_delay_ns
    is_wanted = status.attended or (status.state == "running" and not order.is_released)
    return is_wanted and made < order.claimed_at and order.seat.client != client


def is_abandoned(client: str, gone: str, order: LinkOrder, status: Status) -> bool:
    """Whether a client may cancel with `if_abandoned`. It knows the lifeline `gone` to be dead."""
    is_gone = bool(gone) and gone == order.record.holder.lifeline
    return client == order.record.holder.client or not (
        status.attended or (status.awaited and not is_gone)
    )


def may_be_replaced(client: str, gone: str, order: LinkOrder, status: Status) -> bool:
    """Whether a client may take over with `if_abandoned`, which needs more than an absence.

    A holder that is only cut off will say `failed` at its deadline. So it must have let go, be
    proven gone or have decided, unless it has no lifeline, when there can be no proof.
    """
    record = order.record
    is_sure = (
        order.is_released or record.holder.lifeline in ("", gone) or record.verdict is not None
    )
    return client == record.holder.client or (is_sure and is_abandoned(client, gone, order, status))
