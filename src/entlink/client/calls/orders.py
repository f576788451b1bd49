"""The calls that place, resume and receive orders."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from math import isclose
from operator import index
from typing import Any

from msgspec.structs import replace

from entlink.client.blocks import Block, MeasuredBlock, StoredBlock
from entlink.client.calls.base import BaseClient
from entlink.client.calls.questions import look_up
from entlink.client.calls.waiting import (
    ASK_AGAIN_S,
    after,
    answer_to,
    ask,
    in_line,
    patiently,
    pause,
    unless,
)
from entlink.client.calls.windows import Window, id_of
from entlink.client.codec import check
from entlink.client.errors import (
    HeldElsewhere,
    InvalidRequest,
    NodeBusy,
    NodeUnreachable,
    NoOrder,
    Refused,
    Unanswered,
    may_be_interrupt,
)
from entlink.client.live_order import LiveOrder
from entlink.client.reader import Reader, Steps
from entlink.client.stream import Cursor
from entlink.client.waiting.waiter import Waiter
from entlink.model.limits import ACCEPTS_PER_S, VERDICT_GRACE_NS
from entlink.model.orders import MAX_HOLD_MS, MAX_PAIRS, MAX_START_MS, Mode, Quote, Reason, Terms
from entlink.model.physics import Basis
from entlink.model.time import MS, NEVER, SECOND, in_words
from entlink.system.clock import clock_name, former_clock_ahead_ns, now_ns
from entlink.system.lifeline import is_alive
from entlink.wire import client_messages as wire

HANG_UP_S = 0.5
"""A node gets this long to see that an order's earlier client has hung up."""
RECORDING_S = 0.01
"""About how long both nodes take to record a verdict."""
ACCEPT_GAP_NS, ACCEPT_BURST = 2 * SECOND // ACCEPTS_PER_S, ACCEPTS_PER_S // 4
"""Well within the limit past which the node hangs up."""


def create_keep(
    client: BaseClient,
    /,
    peer: str,
    receiver: str,
    *,
    pairs: int,
    min_fidelity: float,
    deadline_ms: float,
    together: bool = False,
    hold_ms: float = 50,
    use_within_ms: float | None = None,
    start_ns: int | None = None,
    fresh: bool = False,
    confidence: float = 0.95,
    id: str | None = None,
    unique_id: bool = False,
    wait: bool = False,
    window: Window | str | None = None,
) -> Steps[Reader[StoredBlock]]:
    """Order stored pairs with the application `receiver` at the neighbouring node `peer`.

    Returns once the order is acknowledged, or raises `Refused`. Start reading it at once.
    With `use_within_ms`, the pairs keep `min_fidelity` for that long after their delivery.
    A set can wait for `start_ns`, a reading of `now_ns`, and can be made of `fresh` pairs only.
    """
    holding = together, hold_ms, confidence, use_within_ms
    terms = Terms("keep", pairs, min_fidelity, deadline_ms, *holding, fresh=fresh)
    how: dict[str, Any] = {"id": id, "unique_id": unique_id, "wait": wait, "window": window}
    return create(client, peer, receiver, terms, start_ns=start_ns, **how)


def create_standing(
    client: BaseClient,
    /,
    peer: str,
    receiver: str,
    *,
    pairs: int,
    min_fidelity: float,
    period_ms: float,
    periods: int,
    use_within_ms: float | None = None,
    hold_ms: float | None = None,
    start_ns: int | None = None,
    deadline_ms: float | None = None,
    confidence: float = 0.95,
    id: str | None = None,
    unique_id: bool = False,
    wait: bool = False,
    window: Window | str | None = None,
) -> Steps[Reader[StoredBlock]]:
    """Order a set of stored pairs in each of `periods` periods, from `start_ns` or from soon.

    `confidence` is the least share of the periods that are to be served.
    The default deadline is 3 s after the last period, so give a later one to `wait` for longer.
    """
    try:
        terms = Terms.standing(
            *(pairs, min_fidelity, period_ms, periods),
            use_within_ms=use_within_ms,
            hold_ms=hold_ms,
            confidence=confidence,
            deadline_ms=deadline_ms,
        )
    except (TypeError, OverflowError):
        raise InvalidRequest("`period_ms`, `periods` and `use_within_ms` must be numbers") from None
    how: dict[str, Any] = {"id": id, "unique_id": unique_id, "wait": wait, "window": window}
    return create(client, peer, receiver, terms, start_ns=start_ns, **how)


def create_measure(
    client: BaseClient,
    /,
    peer: str,
    receiver: str,
    *,
    pairs: int,
    min_fidelity: float,
    deadline_ms: float,
    bases: Sequence[Basis] = wire.DEFAULT_BASES,
    confidence: float = 0.95,
    id: str | None = None,
    unique_id: bool = False,
    auto_ack: bool = True,
    wait: bool = False,
    window: Window | str | None = None,
) -> Steps[Reader[MeasuredBlock]]:
    """Order pairs that are measured at once, at this end in a basis drawn from `bases`.

    With `auto_ack`, asking for the next block acknowledges the last: save it first.
    """
    terms = Terms("measure", pairs, min_fidelity, deadline_ms, confidence=confidence)
    how: dict[str, Any] = {"id": id, "unique_id": unique_id, "wait": wait, "window": window}
    return create(client, peer, receiver, terms, bases=bases, auto_ack=auto_ack, **how)


def create(
    client: BaseClient,
    /,
    peer: str,
    receiver: str,
    terms: Terms,
    *,
    bases: Sequence[Basis] = wire.DEFAULT_BASES,
    id: str | None = None,
    unique_id: bool = False,
    auto_ack: bool = True,
    start_ns: int | None = None,
    wait: bool = False,
    window: Window | str | None = None,
) -> Steps[Reader[Any]]:
    """Place an order on ready-made terms, such as a counter-offer's.

    If an earlier client of this application placed this `id`, the result is that order.
    With `unique_id`, it is refused while a neighbour that may have that order cannot be asked.
    With `wait`, a refusal that could pass is raised only once the order's time is up.
    With a `window`, or its ID, the order uses what that has set aside.
    """
    window = id_of(window) if window else ""
    call = client, peer, receiver, bases, id, unique_id, auto_ack, window
    if not wait and start_ns is None:
        return _place(*call, None, None, terms, None)
    called = now_ns()
    if start_ns is not None:
        terms, called = _starting_at(start_ns, terms, called)
    terms = check(
        wire.Order(
            "-" if id is None else id, peer, receiver, terms, called, window=window, now=called
        )
    ).terms
    is_same_call = partial(_is_same_call, peer, receiver, terms, wait)
    attempt = partial(_place, *call, is_same_call, called if wait else None)
    if not wait:
        return attempt(terms, called)
    waiter = Waiter(((peer, receiver),), terms, called, id, window)
    waiter.quote = lambda: unless(client, waiter, waiter.is_called_off, _quote(client, waiter))
    if id is not None:
        waiter.is_placed = lambda moot: unless(client, waiter, moot, _is_placed(client, waiter))
    return in_line(client, waiter, attempt)


def _is_placed(client: BaseClient, waiter: Waiter) -> Steps[bool]:
    """Whether the node says that an earlier client has placed the call's ID."""
    assert waiter.id is not None
    session, ((peer, _),) = client.session, waiter.receivers
    ref = session.ask_aside(wire.LookUp, now_ns(), order=session.name_of(waiter.id), peer=peer)
    try:
        status = yield from answer_to(client, ref, wire.Status, by=waiter.last_try_at)
    except (NodeBusy, NodeUnreachable) as error:
        waiter.is_heard |= isinstance(error, NodeBusy)
        return False
    waiter.is_heard = True
    waiter.is_new |= status.state == "unknown"
    return bool(status.opened)


def _quote(client: BaseClient, waiter: Waiter) -> Steps[Quote | None]:
    ((peer, _),) = waiter.receivers
    about = {"peer": peer, "terms": waiter.terms, "window": waiter.window}
    ref = client.session.ask_aside(wire.GetQuote, now_ns(), send_by=0, **about)
    with suppress(NodeBusy, NodeUnreachable):
        return (yield from answer_to(client, ref, wire.Quoted, by=waiter.last_try_at)).quote
    return None


def _place(
    client: BaseClient,
    peer: str,
    receiver: str,
    bases: Sequence[Basis],
    id: str | None,
    unique_id: bool,
    auto_ack: bool,
    window: str,
    is_same_call: Callable[[wire.Status], bool] | None,
    called: int | None,
    terms: Terms,
    submitted: int | None,
) -> Steps[Reader[Any]]:
    """`is_same_call` knows an earlier order of this `id`, whose terms differ in their times."""
    session = client.session
    session.show_life()
    order = session.place(
        peer,
        receiver,
        terms,
        now_ns(),
        id=id,
        bases=bases,
        submitted=submitted,
        may_repeat=id is not None,
        unique_id=unique_id,
        window=window,
        called=called,
    )
    try:
        reader: Reader[Block] = Reader(session, order, auto_ack=auto_ack)
        if order.declined:  # A caller that retries at once must still let its other work run.
            yield order, now_ns() + MS
        while order.chance is None and not order.is_over:
            yield reader.wait()
    except BaseException as error:
        if error is not session.rejection and may_be_interrupt(error):  # Nobody will read it.
            session.abandon(order, now_ns())
        raise
    if isinstance(order.declined, Quote):
        if order.declined.reason is Reason.ID_IN_USE and is_same_call:
            status = yield from _caught_up_status(client, order.name)
            if is_same_call(status):
                return (yield from _inherit(client, order, status, auto_ack))
        raise Refused(order.name, order.declined, id_may_be_in_use=order.id_may_be_in_use)
    if order.declined:
        return (yield from _inherit(client, order, order.declined, auto_ack))
    if order.chance is None and order.outcome:
        raise session.rejection or Unanswered(order.name, order.outcome.reason)
    return reader


def _starting_at(start_ns: int, terms: Terms, now: int) -> tuple[Terms, int]:
    """The terms with this start, and the submission from which it counts.

    The start is in whole milliseconds, so that a link can use one plan for many such orders.
    """
    try:
        wait_ns = max(index(start_ns) - now, 0)
    except TypeError:
        raise InvalidRequest("`start_ns` must be a whole number, on the clock `now_ns`") from None
    start_ms = -(-wait_ns // MS)
    if start_ms > MAX_START_MS + (terms.period_ms or 0):
        raise InvalidRequest(
            f"`start_ns` is {in_words(start_ms)} ahead on the clock `entlink.now_ns`, "
            f"and can be at most {MAX_START_MS} ms{' and one period' * bool(terms.periods)} ahead"
        )
    return terms.starting_in(start_ms), now + wait_ns - start_ms * MS


def _is_same_call(peer: str, receiver: str, terms: Terms, wait: bool, status: wire.Status) -> bool:
    """A repeated call has another time until its named start, and another time left to `wait`."""
    if (earlier := status.terms) is None:
        return False
    if earlier.start_ms is not None:
        earlier = earlier.starting_in(terms.start_ms or 0)
    has_waited = wait and earlier.deadline_ms < terms.deadline_ms
    return (
        (has_waited or isclose(earlier.deadline_ms, terms.deadline_ms))
        and replace(earlier, deadline_ms=terms.deadline_ms) == terms
        and (status.peer, status.receiver) == (peer, receiver)
    )


def _inherit(
    client: BaseClient, order: LiveOrder, status: wire.Status, auto_ack: bool
) -> Steps[Reader[Any]]:
    """Carry on with an earlier client's resumable order. Of another, only the end is left."""
    terms, name = order.terms, order.name
    if terms.mode == "measure" and status.bases != order.stream.bases:
        raise Refused(name, Quote(0.0, Reason.ID_IN_USE))
    held_at, give_up_at = after(HANG_UP_S), after(client.timeout_s) + VERDICT_GRACE_NS
    start, is_cancelled = _start_of(name, order.peer, terms), False
    while True:  # The node checks again as it acts, since the holder may be back by then.
        is_own = status.lifeline != "" and status.lifeline == client.session.show_life()
        is_unread = terms.is_resumable and status.acknowledged[0] < status.committed
        if status.state != "running" and not (is_unread and status.attended and not is_own):
            break
        gone = status.lifeline if is_own or is_alive(status.lifeline) is False else ""
        if status.attended and not is_own:
            if now_ns() >= held_at:
                raise HeldElsewhere(status)
        elif status.awaited and not gone:
            pass
        elif not terms.is_resumable:
            with suppress(NodeBusy):
                if not is_cancelled:
                    about = {"order": name, "peer": order.peer, "gone": gone}
                    yield from ask(client, wire.Cancel, wire.Ok, if_abandoned=True, **about)
                is_cancelled = True
        elif not (gone or status.released):
            raise HeldElsewhere(status)  # It may only be cut off, and would then say `failed`.
        else:
            try:
                return (yield from _resume(client, start, auto_ack, if_gone=gone))
            except HeldElsewhere as held:
                if not (held.status.attended or held.status.awaited):
                    raise
        if now_ns() >= give_up_at:
            raise NodeBusy(f"the nodes cannot yet tell what became of {name}")
        yield from pause(client, ASK_AGAIN_S)
        status = yield from _caught_up_status(client, name)
    may_have_losses = status.state != "fulfilled" and status.committed > 0
    if (terms.is_resumable or may_have_losses) and status.state != "unknown":
        with suppress(HeldElsewhere):  # Another client is reading what is left.
            if is_own or not status.attended:
                return (yield from _resume(client, start, auto_ack, if_gone=""))
    order.recall(status, now_ns())
    return Reader(client.session, order, auto_ack=auto_ack)


def resume(
    client: BaseClient, /, cursor: Cursor | str, *, auto_ack: bool = True
) -> Steps[Reader[Any]]:
    """Carry on with a measured or standing order, at either end, whose earlier client is gone.

    Given only its name or ID, that is from the last acknowledgement that the node has.
    """
    if isinstance(cursor, str):
        status = yield from _caught_up_status(client, cursor)
        if status.state == "unknown" or status.peer is None:
            raise InvalidRequest(f"there is no order {status.order} to resume")
        if status.terms and not status.terms.is_resumable:
            raise InvalidRequest(f"{status.order} is for stored pairs, which cannot be resumed")
        start = _start_of(status.order, status.peer, status.terms)
        return (yield from _resume(client, start, auto_ack))
    if not isinstance(cursor, Cursor):
        raise InvalidRequest(f"expected a cursor or an order's name, not a {type(cursor).__name__}")
    return (yield from _resume(client, cursor, auto_ack, report_gap=True))


def _resume(
    client: BaseClient,
    cursor: Cursor,
    auto_ack: bool,
    *,
    if_gone: str | None = None,
    report_gap: bool = False,
) -> Steps[Reader[Any]]:
    session, cursor = client.session, _on_this_clock(cursor)
    session.show_life()
    give_up_at = after(client.timeout_s)
    while session.is_recording(cursor.order):
        if now_ns() >= give_up_at:
            raise _no_answer_from_both(client)
        yield from pause(client, RECORDING_S)
    order = session.resume(cursor, now := now_ns(), if_gone=if_gone, report_gap=report_gap)
    deadline = order.cursor.deadline
    if deadline is not None and deadline > now:
        give_up_at = min(give_up_at, deadline)
    try:
        reader: Reader[Block] = Reader(session, order, auto_ack=auto_ack)
        while (order.resuming or order.detached) and not order.is_over:
            if now_ns() >= give_up_at:
                raise _no_answer_from_both(client)
            yield reader.wait()[0], give_up_at  # This raises if closing has detached the order.
    except BaseException:  # also if the answer has just come: the caller will never have the order
        if order.is_resumable and not (order.is_over or order.detached):
            session.detach(order, now_ns(), is_unseen=True)
        raise
    if isinstance(order.declined, wire.Status):
        raise HeldElsewhere(order.declined)
    if (terms := order.stream.terms) and (terms.periods is None) != (cursor.period is None):
        client.session.detach(order, now_ns())
        raise InvalidRequest(f"this is no cursor of {order.name}: resume it by its name")
    return reader


def accept(
    client: BaseClient,
    /,
    *senders: str,
    max_pairs: int = MAX_PAIRS,
    max_hold_ms: float = MAX_HOLD_MS,
    max_open: int = 256,
    max_periods: int = MAX_PAIRS,
    timed: bool = True,
    bases: Sequence[Basis] = wire.DEFAULT_BASES,
) -> Steps[None]:
    """Let orders in from senders named `node/application`, with `*` for anything; none, to stop.

    This end measures in `bases`. A later call replaces an earlier one.
    """
    turn = client._accept_turn = max(client._accept_turn, now_ns()) + ACCEPT_GAP_NS
    yield from pause(client, (turn - ACCEPT_BURST * ACCEPT_GAP_NS - now_ns()) / SECOND)
    if turn < client._accept_sent:
        return
    limits = {"max_pairs": max_pairs, "max_hold_ms": max_hold_ms, "max_open": max_open}
    client.session.show_life()
    ref = client.session.accept(
        senders, now_ns(), bases=tuple(bases), max_periods=max_periods, timed=timed, **limits
    )
    client._accept_sent = turn
    client._accepting |= bool(senders)
    try:
        yield from answer_to(client, ref, wire.Ok)
    finally:  # Orders can come in until the answer does.
        client._accepting = client.session.is_accepting
        client._wake(client)


def receive(
    client: BaseClient,
    /,
    *,
    mode: Mode | None = None,
    timeout_s: float | None = None,
    auto_ack: bool = True,
) -> Steps[Reader[Any]]:
    """The next incoming order, of any mode or the one given. Raises `NoOrder`."""
    give_up_at = NEVER if timeout_s is None else after(timeout_s)
    while True:
        for order in client._incoming:
            if client._receives_groups and order.terms.round is not None:
                continue
            if mode in (None, order.terms.mode):
                client._incoming.remove(order)
                return Reader(client.session, order, auto_ack=auto_ack)
        client.session.ensure_open()
        if not client._accepting:
            raise InvalidRequest("no order can come in: call `accept` first")
        if now_ns() >= give_up_at:
            raise NoOrder(f"no order came in {timeout_s} s")
        yield client, give_up_at


def receive_keep(
    client: BaseClient, /, *, timeout_s: float | None = None
) -> Steps[Reader[StoredBlock]]:
    """The next incoming order for stored pairs."""
    return receive(client, mode="keep", timeout_s=timeout_s)


def receive_measure(
    client: BaseClient, /, *, timeout_s: float | None = None, auto_ack: bool = True
) -> Steps[Reader[MeasuredBlock]]:
    """The next incoming order for measured pairs."""
    return receive(client, mode="measure", timeout_s=timeout_s, auto_ack=auto_ack)


def _caught_up_status(client: BaseClient, order: str) -> Steps[wire.Status]:
    def question() -> Steps[wire.Status]:
        status = yield from look_up(client, order)
        if status.state != "catching_up":
            return status
        if status.terms is None:
            raise NodeBusy(f"{status.order} may be on a link that is catching up")
        return replace(status, state="running")  # The node has the order, but not its outcome.

    return patiently(client, question)


def _no_answer_from_both(client: BaseClient) -> NodeUnreachable:
    node = client.credential.node
    return NodeUnreachable(f"node {node} did not answer in time: it or its peer is down")


def _start_of(name: str, peer: str, terms: Terms | None) -> Cursor:
    return Cursor(name, peer, period=0 if terms and terms.periods else None)


def _on_this_clock(cursor: Cursor) -> Cursor:
    ahead_ns = former_clock_ahead_ns(cursor.clock)
    if ahead_ns is None or cursor.deadline is None:
        return cursor
    return replace(cursor, deadline=max(cursor.deadline - ahead_ns, 0), clock=clock_name())
