"""How much of a node's or a link's time one application, or all strangers together, may take."""

from dataclasses import dataclass

from entlink.model.time import MS, SECOND

CREDIT_NS = SECOND
_LEAST_PRICE, _MOST_PRICE, _PRICE_STEP_NS = 1.5, 10, 2 * MS


@dataclass(slots=True)
class Allowance:
    """Work is paid for with time that passes. A long step is dearer, as all else waits for it."""

    ready_at: int = 0
    """Its next step waits until then."""

    def charge(self, took_ns: int, now: int) -> None:
        price = min(_LEAST_PRICE + took_ns / _PRICE_STEP_NS, _MOST_PRICE)
        self.ready_at = max(self.ready_at, now - CREDIT_NS) + int(price * took_ns)
