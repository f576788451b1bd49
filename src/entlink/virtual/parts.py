"""Replays a scenario on several cores, by dealing out its links.

Links meet only in their nodes. So what is lost is that a node's links in different parts no longer
share its syncs, or wait for each other's.
"""

import multiprocessing
import signal
import tempfile
from pathlib import Path

from entlink.bench.recording import join
from entlink.scenario import Scenario
from entlink.virtual.replay import HISTORY, TRUTH, Progress, replay
from entlink.wire.client_messages import Report


def replay_in_parts(
    scenario: Scenario,
    out: Path,
    seed: int,
    drain_s: float,
    policy: str,
    progress: Progress | None,
    parts: int,
) -> list[Report]:
    """As `replay`. The same seed and number of parts give the same history."""
    shares = [scenario.links[part::parts] for part in range(min(parts, len(scenario.links)))]
    if len(shares) == 1:
        return replay(scenario, out, seed, drain_s, policy, progress)
    out.mkdir(parents=True, exist_ok=True)
    ignore_interrupt = (signal.SIGINT, signal.SIG_IGN)
    with (
        tempfile.TemporaryDirectory(dir=out) as scratch,
        multiprocessing.Pool(len(shares) - 1, signal.signal, ignore_interrupt) as pool,
    ):
        folders = [Path(scratch, str(part)) for part in range(len(shares))]
        others = [
            pool.apply_async(replay, (scenario, folder, seed, drain_s, policy, None, share))
            for folder, share in zip(folders[1:], shares[1:], strict=True)
        ]
        reports = replay(scenario, folders[0], seed, drain_s, policy, progress, shares[0])
        reports += (report for other in others for report in other.get())
        for name in (HISTORY, TRUTH):
            join([folder / name for folder in folders], out / name)
    return _one_for_each_node(reports)


def _one_for_each_node(reports: list[Report]) -> list[Report]:
    merged: dict[str, Report] = {}
    for report in reports:
        if report.node in merged:
            merged[report.node].links += report.links
        else:
            merged[report.node] = report
    return list(merged.values())
