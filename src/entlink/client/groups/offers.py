"""A refused group's counter-offers, which follow from the links' quotes for single legs."""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from entlink.client.groups import rounds
from entlink.client.groups.asking import Asker, GroupSteps
from entlink.client.groups.receivers import Receivers
from entlink.model.orders import CounterOffer, Terms
from entlink.model.physics import Calibration, werner_fidelity

_SPARE_RISK = 0.15
"""An offer leaves this part of its allowed risk unused, as measured delays change a little."""
_LEAST_CHANCE = 0.1
_ENTANGLED = 0.5
_ROUNDS_OFFERED = *range(1, rounds.MAX_ROUNDS + 1), 32, 64, 128, 256, 512


class _Chances(NamedTuple):
    """Of one round, as a group would count it."""

    booked: float
    unbooked: float


class OfferSearch:
    def __init__(
        self,
        asker: Asker,
        receivers: Receivers,
        links: dict[str, Calibration],
        free_ms: float,
        until: int,
    ) -> None:
        """The links are taken to be busy for `free_ms`. The search ends by `until`."""
        self._asker = asker
        self._receivers = receivers
        self._links = links
        self._free_ms = free_ms
        self._until = until

    def offers(self, terms: Terms, chance: float) -> GroupSteps[tuple[CounterOffer, ...]]:
        """A later deadline, fewer pairs, a lower fidelity, and last a lower confidence."""
        found = []
        for family in self._families(terms):
            for near in family:
                if (offer := (yield from self._soonest(near))) and offer.terms != terms:
                    found.append(offer)
                    break
        if chance >= _LEAST_CHANCE:
            confidence = math.floor(100 * (chance - _SPARE_RISK * min(1 - chance, 0.5))) / 100
            found.append(CounterOffer(replace(terms, confidence=confidence), chance))
        return tuple(found)

    def _families(self, terms: Terms) -> Iterator[Sequence[Terms]]:
        links = self._links.values()
        most = min(terms.pairs, *(link.qubits for link in links))
        terms = replace(terms, pairs=most, confidence=min(terms.confidence, 0.99))
        fewer = sorted({math.ceil(most * n / 4) for n in (1, 2, 3)} | {1}, reverse=True)
        yield [terms]
        yield [replace(terms, pairs=pairs) for pairs in fewer if pairs < most]
        age_ns = terms.deadline_ns + int((terms.use_within_ms or 0) * 1e6)
        lasting = min(werner_fidelity(link.fidelity, link.decay_ms, age_ns) for link in links)
        if _ENTANGLED < (fidelity := math.floor(1000 * lasting) / 1000) < terms.min_fidelity:
            yield [replace(terms, pairs=pairs, min_fidelity=fidelity) for pairs in (most, *fewer)]

    def _soonest(self, terms: Terms) -> GroupSteps[CounterOffer | None]:
        """The terms with the first deadline, from their own on, that meets their confidence."""
        count, life_ms = len(self._links), rounds.life_ms(self._links.values(), terms)
        later = (rounds.deadline_for(n, life_ms, count) for n in _ROUNDS_OFFERED)
        chances: dict[float, _Chances] = {}  # by a round's hold, which shows its length
        for deadline_ms in (terms.deadline_ms, *(ms for ms in later if ms > terms.deadline_ms)):
            near = replace(terms, deadline_ms=deadline_ms)
            table = rounds.timetable(near, life_ms, count)
            unbooked = rounds.later_rounds(near, table[-1])
            table = [leg for leg in table if (leg.start_ms or 0) >= self._free_ms]
            for leg in table:
                if leg.hold_ms not in chances:
                    if not self._asker.has_time(self._until):
                        return None
                    chances[leg.hold_ms] = yield from self._chance_of_round(leg)
            if any(each.booked for each in chances.values()):
                places = yield from self._receivers.places()
                table = [leg for leg in table if (leg.round or 0) < places]
            booked = [chances[leg.hold_ms].booked for leg in table]
            booked = booked[:1] if rounds.is_patient(unbooked) else booked
            if_free = chances[table[-1].hold_ms].unbooked if table else 0.0
            chance = rounds.chance_of([*booked, 1 - (1 - if_free) ** unbooked], 0.0)
            if 1 - chance <= (1 - terms.confidence) * (1 - _SPARE_RISK):
                return CounterOffer(near, chance)
        return None

    def _chance_of_round(self, leg: Terms) -> GroupSteps[_Chances]:
        refs = self._asker.ask_quotes([*self._links], rounds.on_a_free_link(leg))
        yield from self._asker.wait(refs, self._until)
        legs = [0.0 if each.reason else each.chance for each in self._asker.quotes(refs)]
        booked = yield from self._receivers.allow_for(math.prod(legs), leg)
        unbooked = yield from self._receivers.allow_for(rounds.chance_if_free(legs), leg)
        return _Chances(booked, unbooked)
