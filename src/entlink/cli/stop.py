"""Drain a node on this machine and stop it. It stays stopped until `entlink start`.

That holds across restarts of `entlink up`, of its systemd unit and of the machine. The node
drains and stops itself, so it does that even if this command is killed.
"""

import argparse

from entlink.cli import holds, steering
from entlink.runtime.config import upkeep
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts import desk, locks
from entlink.runtime.parts.desk import Question, StopWish
from entlink.system.paths import exists


def add_arguments(parser: argparse.ArgumentParser) -> None:
    steering.add_stop_options(parser)


def run(args: argparse.Namespace) -> int:
    layout = steering.own_layout(args)
    life = upkeep.life_of(layout, network := load_network(layout), args.node)
    wish = StopWish(args.timeout, life, args.now)

    def obstacles() -> list[str]:
        if not args.now and steering.have_it_end(layout, args.node, wish):
            return []
        with steering.alone(layout, args):
            if not args.now and locks.is_running(layout, args.node):
                return ["see its log, or add --now"]
            # The node's turn comes only if this command is killed in its own.
            if caller := desk.call(layout, args.node, Question("leave", wish=wish)):
                caller.close()
            upkeep.keep_hold(layout, args.node, "stopped", life)
            steering.end(layout, args.node, args.timeout)
        return []

    patience_s = max(args.timeout, steering.LEAST_WAIT_S)
    try:
        steering.wait_for(obstacles, patience_s, f"{args.node} has not begun to drain:")
    except BaseException:
        if not exists(layout.hold(args.node, "stopped")):  # etcd may have had it during the drain.
            holds.await_record(layout, network, args.node, "stopped", is_held=False)
        raise
    holds.await_record(layout, network, args.node, "stopped", is_held=True)
    print(f"{args.node} stays stopped until `entlink start {args.node}`.")
    return 0
