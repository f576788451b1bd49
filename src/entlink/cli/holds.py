"""A standby learns from etcd which nodes are kept drained or stopped, so commands wait for that."""

import sys
import time

from entlink.cli.errors import CommandError
from entlink.runtime.config.board import Board
from entlink.runtime.config.layout import Hold, Layout
from entlink.runtime.config.network import Network
from entlink.runtime.errors import NetworkError
from entlink.runtime.takeover import rules

RECORD_WITHIN_S = 5.0
_ANSWER_WITHIN_S = 1.0
_POLL_S = 0.05


def await_record(layout: Layout, network: Network, node: str, hold: Hold, *, is_held: bool) -> None:
    """Call once the node's host has the change. It counts there even if etcd is down."""
    if not (network.takeover and (entry := network.node(node)).standby):
        return
    host, why = entry.host, f"{entry.host} has not told it"
    deadline_s = time.monotonic() + RECORD_WITHIN_S
    try:
        board = Board(layout, network, _ANSWER_WITHIN_S)
        while time.monotonic() < deadline_s:
            if (notices := board.notices()).head != network.revision and (latest := board.latest()):
                host = (network := latest.network).node(node).host
            report = rules.current_reports(network, notices).get(host)
            if report and (hold in report.holds.get(node, ())) == is_held:
                return
            time.sleep(_POLL_S)
    except NetworkError as error:
        why = str(error)
    if host != entry.host:
        raise CommandError(f"{node} has moved to {host} meanwhile: repeat this there")
    print(f"etcd lacks this, as {why}. A take-over would undo it for now.", file=sys.stderr)
