"""A node's links, and which of them need attention."""

from collections.abc import Callable, Collection, Iterable, Iterator
from itertools import chain
from typing import Any

from entlink._native import ChannelSet
from entlink.link.history.book import link_of_filed
from entlink.link.history.entries import CancelledNames, Entry, LastWord
from entlink.link.host import Host
from entlink.model.config import LinkEnd, NodeConfig
from entlink.model.names import ends_of, link_name
from entlink.model.slotted import Slotted
from entlink.node.api.inquiries import Inquiries
from entlink.node.api.parking import Parking
from entlink.node.api.waiting_calls import WaitingCalls
from entlink.node.clients import Clients
from entlink.node.connection import MAX_AWAITED_LINKS, ClientConnection
from entlink.node.link import ServedLink
from entlink.node.recording.service import Recording
from entlink.wire.channel import Channel
from entlink.wire.client_messages import Error, Retire


class NodeLinks(metaclass=Slotted):
    def __init__(
        self,
        host: Host,
        clients: Clients,
        deliver: Callable[[ServedLink, Channel, list[Any], int], None],
        greeted: Callable[[bytes, int], bytes | None],
    ) -> None:
        """`ChannelSet` describes the two functions."""
        self.stirred: dict[ServedLink, None] = {}
        """The links that may have something to send."""
        self.by_channel: dict[bytes, tuple[ServedLink, Channel]] = {}
        self.budget = host.load.budget
        self.channels = ChannelSet(self.stirred, self.budget, deliver, greeted)
        self.parking = Parking(clients.is_operator)
        self.waiting = WaitingCalls(host, clients)
        self.copying = host.copying.links
        self.unverified: dict[str, None] = {}
        """Among these are all links whose disks the peers have yet to check."""
        self.by_peer: dict[str, ServedLink] = {}
        self._by_name: dict[str, ServedLink] = {}
        self.inquiries = Inquiries(host, self.parking, self._by_name, self.use)
        self.recording = Recording(host, clients, self._by_name, self.use)
        self.log, self.totals = host.log, host.totals
        self._host = host
        self._clients = clients
        self.get = self._by_name.get

    def __iter__(self) -> Iterator[ServedLink]:
        """This includes removed links, which answer for their orders like any other."""
        return iter(self._by_name.values())

    @property
    def present(self) -> list[ServedLink]:
        return [link for link in self if not link.end.config.is_removed]

    @property
    def removed(self) -> list[ServedLink]:
        return [link for link in self if link.end.config.is_removed]

    def use(self, name: str) -> ServedLink | None:
        """The link of this name, which will transmit before the node next sleeps."""
        if link := self._by_name.get(name):
            self.stirred[link] = None
        return link

    def to(self, peer: str) -> ServedLink | None:
        """The link to this neighbour, which will transmit before the node next sleeps."""
        if link := self.by_peer.get(peer):
            self.stirred[link] = None
        return link

    def of_order(self, name: str) -> ServedLink | None:
        link = self._host.link_of_order.get(name) or link_of_filed(self._host.log.ledger, name)
        return self.use(link) if link else None

    def asked_on(self, name: str) -> ServedLink | None:
        """The link whose lead has yet to answer for an order of this name."""
        return self._by_name.get(self._host.link_of_request.get(name, ""))

    def still_unverified(self) -> dict[str, None]:
        for name in list(self.unverified):
            replica = self._by_name[name].end.replica
            if replica.caught_up or replica.has_had_history:
                del self.unverified[name]
        return self.unverified

    def peers_that_may_have(self, name: str) -> set[str]:
        """Those with which this node may have had an order of that name, and have lost it."""
        ends = (self._by_name[link].end for link in self.still_unverified() | self.copying)
        return {e.config.peer for e in ends if e.link in self.unverified or e.book.may_lack(name)}

    def tell_condition(self, links: Iterable[ServedLink], now: int) -> None:
        """Something that all links share has changed."""
        for link in links:
            link.end.disks.tell()
            link.end.role.new_condition(now)
            self.stirred[link] = None

    def recover(self, config: NodeConfig, now: int) -> None:
        """A link that only the disk knows of has been removed with its other node."""
        log = self._host.log
        self.inquiries.started_at = self.recording.started_at = now
        self._take_on(config, now)
        for name, entry in log.recover():
            if name:
                end = (self._by_name.get(name) or self._add_removed(name)).end
                if type(entry) is LastWord:
                    self.parking.recover(end, entry, now)
                else:
                    end.book.apply(entry)
            elif type(entry) is CancelledNames:
                self.waiting.recover(entry, now)
        for name in sorted({*log.ledger.links} - {*self._by_name}):
            self._add_removed(name)
        self.configure(config, now)
        for link in self:
            link.end.replica.was_emptied = link.end.link in config.start.emptied
            if link.end.succession.is_disk_left_behind:
                link.note_old_disk()

    def inherit(self, mark: str, stops: Collection[str] = ()) -> None:
        """Call at the start, with the mark of the process just before this one."""
        for link in self:
            link.end.succession.inherit(mark, stops)

    def bequeath(self, mark: str, stop: str = "") -> bool:
        """Call after the last turn and sync. This closes the ticket books, even with no mark."""
        for end in (link.end for link in self):
            end.tickets.leave()
            own_mark = mark if end.replica.has_had_history else ""
            own_stop = stop if end.replica.has_had_history or end.succession.follows_stop else ""
            if own_mark or own_stop:
                end.replica.save(end.succession.bequest(own_mark, own_stop))
        return self.log.last_sync()

    def snapshot(self) -> Iterator[tuple[str, Entry]]:
        for name, link in self._by_name.items():
            for entry in chain(link.end.book.snapshot(), self.parking.snapshot(link.end)):
                yield name, entry
        yield from (("", entry) for entry in self.waiting.snapshot())

    def configure(self, config: NodeConfig, now: int) -> None:
        self._take_on(config, now)
        if self._host.uses_tickets != config.tickets:
            self._host.uses_tickets = config.tickets
            self.tell_condition(self, now)
        self._host.weights = {name: app.usable_weight for name, app in config.applications.items()}
        for link in self:
            link.end.book.follow_applications(config)
            link.end.follow_weights(now)
            link.end.tickets.follow_applications()
            link.removal.follow(now)
            link.windows.review(now)
        self.recording.configure(config)
        self.stirred |= dict.fromkeys(self)

    def retire(self, connection: ClientConnection, request: Retire, now: int) -> None:
        """It waits for a link that this node lacks, as the peer's disk may have the lane's book."""
        if link := self.to(request.peer):
            link.doubts.retire(connection, request, now)
        elif len(connection.retiring) < MAX_AWAITED_LINKS:
            connection.retiring.append(request)
        else:
            connection.send(Error("busy", "earlier lanes are still retiring", request.ref))

    def _take_on(self, config: NodeConfig, now: int) -> None:
        ends = {link_name(config.name, e.peer): e for e in (*config.links, *config.removed_links)}
        for name, link in self._by_name.items():
            end = link.end
            unlisted = LinkEnd.removed(end.config.peer, end.book.removed.count)
            end.configure(ends.pop(name, unlisted), now)
        for new in ends.values():
            self._add(new)
        for connection in self._clients.connections.values() if ends else ():
            if connection.awaited_links:  # A client repeats its requests when it reconnects.
                connection.reject(Error("busy", "this node has a new link: connect again"))
            waiting, connection.retiring = connection.retiring, []
            for request in waiting:
                self.retire(connection, request, now)

    def _add_removed(self, name: str) -> ServedLink:
        (peer,) = {*ends_of(name)} - {self._host.node}
        return self._add(LinkEnd.removed(peer, 0))

    def _add(self, config: LinkEnd) -> ServedLink:
        link = ServedLink(self._host, config, self._clients, self.parking)
        self._by_name[link.end.link] = self.by_peer[config.peer] = link
        if not config.is_removed:
            self.copying[link.end.link] = self.unverified[link.end.link] = None
        for channel in link.end.channels:
            self.by_channel[channel.id], channel.tells_replaced = (link, channel), True
            channel.budget = self.budget
            self.channels.add(channel, link, channel is link.end.hardware.device)
        return link
