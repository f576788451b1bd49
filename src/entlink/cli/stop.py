"""Drain a node on this machine and stop it. It stays stopped until `entlink start`.

That holds across restarts of `entlink up`, of its systemd unit and of the machine.
"""

import argparse

from entlink.cli import steering


def add_arguments(parser: argparse.ArgumentParser) -> None:
    steering.add_stop_options(parser)


def run(args: argparse.Namespace) -> int:
    steering.stop(steering.own_layout(args), args)
    print(f"{args.node} stays stopped until `entlink start {args.node}`.")
    return 0
