"""Where a group's sets leave the library, at the requester and at a receiver."""

import math
from collections.abc import Sequence

from msgspec import Struct

from entlink.client.blocks import DECAY_PER_NS, StoredBlock
from entlink.client.errors import EntlinkError, GroupFailed
from entlink.client.inbox import Inbox
from entlink.client.leg import Leg
from entlink.client.session import Session
from entlink.model.orders import Terms, group_of


class Group(Struct, frozen=True):
    """The sets of one round. A receiver has only its own."""

    name: str
    """`node/application/id` of the requester. It is the same at every end."""
    round: int
    blocks: tuple[StoredBlock, ...]
    """At the requester, there is one block for each receiver, in the order given."""
    good_until_ns: int
    """Until then, all these pairs are held and have at least the group's fidelity."""
    chance: float | None
    """The chance with which the group was admitted. A receiver's is None."""


class RoundFailed(GroupFailed):
    """A receiver has used the set of a round that did not count. It knows no `chance`."""

    def __str__(self) -> str:
        return (
            f"an earlier set of {self.group} is void, as its round did not count ({self.reason}): "
            "pass `provisional=True`, and keep a set's results only if `group_outcome` is fulfilled"
        )


class RoundInDoubt(EntlinkError):
    """A receiver cannot tell whether a round has counted. Its call on the set was done.

    The `results`, or a program's outputs, are void unless the round turns out to have counted.
    """


def hand_over(
    session: Session, legs: Sequence[Leg], chance: float | None, now: int
) -> Group | None:
    """Deliver all these chosen sets or none. The caller must return them without waiting."""
    if not all(leg.has_chosen_set and now < leg.wake_at for leg in legs):
        return None
    for leg in legs:
        session.take(leg, now)
    terms, blocks = legs[0].terms, tuple(leg.block for leg in legs if leg.block)
    assert len(blocks) == len(legs) and terms.round is not None
    good_until = min(_good_until(block, terms) for block in blocks)
    return Group(group_of(legs[0].name), terms.round, blocks, good_until, chance)


def next_chosen(inbox: Inbox, takes_turns: bool = True) -> Leg | None:
    """Take the oldest leg with a chosen set out of the inbox, and the ended ones before it.

    An application that `takes_turns` may wait for this round's outcome before it calls again.
    So it gets a set before its turn only if no other group needs it.
    """
    legs = [order for order in inbox if isinstance(order, Leg)]
    for leg in legs:
        is_early = takes_turns and leg.waiting_set and leg.waiting_set.early and not leg.is_over
        if is_early and len({group_of(each.name) for each in legs if not each.is_over}) > 1:
            continue
        if leg.is_over or leg.is_chosen:
            inbox.remove(leg)
        if leg.has_chosen_set:
            return leg
    return None


def _good_until(block: StoredBlock, terms: Terms) -> int:
    """A leg's hold counts from its set's last pair."""
    held_until = max(block.born_ns) + terms.hold_ns
    if terms.min_fidelity <= 0.25:
        return held_until
    decays = math.log((terms.min_fidelity - 0.25) / (min(block.fidelities) - 0.25))
    return min(block.at_ns + int(decays * block.decay_ms / DECAY_PER_NS), held_until)
