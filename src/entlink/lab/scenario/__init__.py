"""A network, an order book and a fault schedule, as three CSV files."""

from entlink.lab.scenario.reader import read_links, read_scenario
from entlink.lab.scenario.rows import Link, Order, Scenario
from entlink.lab.scenario.table import ScenarioError
from entlink.lab.scenario.writer import write_scenario
from entlink.runtime.faults import Fault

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
