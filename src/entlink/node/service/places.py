"""Keeps a receiver's place for the try of a call that waits, while the lead judges that try.

It is kept only from other tries. The lead may yet refuse this one, so no plain order yields to it.
"""

from collections import Counter
from collections.abc import Callable
from functools import partial

from entlink.link.end import End
from entlink.link.role import Handler
from entlink.model.counts import count_down
from entlink.model.limits import ANSWER_PATIENCE_NS
from entlink.model.names import MADE_UP
from entlink.model.orders import Quote, Reason
from entlink.model.refusals import kept_waiting, refusal
from entlink.model.time import MS
from entlink.node.clients import places_of
from entlink.node.connection import ClientConnection
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import FreePlace, Place, WantPlace
from entlink.wire.records import Marks, Ticket

_LOOK_AGAIN_NS = MS
_TRIED_FOR_NS = 100 * MS
"""A disk that has synced so lately is not tried again."""


def tries_disks(ticket: Ticket) -> bool:
    """Whether a stall after its admission would cost the order its periods, or its call an ID."""
    is_own_id = MADE_UP not in ticket.name
    return bool(ticket.terms.periods) or (
        is_own_id and ticket.terms.deadline_ns > ANSWER_PATIENCE_NS
    )


def after_a_sync(end: End, then: Callable[[int], None], now: int) -> None:
    """Nothing else would show that an idle disk has stalled. If it has, `then` is not called."""
    is_synced, give_up_at = list[bool](), now + ANSWER_PATIENCE_NS

    def look(_: None, now: int) -> None:
        if is_synced:
            then(now)
        elif now < give_up_at:
            end.alarms[look, None] = now + _LOOK_AGAIN_NS

    if now < end.host.load.syncs.at + _TRIED_FOR_NS and not end.host.log.is_writing:
        then(now)
        return
    end.host.log.append("", Marks(0, 0, 0), urgent=True)
    end.host.log.once_synced(partial(is_synced.append, True))
    look(None, now)


class KeptPlaces:
    def __init__(self, end: End, find: Callable[[Ticket, int], ClientConnection | Reason]) -> None:
        self.kept: dict[str, ClientConnection] = {}
        self._counts: Counter[str] = Counter()  # by client
        self._end = end
        self._find = find

    def handlers(self) -> dict[type, Handler]:
        return {WantPlace: self._on_wish, FreePlace: lambda said, now: self.free(said.name, now)}

    def keep(self, ticket: Ticket, now: int) -> Reason | None:
        """Returns why there is no place."""
        self.free(ticket.name, now)
        if isinstance(receiver := self._find(ticket, now), Reason):
            return receiver
        if self._counts[receiver.client] >= places_of(receiver):
            return Reason.OVER_RECEIVER_LIMIT
        self.kept[ticket.name] = receiver
        self._counts[receiver.client] += 1
        self._end.alarms[self.free, ticket.name] = now + 2 * ANSWER_PATIENCE_NS
        return None

    def free(self, name: str, _: int) -> None:
        if receiver := self.kept.pop(name, None):
            count_down(self._counts, receiver.client)
            self._end.alarms.pop((self.free, name), None)

    def _on_wish(self, wish: WantPlace, now: int) -> None:
        end, ticket = self._end, wish.ticket

        def answer(why: Quote | None, _: int) -> None:
            end.peer.send(Place(ticket.name, ticket.waited_us, why), Pace.TWICE)

        if end.host.draining:
            answer(refusal(Reason.DRAINING), now)
        elif end.host.line.is_jammed(now):
            answer(kept_waiting(ticket.terms), now)
        elif reason := self.keep(ticket, now):
            answer(refusal(reason), now)
        elif tries_disks(ticket):
            after_a_sync(end, partial(answer, None), now)
        else:
            answer(None, now)
