"""Edits to a network's files. Running parts take them on when they reload.

Each edit returns the parts whose secrets changed. A part ignores secrets that it has no use for.
They are added before the network file is written, and removed after it, so a part may start or
reload at any point of an edit, and the power may fail. An edit reads only the files of the parts
that it concerns. After one that was interrupted or made by hand, it first goes through them all.
Either way it removes what is left over, so a secret that was revoked is never taken up again.
"""

import contextlib
import copy
import os
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Set
from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec

from entlink.model.names import ends_of, link_name, links_at
from entlink.model.processor import ProcessorSettings
from entlink.runtime import setup
from entlink.runtime.config import (
    addresses,
    departures,
    files,
    first_secrets,
    incarnations,
    originals,
    outdated,
    publishing,
    recorders,
    topology,
    upkeep,
)
from entlink.runtime.config.keyring import Keyring
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import (
    DEFAULT_DRIVER,
    DEVICE_PREFIX,
    OPERATOR,
    PROCESSOR_PREFIX,
    STATION_PREFIX,
    LimitsEntry,
    LinkEntry,
    Network,
    check_network,
)
from entlink.runtime.config.network_file import (
    is_settled,
    load_network,
    mark_settled,
    peek_network,
    save_network,
)
from entlink.runtime.config.topology import Links
from entlink.runtime.config.vault import (
    among,
    issue_secrets,
    load_keyrings,
    load_outdated,
    readable_keyrings,
    save_credentials,
    save_keyrings,
)
from entlink.runtime.errors import NetworkError
from entlink.system.paths import exists


class Drivers(NamedTuple):
    station: str
    devices: str | None
    """None if the station's driver plays them too."""
    options: dict[str, Any]


@dataclass
class _Edit:
    left: upkeep.Purged
    """What an interrupted edit had left of the network."""
    parts: set[str] | None
    """The only ones whose files it has to look at. None stands for all."""
    saved: Network | None = None


def add_links(layout: Layout, links: Links, host: str | None = None) -> list[str]:
    """A node that is new goes on `host`, or else on a host that has none of its neighbours."""
    with _editing(layout) as (network, edit):
        topology.add_links(network, links, host)
        _keep_stores_apart(layout, network)
        return _save(layout, network, edit)


def match_links(
    layout: Layout, links: Links, host: str | None, approve: Callable[[Network, Network], bool]
) -> list[str] | None:
    """Make these the network's links, and their ends its nodes, if `approve(before, after)`.

    A new node gets the applications that all others have, and one that returns its own too.
    """
    with files.locked(layout.directory):
        before, network = _latest(layout), load_network(layout)
        departed = departures.load(layout)
    new = {}
    for ends, calibration in links.items():
        if known := network.links.get(link_name(*ends)):
            known.calibration = calibration
        else:
            new[ends] = calibration
    topology.add_links(network, new, host)
    for link in network.links.keys() - {link_name(*ends) for ends in links}:
        topology.remove_link(network, link)
    for node in network.nodes.keys() - {end for ends in links for end in ends}:
        del network.nodes[node]
    common = set.intersection(*({*node.applications} for node in before.nodes.values()))
    added = network.nodes.keys() - before.nodes.keys()
    for app in sorted(common - {OPERATOR}):
        topology.add_application(network, app, added, None)
    departed.bring_back(network, added)
    _keep_stores_apart(layout, network)
    check_network(network)
    if not approve(before, network):  # It may wait for a person, so nothing is locked yet.
        return None
    with _editing(layout) as (present, edit):
        before.incarnations = network.incarnations = present.incarnations  # after an edit by hand
        if present != before:
            raise NetworkError("another edit has changed the network meanwhile: run this again")
        departures.note(layout, before, network)
        return _save(layout, network, edit)


def remove_link(layout: Layout, link: str) -> list[str]:
    """Its nodes stay, and so does its station if that has other links."""
    with _editing(layout) as (network, edit):
        if link_name(*ends_of(link)) not in edit.left.links:
            topology.remove_link(network, network.link_named(link))
        return _save(layout, network, edit)


def use_drivers(layout: Layout, link: str, drivers: Drivers) -> list[str]:
    """Give a link a new station, and perhaps a device beside each of its nodes."""
    with _editing(layout) as (network, edit):
        link = network.link_named(link)
        old = network.links[link]
        host, driver, options = network.stations[old.station].host, drivers.devices, drivers.options
        station = topology.new_hardware(network, STATION_PREFIX, host, drivers.station, options)
        devices = {
            end: topology.new_hardware(
                network, DEVICE_PREFIX, network.nodes[end].host, driver, options
            )
            for end in ends_of(link)
            if driver
        }
        network.links[link] = LinkEntry(
            station, old.calibration, devices, old.founders, old.first_ends
        )
        topology.remove_unused(network, old)
        return _save(layout, network, edit)


def add_processors(layout: Layout) -> list[str]:
    """Give a network the part that simulates its nodes' processors, if it lacks that."""
    with _editing(layout) as (network, edit):
        topology.add_processors(network)
        return _save(layout, network, edit)


def add_recorders(layout: Layout, url: str = "", host: str | None = None) -> list[str]:
    """Give a network its first recorders if it has none, and otherwise one more."""
    with _editing(layout) as (network, edit):
        recorders.check_is_only_database(layout, network, url)
        if network.recorders or host:
            recorders.add(network, url, host, topology.new_port)
        else:
            recorders.add_first(network, url, topology.new_port)
        check_network(network)
        recorders.save_url(layout, url)
        return _save(layout, network, edit)


def remove_recorder(layout: Layout, name: str, unmoved: Mapping[str, int]) -> list[str]:
    """Its store stays where it is. `unmoved` is as in `move_parts`."""
    with _editing(layout, unmoved) as (network, edit):
        if network.recorders.pop(name, None) is None and name not in edit.left.parts:
            raise NetworkError(f"the network has no recorder {name!r}")
        if not network.recorders:
            raise NetworkError(f"{name} is the network's last recorder")
        return _save(layout, network, edit)


def set_processors(layout: Layout, nodes: Iterable[str], changed: dict[str, Any]) -> list[str]:
    """Change these settings at `nodes`, or at every node."""
    with _editing(layout) as (network, edit):
        for entry in map(network.node, nodes or network.nodes):
            settings = msgspec.structs.asdict(entry.processor) | changed
            try:
                entry.processor = msgspec.convert(settings, ProcessorSettings)
            except msgspec.ValidationError as error:
                raise NetworkError(str(error).replace("$.", "")) from None
        return _save(layout, network, edit)


def set_workers(layout: Layout, nodes: Iterable[str], count: int | None) -> None:
    """At `nodes`, or at every node. With no `count`, each chooses its own."""
    with _editing(layout) as (network, edit):
        for entry in map(network.node, nodes or network.nodes):
            entry.processes = count
        _save(layout, network, edit)


def use_processor(layout: Layout, node: str, driver: str, options: dict[str, Any]) -> list[str]:
    """Give a node's processor a part of its own beside the node, or put it on the simulator."""
    with _editing(layout) as (network, edit):
        entry = network.node(node)
        if driver != DEFAULT_DRIVER:
            part = topology.new_hardware(network, PROCESSOR_PREFIX, entry.host, driver, options)
        elif options:
            raise NetworkError(f"the driver {driver!r} has no option {min(options)!r}")
        else:
            part = ""
            topology.add_processors(network)
        entry.processor_part = part
        return _save(layout, network, edit)


def remove_node(layout: Layout, node: str) -> list[str]:
    """With its links, secrets and credentials. Its disk stays."""
    with _editing(layout) as (network, edit):
        if node in edit.left.parts:
            return edit.left.changed
        network.node(node)
        if len(network.nodes) == 1:
            raise NetworkError(f"{node} is the network's last node")
        for link in links_at(node, network.links):
            topology.remove_link(network, link)
        del network.nodes[node]
        departures.forget_node(layout, node)
        return _save(layout, network, edit)


def add_application(
    layout: Layout, app: str, nodes: Iterable[str] = (), weight: float | None = None
) -> list[str]:
    """At `nodes`, or at every node. Without a `weight` it keeps its own, at new nodes too."""
    with _editing(layout) as (network, edit):
        is_new = app not in network.applications
        topology.add_application(network, app, nodes or network.nodes, weight)
        if is_new:
            network.limits.pop(app, None)  # 0.6.0 kept those of one that had left with its node.
            departures.forget_application(layout, app)
        return _save(layout, network, edit)


def limit_application(layout: Layout, app: str, limits: Mapping[str, float | None]) -> list[str]:
    """Set or lift these fields of its `LimitsEntry`."""
    with _editing(layout) as (network, edit):
        network.nodes_with(app)
        entry = msgspec.structs.replace(network.limits.pop(app, LimitsEntry()), **limits)
        if entry != LimitsEntry():
            network.limits[app] = entry
        return _save(layout, network, edit)


def renew_application(layout: Layout, app: str, nodes: Iterable[str] = ()) -> list[str]:
    """Replace its tokens at `nodes`, or wherever it is. It keeps its orders."""
    with _editing(layout) as (network, edit):
        renewed = {(node, app) for node in network.nodes_with(app, nodes)}
        return _save(layout, network, edit, renewed)


def remove_application(
    layout: Layout, app: str, nodes: Iterable[str] = (), *, may_repeat: bool = False
) -> list[str]:
    """With `may_repeat`, a node from which it has been removed before is no mistake."""
    if app == OPERATOR:
        raise NetworkError(f"every node needs its {OPERATOR!r}")
    with _editing(layout) as (network, edit):
        nodes = nodes or [name for name, node in network.nodes.items() if app in node.applications]
        former = {node for node, each in edit.left.applications if each == app}
        if may_repeat:
            others = (n for n in nodes or network.nodes if app not in network.node(n).applications)
            former |= {n for n, at in readable_keyrings(layout, others).items() if at.has_had(app)}
        if not (nodes or former):
            raise NetworkError(f"no node has the application {app!r}")
        for node in nodes:
            had = network.node(node).applications.pop(app, None)
            if not had and node not in former:
                raise NetworkError(f"{node} has no application {app!r}")
        if app not in network.applications:
            departures.forget_application(layout, app)
        return _save(layout, network, edit)


def replace_outdated(layout: Layout) -> list[str]:
    """Issue new secrets for those that a first folder from a backup lacks."""
    with files.locked(layout.directory):
        renewed = outdated.give_up(layout, _latest(layout))
    with _editing(layout) as (network, edit):
        return _save(layout, network, edit, renewed)


def check_moves(network: Network, hosts: Mapping[str, str]) -> None:
    """Raise unless each part can go to its host. Real hardware stays, and so do its nodes."""
    wired = network.wired_parts
    for part, host in hosts.items():
        if addresses.machine(network.parts[part].host) == addresses.machine(host):
            raise NetworkError(f"{part} is already on {host}")
        if part in wired:
            raise NetworkError(
                f"{part} works with real hardware: once that has moved, edit its `host` by hand"
            )
    after = copy.deepcopy(network)
    for part, host in hosts.items():
        after.parts[part].host = host
    check_network(after)


def move_parts(
    layout: Layout,
    hosts: Mapping[str, str],
    have_run: Iterable[str] = (),
    unmoved: Mapping[str, int] | None = None,
) -> None:
    """Put each part on its host. `have_run` adds to those that this folder knows to have run.

    Nothing moves unless the `unmoved` parts still have these incarnations.
    """
    to_standbys: dict[str, str] = {}
    with _editing(layout, unmoved, to_standbys) as (network, edit):
        check_moves(network, hosts)
        have_run = {*have_run, *incarnations.parts_that_may_have_run(layout, network, hosts)}
        earlier = incarnations.present_stays(network, hosts.keys() & have_run)
        for part, host in hosts.items():
            if host in network.parts[part].standbys:
                to_standbys[part] = host
            else:
                topology.move(network, part, host)
        edit.parts = None
        _save_secrets(layout, network, network, None)  # a node may need a certificate there
        incarnations.renumber(layout, network, earlier)
        _keep_stores_apart(layout, network, hosts)
        _save(layout, network, edit)
        upkeep.follow_addresses(layout, network)


def _keep_stores_apart(layout: Layout, network: Network, placed: Container[str] = ()) -> None:
    """A store that may have bills stays, and gets another beside it. With take-over, a host moves
    one later. The recorders that an operator has just `placed` stay too."""
    if network.takeover or len(network.recorders) < 2 or not recorders.share_a_host(network):
        return
    host = recorders.emptiest_host(network)
    used = incarnations.parts_that_may_have_run(layout, network, network.recorders)
    if unused := [name for name in network.recorders if name not in used and name not in placed]:
        topology.move(network, unused[-1], host)
    else:
        recorders.add(network, "", host, topology.new_port)


def set_standbys(layout: Layout, hosts: Mapping[str, str]) -> list[str]:
    with _editing(layout) as (network, edit):
        parts = network.parts
        for part, host in hosts.items():
            parts[part].put_first(host)
        return _save(layout, network, edit)


def vouch_for(layout: Layout, links: Iterable[str]) -> None:
    """Name the present ends of these links as their founders, on the operator's word."""
    with _editing(layout) as (network, edit):
        for link in map(network.link_named, links):
            network.links[link].founders = network.incarnations_of_ends(link)
        _save(layout, network, edit)


def drain_link(layout: Layout, link: str, draining: bool, at_least: int) -> int:
    """Drain a link or undo that. Returns the count of both. `at_least` is the ends' own count."""
    with _editing(layout) as (network, edit):
        count = topology.count_drain(network, network.link_named(link), draining, at_least)
        _save(layout, network, edit)
    return count


def follow_moves(layout: Layout) -> None:
    """Renumber the exported parts whose hosts were edited by hand, before any process starts."""
    if exists(layout.whereabouts):
        with files.locked(layout.directory):
            incarnations.renumber(layout, load_network(layout), {})


def follow_addresses(layout: Layout) -> list[str]:
    """After an edit by hand. Returns the nodes whose credentials were rewritten."""
    with files.locked(layout.directory):
        rewritten = upkeep.follow_addresses(layout, network := load_network(layout))
        if publishing.is_draft(layout, network):
            publishing.publish(layout)
        return rewritten


def use_takeover(layout: Layout, plan: setup.TakeoverPlan) -> list[str]:
    """Begin to use take-over, or choose the standbys afresh."""
    with files.locked(layout.directory), files.undoable() as undo:
        _check_editable(layout)
        if (network := load_network(layout)).takeover:  # Its way to etcd may be what was wrong.
            plan.connect(network)
            plan.write_files(layout)
            save_network(layout, network)
            try:
                publishing.fetch(layout)
            except NetworkError:
                undo()
                raise
    with _editing(layout) as (network, edit):
        edit.parts = None
        plan.apply_to(network)
        plan.write_files(layout)
        return _save(layout, network, edit)


@contextlib.contextmanager
def editing(layout: Layout) -> Iterator[Network]:
    """The network, with other edits held off."""
    with _editing(layout) as (network, edit):
        edit.parts = None
        files.remove([layout.settled_mark])
        yield network


@contextlib.contextmanager
def _editing(
    layout: Layout, unmoved: Mapping[str, int] | None = None, moves: Mapping[str, str] | None = None
) -> Iterator[tuple[Network, _Edit]]:
    with files.locked(layout.directory):
        originals.notice_backup(layout)
        network = _latest(layout)
        incarnations.check_unmoved(network, unmoved or {})
        edit, pending = _Edit(upkeep.Purged([], set(), set(), set()), set()), None
        if not (was_settled := is_settled(layout)):
            parts = None
            if lacking := load_outdated(layout):
                parts = (layout.parts_with_secrets() | network.parts.keys()) - lacking.keys()
            edit = _Edit(upkeep.purge(layout, network, parts=parts), parts)
            upkeep.follow_addresses(layout, network)
            if network.takeover and publishing.has_edits(layout, network):
                pending = peek_network(layout)
        before = peek_network(layout)
        with files.undoable() as undo:
            with _finishing_earlier_edit(layout, pending):
                yield network, edit
            try:
                if network.takeover:
                    saved, parts = edit.saved, edit.parts
                    known = None if saved is None or parts is None else (saved, parts)
                    publishing.publish(layout, unmoved, moves, undo, known)
            except BaseException:
                if unmoved:  # Nor do the parts move that have never run.
                    save_network(layout, before)
                    upkeep.follow_addresses(layout, before)
                raise
        if moves:
            upkeep.follow_addresses(layout, load_network(layout), moves.keys())
        if not exists(layout.anchor):  # Earlier releases wrote none.
            originals.write_all([layout.anchor])
        if edit.saved or (was_settled and (network.takeover or peek_network(layout) == before)):
            mark_settled(layout)


@contextlib.contextmanager
def _finishing_earlier_edit(layout: Layout, pending: Network | None) -> Iterator[None]:
    """The repeat of an interrupted edit is refused, as the draft has it. But etcd may not."""
    try:
        yield
    except NetworkError as error:
        if pending is None or load_network(layout) != pending:
            raise
        publishing.publish(layout)
        raise NetworkError(f"{error}. An earlier edit had not reached etcd, and now has") from None


def _check_editable(layout: Layout) -> None:
    """The next export would undo or contradict an edit of an exported folder."""
    if layout.is_exported:
        raise NetworkError(f"{layout.directory} was exported: edit the network in its first folder")


def _latest(layout: Layout) -> Network:
    _check_editable(layout)
    if peek_network(layout).takeover:
        publishing.fetch(layout)
    return load_network(layout)


def _save(
    layout: Layout, network: Network, edit: _Edit, renewed: Set[tuple[str, str]] = frozenset()
) -> list[str]:
    used = {network.simulated_processors, *(each.processor_part for each in network.nodes.values())}
    network.processors = {part: at for part, at in network.processors.items() if part in used}
    before, changed = peek_network(layout), [*edit.left.changed]
    if network.limits:  # They end with their application, so a namesake begins without any.
        lasting = network.applications
        network.limits = {app: at for app, at in network.limits.items() if app in lasting}
    check_network(network, before)
    incarnations.note_founders(network, before)
    if edit.parts is not None:
        edit.parts |= upkeep.concerned(before, network) | {node for node, _ in renewed}
    if edit.parts or renewed:  # Someone may have put their files back.
        changed += upkeep.purge(layout, before, renewed, edit.parts).changed
    changed += _save_secrets(layout, network, before, edit.parts, renewed)
    if network != before:
        network.id = network.id or _given_id(layout)
        save_network(layout, network)
        incarnations.renumber(layout, network, {})  # which records parts that come or go
    edit.saved = network
    return list(dict.fromkeys(changed + upkeep.purge(layout, network, parts=edit.parts).changed))


def _save_secrets(
    layout: Layout,
    network: Network,
    before: Network,
    parts: Set[str] | None,
    renewed: Set[tuple[str, str]] = frozenset(),
) -> list[str]:
    """Add those that these parts need, and name the parts that got any."""
    files.remove([layout.settled_mark])
    has_new_nodes = not network.nodes.keys() <= before.nodes.keys()  # Their IDs top all others.
    old = load_keyrings(layout, among(before.parts, None if has_new_nodes else parts))
    network.sealed_secrets, given = {}, {}
    if before.takeover and network.recorders and not before.recorders:
        given = first_secrets.issue(network, old)
    ids_above = departures.load(layout).last_application_id
    vault = issue_secrets(network, os.urandom, old, renewed, given, parts, ids_above)
    both = {part: _joined(old.get(part, new), new) for part, new in vault.keyrings.items()}
    save_credentials(layout, network, vault)
    return save_keyrings(layout, both, old)


def _given_id(layout: Layout) -> str:
    """Always the same, as the disks refuse any other once they have one."""
    if not exists(layout.given_id):
        files.write(layout.given_id, setup.new_id().encode(), files.PRIVATE)
    return files.read_bytes(layout.given_id).decode().strip()


def _joined(old: Keyring, new: Keyring) -> Keyring:
    return msgspec.structs.replace(
        new,
        shared=old.shared | new.shared,
        token_digests=old.token_digests | new.token_digests,
        application_ids=old.application_ids | new.application_ids,
    )
