"""What a replay is told besides its scenario, and the network that the two call for."""

from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from msgspec import Struct

from entlink.lab.bench.host_faults import Hosting
from entlink.lab.bench.outages import STATION_OUTAGES
from entlink.lab.scenario import Scenario
from entlink.runtime.config import changes
from entlink.runtime.config.layout import Layout
from entlink.runtime.faults import EVERYTHING
from entlink.runtime.setup import DEFAULT_RETENTION_S, TakeoverPlan, create_network


class Settings(Struct, frozen=True):
    seed: int
    drain_s: float
    policy: str
    generators: int | None = None
    """Processes on each machine; by default, enough for the load."""
    retention_s: float = DEFAULT_RETENTION_S
    workers: int | None = None
    """For each node that has at least so many links."""
    hosting: Hosting | None = None
    """Without it, one machine is one host, and nothing is taken over."""


def create_network_for(
    scenario: Scenario,
    directory: Path,
    settings: Settings,
    hosts: Iterable[str] = (),
    base_port: int | None = None,
    takeover: TakeoverPlan | None = None,
    records: str = "",
) -> Layout:
    named = (fault.target for fault in scenario.faults if fault.action in STATION_OUTAGES)
    layout = create_network(
        directory,
        {(link.a, link.b): link.calibration for link in scenario.links},
        scenario.applications,
        hosts=list(hosts),
        base_port=base_port,
        own_station=[target for target in named if target != EVERYTHING],
        policy=settings.policy,
        retention_s=settings.retention_s,
        takeover=takeover,
        records=records,
    )
    links = Counter(end for link in scenario.links for end in (link.a, link.b))
    if (count := settings.workers) and (hubs := [node for node in links if links[node] >= count]):
        changes.set_workers(layout, hubs, count)
    return layout
