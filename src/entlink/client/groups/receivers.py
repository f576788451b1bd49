"""What a group must allow for at its receivers, and no single link's chance does."""

from entlink.client.groups import rounds
from entlink.client.groups.asking import Asker, GroupSteps
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire

_NEGLIGIBLE = 0.01
"""A link is not asked what it would cost to lose so small a part of a round."""


class Receivers:
    def __init__(self, asker: Asker, by_peer: dict[str, str], until: int) -> None:
        """No answer is awaited past `until`."""
        self.by_peer = by_peer
        self._asker = asker
        self._until = until
        self._refs: dict[str, int] = {}
        self._in_time: dict[float, float] = {}  # by a leg's hold, which shows its round's length

    def ask(self) -> None:
        self._refs = {
            peer: self._asker.ask_receiver(peer, app) for peer, app in self.by_peer.items()
        }

    def places(self) -> GroupSteps[int]:
        """For how many rounds every receiver has room."""
        answers = yield from self._answers()
        places = (each.places for each in answers.values() if each.places is not None)
        return min(places, default=rounds.MAX_ROUNDS)

    def allow_for(self, chance: float, leg: Terms) -> GroupSteps[float]:
        """A round's chance, given the product of its legs' chances.

        Each of those allows for the choice's trip on its own link. But every set must come in
        time for the longest trip.
        """
        if chance and leg.hold_ms not in self._in_time:
            self._in_time[leg.hold_ms] = yield from self._part_in_time(leg)
        return chance and chance * self._in_time[leg.hold_ms]

    def _part_in_time(self, leg: Terms) -> GroupSteps[float]:
        asker, answers = self._asker, (yield from self._answers())
        longest_ms = max((each.trip_ms for each in answers.values()), default=0)
        asked = [
            asker.ask_quotes([peer], rounds.on_a_free_link(leg))
            + asker.ask_quotes([peer], rounds.on_a_free_link(leg, longest_ms - each.trip_ms))
            for peer, each in answers.items()
            if longest_ms - each.trip_ms > _NEGLIGIBLE * rounds.length_ms(leg)
        ]
        part = 1.0
        for refs in asked:
            yield from asker.wait(refs, self._until)
            whole, shorter = (quote.chance for quote in asker.quotes(refs))
            part *= min(shorter / (whole or 1), 1)
        return part

    def _answers(self) -> GroupSteps[dict[str, wire.Receiver]]:
        yield from self._asker.wait([*self._refs.values()], self._until)
        answers = {peer: self._asker.answer(ref) for peer, ref in self._refs.items()}
        return {peer: each for peer, each in answers.items() if isinstance(each, wire.Receiver)}
