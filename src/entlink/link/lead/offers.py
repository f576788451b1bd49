"""A refusal's search for counter-offers, which can take too long for one turn."""

from collections.abc import Iterator

from msgspec.structs import replace

from entlink.model.orders import CounterOffer, Quote, Terms
from entlink.model.time import MS

_LONGEST_NS = 250 * MS


class Search:
    def __init__(
        self, quote: Quote, steps: Iterator[CounterOffer | None], terms: Terms, now: int
    ) -> None:
        self.quote = quote
        """The refusal, with the offers that have been found so far."""
        self.until = now + min(_LONGEST_NS, terms.deadline_ns // 4)
        self._steps = steps

    def step(self) -> bool:
        """Try one more offer. Returns whether there was one to try."""
        try:
            if offer := next(self._steps):
                self.quote = replace(self.quote, counter_offers=(*self.quote.counter_offers, offer))
        except StopIteration:
            return False
        return True
