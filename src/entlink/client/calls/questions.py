"""The calls that ask the node something."""

from functools import partial
from typing import Any, Literal, NamedTuple

from entlink.client.calls.base import BaseClient
from entlink.client.calls.waiting import answer_to, ask, patiently, peers
from entlink.client.calls.windows import Window, id_of
from entlink.client.reader import BaseOrder, Steps
from entlink.model.orders import Quote, Terms
from entlink.model.time import NEVER
from entlink.system.clock import now_ns
from entlink.wire import client_messages as wire


class NotFound(NamedTuple):
    """What `cancel` returns if it found no order of that name, and so cancelled nothing."""

    order: str
    asked: tuple[str, ...]
    """The links to these neighbours surely had no such order. It says nothing of any other."""


def quote(
    client: BaseClient, /, peer: str, terms: Terms, *, window: Window | str | None = None
) -> Steps[Quote]:
    """What the link would answer now, within any `window`. Nothing is placed."""
    about = {"peer": peer, "terms": terms, "window": id_of(window)}
    return (yield from ask(client, wire.GetQuote, wire.Quoted, **about)).quote


def look_up(client: BaseClient, /, order: str | BaseOrder[Any]) -> Steps[wire.Status]:
    """An order as this node knows it, by its name or by this application's own ID for it."""
    return status_of(client, *_identify(client, order))


def status_of(
    client: BaseClient, name: str, peer: str | None, opened: int, *, by: int = NEVER
) -> Steps[wire.Status]:
    if refused := client.session.own_refusal(name):
        return refused
    ref = client.session.ask(wire.LookUp, now_ns(), order=name, peer=peer)
    status = yield from answer_to(client, ref, wire.Status, by=by)
    is_namesake = opened and (status.refusal or status.opened not in (0, opened))
    return wire.Status(name, "unknown", ref) if is_namesake else status


def open_orders(client: BaseClient, /, peer: str | None = None) -> Steps[list[wire.Status]]:
    """This application's orders that are running, or have measured pairs left for this end.

    They are those on the link to `peer`, or on all. Raises `NodeBusy` if one is catching up.
    """
    found: list[wire.Status] = []
    for each in (yield from peers(client, peer)):
        question = partial(ask, client, wire.GetOrders, wire.Orders, peer=each)
        found += (yield from patiently(client, question)).orders
    return found


def cancel(client: BaseClient, /, order: str | BaseOrder[Any]) -> Steps[NotFound | None]:
    """Cancel an order by its name or ID, whichever client holds it or waits to place it.

    Nothing happens if it has ended. An ID of this application that is unknown gives `NotFound`.
    Raises `NodeBusy` if the other node cannot record the cancel.
    """
    session, (name, peer, opened) = client.session, _identify(client, order)
    has_waited = not opened and client._patience.cancel(session, name)
    if (held := session.open_order(name)) and held.holding and opened in (0, held.opened):
        session.cancel(held, now_ns())
    if not (held or opened):
        peer = None  # It would confine the cancel to a link that the name may have left.
    ok = yield from ask(client, wire.Cancel, wire.Ok, order=name, peer=peer, opened=opened)
    return NotFound(name, ok.asked) if ok.unknown and not has_waited else None


def links(client: BaseClient, /) -> Steps[list[wire.Neighbour]]:
    """The node's neighbours, with each link's calibration and state."""
    return (yield from ask(client, wire.GetLinks, wire.Links)).links


def inspect(
    client: BaseClient, /, peer: str | None = None, *, fresh: bool = False
) -> Steps[wire.Report]:
    """For operators: the node's state, with the queue and memory of its link to `peer`.

    With `fresh`, the node first finds out whether each link's other parts answer.
    """
    return ask(client, wire.Inspect, wire.Report, peer=peer, fresh=fresh)


def drain(
    client: BaseClient,
    /,
    draining: bool = True,
    *,
    skip_sets: bool = False,
    pause: bool = False,
    peer: str | None = None,
    drains: int | None = None,
    removals: int = 0,
    until: Literal["closed", "restarted", "moved"] | None = None,
) -> Steps[None]:
    """For operators: make the node refuse new orders, or stop refusing them.

    With `skip_sets`, its standing orders miss their periods. With `pause`, its measured orders get
    no pairs either. With `peer`, only that link is drained, at both its ends and across restarts.
    `drains` and `removals` number such a request, as `entlink drain` does. With `until`, it begins
    or ends a separate drain of the node, which lasts no longer than this connection, or than the
    node's stay on its host. Undoing the plain drain ends those too.
    """
    scope: dict[str, Any] = {"peer": peer, "drains": drains, "removals": removals, "until": until}
    how = {"draining": draining, "skip_sets": skip_sets, "pause": pause}
    yield from ask(client, wire.Drain, wire.Ok, **how, **scope)


def _identify(client: BaseClient, order: str | BaseOrder[Any]) -> tuple[str, str | None, int]:
    """The name, peer and `opened`. An object means one order, and a name whichever has it now."""
    if isinstance(order, BaseOrder):
        is_other_end = order.peer == client.credential.node
        peer = order._reader.session.credential.node if is_other_end else order.peer
        return order.name, peer, order._order.opened
    name = client.session.name_of(order)
    return name, client.session.peer_of(name), 0
