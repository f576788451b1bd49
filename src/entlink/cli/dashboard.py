"""Serve a live page of the network, with /metrics for Prometheus and /healthz.

It only reads, from a process of its own: starting or stopping it changes nothing in the network.
"""

import argparse
import asyncio
import signal
from contextlib import suppress

import uvloop

from entlink.cli import numbers
from entlink.cli.asking import add_network_options
from entlink.cli.options import layout_of
from entlink.monitor.server import serve
from entlink.monitor.watch import POLLS_PER_S, Watcher
from entlink.runtime.linux import raise_open_file_limit
from entlink.runtime.logs import start_logging


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_network_options(parser)
    parser.add_argument(
        "--host",
        default="127.0.0.1",
        help="where to listen; whoever can connect sees everything (default: %(default)s)",
    )
    parser.add_argument(
        "--port", type=numbers.port, default=8470, help="0 picks a free one (default: %(default)s)"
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
    uvloop.run(_serve_until_stopped(args))
    return 0


async def _serve_until_stopped(args: argparse.Namespace) -> None:
    watcher = Watcher(layout_of(args), args.interval, args.timeout)
    serving = asyncio.create_task(serve(watcher, args.host, args.port, _announce))
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, serving.cancel)
    with suppress(asyncio.CancelledError):
        await serving


def _announce(url: str) -> None:
    print(f"The dashboard is at {url}", flush=True)
