"""Runs the client library's groups in an application of the virtual cluster."""

from collections.abc import Sequence
from functools import partial

from entlink.client import events
from entlink.client.errors import EntlinkError
from entlink.client.groups.asking import Answers
from entlink.client.groups.gathering import Gathering, checked
from entlink.client.groups.handing import Group
from entlink.client.leg import Leg
from entlink.client.session import Session
from entlink.client.waiting.patience import Patience
from entlink.client.waiting.waiter import Tries, Waiter
from entlink.lab.virtual.player import QuirkyPlayer
from entlink.lab.virtual.process import Process
from entlink.model.orders import Terms
from entlink.model.time import NEVER
from entlink.wire.client_messages import Ok


class VirtualGroup:
    """It shows what becomes of a group as the cluster runs. Its times are true ones."""

    def __init__(
        self,
        host: Process,
        session: Session,
        player: QuirkyPlayer,
        leftovers: list[Leg],
        id: str,
        peers: Sequence[str],
        terms: Terms,
        patience: Patience | None = None,
        window: str = "",
    ) -> None:
        """With `patience`, the group asks to wait."""
        self.terms = terms
        self.result: Group | EntlinkError | None = None
        self.began_at = host.loop.now
        self.ended_at = self.good_until = NEVER
        self.wake_at = NEVER
        """Unlike the group's other times, this is on the application's clock."""
        self.cancelled_while_open: list[Leg] = []
        """The legs that had no outcome when a cancel of theirs was answered `ok`."""
        self._answers: Answers = {}
        self.legs: list[Leg] = []
        """All that it has placed."""
        by_peer, terms = checked([(peer, session.credential.app) for peer in peers], terms)
        new = partial(Gathering, session, host.now, self._answers, leftovers, window=window)
        self.gathering = new(id, by_peer, terms, host.now())
        self._steps: Tries[Group] = self.gathering.run()

        def attempt(left: Terms, submitted: int) -> Tries[Group]:
            self._note_legs()
            self.gathering = new(
                f"{id}-{len(self.legs)}", by_peer, left, submitted, waits_since=waiter.called
            )
            return self.gathering.run()

        if patience:
            waiter = Waiter(tuple(by_peer.items()), terms, host.now(), window=window)
            self._steps = patience.place(session, waiter, attempt)
        self._host = host
        self._player, self._window = player, window

    def hear(self, event: events.Event) -> None:
        if isinstance(event, events.Answered) and event.ref in self._answers:
            self._answers[event.ref] = event.answer

    def cancel_a_leg(self, operator: QuirkyPlayer) -> None:
        def note(leg: Leg, answer: events.Answer) -> None:
            if isinstance(answer, Ok) and not (answer.unknown or leg.is_over):
                self.cancelled_while_open.append(leg)

        if leg := next((leg for leg in self.gathering.legs if not leg.is_over), None):
            operator.cancel_by_name(leg.name, partial(note, leg))

    def advance(self) -> None:
        try:
            _, self.wake_at = next(self._steps)
        except StopIteration as stop:
            self.result, self.ended_at = stop.value, self._host.loop.now
            self.good_until = self._host.clock.time_of(stop.value.good_until_ns)
        except EntlinkError as error:
            self.result, self.ended_at = error, self._host.loop.now
        self._note_legs()
        if isinstance(self.result, Group):
            self._player.keep_group(self.result, self.gathering.legs, self.terms.hold_ms)

    def _note_legs(self) -> None:
        booked = self.gathering.legs
        noted = booked.index(self.legs[-1]) + 1 if self.legs and self.legs[-1] in booked else 0
        for leg in booked[noted:]:
            self.legs.append(leg)
            self._player.note_leg(leg, self._window)
