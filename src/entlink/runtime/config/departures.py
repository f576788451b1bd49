"""What the first folder keeps of removed nodes.

It has the applications of those that `apply` has removed, so that the earlier file undoes that.
The caller holds the first folder's lock.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from entlink.runtime.config import files
from entlink.runtime.config.keyring import Keyring
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import ApplicationEntry, LimitsEntry, Network
from entlink.system.paths import exists

_NODES_KEPT = 10_000


class Departures(files.Versioned):
    nodes: dict[str, dict[str, ApplicationEntry]] = {}  # noqa: RUF012 (msgspec copies defaults)
    """The latest comes last."""
    limits: dict[str, LimitsEntry] = {}  # noqa: RUF012
    last_application_id: int = 0
    """Their neighbours still have their IDs, which a new node of the same name must top."""

    def bring_back(self, network: Network, nodes: Iterable[str]) -> None:
        """An application that has stayed at other nodes keeps the limits that it has now."""
        stayed = network.applications
        for node in self.nodes.keys() & nodes:
            network.nodes[node].applications |= self.nodes[node]
        network.limits |= {a: self.limits[a] for a in self.limits.keys() - stayed}


def load(layout: Layout) -> Departures:
    return files.read(layout.departures, Departures) if exists(layout.departures) else Departures()


def note(layout: Layout, before: Network, after: Network) -> None:
    """Call before the edit is saved."""
    known = load(layout)
    if left := {n: at.applications for n, at in before.nodes.items() if n not in after.nodes}:
        earlier = [(node, apps) for node, apps in known.nodes.items() if node not in before.nodes]
        nodes = dict([*earlier, *left.items()][-_NODES_KEPT:])
        present = before.applications
        limits = {app: at for app, at in known.limits.items() if app not in present}
        _save(layout, replace(known, nodes=nodes, limits=limits | before.limits))


def note_ids(layout: Layout, keyrings: Iterable[Keyring]) -> None:
    """Call before these secrets are deleted."""
    last = max((each.last_application_id for each in keyrings), default=0)
    if last and last > (known := load(layout)).last_application_id:
        _save(layout, replace(known, last_application_id=last))


def forget_node(layout: Layout, node: str) -> None:
    if (known := load(layout)).nodes.pop(node, None):
        _save(layout, known)


def forget_application(layout: Layout, app: str) -> None:
    """It has been removed on purpose, or its name is now another's."""
    known = load(layout)
    if [apps.pop(app) for apps in known.nodes.values() if app in apps]:
        _save(layout, known)


def _save(layout: Layout, known: Departures) -> None:
    apps = {app for some in known.nodes.values() for app in some}
    known.limits = {app: at for app, at in known.limits.items() if app in apps}
    files.write_private({layout.departures: known})
