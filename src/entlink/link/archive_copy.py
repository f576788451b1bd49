"""Copies the peer's archive while the link serves, after this end has started with an empty disk.

This end asks for one part at a time, and saves how far it has got. It also asks for any order that
a client names meanwhile. Every later order reaches it as a fact, so the peer's word that the
uncopied part lacks a name stays true.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from entlink.link.alarms import Alarms
from entlink.link.history import deferral
from entlink.link.history.catch_up import MAX_BYTES_IN_FLIGHT, part_of
from entlink.link.history.log import SharedLog
from entlink.link.history.replica import SERVING, Replica
from entlink.link.history.succession import Succession
from entlink.link.ration import Ration
from entlink.model.time import NEVER, SECOND
from entlink.wire.channel import Channel
from entlink.wire.peer_messages import Recalled, RecallName, RecallPart

_MAX_ASKED = 128
_MAX_ABSENT = 4096
"""A name that is dropped from those known to be absent is only asked for again."""
_BUSY_FACTORS, _STRAINED_FACTOR = (2, 16), 32
"""The pause between parts is so much longer on a node that has orders, or is short of CPU."""
_BUSY_FOR_NS = 5 * SECOND
"""A node that has had an order expects another for so long."""
_BUSY_SHARE = 0.3
"""Within those bounds, a node that has orders keeps to so much of a core. More would delay them."""


@dataclass(slots=True)
class Copying:
    """A node's links take turns to copy and to lend, so that its orders are served in between."""

    log: SharedLog
    open_orders: dict[str, str]
    links: dict[str, None] = field(default_factory=dict)
    """The links that may lack orders: they are catching up, or copying their archives."""
    next_turn_at: int = 0
    busy_until: int = 0
    spent_ns: int = 0
    """The node's CPU time when it booked the last turn."""
    note_loan: Callable[[str, bool], None] = lambda *_: None
    """It tells the node's host whether a link's peer has yet to copy some of this disk."""
    has_loan: Callable[[str], bool] = lambda _: False
    """What the host was last told of that link, also by an earlier process."""


class ArchiveCopy:
    def __init__(
        self,
        replica: Replica,
        succession: Succession,
        channel: Channel,
        alarms: Alarms,
        ration: Ration,
        copying: Copying,
    ) -> None:
        self._replica, self._book = replica, replica.book
        self._succession = succession
        self._channel = channel
        self._alarms = alarms
        self._ration = ration
        self._copying = copying
        self._asked: set[str] = set()
        self._session = 0

    # The end that copies

    def new_session(self) -> None:
        if not self._replica.caught_up:
            self._copying.links[self._book.link] = None

    def begin_session(self, now: int) -> None:
        """Call when a session begins to serve."""
        self._asked, self._session = set(), self._channel.session
        self._go_on(now)

    def ask(self, name: str) -> None:
        """Ask for the order, if there is room. Call again for as long as the book may lack it."""
        asked = self._asked
        may_ask = self._is_serving and len(asked) < _MAX_ASKED and name not in asked
        if may_ask and self._book.may_lack(name):
            asked.add(name)
            self._channel.send(RecallName(name))

    def take(self, recalled: Recalled, now: int) -> None:
        book, save = self._book, self._replica.save
        if (span := book.lacks.uncopied) is None:
            return
        for entry in recalled.filed:
            if not book.has(entry.name):  # What this end has of that name is no older.
                save(entry)
        self._asked.discard(recalled.name)
        if recalled.is_absent:
            book.absent[recalled.name] = None
            if len(book.absent) > _MAX_ABSENT:
                del book.absent[next(iter(book.absent))]
        if recalled.through:
            rest = replace(span, after=recalled.through)
            save(replace(book.lacks, uncopied=rest if rest.after < span.through else None))
            if not book.lacks.uncopied:
                save(self._succession.paired, urgent=True)
                self._copying.log.once_synced(partial(self._confirm, span.through, self._session))
            self._go_on(now, recalled.wait_ns)

    def _confirm(self, through: int, session: int) -> None:
        if session == self._channel.session:
            self._channel.send(RecallPart(through))

    @property
    def _is_serving(self) -> bool:
        return self._replica.state is SERVING and self._session == self._channel.session

    def _go_on(self, now: int, peer_wait_ns: int = 0) -> None:
        book, links = self._book, self._copying.links
        if book.lacks.uncopied:
            links[book.link] = None
            self._alarms[self._ask_for_part, None] = now + max(self._book_turn(now), peer_wait_ns)
        else:
            links.pop(book.link, None)
            book.absent.clear()

    def _book_turn(self, now: int) -> int:
        """Returns how long it is until this node has the time to send or take one more part."""
        copying, pause_ns = self._copying, deferral.BOUNDS.pause_ns
        earlier_ns, copying.spent_ns = copying.spent_ns, self._ration.cpu_ns()
        if copying.open_orders:
            copying.busy_until = now + _BUSY_FOR_NS
        if self._ration.strain.gap_ns:
            pause_ns *= _STRAINED_FACTOR
        elif now < copying.busy_until:
            least_ns, most_ns = (pause_ns * factor for factor in _BUSY_FACTORS)
            pause_ns = min(
                max(int((copying.spent_ns - earlier_ns) / _BUSY_SHARE), least_ns), most_ns
            )
        copying.next_turn_at = max(copying.next_turn_at, now) + pause_ns
        return copying.next_turn_at - now

    def _ask_for_part(self, _: None, now: int) -> None:
        if self._is_serving and (span := self._book.lacks.uncopied):
            self._channel.send(RecallPart(span.after))

    # The end that has the archive

    def lend_name(self, question: RecallName, now: int) -> None:
        name = question.name
        if self._channel.backlog >= MAX_BYTES_IN_FLIGHT:
            self._answer(Recalled([], name))  # The peer asks again.
        else:
            filed = deferral.lent(self._book, name, self._replica.lent_through)
            self._answer(Recalled(filed, name, is_absent=not filed))

    def lend_part(self, question: RecallPart, now: int) -> None:
        last, limit = self._replica.lent_through, deferral.BOUNDS.entries_a_part
        if question.after >= last:  # The peer's disk has it all, so this end may leave.
            self._replica.lent_through = 0
            self._copying.note_loan(self._book.link, False)
            return
        read = self._book.filed_after(question.after, limit)
        unsent = deque(entry for entry in read if entry.position <= last)
        has_read_all = len(unsent) < limit
        part = part_of(unsent)
        through = last if has_read_all and not unsent else part[-1].position
        self._answer(Recalled(part, through=through, wait_ns=self._book_turn(now)))

    def _answer(self, recalled: Recalled) -> None:
        """An end that has just found damage cannot vouch for its answer, and catches up again."""
        if deferral.can_lend(self._book):
            self._channel.send(recalled)
        else:
            self._book.lacking.setdefault(self._book.link, NEVER)
