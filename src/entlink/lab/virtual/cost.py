"""What an order costs the service, in counts, which are steady where times are not."""

import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from types import CodeType, FrameType
from typing import Any

from entlink.lab.virtual.cluster import Cluster
from entlink.node.node import Node
from entlink.simulator.midpoint import Midpoint

_ENTRIES = {
    method.__code__
    for kind in (Node, Midpoint)
    for method in vars(kind).values()
    if hasattr(method, "__code__")
}


@dataclass(slots=True)
class Cost:
    """Of both nodes and the station, with its simulated hardware. Clients are left out."""

    by_function: Counter[CodeType] = field(default_factory=Counter)
    node_turns: int = 0
    station_turns: int = 0
    syncs: int = 0
    datagrams: int = 0

    @property
    def bytecodes(self) -> int:
        return self.by_function.total()


def cost_of(cluster: Cluster, work: Callable[[], object]) -> Cost:
    cost, depth = Cost(), 0

    def count(frame: FrameType, event: str, _: object) -> Any:
        nonlocal depth
        if event == "opcode":
            cost.by_function[frame.f_code] += 1
        elif event == "return":
            depth -= 1
        return count

    def enter(frame: FrameType, _event: str, _: object) -> Any:
        nonlocal depth
        if not depth and frame.f_code not in _ENTRIES:
            return None
        depth += 1
        cost.node_turns += frame.f_code is Node.advance.__code__
        cost.station_turns += frame.f_code is Midpoint.advance.__code__
        frame.f_trace_opcodes, frame.f_trace_lines = True, False
        return count

    syncs, datagrams = _syncs(cluster), cluster.network.datagrams_sent
    earlier = sys.gettrace()
    sys._getframe().f_trace_opcodes = True  # Python 3.12 traces none until some frame has asked.
    sys.settrace(enter)
    try:
        work()
    finally:
        sys.settrace(earlier)
    cost.syncs, cost.datagrams = _syncs(cluster) - syncs, cluster.network.datagrams_sent - datagrams
    return cost


def _syncs(cluster: Cluster) -> int:
    return sum(node.syncs for node in cluster.nodes.values())
