"""A node's protocol core. Bytes and the time go in; bytes, a sync and a wake-up come out.

After feeding it input, a host calls `advance`, sends the output's datagrams and lines, does the
rest in the order of its fields, and sleeps until there is more input or the time comes to wake.
"""

from collections.abc import Callable, Iterable
from typing import Any

import msgspec

from entlink.link.hardware.processor import Processor
from entlink.link.history.log import SharedLog
from entlink.link.host import Host
from entlink.link.load import Load
from entlink.link.tickets.notes import TicketNotes
from entlink.model.config import NodeConfig
from entlink.model.limits import HOUSEKEEPING_NS
from entlink.model.slotted import Slotted
from entlink.model.time import NEVER, SECOND, US
from entlink.node.api import reports
from entlink.node.api.console import Console
from entlink.node.api.requests import Requests
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.link import ServedLink
from entlink.node.links import NodeLinks
from entlink.node.programs.service import Programs
from entlink.node.recording.service import RECORDERS
from entlink.node.rounds import NewsRounds
from entlink.storage.interface import DiskError, Ledger
from entlink.storage.jobs import Chore, Job
from entlink.wire import client_messages as client
from entlink.wire.channel import CHANNEL_ID, Channel, Pace
from entlink.wire.datagram import Datagram
from entlink.wire.header import FromReplaced
from entlink.wire.peer_messages import Draining
from entlink.wire.strays import Strays

_NEXT_TURN_NS = 20 * US
_encode_lines = msgspec.json.Encoder().encode_lines


class Output(msgspec.Struct):
    commands: list[Datagram]
    """These are for devices. They go ahead of the other datagrams."""
    writes: list[tuple[int, bytes]]
    datagrams: list[Datagram]
    closes: tuple[int, ...] = ()
    job: Job | None = None
    """Run this on any thread. Then call `did_chore` if it is a `Chore`, and otherwise `synced`."""
    more: bool = False
    """Call `advance` again."""
    wake_at: int = NEVER
    """The node's `channels` have two more times to wake, for which a host may be late."""


class Node(metaclass=Slotted):
    def __init__(
        self, config: NodeConfig, ledger: Ledger, random_bytes: Callable[[int], bytes], now: int
    ) -> None:
        self.load = load = Load()
        self._clients = clients = Clients(config, load)
        self._log = SharedLog(ledger, load, now)
        settings = config.name, config.policy, config.reserve
        self._processor = processor = Processor(config.name, random_bytes)
        processor.configure(config.processor, now)
        self._host = Host(*settings, self._log, load, clients.lags, {}, random_bytes, processor)
        self._line = self._host.line
        self._host.draining = config.starts_drained or config.starts_moving
        self._host.skips_sets = self._host.pauses = config.starts_moving
        self._links = NodeLinks(self._host, clients, self._deliver, self._greeted)
        self._recording, self._audience = self._links.recording, self._host.audience
        self._stirred, self._parked = self._links.stirred, self._links.parking.orders
        self._outbox, self._strangers, self._lags = clients.outbox, clients.strangers, clients.lags
        self._alarms_at: dict[ServedLink, int] = {}  # the next of each link that has any
        self.channels = self._links.channels
        self.datagram_received = self.channels.receive
        """It returns any answer for the sender. `Replaced` means that this node must stop."""
        self._strays = Strays()
        self._rounds = NewsRounds(self._links)
        load.announce = clients.lags.announce = self._rounds.want
        self._console = console = Console(self._links, clients, self._host, now)
        self._programs = Programs(processor, self._links, clients)
        self._requests = Requests(self._links, clients, console, self._programs)
        self._housekeeping_at = now + int.from_bytes(random_bytes(4)) % HOUSEKEEPING_NS
        self.channels.routine_at = self._housekeeping_at
        self._timers_at = self._timers_set_at = now
        self._syncing: list[ServedLink] = []
        self._heralded: ServedLink | None = None  # whose end has an `unnoted` herald
        self._send_pairs: Callable[[Output, int], None] | None = None
        self._links.recover(config, now)

    def client_connected(self, connection: int, made_at: int, now: int) -> None:
        self._clients.open(connection, made_at, now)
        self._recording.unread.add(connection)

    def client_data(self, connection: int, data: bytes, now: int) -> None:
        if self._heralded:
            self._note_herald(self._heralded, now)
        sender = self._clients.connections.get(connection)
        if sender and (sender.app or not self._recording.takes(sender, data, now)):
            sender.read(data, self._requests.handlers, now)

    def client_closed(self, connection: int, now: int) -> None:
        if closed := self._clients.connections.get(connection):
            self._hang_up(closed, now)

    def application_of(self, connection: int) -> str:
        """The connection's application, or "" if it has yet to say `hello`."""
        if self._recording.has(connection):
            return RECORDERS
        known = self._clients.connections.get(connection)
        return known.app if known else ""

    def advance(self, now: int) -> Output:
        line, outbox, stirred = self._line, self._outbox, self._stirred
        if self._heralded:
            if outbox:
                return self._hand_over(now)
            self._note_herald(self._heralded, now)
        if now >= self._timers_at:
            self._run_timers(now)
        if line.unarmed or line.flows or line.has_run_long:
            for name in line.step(len(stirred), now):
                self._links.use(name)
            if line.has_run_long:  # Stamped with `now`, its probes would show the step as a delay.
                return Output([], [], [], more=True)
        line.is_taken = False
        output, alarms_at = Output([], [], []), self._alarms_at
        while stirred or outbox:
            if not stirred:
                self._take_lines(output, now)
                continue
            link = stirred.popitem()[0]
            try:
                if self._parked:
                    self._links.parking.resume(link.end, now)
                if (at := link.end.settle(now)) < NEVER:
                    alarms_at[link] = at
                elif link in alarms_at:
                    del alarms_at[link]
            except DiskError as error:
                self._fall_out_of_step(link, error, now)
        self.channels.transmit(now, output.commands, output.datagrams)
        if now >= (wake_at := self._log.due_at(now)):
            wake_at = self._use_the_disk(output, now)
        if self._processor.channel:
            wake_at = min(wake_at, self._processor.transmit(output.commands, now))
        for at in alarms_at.values():
            wake_at = at if at < wake_at else wake_at
        clients = self._clients if self._strangers else self._lags
        wake_at = min(
            wake_at,
            clients.wake_at,
            self._rounds.wake_at,
            self.load.probe_at,
            self._audience.wake_at,
        )
        self._timers_at = wake_at if wake_at < self._housekeeping_at else self._housekeeping_at
        self._timers_set_at = now
        if line.unarmed or line.flows:
            wake_at = max(min(line.wake_at, wake_at), now + _NEXT_TURN_NS)
        output.wake_at = now if stirred else wake_at  # A channel may have fallen silent.
        return output

    def synced(self, error: DiskError | None, now: int, disk_ns: int) -> None:
        """The job itself took at most `disk_ns`. The rest went in waits for a CPU."""
        if self._heralded:
            self._note_herald(self._heralded, now)
        log, had_trouble = self._log, self._log.trouble
        is_news = log.end_sync(error, now, disk_ns)
        for link in self._syncing if error is None else ():
            self._stirred[link] = None
            try:
                link.steps.synced(now)
            except DiskError as unreadable:
                self._fall_out_of_step(link, unreadable, now)
        if log.trouble != had_trouble:
            self._links.tell_condition(self._links, now)
        elif is_news:
            self._rounds.want(has_disk_news=True)

    def note_blocked(self, now: int) -> None:
        """The host has run a sync on the node's own thread. That wait was not for a CPU."""
        self._timers_set_at = now

    def did_chore(self, error: DiskError | None, now: int) -> None:
        self._log.end_chore(error, now)

    def reconfigure(self, config: NodeConfig, now: int) -> None:
        if self._heralded:
            self._note_herald(self._heralded, now)
        # The ledger has its retention time from the start, and no client may be told another.
        config = msgspec.structs.replace(config, retention_s=self._clients.config.retention_s)
        self._clients.reconfigure(config, now)
        self._links.configure(config, now)
        self._processor.configure(config.processor, now)
        for link in self._links:
            if link.end.replica.caught_up:  # The others do it with their housekeeping.
                link.holders.cancel_for_removed_applications(now)

    def use_revocations(
        self, save: Callable[[frozenset[bytes]], str | None], saved: Callable[[], frozenset[bytes]]
    ) -> None:
        """Only the node's own host can keep a token out of its later configurations."""
        self._clients.save_revocation, self._clients.revoked = save, saved

    def use_lifelines(self, is_alive: Callable[[str], bool | None]) -> None:
        """A host on a real machine can tell a client that is cut off from one that is gone."""
        self._host.is_alive = is_alive

    def use_kept_drains(
        self, end_kept_drain: Callable[[], str | None], note_move: Callable[[bool], str | None]
    ) -> None:
        """Only the node's own host can save a drain for the next start, or end that."""
        self._host.end_kept_drain, self._host.note_move = end_kept_drain, note_move

    def use_loan_notes(
        self, note_loan: Callable[[str, bool], None], has_loan: Callable[[str], bool]
    ) -> None:
        """A stopped node cannot say which peers still need its disk, so its host keeps notes."""
        self._host.copying.note_loan, self._host.copying.has_loan = note_loan, has_loan

    def use_ticket_notes(self, notes: TicketNotes) -> None:
        """With notes that outlast a kill, few tickets are in doubt after both ends were killed."""
        self._host.ticket_notes = notes

    def use_express(self, send: Callable[[Output, int], None]) -> None:
        """With this, a grant's last pairs leave before the node takes the rest of its input."""
        self._send_pairs = send

    def use_stopwatch(self, cpu_ns: Callable[[], int]) -> None:
        """With a stopwatch, the node admits only as many orders as it has the time for."""
        self._host.line.cpu_ns = self.load.cpu_ns = cpu_ns

    def use_wall_clock(self, wall_ns: Callable[[], int]) -> None:
        """The time of day dates the records, and decides nothing."""
        self._host.wall_ns = wall_ns

    def note_restored(self, noted: Callable[[], None]) -> None:
        """The node has started from a backup. `noted` is called once its disk records that."""
        for link in self._links:
            link.note_old_disk()
        self._log.once_synced(noted)

    def stop(self, *, stays_away: bool = False) -> None:
        """Call before a planned exit. The next output then asks for a last sync."""
        for link in self._links:
            if self._host.draining:
                link.end.peer.send(Draining(True, True, stays_away), Pace.TWICE)
                self._links.stirred[link] = None
        self._recording.flush(self._timers_set_at)
        self._timers_at = 0
        self._log.prepare_to_stop()

    @property
    def links(self) -> NodeLinks:
        return self._links

    def link_states(self, now: int) -> dict[str, client.LinkState]:
        return {link.end.config.peer: reports.state(link, now) for link in self._links.present}

    def _deliver(self, link: ServedLink, channel: Channel, messages: list[Any], now: int) -> None:
        if self._heralded:
            self._note_herald(self._heralded, now)
        end = link.end
        try:
            end.receive(channel, messages, now)
        except DiskError as error:
            self._fall_out_of_step(link, error, now)
        if end.unnoted:
            self._heralded = link
            # Earlier pairs wait for `advance`, so that a backlog of heralds shares one write.
            if self._send_pairs and end.unnoted.herald.stamp not in end.grants.queue:
                self._send_pairs(self._hand_over(now), now)

    def _greeted(self, data: bytes, now: int) -> bytes | None:
        if self._heralded:
            self._note_herald(self._heralded, now)
        if found := self._links.by_channel.get(data[CHANNEL_ID]):
            link, channel = found
            if now < link.end.deaf_until and channel is link.end.peer:
                return None
            self._links.stirred[link] = None
            try:
                link.end.greeted(channel, data, now)
            except DiskError as error:
                self._fall_out_of_step(link, error, now)
            except FromReplaced as refusal:
                link.replaced_heard_at = now
                return refusal.notice
        else:
            self._processor.receive(data, now)
            self._strays.examine(data, (each for _, each in self._links.by_channel.values()), now)
        return None

    def _is_quiet(self) -> bool:
        """Whether no hand-over is likely to suffer from a long step."""
        ends = (link.end for link in self._links)
        return not (self._line.flows or any(e.qubits.by_pair or e.grants.is_armed for e in ends))

    def _hand_over(self, now: int) -> Output:
        """Pairs decay, so their lines wait for nothing else."""
        output = Output([], [], [], (), None, True)
        self._take_lines(output, now)
        return output

    def _note_herald(self, link: ServedLink, now: int) -> None:
        self._heralded = None
        try:
            link.end.note_herald()
        except DiskError as error:
            self._fall_out_of_step(link, error, now)

    def _take_lines(self, output: Output, now: int) -> None:
        while self._outbox:
            connection, events = self._outbox.popitem()
            output.writes.append((connection.number, _encode_lines(events)))
            if connection.closed and connection.number in self._clients.connections:
                output.closes += (connection.number,)
                self._hang_up(connection, now)

    def _use_the_disk(self, output: Output, now: int) -> int:
        log = self._log
        if log.is_writing:
            if log.note_stall(now):
                self._links.tell_condition(self._links, now)
        elif not (log.has_next_job or log.is_checkpoint_next(now)):
            self._tell_of_sync(log.links)
            output.job = log.begin_sync(now)
            return NEVER
        elif log.has_next_job or self._is_quiet() or not log.put_off_checkpoint(now):
            output.more = True
            if not (output.commands or output.datagrams or output.writes):  # Those go first.
                output.job = self.next_job(now)
        return log.due_at(now)

    def _tell_of_sync(self, links: Iterable[str]) -> None:
        self._syncing = []
        for name in links:
            if (link := self._links.get(name)) and link.end.replica.begin_sync():
                self._syncing.append(link)

    def next_job(self, now: int) -> Job | None:
        """Begin a checkpoint, or go on with one."""
        log = self._log
        unsynced, had_trouble = log.links, log.trouble
        if not log.has_next_job:
            self.load.note_long_step(0, now)
            log.checkpoint(self._links.snapshot, now)
        if (job := log.begin_job(now)) and type(job) is not Chore:
            self._tell_of_sync(unsynced)
        if log.trouble != had_trouble:
            self._links.tell_condition(self._links, now)
        return job

    def _run_timers(self, now: int) -> None:
        links = self._links
        late_ns = now - max(self._timers_at, self._timers_set_at)
        self.load.timer_ran(late_ns, now)
        links.budget.timer_ran(late_ns, now)
        if now >= self._rounds.wake_at:
            self._rounds.advance(now)
        for link, wake_at in self._alarms_at.items():
            if wake_at <= now:
                links.stirred[link] = None
        if now >= self._housekeeping_at:
            self._keep_house(now)
        if now >= self._audience.wake_at:
            self._recording.advance(now)
        if now >= self._clients.wake_at:
            self._clients.advance(now)
        if now >= self._processor.tick_at:
            self._processor.tick(now)

    def _report(self, error: DiskError, now: int) -> None:
        self._log.report(error, now)
        self._links.tell_condition(self._links, now)

    def _fall_out_of_step(self, link: ServedLink, error: DiskError, now: int) -> None:
        """The archive could not be read, so a fact may be half applied: catch up afresh."""
        link.end.peer.reset()
        self._report(error, now)
        link.end.deaf_until = self._log.retry_at

    def _keep_house(self, now: int) -> None:
        if now - self._housekeeping_at > HOUSEKEEPING_NS // 4:  # The node was paused.
            self._note_deafness(now)
        missed = (now - self._housekeeping_at) // HOUSEKEEPING_NS
        self._housekeeping_at += (missed + 1) * HOUSEKEEPING_NS
        self.channels.routine_at = self._housekeeping_at
        retention_ns = int(self._clients.config.retention_s * SECOND)
        self._log.keep_house(now)  # first, as what it can read again makes links catch up
        self._programs.keep_house(retention_ns, now)
        self._clients.ask_for_new_tokens(now)
        self._links.waiting.keep_house(now)
        self._recording.keep_house(now)
        for link in self._links:
            if link.end.peer.greet_if_unheard(now):
                self._links.stirred[link] = None
            try:
                if link.keep_house(retention_ns, now) or link.end.book.lacking:
                    self._links.stirred[link] = None
            except DiskError as error:
                self._fall_out_of_step(link, error, now)

    def _note_deafness(self, now: int) -> None:
        """Clients may have verdicts that this node could not hear, so none counts as lost yet."""
        for link in self._links:
            if link.verdicts.listening_since:
                link.verdicts.listening_since = now

    def _hang_up(self, connection: ClientConnection, now: int) -> None:
        if self._heralded:
            self._note_herald(self._heralded, now)
        self._clients.forget(connection)
        self._recording.forget(connection.number)
        self._requests.hang_up(connection, now)
