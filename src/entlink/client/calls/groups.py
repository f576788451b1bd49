"""The calls that order and receive groups."""

import itertools
from collections.abc import Sequence
from contextlib import closing
from functools import partial

from msgspec.structs import asdict, replace

from entlink.client.blocks import RoundBlock
from entlink.client.calls.base import BaseClient
from entlink.client.calls.rounds import outcome_of, usual_limits
from entlink.client.calls.waiting import after, in_line, news_of_any
from entlink.client.calls.windows import Window, id_of
from entlink.client.errors import EntlinkError, InvalidRequest, NoOrder
from entlink.client.groups.gathering import Gathering, checked
from entlink.client.groups.handing import Group, RoundFailed, hand_over, next_chosen
from entlink.client.leg import Leg
from entlink.client.order import Outcome
from entlink.client.reader import Steps
from entlink.client.waiting.waiter import Waiter
from entlink.model.orders import Reason, Terms, group_of
from entlink.model.time import NEVER
from entlink.system.clock import now_ns

_numbers = itertools.count(1)


def create_group(
    client: BaseClient,
    /,
    receivers: Sequence[tuple[str, str]],
    *,
    pairs: int,
    min_fidelity: float,
    deadline_ms: float,
    hold_ms: float = 20,
    use_within_ms: float | None = None,
    confidence: float = 0.95,
    wait: bool = False,
    window: Window | str | None = None,
) -> Steps[Group]:
    """Get a set of `pairs` with each `(peer, receiver)`, all above `min_fidelity` at one instant.

    Raises `Refused` if the chance of that is below `confidence`, and otherwise may raise
    `GroupFailed` by the deadline. Either way no qubit stays held.
    With `wait`, a refusal that could pass is raised only once the group's time is up.
    With a `window`, or its ID, each leg uses its link's window of that ID.
    """
    terms = Terms(
        "keep", pairs, min_fidelity, deadline_ms, True, hold_ms, confidence, use_within_ms
    )
    by_peer, terms = checked(receivers, terms, window := id_of(window))
    called = now_ns()
    attempt = partial(_gather, client, by_peer, called if wait else None, window)
    if wait:
        return in_line(client, Waiter(tuple(by_peer.items()), terms, called, None, window), attempt)
    return attempt(terms, called)


def _gather(
    client: BaseClient,
    by_peer: dict[str, str],
    waits_since: int | None,
    window: str,
    terms: Terms,
    submitted: int,
) -> Steps[Group]:
    session = client.session
    id = session.lanes.made_up_id(f"g{next(_numbers)}")
    session.show_life()
    host = session, now_ns, client._answers, client._leftover_legs
    gathering = Gathering(
        *host, id, by_peer, terms, submitted, waits_since=waits_since, window=window
    )
    client._unless_returned(gathering.discard)
    with closing(gathering.run()) as steps:
        while True:
            try:
                subjects, until = next(steps)
            except StopIteration as stop:
                group: Group = stop.value
                return group
            yield from news_of_any(client, subjects, until)


def receive_group(
    client: BaseClient, /, *, timeout_s: float | None = None, provisional: bool = False
) -> Steps[Group]:
    """This end's set of the next round that a hub chooses. Other rounds' sets are given up.

    The round can still fail, which `group_outcome` tells. Unless the set is `provisional`, its
    results wait for that outcome. A void set's are None, and a later call raises `GroupFailed`.
    Raises `NoOrder` after `timeout_s`. From the first call on, `receive` passes over groups' legs.
    """
    client._receives_groups = True
    last = client._absence.last_leg
    takes_turns = not (provisional and last and not last.is_over)
    with client._absence.during_call(client.session, now_ns()):
        return (yield from _next_group(client, timeout_s, provisional, takes_turns))


def _next_group(
    client: BaseClient, timeout_s: float | None, provisional: bool, takes_turns: bool
) -> Steps[Group]:
    session, give_up_at = client.session, NEVER if timeout_s is None else after(timeout_s)
    while True:
        _report_a_void_set(client._trusted_legs)
        while leg := next_chosen(client._incoming, takes_turns):
            client._unless_returned(partial(_release, client, leg))
            if group := hand_over(session, [leg], None, now_ns()):
                client._absence.last_leg = leg
                if provisional:
                    return group
                client._trusted_legs[frozenset(group.blocks[0].ids)] = leg
                return replace(group, blocks=(RoundBlock(**asdict(group.blocks[0])),))
        session.ensure_open()
        legs = [order for order in client._incoming if isinstance(order, Leg)]
        if not (client._accepting or legs):
            raise InvalidRequest("no order can come in: call `accept` first")
        if now_ns() >= give_up_at:
            raise NoOrder(f"no group came in {timeout_s} s")
        yield from news_of_any(client, [client, *legs, *client._trusted_legs.values()], give_up_at)


def group_outcome(
    client: BaseClient, /, group: Group, *, timeout_s: float | None = None
) -> Steps[Outcome]:
    """Wait for the outcome of a received group. It is `fulfilled` if every end has its sets.

    Raises `RoundInDoubt` after `timeout_s`. The default is the client's, or 400 ms if another round
    needs this receiver.
    """
    if not isinstance(group, Group):
        raise InvalidRequest(f"expected a group, not a {type(group).__name__}")
    if trusted := client._trusted_legs.get(frozenset(group.blocks[0].ids)):
        trusted.is_asked_about = True
    limits = usual_limits(client) if timeout_s is None else (after(timeout_s), after(timeout_s))
    return (yield from outcome_of(client, group.blocks[0].order, *limits))


def _report_a_void_set(trusted: dict[frozenset[str], Leg]) -> None:
    for pairs, leg in list(trusted.items()):
        if leg.outcome and trusted.pop(pairs, None):
            if leg.outcome.fulfilled or leg.is_asked_about:
                continue
            if leg.outcome.state != "failed":
                raise EntlinkError(
                    f"an earlier set of {group_of(leg.name)} may be void, as its hub was lost "
                    "before its verdict: pass `provisional=True`, and ask `group_outcome`"
                )
            raise RoundFailed(group_of(leg.name), leg.outcome.reason or Reason.DEADLINE, 0.0)


def _release(client: BaseClient, leg: Leg) -> None:
    if leg.block:
        client._trusted_legs.pop(frozenset(leg.block.ids), None)
    leg.release(now_ns())
