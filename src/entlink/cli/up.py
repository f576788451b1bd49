"""Start a network, one process for each node and station, and keep it running until Ctrl-C.

entlink up links.csv          set it up in ./network if need be, and start it
entlink up                    start the one in ./network
entlink up --host 10.0.0.2    start only the parts placed on that host

SIGHUP reloads the files. However this command ends, so do all its processes.
"""

import argparse
import importlib
import os
import signal
import sys
import time
from contextlib import suppress
from importlib.metadata import version
from pathlib import Path

from entlink.cli import init
from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, add_simulator_options, layout_of
from entlink.model.names import link_name
from entlink.runtime.config import changes
from entlink.runtime.config.keyring import load_keyring
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import RECORDER_PREFIX, Network
from entlink.runtime.config.network_file import load_network
from entlink.runtime.errors import LauncherEnded, NetworkError, NotReady, PartFailed
from entlink.runtime.parts import desk, locks
from entlink.runtime.parts.control import SWITCH_STATUS
from entlink.runtime.parts.desk import DeskAnswer
from entlink.runtime.supervision.launcher import PRELOADED
from entlink.runtime.supervisor import Supervisor
from entlink.system.paths import exists

_LAST_MARK = "_ENTLINK_LAST_MARK"
"""In an upgrade, this command passes its mark to the next release in this variable."""
PATIENCE_S = 15
"""How often to say which links are not ready yet."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("links", type=Path, nargs="?", metavar="LINKS_CSV")
    add_directory(parser)
    parser.add_argument("--host", help="as the network file writes it")
    parser.add_argument(
        "--no-pin", dest="pin", action="store_false", help="never keep a process on one CPU"
    )
    parser.add_argument(
        "--check",
        action="store_true",
        help="only load the code and the files, and name the release",
    )
    add_simulator_options(parser)
    init.add_setup_options(parser)


def run(args: argparse.Namespace) -> int:
    if args.check:
        return _check(args)
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.default_int_handler)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # if it is ignored, no status can be read
    started_s = time.monotonic()
    is_switching = _LAST_MARK in os.environ  # The network may have changed since the first start.
    layout = layout_of(args) if is_switching else _find_or_create(args)
    last_mark = os.environ.pop(_LAST_MARK, "")
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGHUP})  # until it can be passed on
    try:
        print(f"Starting {args.dir}: {init.describe(load_network(layout))}.", flush=True)
        with Supervisor(
            layout,
            args.host,
            args.seed,
            record_truth=args.truth,
            pin=args.pin,
            release=version("entlink"),
            last_mark=last_mark,
        ) as supervisor:
            status = _watch(supervisor, args, started_s)
        if status == SWITCH_STATUS:
            print("Switching to the installed release.", flush=True)
            signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGHUP})
            os.environ[_LAST_MARK] = supervisor.mark
            os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])
        if status:
            raise CommandError(f"the launcher process ended with status {status}")
    except KeyboardInterrupt:
        pass
    finally:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGHUP})
    print("Stopped.")
    return 0


def _check(args: argparse.Namespace) -> int:
    """`entlink upgrade` has each host's running release ask this of the installed one."""
    for module in PRELOADED:
        importlib.import_module(module)
    layout = layout_of(args)
    for part in load_network(layout).placed_on(args.host):
        load_keyring(layout, part)
    print(version("entlink"))
    return 0


def _watch(supervisor: Supervisor, args: argparse.Namespace, started_s: float) -> int:
    """Returns the launcher's exit status."""
    _reload_on_sighup(supervisor)
    with suppress(LauncherEnded):
        _await_links(supervisor)
        _tell_of_stores(supervisor.layout)
        print(
            f"Ready in {time.monotonic() - started_s:.1f} s. Credentials are in "
            f"{args.dir / 'credentials'}, logs in {args.dir / 'logs'}. Ctrl-C stops it.",
            flush=True,
        )
    return supervisor.wait()


def _reload_on_sighup(supervisor: Supervisor) -> None:
    had_terminal = sys.stdout.isatty()

    def hang_up(*_: object) -> None:
        if had_terminal and not sys.stdout.isatty():
            raise KeyboardInterrupt  # The terminal was closed: nobody asked for a reload.
        supervisor.reload_soon()

    signal.signal(signal.SIGHUP, hang_up)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGHUP})


def _await_links(supervisor: Supervisor) -> None:
    told: set[str] = set()
    while True:
        try:
            supervisor.wait_ready(PATIENCE_S)
        except NotReady as waiting:
            print(f"Still waiting; {waiting}. See the log and `entlink status`.", file=sys.stderr)
        except PartFailed as failure:
            if str(failure) not in told:
                told.add(str(failure))
                print(f"{failure}. It will be tried again, and the rest run on.", file=sys.stderr)
        else:
            return


def _tell_of_stores(layout: Layout) -> None:
    for name in filter(lambda name: name.startswith(RECORDER_PREFIX), locks.running(layout)):
        for note in (desk.ask(layout, name, desk.Question("report"), 1) or DeskAnswer()).notes:
            print(f"{name}: {note}. Orders do not wait for it.", file=sys.stderr)


def _find_or_create(args: argparse.Namespace) -> Layout:
    """The command that made a network also starts it again."""
    if args.links and not exists(Layout(args.dir).network_file):
        layout = init.create(args)
        init.warn_of_exposed_links(load_network(layout))
        return layout
    layout = layout_of(args)
    network = load_network(layout)
    if args.links:
        wanted = {link_name(*ends): c for ends, c in init.read_calibrations(args.links).items()}
        if wanted != {name: link.calibration for name, link in network.links.items()}:
            raise CommandError(
                f"{args.dir} holds a network with other links: "
                f"change it with `entlink apply {args.links}`, or use another --dir"
            )
    if unmet := init.unmet_options(args, network):
        raise CommandError(
            f"{args.dir} is already set up otherwise: drop {' and '.join(unmet)}, "
            "or use another --dir"
        )
    if (pid := locks.holder(layout, locks.supervisor_name(args.host))) is not None:
        raise CommandError(f"{args.dir} is already running, under {locks.process(pid)}")
    _add_new_parts(layout, network, args.host)
    return layout


def _add_new_parts(layout: Layout, network: Network, host: str | None = None) -> None:
    """An earlier release's network gets them unasked, unless other folders need the new files."""
    # 0.2.0 gave a network no `id`, and left no mark in its exports. Those are run with --host.
    may_be_exported = layout.is_exported or (host and not network.id)
    is_spread = may_be_exported or len({part.host for part in network.parts.values()}) > 1
    for kind, present, add in (
        ("processor", network.processors, changes.add_processors),
        ("recorder", network.recorders, changes.add_recorders),
    ):
        if not present and is_spread:
            until = f"`entlink {kind} add` in the first folder"
            print(f"The nodes have no {kind}s until {until}.", file=sys.stderr)
        elif not present:
            try:
                add(layout)
            except (NetworkError, OSError) as error:
                print(f"The nodes have no {kind}s: {error}", file=sys.stderr)
