"""Run one node in the foreground. It needs DIR/network.json and DIR/secrets/NAME.json.

It logs to standard error. SIGTERM stops it, and SIGHUP reloads those files. After
`entlink stop`, it waits for `entlink start`.
"""

import argparse
import signal
import sys
import time

from entlink.cli.options import add_directory, layout_of
from entlink.runtime.config import upkeep
from entlink.runtime.config.network import check_name
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts.control import PartOptions
from entlink.runtime.parts.part import run_part
from entlink.system.paths import exists

HOLD_POLL_S = 0.1


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("name")
    add_directory(parser)


def run(args: argparse.Namespace) -> int:
    check_name("node", args.name)
    layout = layout_of(args)
    if any(exists(layout.hold(args.name, state)) for state in ("stopped", "drained")):
        upkeep.tidy_up(layout, load_network(layout))
    if exists(hold := layout.hold(args.name, "stopped")):
        signal.signal(signal.SIGHUP, signal.SIG_IGN)  # it reads the files when it starts
        print(f"Waiting for `entlink start {args.name}`.", file=sys.stderr)
        while exists(hold):
            time.sleep(HOLD_POLL_S)
    run_part(layout, args.name, PartOptions())
    return 0
