"""One link from close up: its queue, and the qubits at each end."""

from collections.abc import Mapping

from msgspec import Struct

from entlink.model.names import ends_of
from entlink.model.physics import Calibration
from entlink.monitor.hosts import TakeoverView
from entlink.monitor.overview import VERSION, LinkView, assess
from entlink.monitor.probe import Reading
from entlink.runtime.config.network import Network
from entlink.wire.client_messages import LinkReport, Report, Status


class EndDetail(Struct, frozen=True):
    node: str
    held_qubits: int | None
    """Those that applications hold; None if this end has not answered."""


class LinkDetail(Struct, frozen=True):
    link: LinkView
    calibration: Calibration
    queue: list[Status]
    """The first of the open orders, oldest first."""
    ends: list[EndDetail]
    version: int = VERSION


def link_detail(
    network: Network,
    name: str,
    readings: Mapping[str, Reading],
    takeover: TakeoverView | None = None,
) -> LinkDetail:
    """`readings` are from the link's watched ends, each asked about the other."""
    lead, follower = ends_of(name)
    reports = {
        lead: _report_on(follower, readings.get(lead)),
        follower: _report_on(lead, readings.get(follower)),
    }
    best = reports[lead] or reports[follower]
    links = assess(network, readings, takeover=takeover).links
    hardware = network.links[name].calibration
    return LinkDetail(
        next(link for link in links if link.name == name),
        hardware,
        best.queue if best else [],
        [EndDetail(node, end.held_qubits if end else None) for node, end in reports.items()],
    )


def _report_on(peer: str, reading: Reading | None) -> LinkReport | None:
    links = reading.links if isinstance(reading, Report) else []
    return next((link for link in links if link.peer == peer), None)
