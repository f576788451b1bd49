"""Drain a node on this machine and stop it. It stays stopped until `entlink start`.

That holds across restarts of `entlink up`, of its systemd unit and of the machine.
"""

import argparse

from entlink.cli import holds, steering
from entlink.runtime.config import upkeep
from entlink.runtime.config.network_file import load_network


def add_arguments(parser: argparse.ArgumentParser) -> None:
    steering.add_stop_options(parser)


def run(args: argparse.Namespace) -> int:
    layout = steering.own_layout(args)
    life = upkeep.life_of(layout, network := load_network(layout), args.node)
    with steering.alone(layout, args), steering.drained(layout, args):
        upkeep.keep_hold(layout, args.node, "stopped", life)
        steering.end(layout, args.node, args.timeout)
    holds.await_record(layout, network, args.node, "stopped", is_held=True)
    print(f"{args.node} stays stopped until `entlink start {args.node}`.")
    return 0
