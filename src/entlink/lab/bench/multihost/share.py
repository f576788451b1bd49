"""One host's share of a replay. It takes no commands: it plays its kit, and leaves its records."""

import os
import select
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from entlink.lab.audit import records
from entlink.lab.bench.errors import BenchError
from entlink.lab.bench.multihost.beacon import Beacon
from entlink.lab.bench.multihost.kit import Kit, Manifest, ReplayPlan
from entlink.lab.bench.multihost.moves import Move, MoveWatch, node_hosts, station_hosts
from entlink.lab.bench.recording import Recorder, next_part, pack
from entlink.lab.bench.stage import POLL_S, ReplayStage, Say, open_stage
from entlink.lab.bench.usage import Usage
from entlink.lab.scenario import read_scenario
from entlink.model.time import SECOND
from entlink.runtime.config import addresses, files, versions
from entlink.runtime.config.addresses import Endpoint
from entlink.runtime.config.network import Network
from entlink.runtime.errors import NotReady
from entlink.runtime.io.udp import bind
from entlink.runtime.linux import now_ns
from entlink.simulator.clock import MachineClocks

MAX_DATAGRAM_BYTES = 1500
READY_POLL_S = 0.5
PATIENCE_S = 15
"""How often to say what the start is waiting for."""
REJOIN_S = 10
"""A host that joins late waits this long at most for its applications."""


class ShareState(files.Versioned):
    plan: ReplayPlan
    host: str
    life: str
    """Random. A host that comes back without its output folder has a new one."""
    starts_ns: dict[str, int] = {}  # noqa: RUF012
    """Time zero on each clock that the host has had."""
    moves: list[Move] = []  # noqa: RUF012
    usage: Usage | None = None
    """Set once the host has finished and packed its records."""

    def clock_name(self, boot_id: str) -> str:
        return f"{self.host}/{self.life}/{boot_id}"


@dataclass(frozen=True)
class ShareFolder:
    """A host's output folder. Each subfolder holds parts, which are plain until the end."""

    folder: Path

    @property
    def state(self) -> Path:
        return self.folder / "host.json"

    @property
    def history(self) -> Path:
        return self.folder / "history"

    @property
    def clocks(self) -> Path:
        return self.folder / "clocks"

    @property
    def truth(self) -> Path:
        return self.folder / "truth"

    @property
    def logs(self) -> Path:
        return self.folder / "logs"


def run_share(kit: Kit, share: ShareFolder, wait_s: float, say: Say) -> None:
    """After a kill or a reboot, the same call joins the replay where it then stands."""
    began_s = time.monotonic()
    manifest = files.read(kit.manifest, Manifest, private=True)
    plan, state = manifest.plan, _open_state(share, manifest)
    if state.usage:
        say(f"{state.host} has already finished")
        return
    scenario, clock = (
        read_scenario(kit.scenario),
        state.clock_name(MachineClocks.this_machine().boot_id),
    )
    restarted_at = now_ns() if state.starts_ns else None
    share_of = state.host, plan.nodes_used_from(state.host)
    with (
        _beaconing(manifest, share, clock, state.starts_ns.get(clock)) as beacon,
        open_stage(scenario, kit.layout, plan.settings, share.history, clock, *share_of) as stage,
    ):
        say(f"{state.host} is up; waiting for time zero")
        start_ns, ready_s = _await_start(stage, beacon, began_s + wait_s, say)
        if restarted_at:
            record_restart(
                share, state.host, versions.newest(kit.layout).network, clock, restarted_at
            )
        state.starts_ns[clock] = start_ns
        _save(share, state)
        say(f"the scenario's clock reads {(now_ns() - start_ns) / SECOND:.1f} s")
        with _noting_moves(kit, share, state, clock):
            usage = stage.play(start_ns, plan.settings.drain_s, say, alone=False)
    usage.startup_s = ready_s and ready_s - began_s
    if restarted_at:
        _record_torn_truth(share, state, clock)
    _pack_records(kit, share, state)
    state.usage = usage
    _save(share, state)


def _save(share: ShareFolder, state: ShareState) -> None:
    """Durably, and after the records that it speaks of."""
    files.flush(share.folder.rglob("*"))
    files.write_private({share.state: state})
    files.flush([share.folder.parent])


def _open_state(share: ShareFolder, manifest: Manifest) -> ShareState:
    if not share.state.exists():
        _save(share, ShareState(manifest.plan, manifest.host, os.urandom(4).hex()))
    state = files.read(share.state, ShareState)
    if (state.plan.run, state.host) != (manifest.plan.run, manifest.host):
        raise BenchError(f"{share.folder} holds the records of another replay or host")
    return state


def record_restart(share: ShareFolder, here: str, network: Network, clock: str, at: int) -> None:
    """The audit must know that this host's nodes have forgotten what they had seen, and that its
    simulators' files may lack their last writes. A power cut can take all that would show it.

    The `network` is the latest, so that nothing is excused for a part that has moved away.
    """
    with Recorder(next_part(share.clocks), clock) as recorder:
        for node, host in node_hosts(network).items():
            if host == here:
                recorder.write(records.Fault(at, at, "kill", node))
    with Recorder(next_part(share.truth), clock) as recorder:
        for link, host in station_hosts(network).items():
            if host == here:
                recorder.write(records.Down(at, at, link, truth_lost=True))


def _record_torn_truth(share: ShareFolder, state: ShareState, clock: str) -> None:
    """A station that has left may have lost truth here. After the run, this excuses no outage."""
    now, firsts = now_ns(), state.plan.station_hosts
    stays = {*firsts.items(), *((move.target, move.destination) for move in state.moves)}
    with Recorder(next_part(share.truth), clock) as recorder:
        for link in firsts:
            if (link, state.host) in stays:
                recorder.write(records.Down(now, now, link, truth_lost=True))


def _await_start(
    stage: ReplayStage, beacon: Beacon, deadline_s: float, say: Say
) -> tuple[int, float | None]:
    """Time zero, and when this host's links came into service, if they have.

    A host that joins late knows time zero at once. It still waits for its applications, or the
    orders due meanwhile would all be submitted late, and seem to have met a slow service.
    """
    began_s = told_s = time.monotonic()
    ready_s, trouble = None, ""
    while True:
        start_ns, now_s = beacon.start_ns, time.monotonic()
        if start_ns is not None and (stage.accepting or now_s > began_s + REJOIN_S):
            return start_ns, ready_s
        if start_ns is None and now_s > deadline_s:
            raise BenchError(
                f"the hosts agreed on no start in time{_obstacles(stage, beacon, trouble)}"
            )
        if now_s > told_s + PATIENCE_S:
            told_s = now_s
            say(f"still waiting{_obstacles(stage, beacon, trouble)}")
        if ready_s is None:
            try:
                stage.supervisor.wait_ready(READY_POLL_S)
                ready_s, trouble = time.monotonic(), ""
            except NotReady as error:
                trouble = str(error)
        beacon.ready = stage.accepting and ready_s is not None
        time.sleep(POLL_S)


def _obstacles(stage: ReplayStage, beacon: Beacon, trouble: str) -> str:
    causes = {
        "not ready or not heard: ": ", ".join(beacon.awaited),
        "here, ": trouble,
        "here, not accepting orders: ": stage.awaited,
    }
    return "".join(f"; {label}{names}" for label, names in causes.items() if names)


@contextmanager
def _beaconing(
    manifest: Manifest, share: ShareFolder, clock: str, start_ns: int | None
) -> Iterator[Beacon]:
    plan, here = manifest.plan, manifest.host
    resolve = addresses.Resolver(here)
    others = {host: resolve(Endpoint(host, plan.beacon_port)) for host in plan.hosts}
    over = threading.Event()

    def serve() -> None:
        while not over.is_set():
            with suppress(OSError):  # another host is down or cut off
                if (now := now_ns()) >= beacon.wake_at and (probe := beacon.advance(now)):
                    sock.sendto(probe[1], others[probe[0]])
                if select.select([sock], [], [], max(beacon.wake_at - now, 0) / SECOND)[0]:
                    datagram, sender = sock.recvfrom(MAX_DATAGRAM_BYTES, socket.MSG_DONTWAIT)
                    if reply := beacon.receive(datagram, now_ns()):
                        sock.sendto(reply, sender)

    with socket.socket(addresses.family_of(here), socket.SOCK_DGRAM) as sock:
        bind(sock, addresses.listening_address(Endpoint(here, plan.beacon_port)))
        with Recorder(next_part(share.clocks), clock) as recorder:
            beacon = Beacon(here, plan.hosts, clock, manifest.beacon_key, recorder.write, start_ns)
            thread = threading.Thread(target=serve, daemon=True)
            thread.start()
            try:
                yield beacon
            finally:
                over.set()
                thread.join()


@contextmanager
def _noting_moves(kit: Kit, share: ShareFolder, state: ShareState, clock: str) -> Iterator[None]:
    known = {move.target: move.destination for move in state.moves}
    watch = MoveWatch(kit.layout, clock, state.plan.node_hosts | state.plan.station_hosts | known)
    over = threading.Event()

    def note() -> None:
        while not over.wait(POLL_S):
            if moves := watch.news():
                state.moves += moves
                files.write_private({share.state: state})

    with ThreadPoolExecutor(1) as thread:
        noting = thread.submit(note)
        try:
            yield
        finally:
            over.set()
        noting.result()


def _pack_records(kit: Kit, share: ShareFolder, state: ShareState) -> None:
    for part in kit.layout.truth_files():
        pack(part, share.truth, state.clock_name)
    for part in kit.layout.logs.glob("*.jsonl"):
        if part.stat().st_size:
            pack(part, share.logs)
    for folder in (share.history, share.clocks):
        for part in folder.glob("*.jsonl"):
            pack(part, folder)
            part.unlink()
