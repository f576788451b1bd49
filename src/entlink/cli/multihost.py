"""Replay a scenario across machines.

    entlink multihost prepare metro/ --hosts alpha,beta --out kits/
    entlink multihost run kits/alpha --out alpha/        # on alpha; and likewise on beta
    entlink multihost merge metro/ alpha/ beta/ --out run/

Copying the kits out and the output folders back is up to you.
"""

import argparse
from pathlib import Path

from entlink.cli import numbers
from entlink.cli.bench import add_settings, expected_failures, print_summary, say, settings_of
from entlink.cli.errors import CommandError
from entlink.cli.takeover import add_takeover_options, plan_of, words
from entlink.lab.bench.host_faults import hosting_for
from entlink.lab.bench.multihost.kit import Kit, prepare
from entlink.lab.bench.multihost.merge import find_shares, merge
from entlink.lab.bench.multihost.share import ShareFolder, run_share
from entlink.lab.bench.outputs import Outputs
from entlink.lab.scenario import read_scenario

DEFAULT_WAIT_S = 300


def add_arguments(parser: argparse.ArgumentParser) -> None:
    steps = parser.add_subparsers(required=True, metavar="STEP")

    step = steps.add_parser("prepare", help="write a kit for each host")
    step.add_argument("folder", type=Path, metavar="FOLDER", help="the scenario")
    step.add_argument("--hosts", required=True, metavar="A,B,...", help="names or IP addresses")
    step.add_argument("--out", type=Path, required=True, metavar="DIR", help="gets DIR/HOST")
    step.add_argument("--base-port", type=int, metavar="N", help="each host's lowest port")
    step.add_argument(
        "--expendable",
        type=words,
        default=(),
        metavar="HOST,...",
        help="with --etcd: hosts that you will strike, whose applications run on the standbys",
    )
    step.add_argument("--records", default="", metavar="URL", help="a postgresql:// database")
    add_settings(step)
    add_takeover_options(step)
    step.set_defaults(step=_prepare)

    step = steps.add_parser("run", help="play this host's share; run it again after a crash")
    step.add_argument("kit", type=Path, metavar="KIT", help="the nodes' disks are put in it too")
    step.add_argument("--out", type=Path, required=True, metavar="DIR", help="for the records")
    step.add_argument(
        "--wait",
        type=numbers.not_negative,
        default=DEFAULT_WAIT_S,
        metavar="S",
        help="the longest wait for the other hosts (default: %(default)s)",
    )
    step.set_defaults(step=_run)

    step = steps.add_parser("merge", help="join the hosts' records, audit them and report")
    step.add_argument("folder", type=Path, metavar="FOLDER", help="the scenario")
    step.add_argument(
        "shares",
        type=Path,
        nargs="+",
        metavar="OUTPUT",
        help="a host's output, or a folder of them",
    )
    step.add_argument("--out", type=Path, required=True, metavar="DIR", help="for the results")
    step.set_defaults(step=_merge)


def run(args: argparse.Namespace) -> int:
    with expected_failures():
        status: int = args.step(args)
    return status


def _prepare(args: argparse.Namespace) -> int:
    title, hosts = args.folder.resolve().name, [host.strip() for host in args.hosts.split(",")]
    scenario = read_scenario(args.folder)
    if hosting_for(scenario.faults):
        raise CommandError("only `entlink bench` can strike a whole host")
    settings, takeover = settings_of(args), plan_of(args)
    places = hosts, args.base_port, args.out
    for kit in prepare(title, scenario, settings, *places, takeover, args.expendable, args.records):
        print(kit.folder)
    return 0


def _run(args: argparse.Namespace) -> int:
    run_share(Kit(args.kit), ShareFolder(args.out), args.wait, say)
    return 0


def _merge(args: argparse.Namespace) -> int:
    scenario, outputs = read_scenario(args.folder), Outputs(args.out)
    plan, shares = find_shares(args.shares)
    outputs.begin(scenario, args.folder)
    usages = merge(plan, shares, scenario, outputs, say)
    figures, _ = outputs.conclude(plan.title, scenario, plan.settings, usages)
    return print_summary(figures, outputs)
