"""Keeps the first folder of a network with take-over in step with etcd.

Hosts add versions of their own when they take parts over, so the first folder's file is only a
draft. It names the version that it stems from, and whatever differs from that is the operator's
edit. The caller holds the folder's lock.
"""

import copy
from collections.abc import Callable, Mapping, Set
from typing import Any

import msgspec

from entlink.runtime.config import (
    hosts_keys,
    incarnations,
    outdated,
    secret_marks,
    standbys,
    topology,
    upkeep,
    versions,
)
from entlink.runtime.config.board import COMMAND_TIMEOUT_S, LOST_VERSIONS, Board, Notices, Version
from entlink.runtime.config.etcd import EtcdDown, EtcdRefused, read_tag
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.memory import check_fits
from entlink.runtime.config.network import Arrival, Network, Revision, check_network
from entlink.runtime.config.network_file import (
    encode_network,
    is_settled,
    load_network,
    mark_settled,
    parsed_once,
    peek_network,
    save_network,
)
from entlink.runtime.config.vault import among, load_keyrings, load_outdated
from entlink.runtime.errors import NetworkError
from entlink.system.paths import exists
from entlink.wire import header

_NOT_FOR_EDITING = ("revision", "incarnations", "arrivals", "retired_keys", "secret_marks")
_ABSENT = object()


class _InDoubt(EtcdDown):
    """The version may have reached etcd, or may still do so."""


class _LostVersions(EtcdRefused):
    """It takes no version until it has been restored."""


def is_draft(layout: Layout, network: Network) -> bool:
    return network.takeover is not None and not layout.is_exported


def has_edits(layout: Layout, draft: Network) -> bool:
    known = versions.kept(layout, draft.revision)
    return known is not None and known.network != draft


def fetch(layout: Layout, timeout_s: float = COMMAND_TIMEOUT_S) -> Version | None:
    """Carry the operator's edits over to the latest version, and return that."""
    return _fetch(layout, draft := peek_network(layout), Board(layout, draft, timeout_s))


def _fetch(layout: Layout, draft: Network, board: Board) -> Version | None:
    if (notices := board.notices()).has_lost(draft.revision):
        raise _LostVersions(LOST_VERSIONS)
    base = versions.kept(layout, draft.revision)
    latest = base if base and notices.head == draft.revision else board.latest()
    if latest:
        outdated.review(layout, draft, latest.network)
    if not latest or latest.revision == draft.revision:
        return latest
    if is_settled(layout) and latest.network.secret_marks == draft.secret_marks:  # A move.
        versions.keep(layout, latest, latest.data)
        moved = upkeep.differing(draft.nodes, latest.network.nodes)
        upkeep.follow_addresses(layout, latest.network, {*moved})
        mark_settled(layout)
    else:
        merged = rebased(draft, base.network if base else draft, latest.network)
        versions.keep(layout, latest, encode_network(merged))
    return latest


def publish(
    layout: Layout,
    unmoved: Mapping[str, int] | None = None,
    moves: Mapping[str, str] | None = None,
    undo: Callable[[], None] | None = None,
    edit: tuple[Network, Set[str]] | None = None,
) -> Version:
    """Add the operator's edits as a new version. If there are none, etcd may be down.

    An edit that is sure not to reach etcd is taken back with `undo`, as it could block the next.
    An edit that needs the `unmoved` parts at these incarnations is not left for later.
    The `moves`, of parts to their standbys, are in no draft, so no later command can make them.
    An `edit` is the draft as it is saved, and the only parts whose files may have changed.
    """
    try:
        while (version := _try_to_publish(layout, unmoved or {}, moves or {}, edit)) is None:
            edit = None
        return version
    except NetworkError as error:
        if isinstance(error, EtcdDown) and not (moves or isinstance(error, _LostVersions)):
            known = versions.kept(layout, (draft := load_network(layout)).revision)
            if known and known.network == _successor(layout, draft, known.network, None):
                return known
        if undo and not isinstance(error, _InDoubt):
            undo()
            raise type(error)(f"{error}. Nothing was changed") from None
        if not isinstance(error, EtcdDown) or isinstance(error, _LostVersions):
            raise
        if unmoved or moves:
            raise EtcdDown(
                f"{error}. If the move has reached etcd, it still takes effect: "
                "see `entlink status` before you repeat it"
            ) from None
        raise EtcdDown(
            f"{error}. The change is saved in {layout.directory}, and takes effect with the next "
            "edit, export or `entlink reload` there, once etcd works"
        ) from None


def _try_to_publish(
    layout: Layout,
    unmoved: Mapping[str, int],
    moves: Mapping[str, str],
    edit: tuple[Network, Set[str]] | None,
) -> Version | None:
    """Returns None if a host has added a version meanwhile."""
    draft, parts = edit or (load_network(layout), None)
    if latest := _fetch(layout, draft, board := Board(layout, draft)):
        incarnations.check_unmoved(latest.network, unmoved)
        if latest.revision != draft.revision:
            return None
    network = _successor(layout, draft, latest.network if latest else None, parts)
    if latest and moves:
        for part, host in moves.items():
            topology.move(network, part, host)
        _number_moves(layout, network, latest.network)
        check_network(network)
    if latest and network == latest.network:
        return latest
    head = latest.revision if latest else Revision()
    network.revision = head.next()
    _check_release(notices := board.notices())
    if latest and network.incarnations != latest.network.incarnations:
        _carry_holds(network, latest.network, notices)
    check_fits((version := Version.of(network)).data)
    if not _append(board, version, head):
        return None
    versions.keep(layout, version, version.data)
    parsed_once(version.data, "", lambda *_: network)  # The command will look at it again.
    return version


def _check_release(notices: Notices) -> None:
    if max(notices.wire_versions.values(), default=header.VERSION) < header.VERSION:
        raise NetworkError(
            "the hosts run an earlier release, and could not read this one's versions: "
            "first run `entlink upgrade`"
        )


def _append(board: Board, version: Version, head: Revision) -> bool:
    """etcd may have it although it says no: when it has just filled up, or is asked twice."""
    refusal = None
    try:
        try:
            if board.append(version, head):
                return True
        except EtcdRefused as error:
            refusal = error
        is_added = board.notices().head.descends_from(version.revision)
    except NetworkError as error:
        raise _InDoubt(refusal or error) from None
    if refusal and not is_added:
        raise refusal
    return is_added


def _carry_holds(network: Network, before: Network, notices: Notices) -> None:
    """A node that is kept drained or stopped stays so on its new host."""
    for name in network.nodes.keys() & before.nodes.keys():
        has_moved = network.nodes[name].host != before.nodes[name].host
        if has_moved and (holds := notices.holds_of(before, name)):
            network.arrivals[name] = Arrival(holds=holds)


def rebased(draft: Network, base: Network, latest: Network) -> Network:
    """`latest` with the edits that lead from `base` to `draft`. The operator wins a conflict."""
    merged = msgspec.convert(_merged(*map(msgspec.to_builtins, (draft, base, latest))), Network)
    _take_records(merged, latest)
    return merged


def _merged(draft: Any, base: Any, latest: Any) -> Any:
    if draft == base:
        return latest
    if not (isinstance(draft, dict) and isinstance(latest, dict)):
        return draft
    sides = draft, base if isinstance(base, dict) else {}, latest
    merged = {key: _merged(*(side.get(key, _ABSENT) for side in sides)) for key in draft | latest}
    return {key: value for key, value in merged.items() if value is not _ABSENT}


def _take_records(network: Network, latest: Network) -> None:
    for field in _NOT_FOR_EDITING:
        setattr(network, field, copy.copy(getattr(latest, field)))


def _successor(
    layout: Layout, network: Network, latest: Network | None, parts: Set[str] | None
) -> Network:
    """Add to the draft all that follows from its edits of these parts, but for a new revision."""
    places, hosts = _places(network), [*network.hosts]
    if latest:
        _take_records(network, latest)
        _number_moves(layout, network, latest)
        incarnations.note_founders(network, latest)
        _date_secrets(network, latest, parts)
    standbys.settle(network)
    network.etcd_tag = read_tag(layout)
    if places != _places(network) or hosts != [*network.hosts]:
        check_network(network)
        save_network(layout, network)
    moved = {*upkeep.differing(_places(latest) if latest else places, _places(network))}
    upkeep.follow_addresses(layout, network, None if parts is None else moved)
    parts = {*parts, *moved} if parts is not None and latest and latest.secret_marks else None
    current = among(places.keys() - load_outdated(layout).keys(), parts)
    keyrings, keys = load_keyrings(layout, current), hosts_keys.read_keys(layout)
    if not exists(layout.rotation_file):
        network.retired_keys = tuple(map(secret_marks.mark, keys[1:]))
    marks = network.secret_marks | secret_marks.of(secret_marks.needed(network, keyrings))
    network.secret_marks = {part: marks[part] for part in places}
    for host, held in network.parts_by_holder().items():
        network.hosts[host].secrets = secret_marks.fingerprint(marks, held, keys)
    return network


def _places(network: Network) -> dict[str, list[str]]:
    return {name: part.hosts for name, part in network.parts.items()}


def _number_moves(layout: Layout, network: Network, latest: Network) -> None:
    before, parts = latest.parts, network.parts
    moved = [name for name, at in parts.items() if name in before and at.host != before[name].host]
    have_run = incarnations.parts_that_may_have_run(layout, network, moved) if moved else ()
    for name in moved:
        if (part := parts[name]).host in part.standbys:
            part.put_first(part.host)
            part.standby = before[name].host
        if name in have_run:
            network.incarnations[name] = latest.incarnation(name).number + 1
        network.arrivals.pop(name, None)
    network.arrivals = {name: at for name, at in network.arrivals.items() if name in network.nodes}


def _date_secrets(network: Network, latest: Network, parts: Set[str] | None) -> None:
    """Mark what has new secrets, so that no host uses earlier ones of the same name."""
    number = latest.revision.number + 1
    for name, link in network.links.items():
        known = latest.links.get(name)
        link.since = known.since if known and known.devices == link.devices else number
    for name in among(network.nodes, parts):
        node = network.nodes[name]
        apps = latest.nodes[name].applications if name in latest.nodes else {}
        for app, entry in node.applications.items():
            since = apps[app].since if app in apps else number
            node.applications[app] = msgspec.structs.replace(entry, since=since)
