"""A whole network in one process. The same seed gives the same history, byte for byte."""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from random import Random

from msgspec import json
from msgspec.structs import replace

from entlink.client.credential import Credential
from entlink.lab.audit import records
from entlink.lab.audit.check import audit
from entlink.lab.audit.records import HistoryRecord, TruthRecord
from entlink.lab.audit.report import AuditReport
from entlink.lab.audit.script import links_of
from entlink.lab.bench.ending import SETTLE_S
from entlink.lab.scenario import Link, Scenario
from entlink.lab.virtual.application import ApplicationProcess
from entlink.lab.virtual.cpus import Cpus
from entlink.lab.virtual.hub import HubProcess
from entlink.lab.virtual.injector import Moment, VirtualInjector
from entlink.lab.virtual.loop import VirtualLoop
from entlink.lab.virtual.moves import Moves
from entlink.lab.virtual.network import VirtualNetwork
from entlink.lab.virtual.node import NodeProcess
from entlink.lab.virtual.process import Step
from entlink.lab.virtual.processor import ProcessorProcess
from entlink.lab.virtual.recorder import RecorderProcess
from entlink.lab.virtual.station import StationProcess
from entlink.lab.virtual.timing import Timing
from entlink.model.config import DEFAULT_RESERVE, LinkEnd
from entlink.model.machine import SHARED_CELLS, Machine
from entlink.model.names import link_name
from entlink.model.processor import DEFAULT_PROCESSOR, ProcessorSettings
from entlink.model.time import MS, SECOND
from entlink.runtime.config.keyring import as_written, node_config, station_configs
from entlink.runtime.config.network import OPERATOR, UNREADY_STATES
from entlink.runtime.config.processors import parcel_secrets, served_by
from entlink.runtime.config.vault import issue_secrets
from entlink.runtime.errors import NotReady
from entlink.runtime.faults import Fault
from entlink.runtime.setup import DEFAULT_POLICY, DEFAULT_RETENTION_S, plan_network
from entlink.storage.ledger import CHECKPOINT_BYTES
from entlink.wire import client_messages as wire

READY_WITHIN_NS = 10 * SECOND
READY_POLL_NS = 10 * MS
CLOCK_NAME = "virtual"
TIMED_SYNCS = 9


class ClusterNotReady(NotReady):
    """The cluster did not start serving."""


class Cluster:
    """It is serving once constructed, and at least `warm_up_ns` old. Seconds count from then.

    `applications` names those of each node, or is one list for all nodes. Each accepts orders from
    applications of its own name.
    """

    def __init__(
        self,
        links: Sequence[Link],
        applications: Mapping[str, Iterable[str]] | Sequence[str] = ("app",),
        *,
        seed: int = 0,
        timing: Timing = Timing(),  # noqa: B008 (it is frozen)
        policy: str = DEFAULT_POLICY,
        retention_s: float = DEFAULT_RETENTION_S,
        checkpoint_bytes: int = CHECKPOINT_BYTES,
        warm_up_ns: int = 0,
        wall_skew_ns: int = 0,
        processor: ProcessorSettings = DEFAULT_PROCESSOR,
        stores: int = 0,
        reserve: float = DEFAULT_RESERVE,
        trace: Callable[[int, str, str], None] | None = None,
    ) -> None:
        self.links = {link.name: link for link in links}
        self.history: list[HistoryRecord] = [records.Header(records.VERSION, CLOCK_NAME)]
        self.truth: list[TruthRecord] = [records.Header(records.VERSION, CLOCK_NAME)]
        self.loop = loop = VirtualLoop()
        if trace:
            loop.trace = lambda who, what: trace(loop.now, who, what)
        self._seed, self.timing, self._reserve = seed, timing, reserve
        km = {link.name: link.km for link in links}
        self.network = VirtualNetwork(loop, timing, self._rng("network"), km)
        self.nodes: dict[str, NodeProcess] = {}
        self.stations: dict[str, StationProcess] = {}
        self.applications: dict[str, ApplicationProcess] = {}
        self._operators: dict[str, ApplicationProcess] = {}
        self.processor: ProcessorProcess
        self.recorders = [
            RecorderProcess(name, self.nodes, loop, timing, self._rng(name))
            for name in map("recorder.{}".format, range(stores))
        ]
        for recorder in self.recorders:
            recorder.has_twin, recorder.record = stores > 1, self.history.append
        self._build(applications, policy, retention_s, checkpoint_bytes, processor)
        self._configs = {name: node.config for name, node in self.nodes.items()}
        clients = (*self.applications.values(), *self._operators.values())
        self.moves = Moves(loop, self.network, self.nodes, self.stations, clients)
        self.faults = VirtualInjector(
            loop,
            self.network,
            self.nodes,
            self.stations,
            self.applications,
            self.processor,
            self.operator,
            self.moves,
            self.history.append,
        )
        self.observers = [self.faults.observe]
        """Each is given what an application records."""
        for node in self.nodes.values():
            node.skews_ns.append(wall_skew_ns)
        for recorder in self.recorders:
            recorder.skew_s = wall_skew_ns // SECOND
        self._start()
        loop.run_until(warm_up_ns)
        self.start_ns = self.faults.start_ns = loop.now
        gate_error = float(max(processor.one_qubit_error, processor.two_qubit_error))
        self.history.append(records.Configured(0, retention_s, processor.decay_ms, gate_error))
        self.history.append(records.RunStarted(loop.now))

    @property
    def now_s(self) -> float:
        return (self.loop.now - self.start_ns) / SECOND

    def app(self, node: str, name: str = "app") -> ApplicationProcess:
        return self.applications[f"{node}/{name}"]

    def operator(self, node: str) -> ApplicationProcess:
        """The node's operator, which no fault is aimed at. Its player's look-ups are on record."""
        operator = self._operators[node]
        operator.start()
        return operator

    def inspect(self, node: str, peer: str | None = None) -> wire.Report:
        report = self.operator(node).ask(wire.Inspect, peer=peer)
        assert isinstance(report, wire.Report), report
        return report

    def at(self, at_s: float, function: Callable[..., object], *args: object) -> None:
        self.loop.call_at(self.start_ns + round(at_s * SECOND), function, *args)

    def inject(
        self, action: str, target: str, for_s: float, value: float = 0, *, step: Step | None = None
    ) -> None:
        """Strike now, or when the target next reaches `step`. A rollback waits `value` seconds."""
        at_s = self.now_s + (value if action == "rollback" else 0)
        self.faults.schedule(Fault(at_s, action, target, for_s, value), Moment(step=step))
        self.run(0)

    def reload(self, node: str, without: Collection[str] = ()) -> None:
        """Give a node its first configuration, less the links and applications of these names.

        Each such link is removed with its other node, and the configuration counts that. An
        application that comes back is a new one, which only has the same name.
        """
        config, last = self._configs[node], self.nodes[node].config
        had = {end.peer: end for end in (*last.links, *last.removed_links)}
        links, removed = [], []
        for end in config.links:
            was = had.get(end.peer, end)
            if link_name(node, end.peer) in without:
                removed.append(LinkEnd.removed(end.peer, was.removals + (not was.is_removed)))
            else:
                links.append(replace(end, removals=was.removals))
        config = replace(config, links=tuple(links), removed_links=tuple(removed))
        new = last.last_application_id + 1
        applications = {
            name: last.applications.get(name) or replace(app, id=new, first_id=new)
            for name, app in config.applications.items()
            if name not in without
        }
        self.nodes[node].reload(replace(config, applications=applications, last_application_id=new))
        self.run(0)

    def recalibrate(self, link: Link, parts: Collection[str] | None = None) -> None:
        """Reload these of the link's ends and its station, or all three, with its new values."""
        for part in (link.a, link.b, link.name) if parts is None else parts:
            if part == link.name:
                self.stations[part].recalibrate(link.calibration)
                continue
            config = self.nodes[part].config
            links = tuple(
                replace(end, calibration=link.calibration)
                if link_name(part, end.peer) == link.name
                else end
                for end in config.links
            )
            self.nodes[part].reload(replace(config, links=links))
        self.run(0)

    def confine(self, cpus: int, turn_ns: int) -> Cpus:
        """From now on all processes share this many CPUs, and a turn costs about `turn_ns`."""
        assert not self.timing.max_drift_ppm, "the nodes of one machine have one clock"
        shared = Cpus(cpus, turn_ns)
        machine = Machine(min(cpus / len(self.nodes), 1), len(self.nodes), [0.0] * SHARED_CELLS)
        for node in self.nodes.values():
            node.node.load.share(machine)
        for group in (self.stations, self.nodes, self.applications):
            for process in group.values():
                process.cpus = shared
        return shared

    def run(self, for_s: float) -> None:
        self.loop.run_until(self.loop.now + round(for_s * SECOND))

    def run_until(self, done: Callable[[], object], within_s: float = 60) -> None:
        if not self.loop.run_until(self.loop.now + round(within_s * SECOND), done):
            raise TimeoutError(f"still waiting after {within_s} virtual seconds")

    def finish(self, settle_s: float = SETTLE_S) -> None:
        """Cancel what is open, let the last reports arrive, and end the records."""
        for application in self.applications.values():
            application.post(lambda a=application: a.player.cancel_open())
        self.run(settle_s)
        self.history += [each for node in self.nodes.values() for each in node.sharing[1:]]
        self.history += self._gauge()
        self.history.append(records.RunEnded(self.loop.now))

    def close(self) -> None:
        """Stop the simulators, which completes the truth. Nothing can run after this."""
        for station in self.stations.values():
            station.close()

    def audit(self) -> AuditReport:
        """Check the promises against the records of a cluster that has finished."""
        self.close()
        # Through JSON, so that the audit sees exactly what it would read from a file.
        history = json.decode(json.encode(self.history), type=list[HistoryRecord])
        return audit(history, self.truth, links_of(Scenario([*self.links.values()])))

    def _gauge(self) -> Iterator[HistoryRecord]:
        """What the disks and CPUs were like. A process that is not confined needs no CPU."""
        now, rng = self.loop.now, self._rng("gauge")
        yield from (records.Timed(now, self.timing.sync.draw(rng)) for _ in range(TIMED_SYNCS))
        yield records.CpuLoad(0, now, 0.0)
        for cpus in dict.fromkeys(node.cpus for node in self.nodes.values() if node.cpus):
            yield from cpus.loads(tuple(n for n, node in self.nodes.items() if node.cpus is cpus))

    def _record(self, record: HistoryRecord) -> None:
        self.history.append(record)
        for observe in self.observers:
            observe(record)

    def _record_meddling(self, record: HistoryRecord) -> None:
        if isinstance(record, records.Cancelled | records.LookedUp):
            self._record(record)

    def _rng(self, purpose: str) -> Random:
        return Random(f"{self._seed}/{purpose}")

    def _build(
        self,
        applications: Mapping[str, Iterable[str]] | Sequence[str],
        policy: str,
        retention_s: float,
        checkpoint_bytes: int,
        processor: ProcessorSettings,
    ) -> None:
        calibrations = {(link.a, link.b): link.calibration for link in self.links.values()}
        if not isinstance(applications, Mapping):
            applications = {node: applications for ends in calibrations for node in ends}
        plan = plan_network(
            calibrations,
            applications,
            links_per_station=1,
            policy=policy,
            retention_s=retention_s,
            processor=processor,
        )
        vault = issue_secrets(plan, self._rng("secrets").randbytes)
        network, common = self.network, (self.loop, self.timing)
        for part, endpoint in plan.stations.items():
            (config,) = station_configs(plan, part, vault.keyrings[part])
            rng = self._rng(config.link)
            station = StationProcess(config, network, self._seed, self.truth, *common, rng)
            self.stations[config.link] = station
            network.bind(as_written(endpoint), station)
        ((part, endpoint),) = plan.processors.items()
        shared = vault.keyrings[part].shared
        served = served_by(plan, part, shared, as_written), parcel_secrets(plan, shared)
        self.processor = ProcessorProcess(part, *served, network, *common, self._rng(part))
        network.bind(as_written(endpoint), self.processor)
        for name, entry in plan.nodes.items():
            own = node_config(plan, name, vault.keyrings[name])
            recorders = {each.name: each.config for each in self.recorders}
            own = replace(own, clock=self.timing.shared_clock, recorders=recorders)
            own, is_local = replace(own, reserve=self._reserve), self.timing.local_devices
            own = replace(own, links=tuple(replace(e, device_is_local=is_local) for e in own.links))
            kind = HubProcess if self.timing.workers > 1 else NodeProcess
            node = kind(own, network, checkpoint_bytes, *common, self._rng(name))
            self.nodes[name] = node
            network.bind(as_written(entry), node)
            for app, token in vault.tokens[name].items():
                credential = Credential(app, name, entry.host, entry.port, token)
                record = self._record_meddling if app == OPERATOR else self._record
                rng = self._rng(f"{name}/{app}")
                process = ApplicationProcess(credential, node, record, *common, rng)
                if app == OPERATOR:
                    self._operators[name] = process
                else:
                    self.applications[process.name] = process

    def _start(self) -> None:
        self.processor.start()
        for group in (self.stations, self.nodes, self.applications):
            for process in group.values():
                process.start()
        for recorder in self.recorders:
            recorder.start()
        while waiting := next(self._not_serving(), None):
            if self.loop.now >= READY_WITHIN_NS:
                raise ClusterNotReady(f"{waiting} is not serving")
            self.loop.run_until(self.loop.now + READY_POLL_NS)

    def _not_serving(self) -> Iterator[str]:
        for name, process in self.nodes.items():
            for core in process.cores:
                for peer, state in core.link_states(process.now()).items():
                    if state in UNREADY_STATES:
                        yield f"{name}'s link to {peer}"
        yield from (name for name, a in self.applications.items() if not a.player.accepting)
