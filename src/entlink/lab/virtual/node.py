"""The shipped node in a virtual process, with a disk that outlives it."""

import contextlib
import itertools
from collections.abc import Callable
from hashlib import sha256
from random import Random

from msgspec.structs import replace

from entlink.lab.audit.records import Sharing
from entlink.lab.virtual.loop import VirtualLoop
from entlink.lab.virtual.network import VirtualNetwork
from entlink.lab.virtual.placement import Placement
from entlink.lab.virtual.process import Process, Step, Turn
from entlink.lab.virtual.station import WALL_CLOCK_NS
from entlink.lab.virtual.stream import StreamEnd, VirtualStream
from entlink.lab.virtual.timing import Timing
from entlink.link.tickets.notes import TicketNotes
from entlink.model.config import LinkEnd, NodeConfig
from entlink.model.names import link_name
from entlink.model.time import MS, NEVER
from entlink.node.node import Node
from entlink.runtime.config.vault import SECRET_BYTES
from entlink.storage.interface import DiskError
from entlink.storage.jobs import Chore, Job, attempt
from entlink.storage.ledger import DiskLedger
from entlink.storage.memory import MemoryDisk, PowerCut
from entlink.wire.channel import channel_id

RETRY_START_NS = 100 * MS
"""A node that cannot open its disk exits, and its supervisor tries again."""
IO_STEPS = (0, 1, 1, 1, 2, 3, 4, 5, 6, 7, 8)
"""How far an interrupted sync may get: one takes two steps, and a checkpoint six."""
_NOTE_WORDS = 256


class NodeProcess(Process):
    def __init__(
        self,
        config: NodeConfig,
        network: VirtualNetwork,
        checkpoint_bytes: int,
        loop: VirtualLoop,
        timing: Timing,
        rng: Random,
    ) -> None:
        super().__init__(config.name, loop, timing, rng)
        self.config = config
        self.placement = Placement()
        self.sharing = [Sharing(0, config.name)]
        """For the audit: the defaults, and each change of its reserve or weights."""
        self.disk = MemoryDisk()
        self.slow_syncs_ns: list[int] = []
        """Each adds to every sync."""
        self.skews_ns: list[int] = []
        """The node's wall clock is wrong by the sum of these."""
        self.syncs = 0
        self.living_clients: set[str] = set()
        self.is_restored = False
        """The mark that `entlink restore` leaves for the next start."""
        self.is_unstarted = True
        """The note that `entlink init` leaves for the first start."""
        self.has_run = False
        """Whether its folder shows an earlier start. A host that is set up again has lost that."""
        self.is_supervised = True
        """Whether a supervisor with take-over vouches for a clean stop, as well as the folder."""
        self.ticket_notes = TicketNotes([0] * _NOTE_WORDS)
        self.node: Node
        self._network = network
        self._checkpoint_bytes = checkpoint_bytes
        self._streams: dict[int, VirtualStream] = {}
        self._numbers: dict[VirtualStream, int] = {}
        self._stream_numbers = itertools.count(1)
        self._writing: list[Job] = []  # a sync and a chore, at most
        self._just_synced = False
        self._last_mark = ""
        self._emptied: tuple[str, ...] = ()

    @property
    def cores(self) -> list[Node]:
        """Its `Node`, or one for each of its workers."""
        return [self.node] if self.alive else []

    def prepare_to_stop(self) -> bool:
        """Call just before a kill, which then stands for a clean stop under a supervisor.

        Returns whether the stop is clean. It waits for any write, though that takes no time here.
        """
        if not self.running:
            return False
        log = self.node.links.log
        while self._writing or log.has_next_job:
            job = self._writing.pop() if self._writing else self.node.next_job(self.now())
            if type(job) is Chore:
                self.node.did_chore(attempt(job), self.now())
            elif job:
                self.node.synced(attempt(job), self.now(), NEVER)
        self._last_mark = str(self.loop.now)
        return self.node.links.bequeath(self._last_mark * self.is_supervised, self._last_mark)

    def reboot(self) -> None:
        """Follows a kill: the clock starts anew, and the notes are erased."""
        self.clock, self.ticket_notes = self.new_clock(), TicketNotes([0] * _NOTE_WORDS)

    def lose_power(self) -> None:
        """Follows a kill: what the disk had not flushed is in doubt, and the machine reboots."""
        self.disk.crash(self.rng)
        self._last_mark = ""
        self.reboot()

    def reload(self, config: NodeConfig) -> None:
        """A node that is down reads it when it starts."""
        self.config = config
        self._note_sharing(self.sharing[-1].reserve)
        self.post(self._reconfigure, config)

    def reload_placement(self) -> None:
        self.post(self._reconfigure, self.config)

    def successor(self, left: "NodeProcess | None") -> "NodeProcess":
        """This node on another machine, with an empty disk or the one that it `left` there."""
        common = self.loop, self.timing, Random(self.rng.getrandbits(64))
        new = type(self)(self.config, self._network, self._checkpoint_bytes, *common)
        new.sharing, new.living_clients, new.cpus = self.sharing, self.living_clients, self.cpus
        if left:
            new.disk = left.disk
        return new

    def _note_sharing(self, reserve: float) -> None:
        """Weights change at a reload, and the reserve only at a start."""
        apps, last = self.config.applications, self.sharing[-1]
        weights = {name: app.weight for name, app in apps.items() if app.weight != 1}
        limits = {
            name: (app.limits.max_share, min(app.limits.max_duration_ms, NEVER))
            for name, app in apps.items()
            if app.limits
        }
        if (reserve, weights, limits) != (last.reserve, last.weights, last.limits):
            self.sharing.append(Sharing(self.loop.now, self.name, reserve, weights, limits))

    def unlink(self, peer: "NodeProcess", *, with_peer: bool = False) -> Callable[[int], None]:
        """Remove the link to `peer`, and perhaps that node too.

        The result adds it again, with the count of drains that the network's files have by then.
        """
        end = next(end for end in self.config.links if end.peer == peer.name)
        end = replace(end, removals=end.removals + 1)
        secrets = () if with_peer else (sha256(end.peer_secrets[0]).digest(),)
        self._use(LinkEnd.removed(peer.name, end.removals, end.peer_address, secrets))

        def add_again(drains: int) -> None:
            self._use(replace(end, drains=drains))
            peer.hear_of_removals(self)

        return add_again

    def hear_of_removals(self, peer: "NodeProcess") -> None:
        """A link comes back only once both ends have read the files, which count its removals."""
        (theirs,) = (end for end in peer.config.links if end.peer == self.name)
        for end in self.config.links:
            if end.peer == peer.name and end.removals < theirs.removals:
                self._use(replace(end, removals=theirs.removals))

    def _use(self, end: LinkEnd) -> None:
        config = self.config
        ends = [e for e in (*config.links, *config.removed_links) if e.peer != end.peer] + [end]
        removed = tuple(e for e in ends if e.is_removed)
        links = tuple(e for e in ends if not e.is_removed)
        self.reload(replace(config, links=links, removed_links=removed))

    def rekey(self) -> None:
        """As if the secrets in use were withdrawn, which ends every session but no process."""
        self.rng.randbytes(SECRET_BYTES)  # Recorded seeds count on this draw.
        self.post(self._reconfigure, self.config)
        self.post(self._end_sessions, self.config)

    def recalibrate(self) -> None:
        """Change each link's calibration by a hair and back, which ends its epoch."""
        links = tuple(
            replace(end, calibration=replace(end.calibration, km=end.calibration.km + 0.001))
            for end in self.config.links
        )
        for config in (replace(self.config, links=links), self.config):
            self.post(self._reconfigure, config)

    def datagrams_arrived(self, datagrams: list[bytes]) -> None:
        self.post(self._read_datagrams, datagrams)

    def accept(self, client: StreamEnd) -> VirtualStream | None:
        """The kernel accepts a connection even for a process that is paused."""
        if not self.alive:
            return None
        number = next(self._stream_numbers)
        stream = VirtualStream(number, (client, self), self.loop, self.timing.stream, self.rng)
        self._streams[number], self._numbers[stream] = stream, number
        made_at = self.now()
        self.post(lambda: self.node.client_connected(number, made_at, self.now()))
        return stream

    def stream_data(self, stream: VirtualStream, data: bytes) -> None:
        self.post(self._read_stream, self._numbers.get(stream), data)

    def stream_closed(self, stream: VirtualStream) -> None:
        self.post(self._forget_stream, self._numbers.pop(stream, None))

    def _boot(self) -> None:
        config, mark, self._last_mark = self.placement.of_node(self.config), self._last_mark, ""
        if self.has_run and not self.disk.names():
            self._emptied = tuple(link_name(config.name, end.peer) for end in config.links)
        start = config.start._replace(
            is_first=self.is_unstarted, emptied=self._emptied * self.has_run
        )
        config, self.is_unstarted, self.has_run = replace(config, start=start), False, True
        self._note_sharing(config.reserve)
        try:
            self.node = self._open_node(config)
            self.node.use_stopwatch(lambda: self.cpu_ns)
            self.node.use_wall_clock(lambda: WALL_CLOCK_NS + self.loop.now + sum(self.skews_ns))
            if self.is_restored:
                self.node.note_restored(lambda: setattr(self, "is_restored", False))
            self.node.links.inherit(mark * self.is_supervised, [mark])
            self.node.use_ticket_notes(self.ticket_notes)
            if self.timing.lifelines:
                self.node.use_lifelines(lambda text: text in self.living_clients if text else None)
        except DiskError as cause:
            self.note(f"exits: {cause}")
            self._exit()

    def _open_node(self, config: NodeConfig) -> Node:
        ledger = DiskLedger(self.disk, config.retention_s, checkpoint_bytes=self._checkpoint_bytes)
        return Node(config, ledger, self.rng.randbytes, self.now())

    def _exit(self) -> None:
        self.kill()
        self.loop.call_in(RETRY_START_NS, self.revive)

    def _die(self) -> None:
        while self._writing:
            writing = self._writing.pop()
            self.disk.fail_after(self.rng.choice(IO_STEPS))
            with contextlib.suppress(PowerCut, DiskError):
                writing()
            self.disk.fail_after(NEVER)
        for number in list(self._streams):
            self._close_stream(number)

    def _close_stream(self, number: int) -> None:
        if stream := self._streams.pop(number, None):
            self._numbers.pop(stream, None)
            stream.close(self)

    def _reconfigure(self, config: NodeConfig) -> None:
        self.node.reconfigure(self.placement.of_node(config), self.now())

    def _end_sessions(self, config: NodeConfig) -> None:
        for link in self.node.links.present:
            link.end.peer.reset()
            link.end.hardware.station.reset()
        self._reconfigure(config)

    def _read_datagrams(self, datagrams: list[bytes]) -> None:
        now = self.now()
        for data in datagrams:
            if answer := self.node.datagram_received(data, now):
                self._answer_replaced(answer)

    def _answer_replaced(self, answer: bytes) -> None:
        """A virtual datagram has no source, so each of the sender's old hosts gets the answer."""
        route = self.node.links.by_channel[channel_id(answer)][1].route
        for address in self.placement.former_addresses(route.address):
            self._network.send(self.name, [(route._replace(address=address), answer)])

    def _read_stream(self, number: int, data: bytes) -> None:
        if number in self._streams:
            self.node.client_data(number, data, self.now())

    def _forget_stream(self, number: int) -> None:
        if self._streams.pop(number, None):
            self.node.client_closed(number, self.now())

    def _act(self) -> Turn:
        streams = self._streams
        if self._just_synced:
            self._just_synced = False
            yield Step.SYNCED
        while True:
            out = self.node.advance(self.now())
            if out.commands or out.writes or out.datagrams:
                yield Step.DECIDED
                for number, data in out.writes:
                    if stream := streams.get(number):
                        stream.write(self, data)
                        yield Step.SENDING
                yield from self._send(self._network, self.name, out.commands + out.datagrams)
            for number in out.closes:
                self._close_stream(number)
            if not out.more:
                channels = self.node.channels
                self._sleep_until(min(out.wake_at, channels.wake_at, channels.routine_at))
            if out.job:
                self.note("syncs")
                self.syncs += 1
                self._writing.append(out.job)
                self.loop.call_in(self._sync_ns(), self._finish_job, out.job, self.loop.now)
                yield Step.WRITTEN
            if not out.more:
                return

    def _sync_ns(self) -> int:
        return self.timing.sync.draw(self.rng) + sum(self.slow_syncs_ns)

    def _finish_job(self, job: Job, began_at: int) -> None:
        """The disk goes on even while the process is paused, but its thread must run to time it."""
        if any(each is job for each in self._writing):
            self._writing = [each for each in self._writing if each is not job]
            error = attempt(job)
            if type(job) is Chore:
                self.post(lambda: self.node.did_chore(error, self.now()))
                return
            took_ns = self.loop.now - began_at + (self.cpus.turn_ns if self.cpus else 0)
            self.post(self._synced, error, took_ns if self.running else NEVER)

    def _synced(self, error: DiskError | None, took_ns: int) -> None:
        self._just_synced = True
        self.node.synced(error, self.now(), took_ns)
