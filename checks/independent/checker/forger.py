"""Finds orders in a record, and edits what was written about them."""

from collections.abc import Callable, Iterator

from .files import Records
from .history import SECOND, History, Order

FORGERIES: dict[str, tuple[str, Callable]] = {}
DISTURBANCES = "fault", "stall", "waited", "withheld"


def forgery(check: str):
    """Registers a function that edits records in place, and the check that must notice."""

    def register(forge: Callable) -> Callable:
        FORGERIES[forge.__name__.replace("_", " ")] = check, forge
        return forge

    return register


class Forger:
    def __init__(self, records: Records, passed_over: float = 0):
        """That share of the orders comes last, so that a forgery can try others."""
        self.records = records
        self.history = History(records.parts)
        orders = self.history.orders
        first = int(passed_over * len(orders))
        orders[:] = orders[first:] + orders[:first]
        self._parts = {part[0]["name"]: part for part in records.parts}
        self._indexes: dict[str, dict] = {}  # each part's entries, by their first time and kind

    def orders(self, mode: str = "keep", state: str = "fulfilled") -> Iterator[Order]:
        """Those of two or more pairs, whose applications both lived to the end."""
        for order in self.history.orders:
            fits = order.terms["mode"] == mode and order.terms["pairs"] > 1
            lived = not (order.requester.was_killed or order.receiver.was_killed)
            if (
                fits
                and lived
                and not order.is_passed_on
                and order.outcome
                and order.outcome["state"] == state
            ):
                yield order

    def order(self, mode: str = "keep") -> Order:
        """One that was fulfilled with nothing lost."""
        return next(o for o in self.orders(mode) if len(o.receiver.reports) == o.terms["pairs"])

    def heirs(self, state: str = "fulfilled", calls: int = 1) -> Iterator[Order]:
        """The heirs' orders whose holder and one receiver heard this outcome, and lived on."""
        for order in self.history.orders:
            heard = order.outcome and order.outcome["state"] == state and order.receiver["outcome"]
            if order.is_passed_on and heard and len(order.requester["call"]) == calls:
                lives = order.client.left_at > order.deadline + 3 * SECOND
                if lives and len(order.receiver.clients) == 1 and order.answer == "acknowledged":
                    yield order

    def uncancelled(self) -> Order:
        """A stored one that was read promptly, too."""
        return next(
            order
            for order in self.orders()
            if not any(end["cancel"] or end["dawdled"] for _, end, _ in order.ends)
        )

    def edit(self, entry: dict, **changes) -> None:
        part = self._part_of(entry)
        if (name := part[0]["name"]) not in self._indexes:
            self._indexes[name] = {(e["t"], e["kind"]): e for e in reversed(part)}
        self._indexes[name][entry["t"], entry["kind"]].update(changes)

    def remove(self, entries: list[dict]) -> None:
        for entry in entries:
            self.edit(entry, kind="removed")

    def add(self, like: dict, **changes) -> None:
        entry = {key: value for key, value in like.items() if key != "client"}
        self._part_of(like).append(entry | changes)

    def _part_of(self, entry: dict) -> list[dict]:
        return self._parts["conductor" if entry["kind"] == "line" else entry["client"].name]

    def forget_faults(self) -> None:
        for part in self.records.parts:
            part[:] = [e for e in part if e["kind"] not in DISTURBANCES]

    def birth(self, order: Order) -> dict:
        pair_id = next(iter(order.requester.got))
        born = (entry for entry in self.records.truth if entry["type"] == "born")
        return next(entry for entry in born if f"{entry['prefix']}{entry['seq']:012x}" == pair_id)
