"""A replay on real processes, all on this machine."""

import time
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

from entlink.lab.audit.records import RunEnded, RunStarted
from entlink.lab.bench.etcd import LocalEtcd
from entlink.lab.bench.hosts import layouts_of
from entlink.lab.bench.outputs import Outputs
from entlink.lab.bench.recording import Recorder, join, next_part, parts_in
from entlink.lab.bench.settings import Settings, create_network_for
from entlink.lab.bench.stage import Say, open_stage
from entlink.lab.bench.usage import Usage
from entlink.lab.scenario import Scenario
from entlink.model.time import MS
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Takeover
from entlink.runtime.config.network_file import load_network
from entlink.runtime.linux import now_ns
from entlink.runtime.setup import TakeoverPlan
from entlink.runtime.takeover import recall
from entlink.simulator.clock import MachineClocks

READY_TIMEOUT_S = 120
NOTICE_NS = 300 * MS
NOTICE_PER_NODE_NS = 2 * MS
"""Every process must have read the fault schedule by time zero."""


def replay(scenario: Scenario, outputs: Outputs, settings: Settings, say: Say) -> Usage:
    """Write the history and the truth. The nodes' disks are in the output folder meanwhile."""
    clock, nodes = MachineClocks.this_machine().boot_id, len(scenario.nodes)
    say(f"starting {nodes:,} nodes and {len(scenario.links):,} links")
    with TemporaryDirectory(prefix="running-", dir=outputs.folder) as work, ExitStack() as stack:
        began_s, parts = time.monotonic(), Path(work, "history")
        layout = _create_network(scenario, Path(work), settings, stack)
        try:
            with open_stage(scenario, layout, settings, parts, clock) as stage:
                stage.supervisor.wait_ready(READY_TIMEOUT_S)
                startup_s = time.monotonic() - began_s
                stage.wait_accepting(READY_TIMEOUT_S)
                say(f"ready in {startup_s:.1f} s; playing {len(scenario.orders):,} orders")
                start_ns = now_ns() + NOTICE_NS + nodes * NOTICE_PER_NODE_NS
                usage = stage.play(start_ns, settings.drain_s, say, alone=True)
        finally:
            join((log for own in layouts_of(layout) for log in parts_in(own.logs)), outputs.logs)
        usage.startup_s = startup_s
        with Recorder(next_part(parts), clock) as recorder:
            recorder.write(RunStarted(start_ns))
            recorder.write(RunEnded(usage.ended_ns))
        join(parts_in(parts), outputs.history)
        join((file for own in layouts_of(layout) for file in own.truth_files()), outputs.truth)
    return usage


def _create_network(scenario: Scenario, work: Path, settings: Settings, stack: ExitStack) -> Layout:
    if (hosting := settings.hosting) is None:
        return create_network_for(scenario, work / "network", settings)
    etcd = stack.enter_context(LocalEtcd(work / "etcd"))
    plan = TakeoverPlan(Takeover((etcd.url,)), hosting.spares)
    layout = create_network_for(scenario, work / "network", settings, hosting.addresses, None, plan)
    stack.callback(recall.forget, load_network(layout))
    return layout
