"""Requests about an order that its link cannot answer for yet."""

from collections.abc import Callable
from typing import Generic, NamedTuple, Protocol, TypeVar

from entlink.node.connection import Connection
from entlink.wire import client_messages as client

_Request = client.Order | client.Ack | client.Resume | client.Verdict | client.Cancel


class _Link(Protocol):
    def must_wait(self, name: str) -> bool: ...


L = TypeVar("L", bound=_Link)


class _Parked(NamedTuple, Generic[L]):
    link: L
    requests: list[tuple[Connection, _Request]]


class Parking(Generic[L]):
    handle: Callable[[Connection, client.Request, int], None]

    def __init__(self) -> None:
        self.orders: dict[str, _Parked[L]] = {}

    def park(self, name: str, link: L, connection: Connection, request: _Request) -> None:
        self.orders.setdefault(name, _Parked(link, [])).requests.append((connection, request))
        connection.park()

    def resume(self, link: L, now: int) -> None:
        """Handle the requests that were waiting for this link, if they need wait no longer."""
        for name, parked in list(self.orders.items()):
            if parked.link is link and not link.must_wait(name):
                del self.orders[name]
                for connection, request in parked.requests:
                    connection.parked -= 1
                    if not connection.closed:  # A reload may have taken its application away.
                        self.handle(connection, request, now)

    def evict(self, link: L) -> list[Connection]:
        """Drop what waits for a link that is gone, lest more join it. Returns who was waiting."""
        names = [name for name, parked in self.orders.items() if parked.link is link]
        return [who for name in names for who, _ in self.orders.pop(name).requests]

    def forget(self, connection: Connection) -> list[tuple[L, str]]:
        """Drop its requests. Returns the orders that they were about."""
        awaited = []
        for name, (link, requests) in list(self.orders.items()) if connection.parked else ():
            others = [(sender, each) for sender, each in requests if sender is not connection]
            if len(others) < len(requests):
                awaited.append((link, name))
            requests[:] = others
            if not requests:
                del self.orders[name]
        return awaited
