"""The parts of one end of a link that its lead and its service both work with."""

from collections.abc import Callable

from msgspec import msgpack

from entlink.model.config import LinkEnd
from entlink.model.names import link_name
from entlink.model.orders import Reason, Terms
from entlink.node.alarms import Alarms
from entlink.node.express import Express
from entlink.node.hardware.hardware import Hardware
from entlink.node.hardware.memory import Memory
from entlink.node.hardware.readout import Readout
from entlink.node.history.book import Book
from entlink.node.history.log import Log
from entlink.node.history.order import Order
from entlink.node.history.replica import Replica
from entlink.node.strain import Strain, is_hurried
from entlink.node.turns import Turns
from entlink.wire.channel import Channel, peer_channel_name
from entlink.wire.datagram import Route
from entlink.wire.peer_messages import Cancel, PeerMessage, ToLead
from entlink.wire.records import Commit

_FROM_PEER = msgpack.Decoder(PeerMessage)


class End:
    def __init__(
        self,
        node: str,
        config: LinkEnd,
        log: Log,
        link_of_order: dict[str, str],
        strain: Strain,
        turns: Turns,
        express: Express,
        random_bytes: Callable[[int], bytes],
        now: int,
    ) -> None:
        self.config = config
        self.link = link_name(node, config.peer)
        self.leads = node < config.peer
        self.peer = Channel(
            peer_channel_name(self.link),
            Route(config.peer_address, self.link, (node, config.peer), classical=True),
            config.peer_secrets,
            dials=self.leads,
            decoder=_FROM_PEER,
            random_bytes=random_bytes,
        )
        self.strain = strain
        self.turns = turns
        self.express = express
        self.alarms = Alarms()
        self.book = Book(self.link, node, log.ledger, link_of_order)
        self.replica = Replica(self.book, self.peer, log, express)
        self.hardware = Hardware(self.link, node, config, random_bytes, now)
        self.clock = self.hardware.clock
        first_operation = int.from_bytes(random_bytes(7))  # clear of an earlier process's numbers
        self.memory = Memory(
            self.link, self.hardware, self.alarms, express, self.peer.probe, first_operation
        )
        self.readout = Readout(self.hardware.device, self.replica)
        self.to_lead: list[ToLead] = []
        """Requests from this end. The link passes them on, within the process if it leads."""
        self.begun: int | None = None
        """The nonce of the last epoch that the device was told to begin."""

    def begin(self, nonce: int) -> None:
        """Only once for each epoch: a second reset would take halves that the lead counts on."""
        if nonce != self.begun:
            self.begun = nonce
            self.memory.begin(nonce)
            self.readout.begin(nonce)

    def book_turn(self, terms: Terms, latest: int, now: int) -> int | None:
        """When this node has time for an order that can wait until `latest`."""
        if not is_hurried(terms, self.config.calibration):
            return now
        return self.turns.book_turn(self.link, latest, now)

    def cancel(self, order: Order, reason: Reason) -> None:
        """Ask the lead to fail the order. The link asks again in each epoch until it has ended."""
        if order.cancelled is None:
            order.cancelled = reason
            self.to_lead.append(Cancel(order.name, reason))
            self.replica.touched[order] = None

    def take(self, order: Order, commit: Commit, now: int) -> None:
        """A commit has just been made: look after this end's part of its pairs."""
        order.withheld.add(commit.stamp)
        if order.stored:
            self.memory.hold(order, commit, now)
        else:
            self.readout.committed(order, commit)
