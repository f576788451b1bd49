"""A node's protocol core. Bytes and the time go in; bytes, a sync and a wake-up come out.

A host feeds it input, then runs

    while True:
        output = node.advance(clock())
        send(output)
        if not output.sync:
            break
        node.sync()

and sleeps until more input comes, or until `output.wake_at`. Meanwhile the most urgent output goes
to the host's `Express`.
"""

from collections.abc import Callable

import msgspec

from entlink.model.config import NodeConfig
from entlink.model.time import NEVER, SECOND
from entlink.node.desk import reports
from entlink.node.desk.console import Console
from entlink.node.desk.desk import Desk
from entlink.node.express import Express
from entlink.node.history.log import Log
from entlink.node.limits import HOUSEKEEPING_NS, LAZY_SYNC_NS
from entlink.node.link import Link
from entlink.node.links import Links
from entlink.node.service.clients import Clients
from entlink.node.service.connection import Connection
from entlink.node.service.incoming import Incoming
from entlink.node.strain import CpuUse, Strain
from entlink.storage.interface import DiskError, Ledger
from entlink.wire import client_messages as client
from entlink.wire.channel import CHANNEL_ID
from entlink.wire.datagram import Datagram
from entlink.wire.records import Marks

_NOTHING = Marks(0, 0, 0)
"""An entry of no link, for a sync to write when it is only to be timed."""


class Output(msgspec.Struct):
    datagrams: list[Datagram]
    writes: list[tuple[int, bytes]]
    closes: list[int]
    """Connections to close, after the writes."""
    sync: bool = False
    wake_at: int = NEVER


class Node:
    def __init__(
        self,
        config: NodeConfig,
        ledger: Ledger,
        random_bytes: Callable[[int], bytes],
        now: int,
        cpu_use: Callable[[], CpuUse],
        express: Express,
        incoming: Callable[[int], Incoming] = Incoming,
    ) -> None:
        self._log = Log(ledger, now)
        self._clients = Clients(config, incoming)
        self._links = Links(self._clients, self._log, Strain(cpu_use), express, random_bytes)
        console = Console(self._links, self._clients, self._log, now)
        self._desk = Desk(self._links, self._clients, console)
        self._now = now
        self._housekeeping_at = now + int.from_bytes(random_bytes(4)) % HOUSEKEEPING_NS
        self._timers_at = now
        self._sync_began_at: int | None = None
        self._synced: dict[Link, None] = {}  # since they last settled
        self._unsynced: dict[Link, None] = {}
        self._links.configure(config, now)
        self._links.recover()

    def datagram_received(self, data: bytes, now: int) -> None:
        if found := self._links.by_channel.get(data[CHANNEL_ID]):
            link, channel = found
            if now < link.deaf_until and channel is link.end.peer:
                return
            self._links.stirred[link] = None
            try:
                link.receive(channel, data, now)
            except DiskError as error:
                self._fall_out_of_step(link, error, now)

    def client_connected(self, connection: int, now: int) -> None:
        self._clients.open(connection, now)

    def client_data(self, connection: int, data: bytes, now: int) -> None:
        if sender := self._clients.connections.get(connection):
            for request, _ in sender.requests(data, now):
                self._desk.handle(sender, request, now)

    def client_closed(self, connection: int, now: int, *, rejected: bool = False) -> None:
        if closed := self._clients.connections.get(connection):
            closed.rejected |= rejected
            self._hang_up(closed, now)

    def application_of(self, connection: int) -> str:
        """Empty for a stranger."""
        known = self._clients.connections.get(connection)
        return known.app if known else ""

    def advance(self, now: int) -> Output:
        """One turn: settle every link that was stirred, and collect what there is to send."""
        self._now = now
        links, log, clients = self._links, self._log, self._clients
        for link in self._synced:
            link.end.express.flush(link.end.peer, now)  # the peer is waiting for `Synced`
        disk = links.strain.disk
        if self._sync_began_at is not None or now >= disk.trial_at:
            self._time_the_disk(now)
        if now >= clients.reaches.wake_at and clients.reaches.advance(now):
            links.stir_all()
        if now >= self._timers_at:
            self._run_timers(now)
        output, settled = Output([], [], []), dict[Link, None]()
        while links.stirred or clients.outbox:
            while links.stirred:
                link, _ = links.stirred.popitem()
                settled[link] = None
                try:
                    self._settle(link, now)
                except DiskError as error:
                    self._fall_out_of_step(link, error, now)
            if clients.outbox:
                self._write_to_clients(output, now)

        if log.unsynced and log.tidy_at == NEVER:
            log.tidy_at = now + LAZY_SYNC_NS
        syncing = output.sync = (log.urgent or now >= log.tidy_at) and now >= log.retry_at
        for link in settled:
            links.wake_at[link] = link.transmit(output.datagrams, now, syncing=syncing)
            if link.end.replica.unsynced:
                self._unsynced[link] = None
        disk_at = log.retry_at if log.trouble else min(log.tidy_at, disk.trial_at)
        own_at = min(self._housekeeping_at, disk_at, links.turns.rush_ends_at)
        wake_at = min([own_at, clients.reaches.wake_at, *links.wake_at.values()])
        if clients.strangers:
            wake_at = min(wake_at, next(iter(clients.strangers.values())))
        output.wake_at = self._timers_at = max(wake_at, now)
        return output

    def sync(self) -> None:
        """The one call that waits for the disk."""
        log, now = self._log, self._now
        had_trouble, tidying = log.trouble, now >= log.tidy_at
        self._links.stirred.update(self._unsynced)
        has_work = log.unsynced
        if log.sync(now):
            self._sync_began_at = now if has_work else None
            for link in self._unsynced:
                link.end.replica.synced_here()
            self._synced.update(self._unsynced)
            self._unsynced.clear()
            if tidying and log.wants_checkpoint(now):
                log.checkpoint(self._links.snapshot(), now)
                self._sync_began_at = None
        if log.trouble != had_trouble:
            self._links.stir_all()

    def reconfigure(self, config: NodeConfig, now: int) -> None:
        self._clients.reconfigure(config)
        before = list(self._links)
        self._links.configure(config, now)
        kept = set(self._links)
        for link in before:
            if link not in kept:
                self._unsynced.pop(link, None)
                self._synced.pop(link, None)
                link.dismiss_clients(*self._desk.parking.evict(link))

    def stop(self, now: int) -> None:
        """Before a planned exit: the next output asks for a last sync."""
        self._log.urgent = True

    def has(self, order: str, now: int) -> bool:
        """Whether an order of this name is on one of its links, or on its way."""
        filed_or_open = self._links.of_order(order) is not None
        return (
            filed_or_open or order in self._desk.parking.orders or bool(self._links.asked_on(order))
        )

    def link_states(self) -> dict[str, client.LinkState]:
        return {link.end.config.peer: reports.state(link, self._now) for link in self._links}

    def _time_the_disk(self, now: int) -> None:
        disk, log = self._links.strain.disk, self._log
        if self._sync_began_at is not None and disk.add(now - self._sync_began_at, now):
            self._links.stir_all()
        self._sync_began_at = None
        if now >= disk.trial_at and not log.trouble:
            log.append("", _NOTHING, urgent=True)

    def _run_timers(self, now: int) -> None:
        links = self._links
        for link, wake_at in links.wake_at.items():
            if wake_at <= now:
                links.stirred[link] = None
        if links.turns.rush_ends_at != NEVER:
            links.turns.woke(self._timers_at, now)
        if now >= self._housekeeping_at:
            self._keep_house(now)
        self._clients.dismiss_strangers(now)

    def _settle(self, link: Link, now: int) -> None:
        if self._synced and link in self._synced:
            del self._synced[link]
            link.take_safe_facts(now)
        if link.just_caught_up:
            # Clients that are resuming their orders come before those that would adopt them.
            self._desk.unpark(link, now)
            link.receiving.adopt_orphans()
            link.just_caught_up = False
        link.settle(now)
        if self._desk.parking.orders:
            self._desk.unpark(link, now)

    def _write_to_clients(self, output: Output, now: int) -> None:
        outbox = self._clients.outbox
        while outbox:
            connection = next(reversed(outbox))
            output.writes.append((connection.number, connection.take_lines()))
            if connection.closed and connection.number in self._clients.connections:
                output.closes.append(connection.number)
                self._hang_up(connection, now)

    def _fall_out_of_step(self, link: Link, error: DiskError, now: int) -> None:
        """The archive could not be read, so a fact may be half applied: catch up afresh."""
        self._log.report(error, now)
        link.end.peer.reset()
        link.deaf_until = self._log.retry_at

    def _keep_house(self, now: int) -> None:
        if now - self._housekeeping_at > HOUSEKEEPING_NS // 4:  # it was paused
            self._note_deafness(now)
        missed = (now - self._housekeeping_at) // HOUSEKEEPING_NS
        self._housekeeping_at += (missed + 1) * HOUSEKEEPING_NS
        retention_ns = int(self._clients.config.retention_s * SECOND)
        for link in self._links:
            link.forget_the_past(retention_ns, now)
            if link.end.book.open:
                link.keep_house(retention_ns, now)
                if link.end.replica.touched or link.end.replica.unsynced or link.end.alarms:
                    self._links.stirred[link] = None
        if self._log.wants_checkpoint(now):
            self._log.tidy_at = now

    def _note_deafness(self, now: int) -> None:
        """Clients may have verdicts that this node could not hear, so none counts as lost yet."""
        for link in self._links:
            if link.verdicts.listening_since:
                link.verdicts.listening_since = now

    def _hang_up(self, connection: Connection, now: int) -> None:
        self._clients.forget(connection)
        self._desk.hang_up(connection, now)
