"""Joins the hosts' output folders into the records of one replay."""

from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from entlink.lab.audit.records import VERSION, Header, RunEnded, RunStarted
from entlink.lab.bench.errors import BenchError
from entlink.lab.bench.multihost.gaps import Probes
from entlink.lab.bench.multihost.kit import ReplayPlan
from entlink.lab.bench.multihost.share import ShareFolder, ShareState
from entlink.lab.bench.outputs import Outputs
from entlink.lab.bench.recording import join, parts_in, read_part
from entlink.lab.bench.stage import Say
from entlink.lab.bench.usage import Usage
from entlink.lab.scenario import Scenario
from entlink.model.time import SECOND
from entlink.runtime.config import files


def find_shares(folders: Iterable[Path]) -> tuple[ReplayPlan, list[tuple[ShareFolder, ShareState]]]:
    """Every host's output in or below `folders`. Those that never finished come first."""
    found: dict[str, tuple[ShareFolder, ShareState]] = {}
    for folder in folders:
        paths = sorted(folder.rglob(ShareFolder(folder).state.name))
        if not paths:
            raise BenchError(f"{folder} holds no host's output")
        for path in paths:
            state = files.read(path, ShareState)
            if state.life in found:
                earlier = found[state.life][0].folder
                raise BenchError(f"{earlier} and {path.parent} are copies of one host's output")
            found[state.life] = ShareFolder(path.parent), state
    shares = sorted(found.values(), key=lambda each: each[1].usage is not None)
    plan = shares[0][1].plan
    if any(state.plan != plan for _, state in shares):
        raise BenchError("these folders come from different replays")
    return plan, shares


def merge(
    plan: ReplayPlan,
    shares: Sequence[tuple[ShareFolder, ShareState]],
    scenario: Scenario,
    outputs: Outputs,
    say: Say,
) -> list[Usage]:
    """Write the history and the truth, and return what the hosts that finished measured."""
    finished = {state.life: (state, state.usage) for _, state in shares if state.usage}
    if not finished:
        raise BenchError("no host ran to the end; start one again, and it will finish its records")
    if scenario.nodes != list(plan.node_hosts):
        raise BenchError("this is not the scenario that the hosts played")
    for host in sorted(set(plan.hosts) - {state.host for state, _ in finished.values()}):
        say(f"{host} did not finish, or its output is missing: its pairs stay unverified")

    clock_parts = [part for share, _ in shares for part in parts_in(share.clocks)]
    samples = (record for part in clock_parts for record in read_part(part))
    probes = Probes(plan, scenario, samples, [move for _, state in shares for move in state.moves])
    taken = Counter(
        (move.destination, move.origin, move.learnt_ns - since)
        for move, since in probes.arrivals()
        if move.target in plan.node_hosts
    )
    for (host, origin, after_ns), count in taken.items():
        when = f"{after_ns / SECOND:.1f} s after it last heard that host"
        say(f"{host} took over {count} of {origin}'s nodes, {when}")
    spans = {}
    for state, usage in finished.values():
        clock, start_ns = list(state.starts_ns.items())[-1]
        spans[clock] = start_ns, usage.ended_ns
    reference = max(spans, key=lambda clock: len(probes.own.get(clock, ())))
    start_ns = spans[reference][0]
    length_ns = min(end - start for start, end in spans.values())
    ends_ns = {clock: start + length_ns for clock, (start, _) in spans.items()}
    if silences := list(probes.silences(ends_ns)):
        pairs = len({silence.hosts for silence in silences})
        longest_s = max(silence.until - silence.since for silence in silences) / SECOND
        say(
            f"pairs of hosts that lost touch: {pairs}, for up to {longest_s:.1f} s; "
            "the audit treats their links as cut meanwhile"
        )

    with TemporaryDirectory() as scratch:
        run = _write(
            Path(scratch, "run"),
            Header(VERSION, reference),
            RunStarted(start_ns),
            RunEnded(start_ns + length_ns),
            *probes.cuts(silences),
            *probes.takeovers(),
            *probes.lost_history(finished),
            *probes.lost_writes(finished),
        )
        lost_truth = _write(Path(scratch, "truth"), *probes.lost_truth(finished))
        history = (part for share, _ in shares for part in parts_in(share.history))
        join([run, *clock_parts, *history], outputs.history)
        join(
            [lost_truth, *(p for share, _ in shares for p in parts_in(share.truth))], outputs.truth
        )
    join((part for share, _ in shares for part in parts_in(share.logs)), outputs.logs)
    return [usage for _, usage in finished.values()]


def _write(path: Path, *records: object) -> Path:
    path.write_bytes(msgspec.json.Encoder().encode_lines(records))
    return path
