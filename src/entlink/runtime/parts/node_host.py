"""A node process: the protocol core with real sockets, a real disk and a real clock."""

import os
import time
from contextlib import suppress
from pathlib import Path

from entlink.model.config import NodeConfig
from entlink.model.machine import Machine
from entlink.model.time import SECOND
from entlink.node.api import reports
from entlink.node.node import Node, Output
from entlink.runtime.config import files, revocations, upkeep
from entlink.runtime.config.addresses import listening_address
from entlink.runtime.config.keyring import hosts_of_links
from entlink.runtime.config.layout import Layout, is_lasting
from entlink.runtime.config.network import UNREADY_STATES
from entlink.runtime.errors import NetworkError
from entlink.runtime.faults import Timeline
from entlink.runtime.io.listener import ClientListener
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.syncer import Syncer
from entlink.runtime.io.udp import UdpPort
from entlink.runtime.linux import now_ns
from entlink.runtime.parts import disk_swap, move_notes
from entlink.runtime.parts.desk import DeskAnswer
from entlink.runtime.parts.name_book import NameBook
from entlink.runtime.parts.node_settings import NodeSettings, read_node_settings
from entlink.runtime.parts.part import CoreHost
from entlink.runtime.parts.slow_disk import SlowDisk
from entlink.runtime.parts.starts import name_of_stop, timing_reads
from entlink.runtime.workers.count import wanted_workers
from entlink.storage.interface import DiskError
from entlink.storage.ledger import DiskLedger
from entlink.system import lifeline
from entlink.system.paths import exists

_MAX_NAMED = 10
_TESTED_WITHIN_NS = 30 * SECOND


class NodeHost(CoreHost):
    udp: UdpPort

    def __init__(
        self,
        loop: Loop,
        layout: Layout,
        settings: NodeSettings,
        folder: Path,
        machine: Machine | None,
    ) -> None:
        """`folder` has its ledger, in today's format."""
        self._loop = loop
        self._layout = layout
        self._settings = settings
        self._names = NameBook(loop, settings.address.host, self._configure)
        config, self._clean_stop = self._config(), layout.clean_stop(settings.name, folder)
        owner, self._started_at = settings.network.owner_of_disk(settings.name), now_ns()
        try:
            with timing_reads(folder):
                self._restored = folder / disk_swap.RESTORED
                is_restored = exists(self._restored)
                self._disk = SlowDisk(folder, config.name)
                self._ledger = DiskLedger(self._disk, config.retention_s, owner=owner)
                self._node = self._open_node(config)
        except (DiskError, OSError) as error:
            raise NetworkError(str(error)) from error
        self._disk.bound_reads()
        if is_restored:
            self._node.note_restored(self._remove_mark)
        self._node.links.inherit(settings.baton.last, settings.baton.stops)
        if settings.baton.notes:
            self._node.use_ticket_notes(settings.baton.notes)
        self._node.use_revocations(self._save_revocation, lambda: self._settings.revoked)
        self._node.use_lifelines(lifeline.is_alive)
        self._node.use_kept_drains(self._end_kept_drain, self._note_move)
        self._loans: dict[str, bool] = {}
        self._node.use_loan_notes(self._note_loan, self._has_loan)
        self._node.use_stopwatch(time.thread_time_ns)
        self._node.use_wall_clock(time.time_ns)
        if machine:
            self._node.load.share(machine)
        self._syncer = Syncer(loop, self._node.synced, self._node.did_chore)
        self.udp, self._listener = self._listen()
        loop.tend(self._node.channels, self.udp, self.udp.fileno())
        self._names.look_up(hosts_of_links(settings.network))

    def turn(self) -> int:
        node, udp, listener = self._node, self.udp, self._listener
        if self._loop.was_full:  # Heralds and peers' answers must not wait behind many clients.
            udp.read()
        while True:
            now = now_ns()
            if listener.wake_at <= now:
                listener.tidy(now)
                now = now_ns()
            out = node.advance(now)
            self._send(out, now)
            if out.job and not self._syncer.start(out.job):
                node.note_blocked(now_ns())
            elif not out.more:
                return out.wake_at if out.wake_at < listener.wake_at else listener.wake_at

    def reload(self) -> None:
        old = self._settings
        self._settings = settings = read_node_settings(self._layout, old.name, old)
        self._listener.tls = settings.tls
        self._configure()
        self._names.look_up(hosts_of_links(settings.network))

    def report(self) -> DeskAnswer:
        name, address = self._settings.name, self._settings.address
        moved = f"it stays at {address.host} port {address.port} until `entlink restart {name}`"
        histories = {
            link.end.config.peer: reports.history(link, self._started_at, now_ns())
            for link in self._node.links
            if not link.end.config.is_peer_gone
        }
        forgone = sorted(name for link in self._node.links for name in link.end.replica.forgone)
        notes = [moved] if self._settings.has_moved else []
        wanted = wanted_workers(self._settings.network, name, self._settings.cpus)
        if wanted != self._settings.workers:
            notes.append(f"its number of workers becomes {wanted} at `entlink restart {name}`")
        notes += [
            f"its secrets have a revoked token of {app}: replace it with `entlink app renew`"
            for app, digests in self._settings.keyring.token_digests.items()
            if self._settings.revoked.issuperset(digests)
        ][:_MAX_NAMED]
        marks = self._settings.network.secret_marks.get(name, b"")
        forgone = forgone[:_MAX_NAMED]
        return DeskAnswer(None, notes, address, histories, forgone=forgone, marks=marks)

    def rest(self, _at_most_s: float) -> None:
        while self._syncer.is_busy:
            self._syncer.finish()

    def follow(self, timeline: Timeline) -> None:
        self._disk.timeline = timeline

    def unready_links(self) -> list[str]:
        """After a long stop, a link needs test pairs. A slow one is not waited for."""
        now = now_ns()
        states, is_early = self._node.link_states(now), now - self._started_at < _TESTED_WITHIN_NS
        return [
            link.end.link
            for link in self._node.links.present
            if (state := states[link.end.config.peer]) in UNREADY_STATES
            or (is_early and state == "noisy" and link.lead and link.lead.is_untested)
        ]

    def stop(self) -> None:
        hold = self._layout.hold(self._settings.name, "stopped")
        self._node.stop(stays_away=is_lasting(hold))
        self.turn()
        while self._syncer.is_busy:
            self._syncer.finish()
            self.turn()
        with suppress(OSError):
            files.write(self._clean_stop, b"", files.PRIVATE)
        self._node.links.bequeath(self._settings.baton.own, name_of_stop(self._clean_stop))
        self._ledger.close()

    def _send(self, out: Output, now: int) -> None:
        """Pairs get an output of their own. In any other, an arm or a release is more pressing."""
        if datagrams := out.commands + out.datagrams:
            self.udp.send(datagrams, now)
        for connection, data in out.writes:
            self._listener.write(connection, data)
        for connection in out.closes:
            self._listener.close(connection)

    def _end_kept_drain(self) -> str | None:
        try:
            files.remove([self._layout.hold(self._settings.name, "drained")])
        except OSError as error:
            return f"the node cannot remove {error.filename}: {error.strerror}"
        return None

    def _note_move(self, is_moving: bool) -> str | None:
        layout, name = self._layout, self._settings.name
        try:
            life = upkeep.life_of(layout, self._settings.network, name) if is_moving else None
            move_notes.keep(layout, name, life)
        except (OSError, NetworkError) as error:
            return str(error)
        return None

    def _save_revocation(self, digests: frozenset[bytes]) -> str | None:
        self._settings = self._settings._replace(revoked=self._settings.revoked | digests)
        try:
            revocations.save(self._layout, self._settings.name, digests)
        except OSError as error:
            return str(error)
        return None

    def _note_loan(self, link: str, is_open: bool) -> None:
        note = self._layout.loan(self._settings.name, link)
        self._loans[link] = is_open  # The disk may be full.
        with suppress(OSError):
            if not is_open:
                note.unlink()
            elif not os.path.exists(note):
                note.touch()
                files.flush([note.parent])

    def _has_loan(self, link: str) -> bool:
        if link not in self._loans:
            self._loans[link] = os.path.exists(self._layout.loan(self._settings.name, link))
        return self._loans[link]

    def _remove_mark(self) -> None:
        with suppress(OSError):
            files.remove([self._restored])

    def _configure(self) -> None:
        self._node.reconfigure(self._config(), now_ns())

    def _config(self) -> NodeConfig:
        return self._settings.config(self._names)

    def _open_node(self, config: NodeConfig) -> Node:
        node = Node(config, self._ledger, os.urandom, now_ns())
        node.use_express(self._send)
        return node

    def _listen(self) -> tuple[UdpPort, ClientListener]:
        loop, node, address = self._loop, self._node, listening_address(self._settings.address)
        udp = UdpPort(loop, address, node.datagram_received)
        return udp, ClientListener(loop, address, node, self._settings.tls, node.application_of)
