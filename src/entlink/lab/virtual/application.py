"""The shipped client in a virtual process, with a player for its application."""

from collections.abc import Callable, Sequence
from random import Random
from typing import Any

from entlink.client import events
from entlink.client.credential import Credential
from entlink.client.leg import Leg
from entlink.client.order import ClientOrder
from entlink.client.session import Question, Session
from entlink.client.waiting.patience import Patience
from entlink.client.waiting.waiter import Waiter
from entlink.lab.audit import records
from entlink.lab.audit.records import HistoryRecord
from entlink.lab.bench.load.player import LIMITS
from entlink.lab.virtual.groups import VirtualGroup
from entlink.lab.virtual.loop import TRUE_CLOCK, SystemClock, VirtualLoop
from entlink.lab.virtual.node import NodeProcess
from entlink.lab.virtual.player import Habits, Notebook, QuirkyPlayer
from entlink.lab.virtual.process import Process, Step, Turn
from entlink.lab.virtual.stream import VirtualStream
from entlink.lab.virtual.timing import Timing
from entlink.lab.virtual.waits import VirtualWait
from entlink.model.orders import Terms
from entlink.model.time import MS, SECOND

ANSWER_WITHIN_NS = 5 * SECOND
EXIT_WITHIN_NS = 20 * MS


class ApplicationProcess(Process):
    """After a kill, a new client carries on from what the old one had saved."""

    def __init__(
        self,
        credential: Credential,
        node: NodeProcess,
        record: Callable[[HistoryRecord], object],
        loop: VirtualLoop,
        timing: Timing,
        rng: Random,
    ) -> None:
        super().__init__(f"{credential.node}/{credential.app}", loop, timing, rng)
        self.credential = credential
        self._habits = Habits()
        self.session: Session
        self.player: QuirkyPlayer
        self.on_event: Callable[[events.Event], object] | None = None
        """Sees each of the client's events, after the player has."""
        self._node = node
        self._accepts = True
        self._client_id = ""
        self._record = record
        self._stream: VirtualStream | None = None
        self.notebook = Notebook()
        self.groups: list[VirtualGroup] = []
        self.calls: list[VirtualGroup | VirtualWait] = []
        """Those that have yet to end, as they came."""
        self._dead_calls: list[object] = []
        self._waits = 0
        self._leftover_legs: list[Leg] = []
        self._forecasts: list[records.Submitted | records.Waited | records.NotReading] = []
        """Its records that say when its clock will show some time."""
        if not timing.steady_clients:
            self.clock = SystemClock(self.new_clock())

    @property
    def habits(self) -> Habits:
        return self._habits

    @habits.setter
    def habits(self, habits: Habits) -> None:
        self._habits = self.player.habits = habits

    def order(self, peer: str, terms: Terms, **options: Any) -> ClientOrder:
        """Place an order now. The result shows what becomes of it as the cluster runs."""
        order = self.player.place(peer, terms, **options)
        self.nudge()
        return order

    def group(
        self, peers: Sequence[str], terms: Terms, *, wait: bool = False, window: str = ""
    ) -> VirtualGroup:
        """Order a group now, with the applications of this name at the `peers`."""
        host = self, self.session, self.player, self._leftover_legs
        id = self.session.lanes.made_up_id(f"g{len(self.groups)}")
        group = VirtualGroup(*host, id, peers, terms, self._patience if wait else None, window)
        self.groups.append(group)
        self.calls.append(group)
        self.nudge()
        return group

    def wait(self, peer: str, terms: Terms, id: str | None = None, window: str = "") -> VirtualWait:
        """Place an order that asks to wait."""
        waiter = Waiter(((peer, self.credential.app),), terms, self.now(), id, window)
        self._waits += 1
        call = VirtualWait(self, self.session, self.player, self._patience, waiter, self._waits)
        self.calls.append(call)
        self.nudge()
        return call

    def cancel(self, order: ClientOrder) -> None:
        self.post(self.player.cancel, order)

    def ask(self, question: type[Question], **fields: Any) -> events.Answer:
        """Put a question to the node, and run the cluster until it answers."""
        answers: list[events.Answer] = []
        self.player.ask(question, answers.append, **fields)
        self.nudge()
        if not self.loop.run_until(self.loop.now + ANSWER_WITHIN_NS, lambda: answers):
            raise TimeoutError(f"{self.name} got no answer to {question.__name__}")
        return answers[0]

    def watch(self) -> list[events.Event]:
        """A list that gets all of the application's events from now on."""
        seen: list[events.Event] = []
        self.on_event = seen.append
        return seen

    def exit(self, *, detach: bool) -> None:
        """Close the client, and end the process soon after. `revive` starts its successor."""
        self.post(lambda: self.player.close(detach=detach))
        self.loop.call_in(EXIT_WITHIN_NS, self.kill)

    def second_client(
        self, record: Callable[[HistoryRecord], object], client_id: str = ""
    ) -> "ApplicationProcess":
        """Another process of this application, which accepts no orders."""
        rng = Random(self.rng.getrandbits(64))
        other = ApplicationProcess(self.credential, self._node, record, self.loop, self.timing, rng)
        other.name, other._accepts, other._client_id = f"{self.name}'", False, client_id
        other.start()
        return other

    def disconnect(self, node_notices_after_ns: int) -> None:
        if self._stream:
            self._stream.sever((0, node_notices_after_ns))

    def follow(self, node: NodeProcess) -> None:
        """Its node has moved, and it reconnects with the new credential."""
        if node is not self._node:
            self._node = node
            self.disconnect(node_notices_after_ns=0)

    def slew(self, rate: float, until: int) -> None:
        if not isinstance(old := self.clock, SystemClock):
            super().slew(rate, until)
            return
        self.clock = new = old.slewed(self.loop.now, until, rate)
        for record in self._forecasts:
            if isinstance(record, records.NotReading):
                record.until = new.time_of(old.reading(record.until))
            elif record.deadline_at is not None:
                record.deadline_at = new.time_of(old.reading(record.deadline_at))
        self.nudge()

    def accept_orders(self, *, accepting: bool) -> None:
        senders = [f"*/{self.credential.app}"] * accepting
        self.post(lambda: self.session.accept(senders, self.now(), **LIMITS))

    def stream_data(self, stream: VirtualStream, data: bytes) -> None:
        self.post(self._read, stream, data)

    def stream_closed(self, stream: VirtualStream) -> None:
        self.post(self._hang_up, stream)

    def _boot(self) -> None:
        steady, clock = self.timing.steady_clients, self.timing.shared_clock or self.name
        client_id = self._client_id or self.rng.randbytes(8).hex()
        self.session = Session(self.credential, client_id, clock, steady=steady)
        self._patience = Patience(self.now, lambda _: None)  # Every call looks in every turn.
        if self.timing.lifelines:
            self._node.living_clients.add(self.session.show_life(self.session.client_id))
        record = self._record if steady else self._record_forecast
        true_time = None if self.clock is TRUE_CLOCK else self._true_time
        self.player = QuirkyPlayer(
            self.session, record, self.now, true_time, self.habits, self.notebook, self.rng
        )
        if self._accepts:
            self.player.begin()
        self.post(self._dial, self.session)

    def _true_time(self, reading: int) -> int:
        return self.clock.time_of(reading)

    def _record_forecast(self, record: HistoryRecord) -> None:
        if isinstance(record, records.Submitted | records.Waited | records.NotReading):
            self._forecasts.append(record)
        self._record(record)

    def _die(self) -> None:
        self._dead_calls += self.calls  # Collecting one would run its clean-up at a random moment.
        self.calls, self._leftover_legs = [], []
        if self.session.closed:
            self.notebook.unrecorded += self.session.unrecorded(self.now())
        self._node.living_clients.discard(self.session.client_id)
        self._record(records.Killed(self.loop.now, self.credential.node, self.credential.app))
        if self._stream:
            self._stream.close(self)
            self._stream = None

    def _dial(self, session: Session) -> None:
        if session is not self.session or session.is_done:
            return
        self._stream = self._node.accept(self)
        if self._stream:
            session.connection_made(self.now())
        else:
            self._redial()

    def _redial(self) -> None:
        self.loop.call_in(self.timing.redial.draw(self.rng), self.post, self._dial, self.session)

    def _read(self, stream: VirtualStream, data: bytes) -> None:
        if stream is self._stream:
            self._note_lines("<-", data)
            self.session.data_received(data, self.now())

    def _hang_up(self, stream: VirtualStream) -> None:
        if stream is self._stream:
            self.note("loses its connection")
            self._stream = None
            self.session.connection_lost(self.now())
            self._redial()

    def _act(self) -> Turn:
        session, player, now = self.session, self.player, self.now()
        if now >= session.wake_at:
            session.advance(now)
        if now >= player.wake_at:
            player.advance()
        self._handle_events()
        for call in self.calls:
            call.advance()
            self._handle_events()
        self.calls = [call for call in self.calls if call.result is None]
        if (data := session.data_to_send()) and (stream := self._stream):
            yield Step.DECIDED
            self._note_lines("->", data)
            if self._traps:
                sent = self.rng.randrange(len(data))
                stream.write(self, data[:sent])
                data = data[sent:]
                yield Step.SENDING
            stream.write(self, data)
        calls_at = (call.wake_at for call in self.calls)
        self._sleep_until(min(session.wake_at, player.wake_at, *calls_at))

    def _handle_events(self) -> None:
        while event := self.session.next_event():
            self.player.handle(event)
            for call in self.calls:
                call.hear(event)
            if self.on_event:
                self.on_event(event)

    def _note_lines(self, direction: str, data: bytes) -> None:
        if self.loop.trace:
            for line in data.decode().splitlines():
                self.note(f"{direction} {line}")
