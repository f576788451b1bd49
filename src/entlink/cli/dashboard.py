"""Serve a live page of the network, with /metrics for Prometheus and /healthz.

It only reads, from a process of its own: starting or stopping it changes nothing in the network.
Without its token, a visitor learns only which nodes and links serve.
"""

import argparse
import asyncio
import re
import secrets
import signal
import sys
from contextlib import suppress
from pathlib import Path

from entlink.cli import numbers
from entlink.cli.asking import add_network_options
from entlink.cli.errors import CommandError
from entlink.cli.options import layout_of
from entlink.monitor.server import serve
from entlink.monitor.watch import POLLS_PER_S, Watcher
from entlink.runtime.config import files
from entlink.runtime.linux import raise_open_file_limit
from entlink.runtime.logs import start_logging
from entlink.system.paths import exists


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_network_options(parser)
    parser.add_argument(
        "--host",
        default="127.0.0.1",
        help="where to listen; it has no TLS (default: %(default)s)",
    )
    parser.add_argument(
        "--port", type=numbers.port, default=8470, help="0 picks a free one (default: %(default)s)"
    )
    parser.add_argument(
        "--token-file",
        type=Path,
        metavar="FILE",
        help="made if it is missing (default: DIR/dashboard.token)",
    )
    parser.add_argument(
        "--interval",
        type=numbers.seconds,
        metavar="SECONDS",
        help=f"between polls of a node (default: 1, or 1 for each {POLLS_PER_S} nodes)",
    )


def run(args: argparse.Namespace) -> int:
    raise_open_file_limit()
    start_logging("dashboard", None)
    asyncio.run(_serve_until_stopped(args))
    return 0


async def _serve_until_stopped(args: argparse.Namespace) -> None:
    layout = layout_of(args)
    watcher = Watcher(layout, args.interval, args.timeout)
    token_file = args.token_file or layout.dashboard_token
    token = _token(token_file)

    def announce(url: str) -> None:
        hint = f"Its token is in {token_file}"
        if sys.stdout.isatty():  # and so not a log that others may read
            hint = f"To sign in, open {url}#token={token}"
        print(f"The dashboard is at {url}", hint, sep="\n", flush=True)

    serving = asyncio.create_task(serve(watcher, args.host, args.port, token, announce))
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, serving.cancel)
    with suppress(asyncio.CancelledError):
        await serving


def _token(path: Path) -> str:
    if not exists(path):
        files.write(path, f"{secrets.token_urlsafe()}\n".encode(), files.PRIVATE)
    token = files.read_bytes(path, private=True).strip()
    if not re.fullmatch(rb"[\w+/=-]{16,256}", token):
        raise CommandError(f"{path} must hold 16 to 256 letters or digits: delete it for a new one")
    return token.decode()
