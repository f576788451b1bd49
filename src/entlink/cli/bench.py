"""Replay a scenario on a fresh network, audit the run, and report its figures.

The exit code is 0 if the audit finds no broken promise, 1 if it does, 2 if the replay could not be
made, and 3 if the audit cannot decide on fairness. docs/scenarios.md describes the files.
"""

import argparse
import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import replace

from entlink.cli import numbers
from entlink.cli.delays import add_delays, timing_of
from entlink.cli.errors import CommandError
from entlink.lab.audit.report import is_undecided
from entlink.lab.audit.summary import UNDECIDED
from entlink.lab.bench.ending import DEFAULT_DRAIN_S
from entlink.lab.bench.errors import BenchError
from entlink.lab.bench.host_faults import DEFAULT_HOSTS, MAX_HOSTS, hosting_for
from entlink.lab.bench.leftovers import count_leftovers
from entlink.lab.bench.local import replay
from entlink.lab.bench.outputs import Outputs
from entlink.lab.bench.report.figures import Figures
from entlink.lab.bench.report.summary import summary
from entlink.lab.bench.settings import Settings
from entlink.lab.bench.stage import PROGRESS_EVERY_S
from entlink.lab.bench.usage import Usage
from entlink.lab.scenario import Scenario, ScenarioError, read_scenario
from entlink.lab.virtual.timing import Timing
from entlink.policy.policies import NAMES as POLICIES
from entlink.runtime.config.network import MAX_WORKERS
from entlink.runtime.setup import DEFAULT_POLICY, DEFAULT_RETENTION_S


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="the scenario")
    parser.add_argument("--out", type=Path, required=True, metavar="DIR", help="for the results")
    add_settings(parser)
    parser.add_argument("--virtual", action="store_true", help="run on a virtual clock")
    parser.add_argument(
        "--parts",
        type=numbers.count,
        metavar="N",
        help="with --virtual: replay the links in N separate parts (default: by their number)",
    )
    parser.add_argument(
        "--hosts",
        type=int,
        choices=range(1, MAX_HOSTS + 1),
        metavar="N",
        help=f"run as N hosts, with take-over (default: {DEFAULT_HOSTS} if a fault strikes a host)",
    )
    parser.add_argument(
        "--standbys",
        type=int,
        choices=range(MAX_HOSTS + 1),
        metavar="N",
        help="spare hosts; with none, the others share a lost one's parts (default: 1)",
    )
    add_delays(parser)


def run(args: argparse.Namespace) -> int:
    settings, outputs = settings_of(args), Outputs(args.out)
    if args.parts not in (None, 1) and not args.virtual:
        raise CommandError("--parts needs --virtual")
    if (args.delays or args.ideal) and not args.virtual:
        raise CommandError(f"--{'ideal' if args.ideal else 'delays'} needs --virtual")
    if args.virtual and settings.retention_s != DEFAULT_RETENTION_S:
        raise CommandError("--retention applies only to real processes")
    with expected_failures():
        scenario = read_scenario(args.folder, virtual=args.virtual)
        hosting = hosting_for(scenario.faults, args.hosts, args.standbys)
        settings, timing = replace(settings, hosting=hosting), timing_of(args)
        outputs.begin(scenario, args.folder)
        if args.virtual:
            usage = _replay_virtually(scenario, outputs, settings, args.parts, timing)
        else:
            usage = replay(scenario, outputs, settings, say)
        say("auditing")
        title = args.folder.resolve().name
        figures, _ = outputs.conclude(title, scenario, settings, [usage], virtual=args.virtual)
    return print_summary(figures, outputs)


def add_settings(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--seed", type=int, default=1, metavar="N", help="of photons and faults (default: 1)")
    add(
        "--drain",
        type=numbers.not_negative,
        default=DEFAULT_DRAIN_S,
        metavar="S",
        help="the longest wait for open orders after the last one (default: %(default)g)",
    )
    add("--policy", choices=POLICIES, default=DEFAULT_POLICY, help="of admission and scheduling")
    add(
        "--generators",
        type=numbers.count,
        metavar="N",
        help="application processes (default: by the load)",
    )
    add(
        "--retention",
        type=numbers.positive,
        default=DEFAULT_RETENTION_S,
        metavar="S",
        help="how long real nodes keep finished orders (default: %(default)g)",
    )
    add(
        "--workers",
        type=int,
        choices=range(1, MAX_WORKERS + 1),
        metavar="N",
        help="processes for each real node that has at least N links (default: each chooses)",
    )


def settings_of(args: argparse.Namespace) -> Settings:
    return Settings(
        args.seed, args.drain, args.policy, args.generators, args.retention, args.workers
    )


@contextmanager
def expected_failures() -> Iterator[None]:
    """They end in a message, not a traceback. SIGTERM tidies up as Ctrl-C does."""
    before = signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    try:
        yield
    except (ScenarioError, BenchError) as error:
        raise CommandError(str(error)) from error
    finally:
        signal.signal(signal.SIGTERM, before)


def say(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


def print_summary(figures: Figures, outputs: Outputs) -> int:
    """Returns the exit code."""
    print(f"\n{summary(figures)}\nReport: {outputs.page}")
    if figures.violations:
        return 1
    if is_undecided(figures.owed_orders, figures.unverified):
        say(UNDECIDED)
        return 3
    return 0


def _replay_virtually(
    scenario: Scenario, outputs: Outputs, settings: Settings, parts: int | None, timing: Timing
) -> Usage:
    from entlink.lab.virtual.parts import replay_in_parts

    told_s = 0.0

    def progress(now_s: float) -> None:
        nonlocal told_s
        if now_s >= told_s + PROGRESS_EVERY_S:
            told_s += PROGRESS_EVERY_S
            say(f"{told_s:5.0f} s of {scenario.last_order_s:.0f}")

    seed, drain_s, policy = settings.seed, settings.drain_s, settings.policy
    timing = replace(timing, hosting=settings.hosting or timing.hosting)
    reports = replay_in_parts(
        scenario, outputs.folder, seed, drain_s, policy, progress, parts, timing
    )
    return Usage(leftovers=count_leftovers(reports, len(scenario.nodes) - len(reports)))
