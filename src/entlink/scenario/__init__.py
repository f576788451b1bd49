"""A network, an order book and a fault schedule, as three CSV files."""

from entlink.runtime.faults import Fault
from entlink.scenario.reader import read_links, read_scenario
from entlink.scenario.rows import Link, Order, Scenario
from entlink.scenario.table import ScenarioError
from entlink.scenario.writer import write_scenario

__all__ = [
    "Fault",
    "Link",
    "Order",
    "Scenario",
    "ScenarioError",
    "read_links",
    "read_scenario",
    "write_scenario",
]
