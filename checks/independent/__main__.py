"""python -m checks.independent {run,hosts,drills,apps,check,doctor}"""

import argparse
import sys
from contextlib import nullcontext
from pathlib import Path

from tests.support.postgres import LocalPostgres

from .checker import doctor, files
from .checker.verdict import judge
from .recorder import drills, run
from .recorder.hosts import firewall
from .recorder.hosts.faults import CUTS, KINDS
from .recorder.hosts.run import whole_site


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="python -m checks.independent")
    commands = top.add_subparsers(dest="command", required=True)

    whole = commands.add_parser("run", help="start a network, load and upset it, and check it")
    whole.add_argument("--fault-gap", type=float, default=1, help="mean seconds; 0 for no faults")
    whole.add_argument("--calm-seconds", type=float, default=0, help="more load, with no faults")
    whole.add_argument("--datagram-faults", action="store_true", help="needs root and nftables")
    whole.add_argument("--split", action="store_true", help="give every node three workers")
    whole.add_argument("--postgres", action="store_true", help="keep the records in a database")
    whole.add_argument("--hub", action="store_true", help="give one node 26 links")
    whole.add_argument("--tunable", action="store_true", help="also orders with a time to use")
    whole.add_argument("--disk-faults", action="store_true", help="also fill and corrupt disks")

    whole.add_argument(
        "--heirs",
        action="store_true",
        help="also pass orders between clients, and change the network",
    )

    hosts = commands.add_parser("hosts", help="lose whole hosts and members of etcd")
    hosts.add_argument("faults", nargs="*", help=", ".join(sorted({*KINDS, *CUTS})))
    hosts.add_argument("--out", type=Path, required=True, help="a new folder")
    hosts.add_argument("--rounds", type=int, default=1, help="how often each fault strikes")
    hosts.add_argument("--split", action="store_true", help="give every node workers, not only m")
    hosts.add_argument("--cuts", action="store_true", help="needs root, iproute2 and nftables")

    scripted = commands.add_parser("drills", help="stage what a random run cannot show")
    scripted.add_argument("names", nargs="*", help="only the drills whose names start so")
    scripted.add_argument("--out", type=Path, required=True, help="a new folder")

    apps = commands.add_parser("apps", help="record some nodes' applications on a running network")
    apps.add_argument("--network", type=Path, required=True, help="the network's folder")
    apps.add_argument("--nodes", nargs="+", required=True)
    apps.add_argument("--out", type=Path, required=True, help="a new folder, or its own to resume")
    whole.add_argument("--out", type=Path, required=True, help="a new folder")

    for command in (whole, hosts, apps, scripted):
        command.add_argument("--seed", type=int, default=1)
    for command in (whole, apps):
        command.add_argument("--seconds", type=float, default=60)

    check = commands.add_parser("check", help="check all records and truth under these folders")
    check.add_argument("--calm", action="store_true", help="vouch that `apps` met no fault")
    doctored = commands.add_parser("doctor", help="show that forged records fail the check")
    doctored.add_argument("--jobs", type=int, default=4, help="each holds all the records")
    for command in (check, doctored):
        command.add_argument("folders", type=Path, nargs="+")
    return top


def main() -> int:
    args = parser().parse_args()
    if args.command in ("run", "hosts", "drills") and args.out.exists():
        sys.exit(f"{args.out} exists; give --out a new folder")
    if args.command == "apps":
        run.applications_only(args.network, args.nodes, args.out, args.seed, args.seconds)
        return 0
    if args.command == "doctor":
        results = doctor.trial(files.read(args.folders), jobs=args.jobs)
        for forgery, result in results.items():
            print(f"{result:12}{forgery}")
        return int("MISSED" in results.values())
    if args.command == "run":
        load = args.out, args.seed, args.seconds
        options = {"hub": args.hub, "disk_faults": args.disk_faults, "tunable": args.tunable}
        options |= {"split": args.split, "calm_s": args.calm_seconds, "watch_host": True}
        with LocalPostgres() if args.postgres else nullcontext() as database:
            options |= {"heirs": args.heirs, "database": database}
            run.whole_network(*load, args.fault_gap, args.datagram_faults, **options)
        findings = judge(files.read([args.out]))
    elif args.command == "hosts":
        if args.cuts and not firewall.is_available():
            return firewall.run_again_inside()
        kinds = args.faults or [*KINDS, *(CUTS if args.cuts else ())]
        whole_site(args.out.resolve(), args.seed, kinds * args.rounds, args.split)
        findings = judge(files.read([args.out]))
    elif args.command == "drills":
        drills.run(args.out, args.names, args.seed)
        findings = judge(files.read([args.out]))
    else:
        findings = judge(files.read(args.folders), args.calm)
    print(findings)
    return int(bool(findings.broken))


if __name__ == "__main__":
    sys.exit(main())
