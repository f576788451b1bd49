"""Run an unmodified NetQASM application, and print each role's result as JSON.

With --dir, the roles run at nodes of that running network. Without it, they get a network of their
own for this run, in which every two roles are neighbours unless the folder has a network.yaml.
"""

import argparse
import json
import logging
import sys
import tempfile
import traceback
from contextlib import ExitStack
from importlib.util import find_spec
from pathlib import Path
from typing import TYPE_CHECKING

import entlink
from entlink.cli.errors import CommandError
from entlink.cli.options import credential_of
from entlink.cli.signals import tidying_on_signals
from entlink.model.physics import Calibration
from entlink.model.processor import DEFAULT_PROCESSOR, ProcessorSettings
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.system.paths import exists

if TYPE_CHECKING:
    from entlink.netqasm.application import Application

OWN_APP = "netqasm"
NO_DECAY_MS = 1e9


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("action", choices=["run"])
    parser.add_argument("folder", type=Path, help="it holds an app_ROLE.py for each role")
    parser.add_argument("-d", "--dir", type=Path, help="a running network's folder")
    parser.add_argument(
        "--app", default=OWN_APP, help="whose credentials to use (default: %(default)s)"
    )
    repeated = {"action": "append", "default": []}
    for option, shape, meaning in (
        ("--node", "ROLE=NODE", "a role's node (default: by roles.yaml, or else its namesake)"),
        ("--input", "ROLE.NAME=VALUE", "an input in YAML, in place of that in ROLE.yaml"),
    ):
        parser.add_argument(option, metavar=shape, help=meaning, **repeated)  # type: ignore[arg-type]
    parser.add_argument("--logs", type=Path, help="a folder in which to keep NetQASM's logs")
    parser.add_argument("--verbose", action="store_true", help="show what the roles log as INFO")
    parser.add_argument("--results", type=Path, help="write the results to this file instead")
    parser.add_argument(
        "--timeout", type=float, default=60, help="seconds to wait for any one pair (default: 60)"
    )
    parser.add_argument("--seed", type=int, help="seed the simulator of a network of its own")


def run(args: argparse.Namespace) -> int:
    if not find_spec("netqasm"):
        raise CommandError(
            "this needs the extra `netqasm`: run pip install '.[netqasm]' in a clone"
        )
    if not 0 < args.timeout <= 86_400:
        raise CommandError(f"--timeout must be above 0 and at most 86400, not {args.timeout}")
    from entlink.netqasm import runner
    from entlink.netqasm.application import Application, ApplicationError
    from entlink.netqasm.pairs import PairSource
    from entlink.netqasm.roles import NetqasmRole

    # A role may change the working directory.
    args.dir, args.logs, args.results = (
        path and path.absolute() for path in (args.dir, args.logs, args.results)
    )
    if args.results and (args.results.is_dir() or not args.results.parent.is_dir()):
        raise CommandError(f"--results must name a file in a folder that exists: {args.results}")
    if args.verbose:
        logging.getLogger("NetQASM").setLevel(logging.INFO)
    try:
        application = Application.load(args.folder, args.node, args.input)
        with tidying_on_signals(), ExitStack() as stack:
            scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="entlink-")))
            nodes = application.nodes
            if args.dir is None:
                args.dir = scratch / "network"
                nodes = _start_network(application, args, stack)
            roles = []
            for number, (role, node) in enumerate(nodes.items()):
                client = stack.enter_context(entlink.Client(credential_of(args, node, args.app)))
                room = _qubits_at(Layout(args.dir), node) // [*nodes.values()].count(node)
                roles.append(NetqasmRole(role, number, application.nodes[role], client, room))
            (logs := args.logs or scratch).mkdir(parents=True, exist_ok=True)
            results = runner.run(application, PairSource(roles, args.timeout, args.seed), logs)
    except runner.RoleFailed as failure:
        if not isinstance(failure.__cause__, ApplicationError | entlink.EntlinkError):
            traceback.print_exception(failure.__cause__)
        cause = str(failure.__cause__) or repr(failure.__cause__)
        print(f"entlink netqasm: {failure} failed: {cause}", file=sys.stderr)
        return 1
    except (ApplicationError, entlink.EntlinkError) as error:
        raise CommandError(str(error)) from None
    if args.results:
        args.results.write_text(json.dumps(results, indent=2) + "\n")
    else:
        print(json.dumps(results))
    return 0


def _qubits_at(layout: Layout, node: str) -> int:
    """One application may have so many in the processor. A folder may hold credentials alone."""
    has_file = exists(layout.network_file)
    settings = load_network(layout).node(node).processor if has_file else DEFAULT_PROCESSOR
    return min(settings.qubits, settings.qubits_per_application)


def _start_network(
    application: "Application", args: argparse.Namespace, stack: ExitStack
) -> dict[str, str]:
    """Returns each role's node. The only noise is that of the links' fidelities."""
    from entlink.runtime.setup import create_network
    from entlink.runtime.supervisor import Supervisor

    names = {node: f"n{n}" for n, node in enumerate(dict.fromkeys(application.nodes.values()))}
    fidelities = {(names[a], names[b]): value for (a, b), value in application.links().items()}
    linked = {node for ends in fidelities for node in ends}
    # A node exists only by its links.
    fidelities |= {(node, "spare"): 1.0 for node in names.values() if node not in linked}
    links = {
        ends: Calibration(20, 20, 1, 100_000, 1e-3, fidelity, NO_DECAY_MS)
        for ends, fidelity in fidelities.items()
    }
    applications = {node: [args.app] for node in names.values()}
    processor = ProcessorSettings(
        qubits_per_application=256, hold_s=86_400, decay_ms=None, show_states=True
    )
    layout = create_network(args.dir, links, applications, processor=processor)
    stack.enter_context(Supervisor(layout, seed=args.seed)).wait_ready()
    return {role: names[node] for role, node in application.nodes.items()}
