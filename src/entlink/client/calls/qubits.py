"""The calls that act on stored qubits."""

import math
from collections.abc import Container, Iterable, Sequence
from functools import partial
from itertools import count, takewhile

from entlink.client.blocks import StoredPair
from entlink.client.calls.base import BaseClient, Pairs
from entlink.client.calls.rounds import legs_of, void_among
from entlink.client.calls.waiting import answer_to, patiently
from entlink.client.codec import check
from entlink.client.errors import EntlinkError, InvalidRequest
from entlink.client.frame import CORRECTION, Axis, corrected_basis
from entlink.client.reader import Steps
from entlink.model.physics import Basis, Z
from entlink.system.clock import now_ns
from entlink.wire import client_messages as wire

ACTIONS_PER_LINE = 200
"""So many fit in a request, even with the longest names."""

Action = wire.Rotation | wire.Measurement


def operate(
    client: BaseClient,
    /,
    actions: Iterable[Action],
    *,
    after_ms: float = 0,
) -> Steps[list[int | None]]:
    """Act on qubits in order. Each result is a bit, 0 for a rotation, or None if it was gone.

    With `after_ms`, the node acts that long after each pair's herald: one instant at both ends.
    The bits of a received group wait for its round, and are None unless that counts.
    """
    return _operate_on(client, (), actions, after_ms)


def _operate_on(
    client: BaseClient, handles: Sequence[StoredPair], actions: Iterable[Action], after_ms: float
) -> Steps[list[int | None]]:
    listed, legs = list(actions), legs_of(client, handles)
    told = dict[str, str]()
    try:
        results, failure = (yield from _operate(client, listed, after_ms, told)), None
    except EntlinkError as error:
        if not (legs or told):
            raise
        results, failure = [*error.results], error
    if not (legs or told):
        return results
    for handle in handles:  # It says itself whether its results wait.
        told.pop(handle.id, None)
    legs |= told
    measured = [a.pair if isinstance(a, wire.Measurement) else "" for a in listed[: len(results)]]

    def without(pairs: Container[str]) -> list[int | None]:
        return [None if pair in pairs else bit for pair, bit in zip(measured, results, strict=True)]

    void, doubt = yield from void_among(client, legs, measured)
    if doubt:
        doubt.results = without(void)
    if failure:
        failure.results = without(legs if doubt else void)
        raise failure from doubt
    if doubt:
        raise doubt
    return without(void)


def _operate(
    client: BaseClient, listed: list[Action], after_ms: float, legs: dict[str, str]
) -> Steps[list[int | None]]:
    """`legs` gets those that the node names, by pair."""
    results = list[int | None]()
    if after_ms and len(listed) > ACTIONS_PER_LINE and (parts := _independent_parts(listed)):
        return (yield from _operate_at_once(client, listed, parts, after_ms, legs))

    def next_part() -> Steps[list[int | None]]:
        some = listed[len(results) : len(results) + ACTIONS_PER_LINE]
        ref = client.session.ask(wire.Operate, now_ns(), actions=some, after_ms=after_ms)
        return _results_of(client, ref, after_ms, legs)

    try:
        for _ in range(0, len(listed), ACTIONS_PER_LINE):
            # `NodeBusy` invites the caller to repeat the whole call, so a later part waits.
            results += yield from patiently(client, next_part) if results else next_part()
    except EntlinkError as error:
        error.results = results
        raise
    return results


def _results_of(
    client: BaseClient, ref: int, after_ms: float, legs: dict[str, str]
) -> Steps[list[int | None]]:
    answer = yield from answer_to(client, ref, wire.Results, after_ms / 1000)
    for leg, pairs in answer.legs.items():
        legs |= dict.fromkeys(pairs, leg)
    return answer.results


def _independent_parts(actions: list[Action]) -> list[list[int]] | None:
    """The actions' indexes, in parts that share no qubit, unless one qubit has too many."""
    by_pair: dict[str, list[int]] = {}
    for start in range(0, len(actions), ACTIONS_PER_LINE):
        check(wire.Operate(actions[start : start + ACTIONS_PER_LINE], ref=0, now=0))
    for index, action in enumerate(actions):
        by_pair.setdefault(action.pair, []).append(index)
    parts: list[list[int]] = [[]]
    for indexes in by_pair.values():
        if len(indexes) > ACTIONS_PER_LINE:
            return None
        if len(parts[-1]) + len(indexes) > ACTIONS_PER_LINE:
            parts.append([])
        parts[-1] += indexes
    return parts


def _operate_at_once(
    client: BaseClient,
    actions: list[Action],
    parts: list[list[int]],
    after_ms: float,
    legs: dict[str, str],
) -> Steps[list[int | None]]:
    """A timed part that waited for the results of the one before would miss its instant."""
    known, unread = dict[int, int | None](), dict[int, int]()

    def send(part: list[int]) -> int:
        some = [actions[index] for index in part]
        return client.session.ask_aside(wire.Operate, now_ns(), actions=some, after_ms=after_ms)

    def results_of(part: list[int]) -> Steps[list[int | None]]:
        return _results_of(client, unread.pop(part[0], 0) or send(part), after_ms, legs)

    try:
        for part in parts:
            unread[part[0]] = ref = send(part)
            client._answers[ref] = None
        for part in parts:
            results = yield from patiently(client, partial(results_of, part))
            known.update(zip(part, results, strict=True))
    except EntlinkError as error:
        error.results = [known[index] for index in takewhile(known.__contains__, count())]
        raise
    finally:
        for ref in unread.values():
            client._answers.pop(ref, None)
            client.session.forget(ref)
    return [known[index] for index in range(len(actions))]


def measure(
    client: BaseClient,
    /,
    pairs: Pairs,
    basis: Basis | Sequence[Basis] = Z,
    *,
    phi_plus: bool = False,
    after_ms: float = 0,
) -> Steps[list[int | None]]:
    """Measure and free qubits, in one basis or one each. None stands for a reclaimed qubit.

    With `phi_plus` at both ends, unrotated pairs give the outcomes of Φ+, in any bases.
    `after_ms` is as in `operate`.
    """
    held = held_pairs(client, pairs)
    bases = [basis] * len(held) if isinstance(basis, Basis) else list(basis)
    if len(bases) != len(held):
        raise InvalidRequest(f"{len(bases)} bases were given for {len(held)} pairs")
    actions = [
        wire.Measurement(p.id, corrected_basis(b, p.bell) if phi_plus and p.at_requester else b)
        for p, b in zip(held, bases, strict=True)
    ]
    return _operate_on(client, held, actions, after_ms)


def rotate(client: BaseClient, /, pairs: Pairs, axis: Axis, angle: float) -> Steps[bool]:
    """Turn each qubit by `angle` radians. False if any had already been reclaimed."""
    results = yield from operate(
        client, [wire.Rotation(p.id, axis, angle) for p in held_pairs(client, pairs)]
    )
    return None not in results


def correct(client: BaseClient, /, pairs: Pairs) -> Steps[bool]:
    """Turn each pair into Φ+, before any other rotation. False if any was gone.

    A qubit that needs no turn, as at the receiver, gets one by 0, which shows that it is there.
    """
    turns = [
        wire.Rotation(pair.id, CORRECTION[pair.bell], math.pi)
        if pair.at_requester and pair.bell in CORRECTION
        else wire.Rotation(pair.id, "z", 0.0)
        for pair in held_pairs(client, pairs)
    ]
    return None not in (yield from operate(client, turns))


def held_pairs(client: BaseClient, pairs: Pairs) -> list[StoredPair]:
    listed = client._own_pairs(pairs)
    for pair in listed:
        if pair.lost:
            raise InvalidRequest(f"pair {pair.id} was lost: this end has no qubit to act on")
    return listed
