"""A node's links, and which of them need attention."""

from collections.abc import Callable, Iterator

from entlink.model.config import LinkEnd, NodeConfig
from entlink.model.names import link_name
from entlink.node.end import End
from entlink.node.express import Express
from entlink.node.history.book import Book
from entlink.node.history.log import Log
from entlink.node.link import Link
from entlink.node.service.clients import Clients
from entlink.node.strain import Strain
from entlink.node.turns import Turns
from entlink.storage.interface import Damaged
from entlink.wire.channel import Channel
from entlink.wire.records import Entry, Filed, Forgotten


class Links:
    def __init__(
        self,
        clients: Clients,
        log: Log,
        strain: Strain,
        express: Express,
        random_bytes: Callable[[int], bytes],
    ) -> None:
        self.stirred: dict[Link, None] = {}
        """Those that something has happened to since they last settled."""
        self.wake_at: dict[Link, int] = {}
        self.by_channel: dict[bytes, tuple[Link, Channel]] = {}
        self.strain = strain
        self.turns = Turns(strain.cpu_use)
        self.draining = clients.config.starts_drained
        self._by_name: dict[str, Link] = {}
        self._link_of_order: dict[str, str] = {}
        self._clients = clients
        self._log = log
        self._express = express
        self._random_bytes = random_bytes

    def __iter__(self) -> Iterator[Link]:
        return iter(self._by_name.values())

    def use(self, name: str) -> Link | None:
        """The link of this name, which will settle before the node next sleeps."""
        if link := self._by_name.get(name):
            self.stirred[link] = None
        return link

    def of_order(self, name: str) -> Link | None:
        if (link := self._link_of_order.get(name)) is None:
            try:
                filed = self._log.ledger.find(name)
                link = filed.link if filed else ""
            except Damaged as damage:
                link = damage.link
        return self.use(link)

    def asked_on(self, name: str) -> Link | None:
        """The link whose lead has yet to answer for an order of this name."""
        return next((link for link in self._by_name.values() if name in link.placing.asked), None)

    def stir_all(self) -> None:
        for link in self:
            link.readiness.reported = None  # the lead hears this end's condition again
            self.stirred[link] = None

    def drain(self, draining: bool) -> None:
        self.draining = draining
        for link in self:
            link.readiness.draining = draining
        self.stir_all()

    def recover(self) -> None:
        for name, entry in self._log.recover():
            if link := self._by_name.get(name):
                link.end.book.apply(entry)
            elif isinstance(entry, Filed):  # the link has been removed, and may be added again
                Book(name, self._clients.config.name, self._log.ledger, {}).apply(entry)

    def snapshot(self) -> Iterator[tuple[str, Entry]]:
        for name, link in self._by_name.items():
            for entry in link.end.book.snapshot():
                yield name, entry

    def configure(self, config: NodeConfig, now: int) -> None:
        wanted = {link_name(config.name, end.peer): end for end in config.links}
        for name in [name for name in self._by_name if name not in wanted]:
            for order in self._by_name[name].end.book.open:
                self._log.append(name, Forgotten(order), urgent=True)  # or a restart revives it
            self._remove(name)
        for name, end in wanted.items():
            link = self._by_name.get(name)
            if link is None:
                self._add(config.name, end, now)
            elif link.end.config.calibration == end.calibration:
                _readdress(link, end)
            else:  # new hardware: as a restart of this link alone
                self._remove(name)
                self._add(config.name, end, now).end.book.succeed(link.end.book)
        self.drain(self.draining)  # new links too

    def _add(self, node: str, config: LinkEnd, now: int) -> Link:
        end = End(
            node,
            config,
            self._log,
            self._link_of_order,
            self.strain,
            self.turns,
            self._express,
            self._random_bytes,
            now,
        )
        link = self._by_name[end.link] = Link(end, self._clients, self._log, self._random_bytes)
        self.by_channel.update({channel.id: (link, channel) for channel in link.channels})
        return link

    def _remove(self, name: str) -> None:
        link = self._by_name.pop(name)
        self.stirred.pop(link, None)
        self.wake_at.pop(link, None)
        for channel in link.channels:
            del self.by_channel[channel.id]
        for order in link.end.book.open:
            self._link_of_order.pop(order, None)


def _readdress(link: Link, config: LinkEnd) -> None:
    link.end.config = config
    for channel in link.channels:
        to_peer = channel is link.end.peer
        address = config.peer_address if to_peer else config.station_address
        secrets = config.peer_secrets if to_peer else config.station_secrets
        withdrawn = not set(channel.secrets) <= set(secrets)
        channel.route, channel.secrets = channel.route._replace(address=address), secrets
        if withdrawn:
            channel.reset()  # its session's keys may come from the withdrawn secret
