"""One machine's part in a real replay: its nodes, stations, applications and faults."""

import math
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from entlink.lab.bench import time_use
from entlink.lab.bench.ending import SETTLE_S
from entlink.lab.bench.errors import BenchError
from entlink.lab.bench.footprint import SAMPLE_EVERY_S, measure_footprint
from entlink.lab.bench.gauge import Gauge
from entlink.lab.bench.host_injector import HostInjector
from entlink.lab.bench.hosts import LocalHosts, Site
from entlink.lab.bench.injector import Injector
from entlink.lab.bench.leftovers import inspect_nodes
from entlink.lab.bench.load.pool import Pool, deal
from entlink.lab.bench.outages import process_steps
from entlink.lab.bench.recording import Recorder, next_part
from entlink.lab.bench.settings import Settings
from entlink.lab.bench.usage import SHORTEST_WINDOW_S, Usage, UsageSample
from entlink.lab.scenario import Scenario
from entlink.model.time import SECOND
from entlink.runtime import linux
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.errors import NetworkError
from entlink.runtime.linux import now_ns
from entlink.runtime.supervisor import Supervisor

POLL_S = 0.1
PROGRESS_EVERY_S = 5
HEAL_TIMEOUT_S = 5

Say = Callable[[str], object]


@contextmanager
def open_stage(
    scenario: Scenario,
    layout: Layout,
    settings: Settings,
    parts: Path,
    clock: str,
    host: str | None = None,
    used_nodes: Collection[str] | None = None,
) -> Iterator["ReplayStage"]:
    """Start all that is placed on `host`, and the applications of `used_nodes`.

    By default that is everything. The records go into `parts`, with times on `clock`.
    """
    linux.raise_open_file_limit()
    network = load_network(layout)
    here = set(network.parts_on(host))
    stations = {name: link.station for name, link in network.links.items() if link.station in here}
    nodes = [node for node in network.nodes if node in here]
    seed, is_all_hosts = settings.seed, network.takeover and host is None
    supervisor = LocalHosts(layout, seed) if is_all_hosts else Supervisor(layout, host, seed)
    with (
        supervisor,
        Recorder(next_part(parts), clock) as recorder,
        Recorder(next_part(parts), clock) as readings,
    ):
        steps = process_steps(scenario.faults, nodes, stations)
        injectors: list[Injector | HostInjector] = [Injector(supervisor, steps, recorder.write)]
        if isinstance(supervisor, LocalHosts):
            injectors.append(HostInjector(supervisor, scenario.faults, recorder.write))
        seats = deal(scenario, nodes if used_nodes is None else used_nodes, settings.generators)
        gauge = Gauge(supervisor, stations, scenario.faults, readings.write, has_all_nodes=not host)
        with Pool(scenario, seats, layout, parts, clock) as pool:
            yield ReplayStage(scenario, host, supervisor, pool, injectors, gauge)


class ReplayStage:
    def __init__(
        self,
        scenario: Scenario,
        host: str | None,
        supervisor: Site,
        pool: Pool,
        injectors: list[Injector | HostInjector],
        gauge: Gauge,
    ) -> None:
        self.supervisor = supervisor
        self._scenario, self._host = scenario, host
        self._pool, self._injectors, self._gauge = pool, injectors, gauge
        self._next_progress_s = 0.0

    @property
    def _nodes(self) -> list[str]:
        """Those that are here now, which a take-over changes."""
        if self._host is None:
            return self._scenario.nodes
        nodes = load_network(self.supervisor.layout).nodes
        return [name for name, node in nodes.items() if node.host == self._host]

    @property
    def accepting(self) -> bool:
        return all(progress.accepting for progress in self._pool.poll())

    @property
    def awaited(self) -> str:
        """Some of the applications that keep `accepting` false."""
        return ", ".join("/".join(seat) for each in self._pool.poll() for seat in each.awaited)

    def wait_accepting(self, timeout_s: float) -> None:
        deadline_s = time.monotonic() + timeout_s
        while not self.accepting:
            if time.monotonic() > deadline_s:
                raise BenchError(f"not accepting orders after {timeout_s:g} s: {self.awaited}")
            time.sleep(POLL_S)

    def play(self, start_ns: int, drain_s: float, say: Say, *, alone: bool) -> Usage:
        """Run from time zero to the end. A machine that is `alone` can stop once it is idle."""
        usage = Usage()
        last_order_s = self._scenario.last_order_s
        self._pool.begin(start_ns)
        self.supervisor.set_faults(self._scenario.faults, start_ns)
        with ThreadPoolExecutor(len(self._injectors) + 1) as threads:
            gauging = threads.submit(self._gauge.run, start_ns)
            faults = [threads.submit(injector.run, start_ns) for injector in self._injectors]

            def watch_until(until_s: float, *, or_idle: bool = False) -> None:
                while (now_s := (now_ns() - start_ns) / SECOND) < until_s:
                    if self._is_idle(now_s, faults, say) and or_idle:
                        return
                    time.sleep(min(POLL_S, until_s - now_s))

            try:
                watch_until(0)
                with self._measuring(usage):
                    for minute, until_s in _minutes_left(start_ns, last_order_s):
                        with self._sampling(usage, minute):
                            watch_until(until_s)
                watch_until(last_order_s + drain_s, or_idle=alone)
            finally:
                self._gauge.call_off()
                for injector in self._injectors:
                    injector.call_off()
            for each in (*faults, gauging):
                each.result()
        self._finish(usage, start_ns)
        return usage

    def _is_idle(self, now_s: float, faults: list[Future[None]], say: Say) -> bool:
        """Look in on everything, and say how it is going from time to time."""
        reports = self._pool.poll()
        if isinstance(self.supervisor, Supervisor):
            self._pool.run_on(self.supervisor.cpus_beside_nodes())
        for done in filter(Future.done, faults):
            done.result()
        tally = sum((Counter(report.tally) for report in reports), Counter[str]())
        if now_s >= self._next_progress_s + PROGRESS_EVERY_S:
            self._next_progress_s = now_s - now_s % PROGRESS_EVERY_S
            kinds = "fulfilled", "failed", "refused", "unanswered", "open"
            counts = (f"{tally[key]:,} {key}" for key in kinds)
            say(f"{now_s:5.0f} s of {self._scenario.last_order_s:.0f}: {', '.join(counts)}")
        are_over = all(map(Future.done, faults))
        return are_over and not tally["open"] and not any(r.unsubmitted for r in reports)

    @contextmanager
    def _measuring(self, usage: Usage) -> Iterator[None]:
        def read() -> tuple[float, ...]:
            by_job = dict.fromkeys(("nodes", "stations", "recorders"), 0.0)
            for part, cpu_s in self.supervisor.cpu_by_part().items():
                by_job[time_use.job_of(part)] += cpu_s
            return time.monotonic(), *by_job.values(), self._pool.cpu_s()

        before, counts = read(), time_use.count(self.supervisor.pids())
        yield
        span_s, *cpu_s = (end - start for start, end in zip(before, read(), strict=True))
        cores = (each / span_s for each in cpu_s)
        usage.node_cores, usage.station_cores, usage.recorder_cores, usage.generator_cores = cores
        usage.time_use = time_use.between(counts, time_use.count(self.supervisor.pids()))
        usage.memory_mb = self.supervisor.memory_mb()
        usage.processes = len(self.supervisor.pids())

    @contextmanager
    def _sampling(self, usage: Usage, minute: int) -> Iterator[None]:
        began_s, cpu_s = time.monotonic(), self.supervisor.cpu_s()
        yield
        cores = (self.supervisor.cpu_s() - cpu_s) / (time.monotonic() - began_s)
        usage.samples[minute] = UsageSample(cores, measure_footprint(self.supervisor, self._nodes))

    def _finish(self, usage: Usage, start_ns: int) -> None:
        """With every fault over, the cancellations get through and the nodes can be inspected."""
        with suppress(NetworkError):  # A stuck node shows in the audit and among the silent ones.
            self.supervisor.set_faults((), start_ns)
            self.supervisor.wait_ready(HEAL_TIMEOUT_S)
        self._pool.cancel_open()
        time.sleep(SETTLE_S)
        self._pool.poll()
        usage.leftovers = inspect_nodes(self.supervisor.layout, self._nodes)
        usage.ended_ns = now_ns()
        usage.generators = self._pool.stop()
        # With take-over, a part that has been replaced stops by itself.
        may_stop, deaths = load_network(self.supervisor.layout).takeover, self.supervisor.deaths()
        usage.crashes = [str(death) for death in deaths if death.status or not may_stop]
        for injector in self._injectors:
            if isinstance(injector, HostInjector):
                usage.host_outages, usage.mistaken_moves = (
                    injector.outages,
                    injector.mistaken_moves(),
                )


def _minutes_left(start_ns: int, last_order_s: float) -> Iterator[tuple[int, float]]:
    """Each with its end. A machine that joins late has missed some."""
    end_s = max(last_order_s, SHORTEST_WINDOW_S)
    for minute in range(math.ceil(end_s / SAMPLE_EVERY_S)):
        until_s = min((minute + 1) * SAMPLE_EVERY_S, end_s)
        if now_ns() < start_ns + until_s * SECOND:
            yield minute, until_s
