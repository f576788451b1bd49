"""A scenario's application, with the habits of real ones: slow, forgetful or inquisitive."""

import heapq
import itertools
import math
from collections.abc import Callable, Sequence
from functools import partial
from random import Random
from typing import Any, NamedTuple

from msgspec import Struct, structs

from entlink.client import events
from entlink.client.blocks import Block, MeasuredBlock
from entlink.client.groups import handing
from entlink.client.groups.handing import Group
from entlink.client.inbox import Inbox
from entlink.client.leg import Leg
from entlink.client.order import ClientOrder
from entlink.client.session import Question, Session
from entlink.client.stream import Cursor
from entlink.client.unrecorded import Unrecorded
from entlink.lab.audit import records
from entlink.lab.audit.records import HistoryRecord
from entlink.lab.bench.load.player import Player
from entlink.lab.virtual import computing
from entlink.lab.virtual.computing import basis_for
from entlink.model.orders import Reason, Terms
from entlink.model.physics import Basis, Z
from entlink.model.time import MS, NEVER, US
from entlink.wire import client_messages as wire
from entlink.wire.program_messages import Operation

BRINK_NS = 5 * US
ACTIONS_A_REQUEST = 256


class Habits(Struct, frozen=True):
    """Chances apply to each block of pairs. With the defaults, it plays a scenario plainly."""

    dawdle: float = 0
    """The chance that it waits before it takes pairs, or before it saves measured ones."""
    dawdle_ns: int = 0
    """The longest such wait."""
    brink: float = 0
    """The chance that it takes stored pairs only just before they would be lost."""
    hoard: float = 0
    """The chance that it never releases its qubits."""
    measure: float = 0
    """The chance that it flips its qubits and measures them, and does not release them."""
    resumes: bool = True
    """Whether, after a kill, it takes over the orders that it can, and asks about the others."""
    saves_outcomes: bool = True
    """If not, after a kill it takes over even the measured orders that had ended."""
    saves_cursors: bool = True
    """If not, it takes its measured orders over by their names, as a repeat of their IDs does."""
    retries: bool = True
    """Whether it asks by placing them again, which is safe while the link has its history."""
    compute: float = 0
    """The chance that it moves its qubits to the processor, and teleports or swaps them."""
    hands_in: bool = False
    """Whether it hands in what its predecessor left unrecorded on closing."""
    reads_legs: float = 0
    """The chance that it reads an incoming leg as any order, and does not wait for its group."""


class Placed(NamedTuple):
    peer: str
    receiver: str
    terms: Terms
    id: str | None
    bases: Sequence[Basis]
    submitted: int
    window: str = ""
    called: int | None = None


class ReceivedGroup(NamedTuple):
    """Its times are true ones."""

    group: Group
    at: int
    good_until: int


class Notebook:
    """What an application has saved, and so still has after a kill."""

    def __init__(self) -> None:
        self.lives = 0
        self.orders_placed = 0
        self.open: dict[str, Placed] = {}
        self.cursors: dict[str, Cursor] = {}
        self.flipped_bits: dict[str, int] = {}
        """By pair: what its half measured in `basis_for` it, after one flip."""
        self.swaps: list[computing.Swap] = []
        self.unrecorded: list[Unrecorded] = []
        """What its closed clients have left for a later one to hand in."""
        self.voids: list[tuple[str, range]] = []
        """The positions that it was told are void, by order."""
        self.received: list[ReceivedGroup] = []


class QuirkyPlayer(Player):
    def __init__(
        self,
        session: Session,
        record: Callable[[HistoryRecord], object],
        clock: Callable[[], int],
        true_time: Callable[[int], int] | None,
        habits: Habits,
        notebook: Notebook,
        rng: Random,
    ) -> None:
        who = session.credential
        super().__init__(session, who.node, who.app, record, clock, true_time)
        self.habits = habits
        self._notebook = notebook
        self._rng = rng
        self._chores: list[tuple[int, int, Callable[[], object]]] = []
        self._tie_breaker = itertools.count()
        self._legs = Inbox()
        self._came_at: dict[str, int] = {}  # by open leg, when its set came
        self._parked: dict[Basis, str] = {}
        self._on_answer: dict[int, Callable[[events.Answer], object]] = {}

    @property
    def unanswered(self) -> int:
        return len(self._on_answer)

    def begin(self) -> None:
        notebook = self._notebook
        notebook.lives += 1
        if self.habits.hands_in:
            self._session.hand_in(notebook.unrecorded, self._clock())
        if not self.habits.resumes:
            notebook.cursors.clear()
            notebook.open.clear()
        for name, cursor in notebook.cursors.items():
            if not self.habits.saves_cursors and cursor.period is None:
                notebook.cursors[name] = Cursor(name, cursor.peer)
        self.start(list(notebook.cursors.values()) if notebook.lives > 1 else None)
        for name, placed in list(notebook.open.items()):
            if name in notebook.cursors:
                continue
            if self.habits.retries and self._clock() < placed.submitted + placed.terms.deadline_ns:
                self.place_as(placed)
            else:
                del notebook.open[name]
                self.look_up(name)

    def place(
        self,
        peer: str,
        terms: Terms,
        *,
        receiver: str | None = None,
        id: str | None = None,
        bases: Sequence[Basis] = wire.DEFAULT_BASES,
        is_made_up: bool = False,
        window: str = "",
    ) -> ClientOrder:
        """By default the receiver is the application of the same name, and the ID is its own."""
        self._notebook.orders_placed += 1
        id = None if is_made_up else id or f"o{self._notebook.orders_placed}"
        return self.place_as(
            Placed(peer, receiver or self._app, terms, id, bases, self._clock(), window)
        )

    def note_leg(self, leg: ClientOrder, window: str) -> None:
        """A group has placed this order. No successor will place it again."""
        assert leg.submitted_ns is not None
        self._open[leg.name] = leg
        self._record_submission(leg, self._app, leg.terms, leg.submitted_ns, window)

    def keep_group(self, group: Group, legs: Sequence[Leg], hold_ms: float = 0) -> None:
        """A call has returned the group. Whatever its blocks say, this is their delivery."""
        terms = next(leg.terms for leg in legs if leg.terms.round == group.round)
        for block in group.blocks:
            pairs = block.prefix, block.seqs, bytes(block.bells), block.fidelities
            self._record(records.Stored(*self._about(block.order), *pairs, None))
            release_at = self._came_at.get(block.order, block.at_ns) + terms.hold_ns
            if hold_ms:  # Only the hub knows the group's own hold.
                self._record(records.Chosen(*self._about(block.order), hold_ms=hold_ms))
                release_at = max(release_at, block.at_ns + int(hold_ms * MS))
            heapq.heappush(self._holds, (release_at, block.order, block.ids))
            self.wake_at = min(self.wake_at, release_at)

    def cancel(self, order: ClientOrder) -> None:
        now = self._clock()
        self._record(records.Cancelled(*self._about(order.name, now)))
        self._session.cancel(order, now)

    def abandon(self, order: ClientOrder) -> None:
        """The call that was placing it has been given up."""
        self._record(records.Cancelled(*self._about(order.name)))
        self._session.abandon(order, self._clock())

    def note_used_up(self, order: ClientOrder) -> None:
        """An earlier try of a call that waits was admitted under this ID, and then turned away."""
        self._record(records.Refused(*self._about(order.name), Reason.ID_IN_USE, 0.0))

    def note_call(self, call: records.Waited) -> None:
        self._record(call)

    def close(self, *, detach: bool) -> None:
        """From now on it only notes what it is told."""
        now = self._clock()
        for order in self._open.values():
            if not (detach and order.is_resumable):
                self._record(records.Cancelled(*self._about(order.name, now)))
        self._chores.clear()
        self._holds.clear()
        self._on_answer.clear()
        self._session.close(now, detach=detach)

    def cancel_by_name(
        self, name: str, on_answer: Callable[[events.Answer], object] | None = None
    ) -> None:
        """As the receiver would, or the requester from anywhere."""
        if order := self._open.get(name):
            self.cancel(order)
        else:
            self._record(records.Cancelled(*self._about(name, self._clock())))
            self.ask(wire.Cancel, on_answer, order=name)

    def look_up(self, name: str, on_error: Callable[[str], object] | None = None) -> None:
        asked = self._true_time(self._clock())

        def note(answer: events.Answer) -> None:
            if isinstance(answer, wire.Status):
                about = self._about(name, self._clock())
                self._record(records.LookedUp(*about, asked, answer.state, answer.reason))
            elif on_error:
                on_error(name)

        self.ask(wire.LookUp, note, order=name)

    def ask(
        self,
        question: type[Question],
        on_answer: Callable[[events.Answer], object] | None,
        **fields: Any,
    ) -> None:
        ref = self._session.ask(question, self._clock(), **fields)
        if on_answer:
            self._on_answer[ref] = on_answer

    def advance(self) -> None:
        if self._session.closed:
            self.wake_at = NEVER
            return
        chores, now = self._chores, self._clock()
        while chores and chores[0][0] <= now:
            heapq.heappop(chores)[2]()
        super().advance()
        self.wake_at = min(self.wake_at, chores[0][0] if chores else NEVER)

    def handle(self, event: events.Event) -> None:
        if isinstance(event, events.OrderEvent) and isinstance(leg := event.order, Leg):
            if leg.waiting_set:
                self._came_at.setdefault(leg.name, event.at_ns)
            else:
                self._came_at.pop(leg.name, None)
            if leg.is_requester and leg.is_chosen:
                is_confirmed = leg.has_chosen_set
                if is_confirmed or isinstance(event, events.OrderEnded):
                    about = self._about(leg.name, event.at_ns)
                    self._record(records.Chosen(*about, is_confirmed, leg.is_early))
        if isinstance(event, events.PairsVoided):
            self._notebook.voids.append((event.order.name, event.positions))
        elif isinstance(event, events.OrderUnanswered):  # A call has given a resumable order up.
            ended = events.Outcome("failed", event.reason, event.at_ns)
            event = events.OrderEnded(event.at_ns, event.order, ended)
        elif isinstance(event, events.OrderEnded) and _is_cancelled_by_its_group(event):
            self._record(records.Cancelled(*self._about(event.order.name, event.at_ns)))
        elif isinstance(event, events.OrderIncoming) and isinstance(event.order, Leg):
            if self._does(self.habits.reads_legs):
                event.order.context = self
            else:
                self._legs.add(event.order, self._session)
        if isinstance(event, events.Answered) and event.ref in self._on_answer:
            self._on_answer.pop(event.ref)(event.answer)
        elif isinstance(event, events.PairsReady) and _awaits_its_round(event.order):
            pass
        elif isinstance(event, events.PairsReady) and not self._session.closed:
            take, last_moment = partial(super().handle, event), event.order.stream.expires_at
            if _is_for_a_group(event.order):
                take = partial(self._receive_groups)
            if last_moment < NEVER and self._does(self.habits.brink):
                self._put_off(take, last_moment - self._rng.randint(1, BRINK_NS))
            else:
                self._sooner_or_later(take)
        else:
            super().handle(event)

    def _receive_groups(self) -> None:
        while leg := handing.next_chosen(self._legs):
            if group := handing.hand_over(self._session, [leg], None, self._clock()):
                self.keep_group(group, [leg])
                times = map(self._true_time, (self._clock(), group.good_until_ns))
                self._notebook.received.append(ReceivedGroup(group, *times))

    def place_as(self, placed: Placed) -> ClientOrder:
        peer, receiver, terms, id, bases, submitted, window, called = placed
        order = self._session.place(
            peer,
            receiver,
            terms,
            self._clock(),
            id=id,
            bases=bases,
            submitted=submitted,
            window=window,
            called=called,
        )
        self._open[order.name] = order
        self._notebook.open[order.name] = placed._replace(id=order.name.rpartition("/")[2])
        self._record_submission(order, receiver, terms, submitted, window)
        return order

    def _record_submission(
        self, order: ClientOrder, receiver: str, terms: Terms, submitted: int, window: str
    ) -> None:
        asked = records.Asked(**structs.asdict(terms))
        deadline_at = self._true_time(submitted + terms.deadline_ns)
        about = self._about(order.name, submitted)
        self._record(
            records.Submitted(*about, order.peer, receiver, asked, None, deadline_at, window)
        )

    def _follow(self, order: ClientOrder) -> None:
        super()._follow(order)
        if order.is_resumable:
            self._notebook.cursors.setdefault(order.name, order.cursor)

    def _close(self, order: ClientOrder, state: str) -> None:
        super()._close(order, state)
        self._notebook.open.pop(order.name, None)
        if self.habits.saves_outcomes:
            self._notebook.cursors.pop(order.name, None)

    def _keep(self, order: ClientOrder, block: Block) -> None:
        if isinstance(block, MeasuredBlock) and not block.lost:
            pairs = block.prefix, block.seqs, bytes(block.bells)
            about = self._about(order.name, block.at_ns)
            self._record(
                records.Measured(*about, *pairs, bytes(block.bases), bytes(block.outcomes))
            )
            self._sooner_or_later(partial(self._save, order, block.end))
        elif block.lost or not _is_for_a_group(order):
            super()._keep(order, block)
            if order.name in self._notebook.cursors and order.terms.periods:
                self._notebook.cursors[order.name] = order.cursor

    def _save(self, order: ClientOrder, through: int) -> None:
        saved = self._notebook.cursors.get(order.name)
        if saved and saved.through < through:
            cursor = order.cursor
            lost = tuple(run for run in cursor.lost if run.position < through)
            self._notebook.cursors[order.name] = structs.replace(cursor, through=through, lost=lost)
        super()._save(order, through)

    def _release(self, name: str, pair_ids: list[str], now: int) -> None:
        if self._does(self.habits.hoard):
            return
        if self._does(self.habits.compute):
            for pair in pair_ids:
                computing.play(self._script_for(name, pair), self._run_program)
            self._record(records.Released(*self._about(name, now), len(pair_ids)))
            return
        if not self._does(self.habits.measure):
            super()._release(name, pair_ids, now)
            return
        for start in range(0, len(pair_ids), ACTIONS_A_REQUEST):
            some = pair_ids[start : start + ACTIONS_A_REQUEST]
            flips = [wire.Rotation(pair, "y", math.pi) for pair in some]
            self.ask(wire.Operate, partial(self._measure_flipped, name, some), actions=flips)

    def _script_for(self, name: str, pair: str) -> computing.Script:
        notebook = self._notebook
        if self._does(0.6):
            note_bit = partial(self._note_bit, name, pair, gates=computing.MOST_GATES)
            return computing.teleported(pair, self._rng.randbytes(8).hex(), note_bit)
        if other := self._parked.pop(basis_for(pair), None):
            return computing.swapped(other, pair, notebook.swaps)
        self._parked[basis_for(pair)] = pair
        return computing.parked(pair)

    def _run_program(
        self, operations: list[Operation], on_answer: Callable[[events.Answer], None]
    ) -> None:
        self.ask(wire.RunProgram, on_answer, operations=operations)

    def _measure_flipped(self, name: str, pair_ids: list[str], flipped: events.Answer) -> None:
        """A request of its own, so that a flip that is done twice shows."""
        if not isinstance(flipped, wire.Results):
            super()._release(name, pair_ids, self._clock())
            return
        readings = [wire.Measurement(pair, basis_for(pair)) for pair in pair_ids]
        self.ask(wire.Operate, partial(self._note_bits, name, pair_ids), actions=readings)
        self._record(records.Released(*self._about(name, self._clock()), len(pair_ids)))

    def _note_bits(self, name: str, pair_ids: list[str], answer: events.Answer) -> None:
        if isinstance(answer, wire.Results):
            for pair, bit in zip(pair_ids, answer.results, strict=True):
                if bit is not None:
                    self._note_bit(name, pair, bit)

    def _note_bit(self, name: str, pair: str, bit: int, gates: int = 0) -> None:
        self._notebook.flipped_bits[pair], is_z = bit, basis_for(pair) == Z
        self._record(records.Read(*self._about(name), pair, "z" if is_z else "x", bit, gates))

    def _sooner_or_later(self, chore: Callable[[], object]) -> None:
        if self._does(self.habits.dawdle):
            wait_ns = int(self.habits.dawdle_ns * self._rng.random() ** 2)
            self._put_off(chore, self._clock() + wait_ns)
        else:
            chore()

    def _put_off(self, chore: Callable[[], object], until: int) -> None:
        now = self._clock()
        start, end = self._true_time(now), self._true_time(max(until, now))
        self._record(records.NotReading(start, self._node, self._app, end))
        heapq.heappush(self._chores, (until, next(self._tie_breaker), chore))
        self.wake_at = min(self.wake_at, until)

    def _does(self, chance: float) -> bool:
        return chance > 0 and self._rng.random() < chance


def _is_for_a_group(order: ClientOrder) -> bool:
    """A leg that is read as any order has its reader for a context."""
    return isinstance(order, Leg) and order.context is None


def _awaits_its_round(order: ClientOrder) -> bool:
    is_ready = isinstance(order, Leg) and order.is_chosen and not order.is_requester
    return _is_for_a_group(order) and not is_ready


def _is_cancelled_by_its_group(ended: events.OrderEnded) -> bool:
    order = ended.order
    return isinstance(order, Leg) and order.holding and ended.outcome.reason is Reason.CANCELLED
