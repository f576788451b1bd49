"""The `entlink` command.

Each command is a module with `add_arguments(parser)` and `run(args) -> int`. Only the one that runs
is imported.
"""

import argparse
import gc
import importlib
import os
import signal
import sys
from collections.abc import Sequence
from typing import NoReturn

from entlink.cli.errors import CommandError
from entlink.runtime.errors import NetworkError

COMMANDS = {
    "Use a network": {
        "demo": "run a small metro with loss and a node kill, and audit it",
        "order": "order pairs from an application at a neighbouring node",
        "receive": "accept orders and print their pairs",
        "reserve": "set a part of a link aside for some time, or list or cancel such windows",
        "netqasm": "run a NetQASM application",
    },
    "Run a network": {
        "init": "write a network's files from a links.csv",
        "up": "start a whole network, or one host's share of it",
        "node": "run one node",
        "station": "run the process of one station, device or processor",
        "recorder": "run one recorder, or list, add or remove them",
        "export": "copy the files that one host needs",
    },
    "Watch a running network": {
        "status": "show the state of every node and link",
        "refusals": "list refusals and failures, by application, link and reason",
        "explain": "tell an order's story: why it was refused, or why it failed",
        "alerts": "print alerting rules for Prometheus",
        "grafana": "print a dashboard for Grafana",
        "usage": "show each application's orders, pairs and qubit time, by link and hour",
        "orders": "list recorded orders, or feed them to another system",
        "windows": "list recorded windows",
        "levels": "show the service that each application or link got in some period",
        "dashboard": "serve a live page, Prometheus metrics and a health check",
    },
    "Change a running network": {
        "apply": "make the network match an edited links.csv, after showing what will change",
        "link": "list, add or remove links",
        "app": "list, add, limit or remove applications",
        "cancel": "cancel an application's order",
        "driver": "list hardware drivers, put a link on one, or test one",
        "processor": "show or set up the processors, which apply gates",
        "workers": "set how many processes a node has",
        "remove": "remove a node and its links",
        "move": "put nodes or stations on another host, or empty a host",
        "vouch": "let a link that waits after a move serve again",
        "takeover": "set up the take-over of lost hosts, or deal with trouble in etcd",
        "upgrade": "switch all hosts together to the installed release",
        "rotate": "replace all secrets, in three phases",
        "reload": "make this machine's processes read the files again",
        "drain": "take a node or a link out of service, once its stored orders are over",
        "restart": "drain a node and restart it",
        "stop": "drain a node, stop it, and keep it stopped",
        "start": "let a stopped node run again",
        "backup": "copy a node's disk to a file",
        "restore": "put such a copy back",
    },
    "Measure and check": {
        "scenario": "write a built-in scenario",
        "plan": "say what a link would fulfil of some traffic, and how many qubits it needs",
        "bench": "replay a scenario, and audit the run",
        "multihost": "replay a scenario across several machines",
        "audit": "check a run's records against the five promises",
        "search": "search seeds of the virtual cluster for a broken promise",
    },
}
_BRIEF = "init", "app", "link", "export", "rotate"
EXIT_ERROR = 2
CLIENT_ONLY = (
    "this command needs entlink's module in C, which a client-only install lacks; "
    "install again on Linux, without ENTLINK_CLIENT_ONLY"
)


class _Parser(argparse.ArgumentParser):
    def error(self, message: str) -> NoReturn:
        raise CommandError(f"{message}; see `{self.prog} --help`")


def main(argv: Sequence[str] | None = None) -> int:
    name, *arguments = (sys.argv[1:] if argv is None else argv) or ["--help"]
    if name == "help" and arguments:
        name, *arguments = *arguments, "--help"
    if argv is None and os.getpid() == 1:
        # A container's first process gets only the signals for which it has a handler.
        signal.signal(signal.SIGTERM, lambda number, _: os._exit(128 + number))
    if argv is None and name in _BRIEF:
        gc.disable()  # Collections would keep walking through a large network's entries.
    try:
        try:
            return _run(name, arguments)
        finally:
            _flush_output()
    except KeyboardInterrupt:
        return 128 + signal.SIGINT
    except BrokenPipeError:
        return 128 + signal.SIGPIPE
    except (CommandError, NetworkError, OSError) as error:
        print(f"entlink {name}: {_in_words(error)}", file=sys.stderr)
        return EXIT_ERROR
    except ModuleNotFoundError as error:
        if error.name != "entlink._native":
            raise
        print(f"entlink {name}: {CLIENT_ONLY}", file=sys.stderr)
        return EXIT_ERROR


def _flush_output() -> None:
    """Fail now, and only once: at exit, the interpreter would print the error itself."""
    try:
        if sys.stdout:
            sys.stdout.flush()
    except OSError:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        raise


def _in_words(error: Exception) -> str:
    if isinstance(error, OSError) and error.filename:
        return f"{error.filename}: {error.strerror}"
    return str(error)


def _run(name: str, arguments: list[str]) -> int:
    if name in ("-h", "--help", "help"):
        print(_overview())
        return 0
    if name == "--version":
        from importlib.metadata import version

        print("entlink", version("entlink"))
        return 0
    if not any(name in group for group in COMMANDS.values()):
        print(f"entlink: no command {name!r}\n\n{_overview()}", file=sys.stderr)
        return EXIT_ERROR
    command = importlib.import_module(f"{__name__}.{name}")
    gc.freeze()  # or exiting would spend tens of milliseconds collecting what was just imported
    parser = _Parser(
        f"entlink {name}",
        description=command.__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    command.add_arguments(parser)
    status: int = command.run(parser.parse_args(arguments))
    return status


def _overview() -> str:
    lines = ["usage: entlink COMMAND [--help] ..."]
    for heading, commands in COMMANDS.items():
        lines += ["", f"{heading}:", *(f"  {name:<10} {text}" for name, text in commands.items())]
    return "\n".join(lines)
