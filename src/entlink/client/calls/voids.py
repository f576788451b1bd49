"""The calls about voids: one waits for those that can follow an outcome, and one averts them."""

from collections.abc import Iterable
from contextlib import suppress
from typing import Any

from entlink.client.calls.base import BaseClient
from entlink.client.calls.questions import status_of
from entlink.client.calls.waiting import ASK_AGAIN_S, after, pause
from entlink.client.errors import NodeBusy, NodeUnreachable
from entlink.client.reader import BaseOrder, Steps
from entlink.client.unrecorded import Unrecorded
from entlink.model.runs import uncovered
from entlink.system.clock import now_ns

SYNCING_S, MAX_WAIT_S = 0.01, 0.5
"""`hand_in` first waits about as long as a sync takes, and then ever longer."""


def await_voids(client: BaseClient, /, order: BaseOrder[Any]) -> Steps[range]:
    """Wait until the other end has reported on every pair that this one has read, or `timeout_s`.

    Returns the positions that it has not. Of those before them, `order.void` has every void.
    """
    confirmed, through, give_up_at = 0, order.cursor.through, after(client.timeout_s)
    while confirmed < through and now_ns() < give_up_at:
        with suppress(NodeBusy, NodeUnreachable):
            which = order.name, order.peer, order._order.opened
            status = yield from status_of(client, *which, by=give_up_at)
            theirs = status.acknowledged[order._order.is_requester]
            untold = (part.start for run in status.void for part in uncovered(run, order.void))
            own = order.cursor.lost  # Pairs that were not acknowledged in time are lost too.
            expired = (part.start for run in status.lost for part in uncovered(run, own))
            confirmed = max(confirmed, min([theirs, *untold, *expired]))
        if confirmed < through:
            yield from pause(client, ASK_AGAIN_S)
    return range(min(confirmed, through), through)


def hand_in(client: BaseClient, /, unrecorded: Iterable[Unrecorded]) -> Steps[list[Unrecorded]]:
    """Have the node record what an earlier client's `close` returned. Call it before `accept`.

    Returns what the node has still not recorded after `timeout_s`. Repeating the call is safe.
    """
    left, give_up_at, wait_s = list(unrecorded), after(client.timeout_s), SYNCING_S
    while left and now_ns() < give_up_at:
        client.session.hand_in(left, now_ns())  # A link that is catching up must be told again.
        yield from pause(client, wait_s)
        left, wait_s = client.session.still_unrecorded(left), min(2 * wait_s, MAX_WAIT_S)
    return left
