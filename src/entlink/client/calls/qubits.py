"""The calls that act on stored qubits."""

import math
from collections.abc import Iterable, Sequence

from entlink.client.blocks import StoredPair
from entlink.client.calls.base import BaseClient, Pairs
from entlink.client.calls.waiting import answer_to, patiently
from entlink.client.errors import EntlinkError, InvalidRequest
from entlink.client.frame import CORRECTION, Axis, corrected_basis
from entlink.client.reader import Steps
from entlink.model.physics import Basis, Z
from entlink.system.clock import now_ns
from entlink.wire import client_messages as wire

ACTIONS_PER_LINE = 200
"""So many fit in a request, even with the longest names."""


def operate(
    client: BaseClient,
    /,
    actions: Iterable[wire.Rotation | wire.Measurement],
    *,
    after_ms: float = 0,
) -> Steps[list[int | None]]:
    """Act on qubits in order. Each result is a bit, 0 for a rotation, or None if it was gone.

    With `after_ms`, the node acts that long after the pairs' herald: one instant at both ends.
    """
    listed, results = list(actions), list[int | None]()

    def next_part() -> Steps[wire.Results]:
        some = listed[len(results) : len(results) + ACTIONS_PER_LINE]
        ref = client.session.ask(wire.Operate, now_ns(), actions=some, after_ms=after_ms)
        return answer_to(client, ref, wire.Results, after_ms / 1000)

    try:
        for _ in range(0, len(listed), ACTIONS_PER_LINE):
            # `NodeBusy` invites the caller to repeat the whole call, so a later part waits.
            results += (yield from patiently(client, next_part) if results else next_part()).results
    except EntlinkError as error:
        error.results = results
        raise
    return results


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
    return operate(client, actions, after_ms=after_ms)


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
