"""The process that speaks for one host in etcd. It serves no link, so no load can hold it up.

It renews the host's lease, gives each new version of the network file to the host's parts, and
adds a version when a lost host's parts should move, or an operator wishes that its own do.
"""

import logging
import os
import signal
import time
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from entlink.runtime.config import application_ids
from entlink.runtime.config.addresses import LOOPBACK, Endpoint
from entlink.runtime.config.board import LOST_VERSIONS, Board, HostReport, Notices, Version
from entlink.runtime.config.etcd import EtcdDown, read_tag
from entlink.runtime.config.hosts_keys import HostsKeys
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network, Revision
from entlink.runtime.errors import NetworkError
from entlink.runtime.logs import start_logging
from entlink.runtime.parts import control
from entlink.runtime.parts.control import WardenOptions
from entlink.runtime.takeover import recall, rules
from entlink.runtime.takeover.custody import Custody
from entlink.runtime.takeover.cuts import InjectedCuts
from entlink.runtime.takeover.lease import Lease
from entlink.runtime.takeover.moves import Moves
from entlink.runtime.takeover.probes import LOST_AFTER_S, SUSPECT_AFTER_S, Probes
from entlink.runtime.takeover.reloads import Reloads
from entlink.runtime.takeover.returns import Returns
from entlink.runtime.takeover.revoking import Revocations
from entlink.runtime.takeover.room import Room
from entlink.runtime.takeover.stores import Stores
from entlink.runtime.takeover.timers import Timers
from entlink.runtime.takeover.upgrades import Upgrades
from entlink.runtime.takeover.witnesses import Witnesses
from entlink.wire import header

POLL_S = 0.25
GATHER_FOR_S = 0.7
"""A standby waits this long for all hosts' reports, so that one version moves all the parts."""
TURN_S = 0.2
"""Two standbys try to add that version at once, and twice as many join after each such time."""
SHORTEST_LEASE_S = 2
"""A host with a longer lease may also be silent for that much longer."""
_TRUST_FILES = "If its folder has not been restored, run `entlink takeover trust-files` there"

log = logging.getLogger(__name__)


def run_warden(layout: Layout, options: WardenOptions) -> None:
    """Serve the supervisor that forked this process, until told to stop."""
    os.umask(0o077)
    start_logging("warden", None)
    warden = Warden(layout, options)
    while not warden.has_new_port:  # Its successor listens there.
        warden.step()
        if caught := signal.sigtimedwait(control.SIGNALS, POLL_S):
            if caught.si_signo in control.STOP:
                warden.stop()
                return
            if caught.si_signo == control.TRUST_FILES:
                warden.start_without_etcd("on the operator's word")


class Warden:
    def __init__(self, layout: Layout, options: WardenOptions) -> None:
        self._layout, self._options, self._host = layout, options, (host := options.host)
        self._tell_supervisor = partial(os.kill, os.getppid())
        self._custody = Custody(layout, host, self._tell_supervisor)
        self._wake = partial(os.kill, os.getpid(), control.READ_SCHEDULE)
        entry = self._network.hosts.get(host)
        self._address = own = Endpoint(host, entry.port if entry else 0)
        self._cuts = InjectedCuts(options.schedule_file)
        keys = HostsKeys.load(layout, self._network)
        reload_nodes = partial(self._tell_supervisor, control.NEW_VERSION)
        self._revocations, self._reloads = Revocations(layout, host, reload_nodes), Reloads(layout)
        self._probes = Probes(own, keys, self._cuts.hides, self._wake, self._revocations.hear)
        self._probes.aim(self._network)  # It answers before etcd's slow library is loaded.
        self._etcd_tag, self._board = read_tag(layout), self._new_board()
        self._witnesses = Witnesses(layout, host, self._wake)
        self._returns = Returns(layout, host)
        self._moves = Moves(layout, host, self._custody)
        self._stores = Stores(layout, host)
        self._upgrades = Upgrades(layout, host)
        self._room = Room(layout, host, self._custody.version)
        self._timers = Timers()
        self._marks = application_ids.unlisted_marks(layout, self._network)
        self._lease = Lease(self._new_board(), partial(self._cuts.hides, LOOPBACK))
        self._lapsed: dict[str, float] = {}
        """Since when each host has lacked a lease that counts, and been silent to some host."""
        self._fetched: Revision | None = None
        self._trouble = ""

    @property
    def has_new_port(self) -> bool:
        entry = self._network.hosts.get(self._host)
        return entry is not None and entry.port != self._address.port

    def step(self) -> None:
        trouble = ""
        try:
            self._cuts.read_if_new()
            self._room.try_if_due(self._custody.version)
            self._follow_keys()
            self._custody.tend()
            self._follow_way_to_etcd()
            self._consult_etcd()
        except (NetworkError, OSError) as error:
            trouble = str(error)
            if isinstance(error, EtcdDown) and not self._custody.is_confirmed:
                network, host = self._network, self._host
                remembered = recall.last_revision(self._layout, network, host)
                if why := rules.obstacle_to_start(network, host, remembered, self._probes.heard):
                    trouble += f". This host does not start without etcd, as {why}. {_TRUST_FILES}"
                else:
                    self.start_without_etcd("as the other hosts have no later version")
        if trouble != self._trouble:
            log.log(
                logging.ERROR if trouble else logging.INFO, "%s", trouble or "follows etcd again"
            )
            self._trouble = trouble

    def start_without_etcd(self, why: str) -> None:
        if not self._custody.is_confirmed:
            log.warning("starts without etcd, %s", why)
            recall.check_stop(self._network, self._host, None)
            self._adopt(self._custody.version)

    def stop(self) -> None:
        try:
            if self._custody.is_confirmed:
                self._board.rest(self._host, self._board.settings.rest_s)
        except EtcdDown as error:
            log.warning("tells only the other hosts that it stops, as %s", error)
            self._probes.say_farewell()

    @property
    def _network(self) -> Network:
        return self._custody.version.network

    def _consult_etcd(self) -> None:
        if self._cuts.hides(LOOPBACK):
            raise EtcdDown("an injected fault has cut this host off from etcd")
        while self._moves.tend(self._board, notices := self._board.notices()):
            pass  # A claim fences an earlier warden's write, so no part starts before it.
        if not self._custody.is_confirmed:
            last = notices.reports.get(self._host)
            recall.check_stop(self._network, self._host, last.run if last else None)
        try:
            self._keep_marks(notices)
            self._revocations.learn(self._network, notices)
            self._follow(notices)
            self._watch_lapses(notices)
        finally:
            self._show_life(notices)
        if notices.has_lost(self._network.revision):
            raise NetworkError(LOST_VERSIONS)
        if self._upgrades.is_time_to_switch(notices.upgrade):
            self._tell_supervisor(control.SWITCH)
        elif notices.head == self._network.revision:
            self._take_over(notices)
        if notices.head == self._network.revision and not self._moves.is_writing:
            self._help_hosts_left_behind(notices)
        if notices.head == self._network.revision and not self._moves.is_writing:
            self._send_back(notices)
            self._stores.tend(self._network, notices)
        self._timers.end_overdue(self._board, notices.timers, time.monotonic())

    # Versions

    def _follow(self, notices: Notices) -> None:
        own = self._custody.version
        is_ahead = not notices.head.descends_from(own.revision)
        if notices.offered.get(self._host) != (own.revision if is_ahead else None):
            self._board.offer(self._host, own if is_ahead else None)
        if is_ahead or (notices.head == own.revision and notices.has_lost(own.revision)):
            raise EtcdDown(LOST_VERSIONS)
        if notices.head != self._fetched:  # The folder's own copy may have been edited.
            latest = self._board.latest()
            if latest and latest.revision.descends_from(own.revision):
                if latest.data != own.data or not self._custody.is_confirmed:
                    self._adopt(latest)
                self._fetched = latest.revision

    def _keep_marks(self, notices: Notices) -> None:
        """They must be here before any version that brings their node."""
        for report in notices.reports.values():
            for node, firsts in report.removal_marks.items():
                had = self._marks.get(node, {})
                if new := {app: at for app, at in firsts.items() if at > had.get(app, 0)}:
                    application_ids.add_marks(self._layout, {node: new})
                    self._marks[node] = had | new

    def _follow_keys(self) -> None:
        """A new lease signs this host's notices afresh."""
        with suppress(NetworkError):  # The file is being copied.
            if (keys := HostsKeys.load(self._layout, self._network)) != self._probes.keys:
                self._board.keys = self._probes.keys = keys
                self._lease.id = 0

    def _adopt(self, version: Version) -> None:
        self._custody.adopt(version)
        self._probes.aim(version.network)
        self._follow_way_to_etcd()

    def _follow_way_to_etcd(self) -> None:
        """New connections then use the addresses and the files that an export has brought."""
        tag = read_tag(self._layout)
        if (self._custody.way_to_etcd, tag) != (self._board.settings, self._etcd_tag):
            self._board, self._lease.board, self._lease.id = self._new_board(), self._new_board(), 0
            self._etcd_tag = tag

    def _new_board(self) -> Board:
        """A member that hangs must leave the time to renew the lease at another."""
        network = replace(self._network, takeover=(settings := self._custody.way_to_etcd))
        return Board(self._layout, network, min(settings.lease_s / 3, 3))

    # This host

    def _show_life(self, notices: Notices) -> None:
        lease, report = self._lease, self._report(notices)
        lease.keep()
        if not (lease.id and self._host in notices.leased):
            if lease.id:
                log.warning("its lease had lapsed")
            lease.id = self._board.take_lease(self._host, report)
        elif notices.reports.get(self._host) != report:
            self._board.report(self._host, report)

    def _report(self, notices: Notices) -> HostReport:
        custody, witnesses = self._custody, self._witnesses
        missing = sorted(witnesses.missing)
        self._returns.recall(notices.reports.get(self._host))
        return HostReport(
            custody.version.revision.without_ancestors(),
            release=self._options.release,
            run=self._options.run,
            secrets=custody.secrets,
            etcd_tag=self._etcd_tag,
            lacks=custody.lacks,
            awaits=custody.awaits,
            wire_version=header.VERSION,
            disk_trouble=self._room.trouble,
            holds=custody.holds(),
            incarnations=custody.incarnations(),
            missing=witnesses.answered(),
            silent=[host for host in missing if self._probes.silence_s(host) >= SUSPECT_AFTER_S],
            whole=rules.testimony(self._network, notices, witnesses.missing, witnesses.whole()),
            unserved=self._returns.unserved(self._network),
            removal_marks=self._marks,
            revoked=self._revocations.unpublished(self._network),
            lagging=self._reloads.lagging(self._network, self._host),
            stale=self._reloads.stale(self._network, self._host),
            trial=self._upgrades.trial,
            trouble=self._trouble,
        )

    # Other hosts

    def _watch_lapses(self, notices: Notices) -> None:
        """A host that answers everyone keeps its parts, so a lapse alone starts no inquiry."""
        lapsed = rules.lapsed_hosts(self._network, notices) - {self._host}
        lapsed -= {host for host in lapsed if self._rest_if_stopped(host)}
        heard = notices.leased & self._probes.heard.keys()  # A firewall may hide any other.
        silent = {at for at in lapsed | heard if self._is_silent(at, SUSPECT_AFTER_S, notices)}
        others = (notices.leased & notices.reports.keys()) - {self._host}
        lapsed &= silent.union(*(notices.reports[host].silent for host in others))
        if new := (lapsed - self._lapsed.keys()) & notices.reports.keys():
            log.warning("%s seems lost", ", ".join(sorted(new)))
        self._lapsed = {host: self._lapsed.get(host, time.monotonic()) for host in lapsed}
        self._end_long_leases(notices, silent)
        self._witnesses.ask_about(self._network, lapsed | silent)

    def _is_silent(self, host: str, for_s: float, notices: Notices) -> bool:
        patience = self._board.settings.lease_s / SHORTEST_LEASE_S if host in notices.leased else 1
        return self._probes.silence_s(host) >= for_s * patience

    def _end_long_leases(self, notices: Notices, missing: set[str]) -> None:
        """etcd grants no lease under 1.5 election timeouts, so a standby ends it on time."""
        board, lease_s = self._board, self._board.settings.lease_s
        for host in missing & self._probes.wards & notices.leases.keys():
            is_overdue = self._probes.silence_s(host) >= lease_s
            if is_overdue and board.unrenewed_s(notices.leases[host]) >= lease_s:
                board.revoke(notices.leases[host])

    def _rest_if_stopped(self, host: str) -> bool:
        """Record a clean stop of which etcd has not heard. Returns whether there was one."""
        left_s = self._board.settings.rest_s - self._probes.since_farewell_s(host)
        if left_s >= 1:
            self._board.rest(host, int(left_s))
        return left_s >= 1

    def _take_over(self, notices: Notices) -> None:
        """Any of the standbys concerned adds the version for them all.

        The reports may be old, so its own probes have the last word.
        """
        network = self._network
        if not self._lapsed:
            return
        parts = network.parts
        taken = [name for name, why in rules.obstacles(network, notices).items() if why is None]
        taken = [n for n in taken if self._probes.silence_s(parts[n].host) >= SUSPECT_AFTER_S]
        lost = sorted({parts[name].host for name in taken})
        standbys = sorted({*rules.successors(network, notices, taken).values()})
        if self._host not in standbys or self._awaits_reports(lost, notices):
            return
        after_s = LOST_AFTER_S + TURN_S * max(standbys.index(self._host).bit_length() - 1, 0)
        if all(self._is_silent(host, after_s, notices) for host in lost):
            version = Version.of(rules.after_take_over(network, notices, taken))
            leased = notices.leased.intersection(lost)
            if self._board.append(version, notices.head, lost=lost, leased=leased, taken=taken):
                self._adopt(version)
                log.warning(
                    "takes %d parts from %s: %s", len(taken), ", ".join(lost), " ".join(taken)
                )

    def _awaits_reports(self, lost: list[str], notices: Notices) -> bool:
        reports = rules.current_reports(self._network, notices).values()
        early = {at for at in lost if time.monotonic() < self._lapsed.get(at, 0) + GATHER_FOR_S}
        return not all(early <= {*report.missing} for report in reports)

    def _help_hosts_left_behind(self, notices: Notices) -> None:
        readable = rules.for_hosts_left_behind(self._network, notices)
        if readable and self._board.append(version := Version.of(readable), notices.head):
            self._adopt(version)
            behind = ", ".join(sorted(notices.left_behind))
            log.warning("drops the ways back that the release on %s cannot read", behind)

    def _send_back(self, notices: Notices) -> None:
        network, seen_at = self._network, self._returns.seen_at
        if unserved := self._returns.ready(network, rules.homes(network, notices, self._host)):
            self._moves.send_back(network, unserved, seen_at)
