"""Run one recorder in the foreground, or list, add or remove the network's recorders.

entlink recorder recorder.0        run it, until SIGTERM; SIGHUP reloads its files
entlink recorder list
entlink recorder add               give a network from before 0.6.0 its recorders, or add one more
entlink recorder remove recorder.1
"""

import argparse

from entlink.cli.errors import CommandError
from entlink.cli.init import check_database
from entlink.cli.options import add_directory, layout_of
from entlink.cli.reload import announce
from entlink.monitor.columns import columns
from entlink.runtime.config import changes
from entlink.runtime.config.addresses import is_loopback
from entlink.runtime.config.network_file import load_network
from entlink.runtime.errors import listed
from entlink.runtime.parts.control import PartOptions
from entlink.runtime.parts.part import run_part
from entlink.runtime.recorder.leaving import records_at_stake, stayers


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("action", metavar="NAME|list|add|remove")
    parser.add_argument("name", nargs="?", metavar="NAME", help="the recorder to remove")
    parser.add_argument("--host", help="where to add it (default: apart from the others)")
    parser.add_argument("--records", metavar="URL", help="the postgresql:// database of one to add")
    parser.add_argument("--force", action="store_true", help="remove it even if bills stay behind")
    add_directory(parser)


def run(args: argparse.Namespace) -> int:
    layout = layout_of(args)
    if bool(args.name) != (args.action == "remove"):
        raise CommandError("`remove` needs a recorder's name, and nothing else takes one")
    if args.action != "add" and (args.host or args.records):
        raise CommandError("only `add` takes --host and --records")
    recorders = (network := load_network(layout)).recorders
    if args.action == "list":
        rows = [
            [name, at.host, str(at.port), at.database or str(layout.store_file(name))]
            for name, at in recorders.items()
        ]
        print(*columns(["RECORDER", "HOST", "PORT", "STORE"], rows), sep="\n")
    elif args.action == "add":
        hosts = [args.host] if args.host else [node.host for node in network.nodes.values()]
        check_database(args.records, network.id, is_here=all(map(is_loopback, hosts)))
        announce(layout, changes.add_recorders(layout, args.records or "", args.host))
    elif args.action == "remove":
        at_stake = [] if args.force else records_at_stake(layout, network, [args.name], gone=True)
        if at_stake:
            raise CommandError(f"nothing was changed. {listed(at_stake)}.\nWait, or add --force")
        heirs = {} if args.force else stayers(network, [args.name])
        announce(layout, changes.remove_recorder(layout, args.name, heirs))
    elif args.action in recorders:
        run_part(layout, args.action, PartOptions())
    else:
        known = ", ".join(recorders) or "none until `entlink recorder add`"
        raise CommandError(f"the network has no recorder {args.action!r}; it has {known}")
    return 0
