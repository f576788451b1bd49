"""Finds out which processors answer. A node talks to its own only when a program needs it."""

from collections.abc import Mapping
from typing import Literal

from entlink.monitor.probe import NoAnswer, NodeProbe, Reading, ask_each
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.processors import processor_of
from entlink.wire.client_messages import Report

ProcessorState = Literal["up", "down"]
_ASKERS = 3
"""A processor's part is tried through this many nodes, so that one slow node cannot condemn it."""


async def processor_states(
    layout: Layout, network: Network, readings: Mapping[str, Reading], timeout_s: float
) -> dict[str, ProcessorState]:
    """Returns the state of each part that is the processor of a node which has reported."""
    askers: dict[str, list[str]] = {}
    for node, reading in readings.items():
        if isinstance(reading, Report) and (part := processor_of(network, node)):
            askers[part] = [*askers.get(part, ()), node][:_ASKERS]
    nodes = [node for each in askers.values() for node in each]
    answers = await ask_each(layout, nodes, NodeProbe.try_processor, timeout_s)
    return {
        part: "down" if all(isinstance(answers[node], NoAnswer) for node in each) else "up"
        for part, each in sorted(askers.items())
    }
