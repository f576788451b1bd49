"""A node's links, and which of them need attention."""

from collections.abc import Iterator

from entlink.link.history.book import link_of_filed
from entlink.link.history.removal import RemovedLinks
from entlink.link.host import Host
from entlink.model.config import LinkEnd, NodeConfig
from entlink.model.names import link_name
from entlink.node.api.parking import Parking
from entlink.node.clients import Clients
from entlink.node.link import Link
from entlink.wire.channel import Channel
from entlink.wire.records import Entry


class Links:
    def __init__(self, host: Host, clients: Clients) -> None:
        self.stirred: dict[Link, None] = {}
        """Those that may have something to send."""
        self.wake_at: dict[Link, int] = {}
        self.by_channel: dict[bytes, tuple[Link, Channel]] = {}
        self.parking = Parking[Link]()
        self.removed = RemovedLinks(host.node, host.log)
        self._by_name: dict[str, Link] = {}
        self._host = host
        self._clients = clients
        self.get = self._by_name.get

    def __iter__(self) -> Iterator[Link]:
        return iter(self._by_name.values())

    def use(self, name: str) -> Link | None:
        """The link of this name, which will transmit before the node next sleeps."""
        if link := self._by_name.get(name):
            self.stirred[link] = None
        return link

    def of_order(self, name: str) -> Link | None:
        if (link := self._host.link_of_order.get(name)) is None:
            link = link_of_filed(self._host.log.ledger, name)
        return self.use(link)

    def is_in_use(self, name: str) -> bool:
        """Whether an order of this name is open, or is being placed."""
        return name in self._host.link_of_order or name in self._host.link_of_request

    def asked_on(self, name: str) -> Link | None:
        """The link whose lead has yet to answer for an order of this name."""
        return self._by_name.get(self._host.link_of_request.get(name, ""))

    def tell_lags(self, now: int) -> None:
        apps = self._clients.lags.news
        for link in self if apps else ():
            link.end.role.new_lags(apps, now)
            if link.end.peer.wake_at <= now:
                self.stirred[link] = None
        apps.clear()

    def tell_condition(self, now: int) -> None:
        """Something that all links share has changed."""
        for link in self:
            link.end.disks.tell()
            link.end.role.new_condition(now)
            self.stirred[link] = None

    def recover(self) -> None:
        for name, entry in self._host.log.recover():
            if link := self._by_name.get(name):
                link.end.book.apply(entry)
            elif name:
                self.removed.book(name).apply(entry)
        for name in sorted({*self.removed.books, *self._host.log.ledger.links} - {*self._by_name}):
            self.removed.add(name)

    def snapshot(self) -> Iterator[tuple[str, Entry]]:
        for name, link in self._by_name.items():
            for entry in link.end.book.snapshot():
                yield name, entry
        yield from self.removed.snapshot()

    def configure(self, config: NodeConfig, now: int) -> None:
        wanted = {link_name(config.name, end.peer): end for end in config.links}
        for name in [name for name in self._by_name if name not in wanted]:
            gone = self._by_name[name].end
            self.removed.inherit(
                gone.book, gone.replica.safe_stamp if gone.replica.caught_up else None
            )
            self._remove(name, now)
        for name, end in wanted.items():
            if link := self._by_name.get(name):
                link.end.configure(end, now)
            else:
                self._add(end)
        self.stirred |= dict.fromkeys(self)

    def _add(self, config: LinkEnd) -> None:
        link = Link(self._host, config, self._clients, self.parking)
        for entry in self.removed.take(link.end.link):
            link.end.book.apply(entry)
        self._by_name[link.end.link] = link
        self.by_channel.update({channel.id: (link, channel) for channel in link.end.channels})

    def _remove(self, name: str, now: int) -> None:
        link = self._by_name.pop(name)
        link.dismiss_clients(now)
        self._host.turns.forget(link.end)
        self.stirred.pop(link, None)
        self.wake_at.pop(link, None)
        for channel in link.end.channels:
            del self.by_channel[channel.id]
        for order in link.placing.asked:
            del self._host.link_of_request[order]
        for order in link.end.book.open:
            self._host.link_of_order.pop(order, None)
