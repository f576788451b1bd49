"""Requests about an order that its link cannot answer for yet."""

from collections.abc import Iterator
from typing import NamedTuple

from entlink.node.history.order import Order
from entlink.node.link import Link
from entlink.node.service.connection import Connection
from entlink.wire import client_messages as client

FollowUp = client.Ack | client.Resume | client.Verdict | client.Cancel
_Request = client.Order | FollowUp


def must_wait(link: Link, name: str) -> bool:
    unanswered = name in link.placing.asked and name not in link.end.book.open
    return unanswered or not link.end.replica.caught_up or link.end.book.is_damaged(name)


class _Parked(NamedTuple):
    link: Link
    requests: list[tuple[Connection, _Request]]


class Parking:
    def __init__(self) -> None:
        self.orders: dict[str, _Parked] = {}

    def park(self, name: str, link: Link, connection: Connection, request: _Request) -> None:
        self.orders.setdefault(name, _Parked(link, [])).requests.append((connection, request))
        connection.park()

    def take_ready(self, link: Link) -> Iterator[tuple[Connection, _Request]]:
        for name, parked in list(self.orders.items()):
            if parked.link is link and not must_wait(link, name):
                del self.orders[name]
                for connection, request in parked.requests:
                    connection.parked -= 1
                    yield connection, request

    def evict(self, link: Link) -> list[Connection]:
        """Drop what waits for a link that is gone, lest more join it. Returns who was waiting."""
        names = [name for name, parked in self.orders.items() if parked.link is link]
        return [who for name in names for who, _ in self.orders.pop(name).requests]

    def forget(self, connection: Connection) -> list[Order]:
        """Drop its requests. Returns the open orders that they were about."""
        if not connection.parked:
            return []
        awaited = []
        for name, (link, requests) in list(self.orders.items()):
            others = [(sender, each) for sender, each in requests if sender is not connection]
            if len(others) < len(requests) and (order := link.end.book.open.get(name)):
                awaited.append(order)
            requests[:] = others
            if not requests:
                del self.orders[name]
        return awaited
