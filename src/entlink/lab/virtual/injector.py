"""Carries out faults on a virtual cluster, at a time or at a step of their victim."""

from collections import Counter
from collections.abc import Callable, Mapping
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.audit.records import HistoryRecord
from entlink.lab.virtual.application import EXIT_WITHIN_NS, ApplicationProcess
from entlink.lab.virtual.hub import HubProcess
from entlink.lab.virtual.loop import VirtualLoop
from entlink.lab.virtual.moves import Moves
from entlink.lab.virtual.network import TAMPERING, VirtualNetwork
from entlink.lab.virtual.node import IO_STEPS, NodeProcess
from entlink.lab.virtual.process import Process, Step
from entlink.lab.virtual.station import StationProcess
from entlink.model.config import is_drained
from entlink.model.names import link_name
from entlink.model.time import MS, NEVER, SECOND
from entlink.runtime import leaving
from entlink.runtime.faults import EVERYTHING, NETWORK_ACTIONS, Fault
from entlink.simulator.midpoint import HardwareConditions
from entlink.storage.interface import DiskError
from entlink.storage.memory import MemoryDisk, Snapshot
from entlink.wire import client_messages as wire

NODE_MOVES = frozenset({"move", "move_back"})
NODE_KILLS = NODE_MOVES | {"kill", "restart", "power_cut", "wipe", "rollback", "corrupt"}
NODE_ACTIONS = NODE_KILLS | {
    "pause", "skew", "slew", "disk_full", "disk_slow", "disk_error", "rekey", "recalibrate",
    "drain", "rot", "read_error",
}  # fmt: skip
STATION_KILLS = frozenset({"kill_station", "wipe_station", "power_cut_station", "move_station"})
STATION_ACTIONS = STATION_KILLS | {
    "pause_station", "dark", "dim", "noisy", "drain_link", "recalibrate_station",
}  # fmt: skip
PROCESSOR_ACTIONS = frozenset({"kill_processor", "pause_processor"})
"""The audit is not told of these, so they excuse nothing that befalls an order."""
APPLICATION_ACTIONS = frozenset({"kill_app", "pause_app", "disconnect", "stop_accepting"})
CLOSES, DETACHES = 1, 2
"""As the value of `kill_app`: the application exits in good order."""
REBOOTS, IS_PAUSED, RUNS_ON = range(3)
"""As the value of a move: what the former host does until the fault ends."""
WITH_REBOOT = 1
"""As the value of `restart`."""

LEAD_ONLY, FOLLOWER_ONLY = 1, 2
"""As the value of `drain_link`: the only end that gets the new files."""
BY_CLIENT = 3
"""As the value of `drain_link`: no file has the drain, and only the link's removal ends it."""
PAUSES, STOPS, MOVES = 1, 2, 3
"""As the value of `drain`: it is a move's, or the node stops or moves once that costs nothing."""
_ASKS_EVERY_NS = 50 * MS
_STOPS_AFTER_NS = 50 * MS
"""A drain does not wait for an order's last sync: see docs/known-issues.md."""
_RECORDED_AS = {"restart": "kill", "recalibrate_station": "recalibrate"}

Heal = Callable[[], object]


class Moment(Struct, frozen=True):
    """What a fault waits for once its time has come: first a cue and a lag, then a step."""

    cue: type[HistoryRecord] | None = None
    """The kind of record that any application must make."""
    lag_ns: int = 0
    step: Step | None = None
    """Where its victim must be. Faults of the network have no victim."""
    patience_ns: int = NEVER
    """How long it waits for each, before it strikes anyway."""


ON_TIME = Moment()


class VirtualInjector:
    """An application is named `node/app`. A node's name aims at all of its applications."""

    def __init__(
        self,
        loop: VirtualLoop,
        network: VirtualNetwork,
        nodes: Mapping[str, NodeProcess],
        stations: Mapping[str, StationProcess],
        applications: Mapping[str, ApplicationProcess],
        processor: Process,
        operator: Callable[[str], ApplicationProcess],
        moves: Moves,
        record: Callable[[HistoryRecord], object],
    ) -> None:
        self._loop = loop
        self._network = network
        self._nodes = nodes
        self._stations = stations
        self._applications = applications
        self._processor = processor
        self._operator = operator
        self._moves = moves
        moves.on_waiting = self._vouch
        self._moved_at: dict[str, int] = {}
        self._record = record
        self._planned_moves: set[Fault] = set()
        self._old_disks: dict[tuple[Fault, str], Snapshot] = {}
        self._full_disks: Counter[MemoryDisk] = Counter()
        self._link_drains: Counter[str] = Counter()  # those in force
        self._drain_counts: Counter[str] = Counter()
        self._awaiting_cue: list[tuple[Moment, Callable[[], object]]] = []
        self.start_ns = 0
        """When the faults' times count from."""
        self.healed_at = 0
        """When the last of the faults that have struck is over."""
        self.pending = 0
        """How many have yet to strike."""

    def schedule(self, fault: Fault, moment: Moment = ON_TIME) -> None:
        at = self.start_ns + round(fault.at_s * SECOND)
        strikes: list[Callable[[], object]] = []
        if fault.action in NETWORK_ACTIONS | TAMPERING:
            strikes.append(partial(self._impair, fault))
        else:
            for victim in self._victims(fault):
                if fault.action == "rollback":
                    copied_at = at - round(fault.value * SECOND)
                    self._loop.call_at(copied_at, self._copy_disk, fault, victim)
                strike = partial(self._strike, fault, victim)
                if moment.step:
                    strike = partial(victim.trap, moment.step, strike, moment.patience_ns)
                strikes.append(strike)
        for action in strikes:
            self.pending += 1
            self._loop.call_at(at, self._await_cue, moment, action)

    def observe(self, record: HistoryRecord) -> None:
        """An application has recorded something, which may be a fault's cue."""
        for waiting in self._awaiting_cue[:]:
            if type(record) is waiting[0].cue:
                self._take_cue(waiting)

    def _await_cue(self, moment: Moment, strike: Callable[[], object]) -> None:
        if moment.cue is None:
            strike()
        else:
            self._awaiting_cue.append((moment, strike))
            self._loop.call_in(moment.patience_ns, self._take_cue, (moment, strike))

    def _take_cue(self, waiting: tuple[Moment, Callable[[], object]]) -> None:
        if waiting in self._awaiting_cue:
            self._awaiting_cue.remove(waiting)
            self._loop.call_in(waiting[0].lag_ns, waiting[1])

    def _impair(self, fault: Fault) -> None:
        self._network.add_fault(fault)
        self._announce(fault, fault.target, _length_ns(fault))

    def _victims(self, fault: Fault) -> list[Process]:
        action, target = fault.action, fault.target
        victims: list[Process]
        if action == "unlink":
            victims = [self._nodes[target.partition(">")[0]]]
        elif action in NODE_ACTIONS:
            victims = [p for name, p in self._nodes.items() if target in (name, EVERYTHING)]
        elif action in STATION_ACTIONS:
            victims = [p for link, p in self._stations.items() if fault.covers_link(link)]
        elif action in PROCESSOR_ACTIONS:
            victims = [self._processor]
        elif action in APPLICATION_ACTIONS:
            victims = [
                p
                for p in self._applications.values()
                if target in (p.name, p.credential.node, EVERYTHING)
            ]
        else:
            raise ValueError(f"there is no fault called {action!r}")
        if not victims and action not in APPLICATION_ACTIONS:
            raise ValueError(f"{action} cannot be aimed at {target!r}")
        return victims

    def _copy_disk(self, fault: Fault, node: NodeProcess) -> None:
        self._old_disks[fault, node.name] = self._nodes[node.name].disk.snapshot()

    def _strike(self, fault: Fault, victim: Process) -> None:
        length_ns = _length_ns(fault)
        heal: Heal | None
        is_planned = False
        if isinstance(victim, NodeProcess | StationProcess):  # It may have moved since.
            victim = self._moves.current(victim.name)
        if fault.action in (*NODE_MOVES, "move_station"):
            length_ns += (start_ns := victim.timing.process_start.draw(victim.rng))
            is_planned = fault in self._planned_moves
            heal = self._move(fault, victim, start_ns)
        elif fault.action == "corrupt" and fault.value and isinstance(victim, NodeProcess):
            victim.disk.corrupt(victim.rng, round(fault.value))
            heal = victim.restart
        elif fault.action == "kill_app" and fault.value and isinstance(victim, ApplicationProcess):
            length_ns += EXIT_WITHIN_NS
            victim.exit(detach=fault.value == DETACHES)
            heal = victim.revive
        elif fault.action == "kill" and fault.value and isinstance(victim, HubProcess):
            length_ns += victim.timing.process_start.draw(victim.rng)
            victim.kill_worker(round(fault.value) - 1, length_ns)
            heal = victim.revive
        elif fault.action in NODE_KILLS | STATION_KILLS | {"kill_app", "kill_processor"}:
            length_ns += victim.timing.process_start.draw(victim.rng)
            if fault.action == "restart" and isinstance(victim, NodeProcess):
                is_planned = victim.prepare_to_stop()
            victim.kill()
            heal = victim.revive
            self._after_kill(fault, victim)
        elif fault.action.startswith("pause"):
            if fault.value and isinstance(victim, HubProcess):
                victim = victim.workers[round(fault.value) - 1]
            victim.pause()
            heal = victim.resume
        else:
            heal = self._hamper(fault, victim)
        target = fault.target if fault.action == "unlink" else victim.name
        if isinstance(victim, ApplicationProcess):
            target, app, now = victim.credential.node, victim.credential.app, self._loop.now
            if fault.action == "pause_app":
                self._record(records.Frozen(now, target, app, now + length_ns))
        self._announce(fault, target, length_ns)
        if is_planned:  # Unlike other kills, it may leave no ticket in doubt.
            self._record(records.Fault(now := self._loop.now, now + length_ns, "planned", target))
        if heal:
            self._loop.call_in(length_ns, heal)

    def _move(self, fault: Fault, old: Process, start_ns: int) -> Heal | None:
        """The neighbours get the new files, and the clients their credentials, each in its time."""
        moves, loop, name = self._moves, self._loop, old.name
        is_back = fault.action == "move_back" or (name in self._stations and old.rng.random() < 0.5)
        new = moves.move(name, back=is_back)
        new.kill()
        loop.call_in(start_ns, new.revive)
        self._moved_at[name] = loop.now
        known_ns = start_ns
        for neighbour in moves.neighbours(name):
            lag_ns = round(_length_ns(fault) * new.rng.random())
            loop.call_in(lag_ns, moves.reload, neighbour)
            known_ns = max(known_ns, lag_ns)
        for client in moves.clients(name):
            loop.call_in(round(_length_ns(fault) * new.rng.random()), moves.redirect, client)
        if name in self._nodes:
            self._record(records.Arrived(loop.now + start_ns, loop.now + known_ns, name))
        if fault.value == REBOOTS:
            old.kill()
            return old.revive
        if fault.value == IS_PAUSED:
            old.pause()
            return old.resume
        return None

    def _vouch(self, link: str) -> None:
        """The link may have been waiting ever since the last move of an end."""
        since, now = max(self._moved_at.get(end, 0) for end in link.split(":")), self._loop.now
        self._moves.vouch(link)
        self.healed_at = max(self.healed_at, now)
        self._record(records.Fault(since, now, "vouch", link))
        if self._loop.trace:
            self._loop.trace(link, "the operator vouches for its ends")

    def _after_kill(self, fault: Fault, victim: Process) -> None:
        match fault.action, victim:
            case "power_cut", NodeProcess():
                victim.lose_power()
            case "power_cut_station", StationProcess():
                victim.lose_power(wall_clock_error_ns=round(fault.value * MS))
            case "restart", NodeProcess() if fault.value == WITH_REBOOT:
                victim.reboot()
            case "wipe", NodeProcess():
                victim.disk.wipe()
                victim.reboot()
            case "rollback", NodeProcess():
                victim.disk.restore(self._old_disks[fault, victim.name])
            case "corrupt", NodeProcess():
                victim.disk.corrupt(victim.rng)

    def _hamper(self, fault: Fault, victim: Process) -> Heal | None:
        match fault.action, victim:
            case "dark", StationProcess():
                return victim.impair(HardwareConditions(lit=False))
            case "dim", StationProcess():
                return victim.impair(HardwareConditions(brightness=fault.value))
            case "noisy", StationProcess():
                return victim.impair(HardwareConditions(fidelity_loss=fault.value))
            case "recalibrate_station", StationProcess():
                usual = victim.config.calibration
                for calibration in replace(usual, km=usual.km + 0.001), usual:
                    victim.recalibrate(calibration)
            case "drain_link", StationProcess() if fault.value == BY_CLIENT:
                asked, other = victim.rng.sample(victim.name.split(":"), 2)
                self._drain(asked, peer=other)
            case "drain_link", StationProcess():
                ends = victim.name.split(":")
                self._drain_link(
                    victim.name, 1, [ends[round(fault.value) - 1]] if fault.value else ends
                )
                return partial(self._drain_link, victim.name, -1, ends)
            case "skew", NodeProcess():
                victim.skews_ns.append(skew_ns := round(fault.value * MS))
                return partial(victim.skews_ns.remove, skew_ns)
            case "slew", NodeProcess():
                there = [a for a in self._applications.values() if a.credential.node == victim.name]
                for process in (victim, *there):
                    process.slew(fault.value, self._loop.now + _length_ns(fault))
            case "disk_full", NodeProcess():
                self._fill_disk(victim, 1)
                return partial(self._fill_disk, victim, -1)
            case "disk_slow", NodeProcess():
                victim.slow_syncs_ns.append(extra_ns := round(fault.value * MS))
                return partial(victim.slow_syncs_ns.remove, extra_ns)
            case "disk_error", NodeProcess():
                victim.disk.fail_after(victim.rng.choice(IO_STEPS), DiskError("I/O error"))
                return partial(victim.disk.fail_after, NEVER)
            case "read_error", NodeProcess():
                first = victim.disk.reads + victim.rng.choice((1, 1, 2, 3, 5))
                victim.disk.failing_reads = range(first, first + round(fault.value))
                return partial(setattr, victim.disk, "failing_reads", range(0))
            case "unlink", NodeProcess():
                peer = self._nodes[fault.target.partition(">")[2]]
                add_again = victim.unlink(peer, with_peer=bool(fault.value))
                return lambda: add_again(self._drain_counts[link_name(victim.name, peer.name)])
            case "rot", NodeProcess():
                victim.disk.corrupt(victim.rng, round(fault.value))
            case "rekey", NodeProcess():
                victim.rekey()
            case "recalibrate", NodeProcess():
                victim.recalibrate()
            case "drain", NodeProcess():
                self._drain(victim.name, pause=fault.value in (PAUSES, MOVES))
                if fault.value in (STOPS, MOVES):
                    until = self._loop.now + _length_ns(fault)
                    self._leave_when_free(victim.name, fault.value == MOVES, until)
                return partial(self._drain, victim.name, draining=False)
            case "stop_accepting", ApplicationProcess():
                victim.accept_orders(accepting=False)
                return partial(victim.accept_orders, accepting=True)
            case "disconnect", ApplicationProcess():
                victim.disconnect(node_notices_after_ns=_length_ns(fault))
        return None

    def _drain(self, node: str, **fields: object) -> None:
        operator = self._operator(node)
        operator.post(lambda: operator.player.ask(wire.Drain, None, **fields))

    def _leave_when_free(self, node: str, is_move: bool, until: int) -> None:
        def decide(report: object) -> None:
            if (stop := self._loop.now + _STOPS_AFTER_NS * (not is_move)) >= until:
                return
            if isinstance(report, wire.Report) and _may_leave(report, is_move=is_move):
                at_s, for_s = (stop - self.start_ns) / SECOND, (until - stop) / SECOND
                fault = Fault(at_s, "move" if is_move else "restart", node, for_s)
                self._planned_moves.add(fault)
                self.schedule(fault)
            else:
                self._loop.call_in(_ASKS_EVERY_NS, self._leave_when_free, node, is_move, until)

        operator = self._operator(node)
        operator.post(lambda: operator.player.ask(wire.Inspect, decide))

    def _drain_link(self, link: str, change: int, told: list[str]) -> None:
        self._link_drains[link] += change
        self._drain_counts[link] += is_drained(self._drain_counts[link]) != bool(
            self._link_drains[link]
        )
        for node in map(self._nodes.__getitem__, told):
            ends = tuple(
                replace(end, drains=self._drain_counts[link])
                if link_name(node.name, end.peer) == link
                else end
                for end in node.config.links
            )
            node.reload(replace(node.config, links=ends))

    def _fill_disk(self, node: NodeProcess, change: int) -> None:
        self._full_disks[node.disk] += change
        node.disk.full = self._full_disks[node.disk] > 0

    def _announce(self, fault: Fault, target: str, length_ns: int) -> None:
        now = self._loop.now
        self.pending -= 1
        self.healed_at = max(self.healed_at, now + length_ns)
        if fault.action not in PROCESSOR_ACTIONS:
            action = _RECORDED_AS.get(fault.action, fault.action)
            self._record(records.Fault(now, now + length_ns, action, target, float(fault.value)))
        if self._loop.trace:
            value = f" ({fault.value:g})" if fault.value else ""
            self._loop.trace(
                fault.target, f"FAULT {fault.action}{value} for {length_ns / MS:.1f} ms"
            )


def _may_leave(report: wire.Report, *, is_move: bool) -> bool:
    is_copied = leaving.is_drained(report, is_move=True) and all(
        link.copied_by is not None for link in report.links
    )
    return not leaving.obstacles(report, is_move=is_move) and (is_copied or not is_move)


def _length_ns(fault: Fault) -> int:
    return round(fault.for_s * SECOND)
