"""Carries out an operator's wish that a running node stop or restart.

The node gives each wish to a process of its own, which drains it and then ends it. So the command
that asked need not live on, and the node's orders share no interpreter with this work. The process
ends with the node. That also fulfils the wish, since the hold of a stop is written first.
"""

import os
import signal
import socket
import sys
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from entlink.client.errors import CredentialError
from entlink.runtime import linux
from entlink.runtime.config import files, upkeep
from entlink.runtime.config.addresses import Endpoint
from entlink.runtime.config.layout import Layout
from entlink.runtime.departure import Departure, Depth, connected, credential
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts import locks
from entlink.runtime.parts.control import STOP_GRACE_S
from entlink.runtime.parts.desk import Caller, DeskAnswer, StopWish


def carry_out(layout: Layout, node: str, wish: StopWish, address: Endpoint, caller: Caller) -> None:
    """The caller hears when this begins, and why it fails. Any word from it withdraws the wish."""

    def check_is_wanted() -> None:
        if caller.receive(0):
            raise NetworkError(f"{node} runs on, as the command was interrupted")

    credentials = {} if wish.is_now else {node: credential(layout, node, address)}
    pid, holds = os.getppid(), [] if wish.life is None else [layout.hold(node, "stopped")]
    with locks.turn_at(layout, node, wish.timeout_s):
        try:
            check_is_wanted()
            if wish.life is not None:
                upkeep.keep_hold(layout, node, "stopped", wish.life)
            caller.send(DeskAnswer())
            with connected(credentials) as clients:
                departure = Departure(clients.values(), Depth.WITHOUT_SETS, wish.timeout_s)
                departure.await_rest(check_is_wanted)
                os.kill(pid, signal.SIGTERM)
                linux.kill_after([pid], STOP_GRACE_S)
                time.sleep(STOP_GRACE_S)  # This process ends with the node.
        except Exception:
            with suppress(OSError):
                files.remove(holds)
            raise


def main(request: str) -> None:
    """The caller's connection is the standard input."""
    kinds = tuple[int, str, str, StopWish, Endpoint]
    parent, directory, node, wish, address = msgspec.json.decode(request, type=kinds)
    linux.die_with_parent(parent)
    caller = Caller(socket.socket(fileno=0))
    try:
        carry_out(Layout(Path(directory)), node, wish, address, caller)
    except (NetworkError, CredentialError, OSError) as error:
        caller.send(DeskAnswer(str(error)))


if __name__ == "__main__":
    main(sys.argv[1])
