"""Each fault returns once it has been undone, so no link ever loses both of its disks for good."""

import itertools
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from ..network import Layout, command
from ..processes import send
from ..record import Record
from .site import HOSTS, MEMBERS, NODES, SPARE, Site, comes_true, link_of, peers

KINDS = "host", "host_and_restart", "host_and_old_disk", "host_in_upgrade", "two_hosts"
KINDS += "parts", "parts", "workers", "etcd"
KINDS += "host_and_member", "host_in_edit", "host_in_rotation"
KINDS += "host_in_node_drain", "host_in_link_drain", "host_in_move", "start_without_etcd"
LAST = "host_and_standby"
"""It leaves parts on their second standbys, so it strikes once, after all others."""
KINDS += (LAST,)
CUTS = ("host_without_etcd",)
_CUT_FROM = {"cut": ("etcd", "hosts", "clients"), "cut but for clients": ("etcd", "hosts")}


class Faults:
    def __init__(self, site: Site, record: Record, rng: Random):
        self._site, self._record, self._rng = site, record, rng
        self._ways = ["killed", "paused", *(_CUT_FROM if site.firewall.can_cut else ())]
        self._lost: dict[str, str] = {}
        self._layout, self._names, self._open = Layout(site.first), itertools.count(), []

    def strike(self, kind: str) -> bool:
        """Returns whether the network is whole again."""
        node = self._rng.choice(NODES)
        peer = self._rng.choice(peers(node))
        self._record.write("strike", what=kind, node=node, peer=peer)
        getattr(self, f"_{kind}")(node, peer)
        self._bring_back_members()
        if is_whole := self._await_health(kind):
            for part in [part for part, host in self._site.hosts().items() if host == SPARE]:
                self._note_loss_of(part)
                moved = command(self._site.first, "move", part)
                self._record.observe("H3 a part moves back", not moved.returncode, moved)
                is_whole = self._await_health(f"the move of {part}")
        while self._open:
            self._record.write("fault_ended", name=self._open.pop())
        return is_whole

    def _note(self, action: str, *targets: str, **details: object) -> None:
        """Records a fault of each, which lasts until the network is whole again.

        That is longer than any pause, so a pause names no `links_of_worker` that stand still.
        """
        for target in targets:
            self._open.append(name := str(next(self._names)))
            details["links"] = self._layout.links_of(target)
            self._record.write("fault", name=name, action=action, target=target, **details)

    def _note_loss_of(self, part: str) -> None:
        """On its other host, a node has an empty disk or an old one, and a station a new record."""
        if part in NODES:
            self._note("wipe", part)
        else:
            self._note("kill", part, leaves_truth=True)

    def _await_health(self, after: str) -> bool:
        is_whole = comes_true(self._site.is_whole)
        status = is_whole or command(self._site.first, "status").stdout
        self._record.observe("H2 links serve with no operator", is_whole, (after, status))
        return is_whole

    def _lose(self, node: str) -> str:
        self._lose_machine(host := self._site.hosts()[node])
        return host

    def _lose_machine(self, machine: str) -> None:
        self._lost[machine] = how = self._rng.choice(self._ways)
        self._record.write("lost", host=machine, how=how)
        for part in [part for part, host in self._site.hosts().items() if host == machine]:
            self._note_loss_of(part)
            if how != "killed":
                self._note("pause", part, links_of_worker=[])
        if how == "killed":
            self._site.kill(machine)
        elif how == "paused":
            self._site.signal(machine, signal.SIGSTOP)
        elif machine in MEMBERS and how != "cut":  # The hosts are its clients.
            self._site.cut(machine, "etcd")
        else:
            self._site.cut(machine, *_CUT_FROM[how])

    def _maybe_lose_a_member(self) -> None:
        if self._rng.random() < 0.6:
            self._lose_machine(self._rng.choice(MEMBERS))

    def _await_take_over(self, node: str, within_s: float = 20) -> None:
        is_taken = comes_true(lambda: self._site.hosts()[node] == SPARE, within_s)
        self._record.observe("H1 a lost host is taken over", is_taken, node)
        time.sleep(self._rng.choice([0, 0.3, 2]))

    def _bring_back(self, *machines: str) -> None:
        for machine in machines:
            self._record.write("back", host=machine)
            if (how := self._lost.pop(machine)) == "killed":
                self._site.start(machine)
            elif how == "paused":
                self._site.signal(machine, signal.SIGCONT)
            else:
                self._site.firewall.mend(machine)
        time.sleep(3)

    def _bring_back_members(self) -> None:
        if members := self._lost.keys() & MEMBERS:
            self._bring_back(*members)

    def _host(self, node: str, _: str) -> None:
        host = self._lose(node)
        self._await_take_over(node)
        self._await_health("a take-over")
        status = command(self._site.first, "status")
        self._record.observe("H9 status shows the trouble", status.returncode == 1, status)
        if self._lost[host] == "killed" and self._rng.random() < 0.5:
            shutil.rmtree(self._site.out / host / "data" / node)
        self._bring_back(host)

    def _host_and_restart(self, node: str, peer: str) -> None:
        self._note("kill", peer, planned=True)
        command(self._site.folder(peer), "stop", peer, "--now")
        host = self._lose(node)
        command(self._site.folder(peer), "start", peer, "--timeout", "1")
        self._await_take_over(node)
        self._await_health("a take-over beside a restart")
        self._bring_back(host)

    def _host_and_old_disk(self, node: str, peer: str) -> None:
        """Only the lost host has the link's last orders, so the link must wait for it."""
        folder, old = self._site.folder(peer), self._site.out / "old-disk"
        disk = folder / "data" / peer
        self._note("rollback", peer)
        command(folder, "stop", peer, "--now")
        shutil.copytree(disk, old)
        command(folder, "start", peer)
        time.sleep(2)
        host = self._lose(node)
        command(folder, "stop", peer, "--now")
        if self._site.hosts()[node] != SPARE:
            if self._rng.random() < 0.5:  # Otherwise the old files land among the new ones.
                shutil.rmtree(disk)
            shutil.copytree(old, disk, dirs_exist_ok=True)
            self._record.write("old_disk", link=link_of(node, peer))
        shutil.rmtree(old)
        command(folder, "start", peer, "--timeout", "1")
        self._await_take_over(node)
        time.sleep(2)
        self._bring_back(host)

    def _host_in_upgrade(self, node: str, _: str) -> None:
        log = self._site.out / f"{SPARE}.log"
        self._note("kill", *self._site.hosts(), planned=True)
        switches = log.read_text().count("Switching")
        with ThreadPoolExecutor() as pool:
            pool.submit(command, self._site.first, "upgrade", "--timeout", "15")
            before = self._site.processes(node)
            comes_true(lambda: self._site.processes(node) != before, 20)
            time.sleep(self._rng.choice([0, 0, 0.5, 1.5]))
            host = self._lose(node)
            self._await_take_over(node)
            has_switched = log.read_text().count("Switching") > switches
            self._record.observe("H4 the other hosts upgrade", has_switched, node)
            self._await_health("a take-over in an upgrade")
            self._bring_back(host)

    def _host_and_member(self, node: str, _: str) -> None:
        self._lose_machine(self._rng.choice(MEMBERS))
        host = self._lose(node)
        self._await_take_over(node)
        self._bring_back(host)

    def _host_without_etcd(self, node: str, _: str) -> None:
        before = self._site.hosts()
        self._site.cut(before[node], "etcd")
        time.sleep(6)
        status = command(self._site.first, "status")
        self._record.observe("H9 status shows the trouble", status.returncode == 1, status)
        self._record.observe("H5 etcd's loss moves nothing", self._site.hosts() == before, before)
        self._site.firewall.mend(before[node])
        time.sleep(3)

    def _host_in_node_drain(self, node: str, peer: str) -> None:
        drained = self._rng.choice([node, node, peer])
        links = [link_of(drained, other) for other in peers(drained)]
        self._lose_in_drain(node, links, self._site.folder(drained), drained, "--keep")
        self._undo_drain(self._site.folder(drained), drained)

    def _host_in_link_drain(self, node: str, peer: str) -> None:
        self._lose_in_drain(node, [link := link_of(node, peer)], self._site.first, link)
        self._undo_drain(self._site.first, link)

    def _lose_in_drain(self, node: str, links: list[str], folder: Path, *words: str) -> None:
        """A drain that says it is done must outlast the take-over. Any other may have failed."""

        def drain() -> None:
            if not command(folder, "drain", *words, "--timeout", "8").returncode:
                self._record.write("drained", links=links)

        self._note("reload", *links)
        self._maybe_lose_a_member()
        with ThreadPoolExecutor() as pool:
            wait([pool.submit(drain)], self._rng.choice([self._rng.uniform(0.5, 2), 10]))
            host = self._lose(node)
            self._await_take_over(node)
        self._bring_back(host)

    def _undo_drain(self, folder: Path, target: str) -> None:
        self._record.write("undrained")
        self._site.insist("drain", target, "--undo", folder=folder)

    def _host_in_move(self, node: str, _: str) -> None:
        """The node's host is lost while a move drains it, or just afterwards."""
        self._note_loss_of(node)
        self._maybe_lose_a_member()
        host, words = self._site.hosts()[node], ("move", node, "--to", SPARE, "--timeout", "8")
        with ThreadPoolExecutor() as pool:
            wait([pool.submit(command, self._site.first, *words)], self._rng.uniform(0.5, 4))
            self._lose_machine(host)
            self._await_take_over(node)
        self._bring_back(host)

    def _host_in_edit(self, node: str, _: str) -> None:
        """Only the standby lacks a new application's token, and takes the node once it has that."""
        self._maybe_lose_a_member()
        if command(self._site.first, "app", "add", "passing", node).returncode:
            self._site.insist("reload")
        self._site.export(but=SPARE)
        has_token = comes_true(lambda: self._site.has_its_secrets(self._site.hosts()[node]))
        self._record.observe("H10 a host notices its export", has_token, node)
        host = self._lose(node)
        time.sleep(5)
        self._record.observe(
            "H7 an unfit host takes nothing", self._site.hosts()[node] == host, node
        )
        self._site.export()
        self._await_take_over(node)
        command(self._site.first, "app", "remove", "passing")
        self._bring_back(host)

    def _host_in_rotation(self, node: str, _: str) -> None:
        """The lost host misses the last two phases, and returns before its export."""
        self._note("reload", "*")
        self._site.rotate("prepare")
        self._maybe_lose_a_member()
        host = self._lose(node)
        self._await_take_over(node)
        for phase in ("switch", "retire"):
            self._site.rotate(phase, but=host)
        self._bring_back(host)
        self._site.export()

    def _two_hosts(self, node: str, peer: str) -> None:
        """Their link waits, until they are back and the nodes have returned to their disks."""
        hosts = self._lose(node), self._lose(peer)
        self._await_take_over(node)
        self._await_take_over(peer)
        for host in hosts:
            self._bring_back(host)

    def _host_and_standby(self, node: str, _: str) -> None:
        """The second standby takes the node, and its links serve while both are still lost."""
        lost = self._site.hosts()[node], SPARE
        for host in lost:
            self._lose_machine(host)
        witness = min({*HOSTS} - {*lost})
        is_taken = comes_true(lambda: self._site.hosts(witness)[node] not in lost, 20)
        self._record.observe("H1 a lost host is taken over", is_taken, (node, "with its standby"))
        self._await_health("a take-over by a second standby")
        time.sleep(5)
        self._bring_back(*lost)

    def _workers(self, node: str, _: str) -> None:
        self._note("kill", node, planned=True)
        command(self._site.first, "workers", self._rng.choice("124"), node)
        command(self._site.folder(node), "restart", node)

    def _parts(self, *_: str) -> None:
        """Kills and pauses of nodes, single workers, stations, recorders and the processor."""
        for _round in range(6):
            part = self._rng.choice([*self._site.hosts(), "m", "processor.0", "processor.0"])
            pids = self._site.processes(part)
            pids = self._rng.choice([pids, pids[-1:]])
            pause_s = self._rng.choice([0, 0, 0, 0.1, 1, 1.9, 2.1, 3])
            self._note("pause" if pause_s else "kill", part, links_of_worker=[])
            send(pids, signal.SIGSTOP if pause_s else signal.SIGKILL)
            if pause_s:
                time.sleep(pause_s)
                send(pids, signal.SIGCONT)
            time.sleep(self._rng.uniform(0, 1.5))

    def _start_without_etcd(self, node: str, _: str) -> None:
        """A host waits with files from before an edit, and starts once it has its latest ones."""

        def start_with(copy: Path) -> None:
            self._site.kill(host)
            shutil.rmtree(folder / "versions")
            shutil.copytree(copy, folder / "versions")
            shutil.copy(max(copy.glob("*.json")), folder / "network.json")
            self._site.start(host)

        host, folder = self._site.hosts()[node], self._site.folder(node)
        self._note("kill", *(part for part, at in self._site.hosts().items() if at == host))
        with TemporaryDirectory() as copies:
            old = shutil.copytree(folder / "versions", Path(copies, "old"))
            for workers in "12":
                self._site.insist("workers", workers, node)
            latest = shutil.copytree(folder / "versions", Path(copies, "latest"))
            for member in MEMBERS:
                self._lose_machine(member)
            start_with(old)
            runs = comes_true(lambda: bool(self._site.processes(node)), 8)
            self._record.observe("H11 a restored host waits for etcd", not runs, host)
            start_with(latest)
            runs = comes_true(lambda: bool(self._site.processes(node)))
            self._record.observe("H12 a host restarts without etcd", runs, host)

    def _etcd(self, *_: str) -> None:
        before = self._site.hosts()
        for member in self._rng.sample(MEMBERS, self._rng.choice([2, 3])):
            self._lose_machine(member)
        time.sleep(4)
        status = command(self._site.first, "status")
        self._record.observe("H9 status shows the trouble", status.returncode == 1, status)
        self._bring_back_members()
        self._record.observe("H5 etcd's loss moves nothing", self._site.hosts() == before, before)
