"""Kills, pauses and cuts off real hosts on schedule, and watches what is taken over."""

import signal
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

from entlink.lab.audit import records
from entlink.lab.bench.host_faults import HostOutage, audit_records, host_strikes
from entlink.lab.bench.hosts import LocalHosts
from entlink.model.time import SECOND
from entlink.runtime.config.board import Board
from entlink.runtime.config.network import Network
from entlink.runtime.errors import NetworkError
from entlink.runtime.faults import Fault
from entlink.runtime.linux import now_ns
from entlink.runtime.takeover import rules

POLL_S = 0.05
PREPARE_S = 0.3
REJOIN_WITHIN_NS = 30 * SECOND


class HostInjector:
    def __init__(
        self,
        hosts: LocalHosts,
        faults: Iterable[Fault],
        record: Callable[[records.HistoryRecord], None],
    ) -> None:
        self.outages: list[HostOutage] = []
        self._hosts, self._record = hosts, record
        self._strikes = sorted(host_strikes(faults, hosts.network), key=lambda each: each[0].at_s)
        self._called_off = threading.Event()

    def run(self, start_ns: int) -> None:
        """Strike until the faults end or are called off, and then bring every host back."""
        victims = {host for _, host in self._strikes}
        with ThreadPoolExecutor(len(victims) or 1) as threads:
            list(threads.map(lambda host: self._harass(host, start_ns), victims))
        self.outages.sort(key=lambda outage: outage.at_s)

    def call_off(self) -> None:
        self._called_off.set()

    def mistaken_moves(self) -> int:
        """How often a part was taken from a host that no fault had struck."""
        latest = _latest(Board(self._hosts.layout, self._hosts.network))
        returns = sum(not arrival.taken_from for arrival in latest.arrivals.values())
        return sum(latest.incarnations.values()) - returns - sum(o.moved for o in self.outages)

    def _harass(self, host: str, start_ns: int) -> None:
        for fault in (fault for fault, victim in self._strikes if victim == host):
            if not self._called_off.wait(fault.at_s - PREPARE_S - (now_ns() - start_ns) / SECOND):
                self._strike(fault, host, start_ns)

    def _strike(self, fault: Fault, host: str, start_ns: int) -> None:
        since = start_ns + round(fault.at_s * SECOND)
        watch = _Watch(self._hosts, fault, host, since)
        if self._called_off.wait((since - now_ns()) / SECOND):
            return
        self._begin(fault.action, host)
        try:
            self._watch_while(watch, lambda: now_ns() < start_ns + fault.until_s * SECOND)
        finally:
            self._end(fault.action, host)
        limit = now_ns() + REJOIN_WITHIN_NS
        self._watch_while(watch, lambda: now_ns() < limit and watch.is_away)
        for record in audit_records(fault, watch.before, host, (since, now_ns()), watch.moved_at):
            self._record(record)
        for node, since in watch.unmoved_at.items():
            if node in watch.moved_at and node in watch.before.nodes:
                self._record(records.Arrived(since, watch.moved_at[node], node))
        self._watch_while(watch, lambda: now_ns() < limit and watch.awaits_service)
        self.outages.append(watch.outage)

    def _watch_while(self, watch: "_Watch", condition: Callable[[], bool]) -> None:
        watch.look()
        while condition() and not self._called_off.wait(POLL_S):
            watch.look()

    def _begin(self, action: str, host: str) -> None:
        """The processes carry out a cut themselves, by their schedules."""
        if action == "pause_host":
            self._hosts.running[host].signal_host(signal.SIGSTOP)
        elif action != "cut_host":
            self._hosts.kill_host(host, with_disks=action == "lose_host")

    def _end(self, action: str, host: str) -> None:
        if action == "pause_host":
            self._hosts.running[host].signal_host(signal.SIGCONT)
        elif action != "cut_host":
            self._hosts.start_host(host)


class _Watch:
    """Follows one host's parts through one fault."""

    def __init__(self, hosts: LocalHosts, fault: Fault, host: str, since: int) -> None:
        board = Board(hosts.layout, hosts.network)
        self.before = self._network = _latest(board)
        self.outage = HostOutage(fault.at_s, fault.action, host, len(self.before.parts_on(host)))
        self.moved_at: dict[str, int] = {}
        self.unmoved_at = dict.fromkeys(self.before.parts_on(host), since)
        """When etcd last showed each part on this host. No successor started before that."""
        self.is_away = True
        self._hosts, self._board, self._host, self._since = hosts, board, host, since
        restarts = fault.action in ("kill_host", "lose_host")
        self._dead_run = board.notices().reports[host].run if restarts else None

    @property
    def awaits_service(self) -> bool:
        return bool(self.moved_at) and not self.outage.serving_after_s

    def look(self) -> None:
        asked_at = now_ns()
        notices, outage, before = self._board.notices(), self.outage, self.before
        if notices.head != self._network.revision:
            self._network = _latest(self._board)
        network, current = self._network, rules.current_reports(self._network, notices)
        self.is_away = self._host not in current or current[self._host].run == self._dead_run
        is_spreading = not current.keys() >= notices.leased - {self._host}
        for part in before.parts_on(self._host):
            is_news = part not in self.moved_at or (is_spreading and not outage.serving_after_s)
            if network.incarnation(part) == before.incarnation(part):
                self.unmoved_at[part] = asked_at
            elif is_news:
                self.moved_at[part] = now_ns()
                outage.moved_after_s, outage.serving_after_s = self._elapsed_s(), None
        outage.moved = len(self.moved_at)
        if self.awaits_service and not is_spreading and self._do_standbys_serve():
            outage.serving_after_s = self._elapsed_s()

    def _do_standbys_serve(self) -> bool:
        parts = self._network.parts
        try:
            standbys = {self._hosts.running[parts[part].host] for part in self.moved_at}
            if self.moved_at.keys() - {part for each in standbys for part in each.pids()}:
                return False
            for standby in standbys:
                standby.wait_ready(0.5)
        except (NetworkError, KeyError):  # The standby may have been struck too.
            return False
        return True

    def _elapsed_s(self) -> float:
        return round((now_ns() - self._since) / SECOND, 2)


def _latest(board: Board) -> Network:
    latest = board.latest()
    assert latest is not None
    return latest.network
