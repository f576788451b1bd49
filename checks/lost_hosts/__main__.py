"""python -m checks.lost_hosts --out DIR [--seed N] [--rounds N] [--split] [--cuts] [FAULT...]

It needs etcd and about four cores, and with --cuts also root, iproute2 and nftables. On a folder
that exists, it only judges the records again.
"""

import argparse
import asyncio
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, closing
from pathlib import Path
from random import Random

import entlink
from checks.independent.checker import files
from checks.independent.recorder import store_readings
from checks.independent.recorder.application import LOOK_UPS_AT_ONCE
from checks.independent.recorder.network import Layout, command
from checks.independent.recorder.processes import send
from checks.independent.recorder.record import Record

from . import firewall
from .faults import CUTS, KINDS, Faults
from .judge import Judge
from .site import APPS, NODES, Site, comes_true


def record_run(site: Site, record: Record, seed: int, kinds: list[str]) -> None:
    if not comes_true(site.is_whole):
        sys.exit(command(site.first, "status").stdout)
    site.hand_out_credentials()
    with ExitStack() as stack:
        log, apps = stack.enter_context((site.out / "apps.log").open("w")), []
        for app in APPS:
            words = [sys.executable, "-m", f"{__package__}.apps", site.out, app, str(seed)]
            apps.append(subprocess.Popen(words, stderr=log))
            stack.callback(apps[-1].kill)
        faults = Faults(site, record, rng := Random(seed))
        for kind in rng.sample(kinds, len(kinds)):
            time.sleep(3)
            if not faults.strike(kind):
                break
        (site.out / "stop").touch()
        comes_true(lambda: None not in [app.poll() for app in apps], 150)
        for app in apps:
            record.observe("H0 nothing crashes or hangs", app.poll() == 0, app.args)


async def ask_both_ends(site: Site, record: Record) -> None:
    entries = (entry for part in files.read([site.out / "records"]).parts for entry in part)
    ends = {
        each["order"]: (each["node"], each["peer"])
        for each in entries
        if "order" in each and "peer" in each
    }
    for node in NODES:
        names = [name for name in ends if node in ends[name]]
        async with entlink.AsyncClient(Layout(site.first).credential(node, "operator")) as client:
            for first in range(0, len(names), LOOK_UPS_AT_ONCE):
                some = names[first : first + LOOK_UPS_AT_ONCE]
                statuses = await asyncio.gather(*map(client.look_up, some))
                for name, status in zip(some, statuses, strict=True):
                    record.write("look_up", node=node, order=name, state=status.state)


def read_the_store(site: Site, record: Record) -> None:
    """With both recorders, and then with each one's twin paused."""
    record.write("reading", source="the store", **store_readings.read(site.first))
    for twin in Layout(site.first).recorders:
        send(pids := site.processes(twin), signal.SIGSTOP)
        record.write("reading", source=f"without {twin}", **store_readings.read(site.first))
        send(pids, signal.SIGCONT)


def main() -> int:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("faults", nargs="*", help=", ".join(sorted({*KINDS, *CUTS})))
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=1, help="how often each fault strikes")
    parser.add_argument("--split", action="store_true", help="give every node workers, not only m")
    parser.add_argument("--cuts", action="store_true", help="also cut hosts and members off")
    args = parser.parse_args()
    if args.cuts and not firewall.is_available():
        return firewall.run_again_inside()
    kinds = args.faults or [*KINDS, *(CUTS if args.cuts else ())]
    if not (out := args.out.resolve()).exists():
        record = Record(out / "records", "the-operator")
        with closing(Site(out)) as site:
            site.create(NODES if args.split else "m")
            record_run(site, record, args.seed, kinds * args.rounds)
            asyncio.run(ask_both_ends(site, record))
            read_the_store(site, record)
        for log in (*out.glob("*.log"), *out.glob("*/logs/*")):
            record.observe("H0 nothing crashes or hangs", "Traceback" not in log.read_text(), log)
    print(findings := Judge(files.read([out])).run())
    return int(bool(findings.broken))


if __name__ == "__main__":
    sys.exit(main())
