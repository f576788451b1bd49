"""Runs the client library's groups in an application of the virtual cluster."""

from collections.abc import Sequence
from functools import partial

from entlink.client import events
from entlink.client.errors import EntlinkError
from entlink.client.groups.asking import Answers
from entlink.client.groups.gathering import Gathering
from entlink.client.groups.handing import Group
from entlink.client.leg import Leg
from entlink.client.session import Session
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
    ) -> None:
        self.terms = terms
        self.result: Group | EntlinkError | None = None
        self.began_at = host.loop.now
        self.ended_at = self.good_until = NEVER
        self.wake_at = NEVER
        """Unlike the group's other times, this is on the application's clock."""
        self.cancelled_while_open: list[Leg] = []
        """The legs that had no outcome when a cancel of theirs was answered `ok`."""
        self._answers: Answers = {}
        receivers = [(peer, session.credential.app) for peer in peers]
        self.gathering = Gathering(
            session, host.now, self._answers, leftovers, id, receivers, terms
        )
        self._steps = self.gathering.run()
        self._host = host
        self._player = player
        self._noted = 0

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
        for leg in self.gathering.legs[self._noted :]:
            self._player.note_leg(leg)
        self._noted = len(self.gathering.legs)
        if isinstance(self.result, Group):
            self._player.keep_group(self.result, self.gathering.legs, self.terms.hold_ms)
