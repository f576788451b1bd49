"""Sees a revocation through to every copy of a node that can still run.

A host confirms it through etcd, once its nodes run with the version. Wherever that fails, the
command tells the node itself, and the host's warden in case the node is not running.
"""

import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

from entlink.cli.errors import CommandError
from entlink.cli.reload import MAX_NAMED, POLL_S, announce
from entlink.cli.telling import Copy, ask_for_revoked, listens, tell
from entlink.runtime.config import changes, files, incarnations, publishing, versions
from entlink.runtime.config.board import Board, Notices
from entlink.runtime.config.etcd import EtcdDown
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network, is_node
from entlink.runtime.config.network_file import peek_network
from entlink.runtime.config.vault import readable_keyrings, save_keyrings
from entlink.runtime.errors import NetworkError, first_of

HEARD_WITHIN_S = 2.0
"""A host that follows etcd confirms a version sooner."""
ANSWER_WITHIN_S = 5.0

Edit = Callable[[], list[str]]


class Scope(NamedTuple):
    """The revoked tokens for which a command answers, whichever run has revoked them."""

    app: str | None = None
    nodes: Collection[str] = ()
    """Without any, it is all."""


def renew(layout: Layout, app: str, nodes: Sequence[str]) -> None:
    _revoke(layout, Scope(app, nodes), lambda: changes.renew_application(layout, app, nodes))


def remove(layout: Layout, app: str, nodes: Sequence[str]) -> None:
    """With etcd, a repeat finishes what an earlier run has left unconfirmed."""

    def edit() -> list[str]:
        is_draft = publishing.is_draft(layout, peek_network(layout))
        return changes.remove_application(layout, app, nodes, may_repeat=is_draft)

    _revoke(layout, Scope(app, nodes), edit)


def _revoke(layout: Layout, scope: Scope, edit: Edit) -> None:
    """The tokens die even if etcd does not take the edit, as they may have leaked."""
    if not publishing.is_draft(layout, peek_network(layout)):
        announce(layout, edit())
        return
    doomed = _tokens_of(layout, scope)
    try:
        confirm(layout, edit(), scope)
    except EtcdDown as error:
        if not doomed:
            raise
        network = peek_network(layout)
        nodes = scope.nodes or network.nodes  # A folder from a backup does not know every token.
        copies = {Copy(host, node) for node in nodes for host in network.nodes[node].hosts}
        silent = tell(layout, network, doomed, copies, ANSWER_WITHIN_S, app=scope.app)
        result = (
            _warning(silent) if silent else "But each node has been told, and refuses the token"
        )
        raise CommandError(f"{error}. {result}. Run this again once that is mended") from None


def confirm(layout: Layout, changed: list[str], scope: Scope, *, only_tokens: bool = True) -> None:
    """Announce an edit that etcd has, and fail unless the revoked tokens are dead on every host."""
    copies, notices = _await_reports(layout, network := peek_network(layout), HEARD_WITHIN_S)
    digests = _digests(layout, scope, copies)
    copies = {copy for copy in copies if copy.node in digests}
    unseen = {copy.host for copy in copies if not notices.has_seen(copy.host)}
    silent = tell(layout, network, digests, copies, ANSWER_WITHIN_S, unseen)
    if told := {copy.host for copy in copies} - {copy.host for copy in silent} - unseen:
        print(f"The nodes on {_some(told)} have been told directly, and refuse the token.")
    troubles = []
    try:
        announce(layout, changed, excused=network.hosts if only_tokens else ())
    except CommandError as error:
        troubles.append(str(error))
    if silent:
        copies, notices = _await_reports(layout, network, 0)
    if silent := silent & copies | _removed_copies(layout, network, notices, scope):
        troubles.append(
            f"{_warning(silent)}. Run this again once that runs and reaches etcd, or once you have "
            "taken a host that is gone for good out of the network"
        )
    if troubles:
        raise CommandError(". ".join(troubles))


def hear_nodes(layout: Layout, nodes: Sequence[str]) -> None:
    """A node that moves leaves its host's list behind, and a folder from a backup lacks some."""
    heard = ask_for_revoked(layout, nodes, ANSWER_WITHIN_S)
    with files.locked(layout.directory):
        old, new = readable_keyrings(layout, heard), {}
        for node, keyring in old.items():
            dead = [(app, digest) for app, digest in keyring.tokens if digest in heard[node]]
            new[node] = keyring.with_revoked(dead)
            for app in dict(dead):
                print(
                    f"{node} has revoked this folder's token of {app}. Replace it with "
                    f"`entlink app renew {app} {node}`, or remove the application again."
                )
        save_keyrings(layout, new, old)


def _tokens_of(layout: Layout, scope: Scope) -> dict[str, list[bytes]]:
    """By node, with those that an earlier run has revoked. A wrong name gives none."""
    assert scope.app is not None
    app, network = scope.app, peek_network(layout)
    nodes = scope.nodes or network.nodes
    with suppress(NetworkError):
        nodes = network.nodes_with(app, scope.nodes)
    found = {}
    for node, keyring in readable_keyrings(layout, network.nodes.keys() & nodes).items():
        if keyring.has_had(app):
            tokens = keyring.with_revoked(keyring.tokens).revoked or ()
            found[node] = [digest for each, digest in tokens if each == app]
    return found if found.keys() >= {*scope.nodes} else {}


def _digests(layout: Layout, scope: Scope, copies: Iterable[Copy]) -> dict[str, list[bytes]]:
    """By node, those of its revoked tokens that are in the scope."""
    nodes = {copy.node for copy in copies if not scope.nodes or copy.node in scope.nodes}
    found = {
        node: [digest for app, digest in keyring.revoked or () if scope.app in (app, None)]
        for node, keyring in readable_keyrings(layout, nodes).items()
    }
    return {node: digests for node, digests in found.items() if digests}


def _await_reports(layout: Layout, network: Network, within_s: float) -> tuple[set[Copy], Notices]:
    """Returns the copies of which etcd does not show that they follow this version."""
    board, deadline_s = Board(layout, network), time.monotonic() + within_s
    while True:
        reports = (notices := board.notices()).reports
        numbers = {at: reports[at].revision.number if at in reports else 0 for at in network.hosts}
        behind = {host: at for host, at in numbers.items() if at < network.revision.number}
        lagging = {
            Copy(host, node)
            for host in (reports.keys() & numbers) - behind.keys()
            for node in network.nodes.keys() & reports[host].lagging
        }
        is_awaited = notices.leased & {*behind, *(copy.host for copy in lagging)}
        if not is_awaited or time.monotonic() >= deadline_s:
            return lagging | _copies_on(layout, network, behind), notices
        time.sleep(5 * POLL_S)


def _copies_on(layout: Layout, network: Network, numbers: Mapping[str, int]) -> set[Copy]:
    """The nodes that these hosts may run by the versions that they have reported, or later ones.

    A host that only stands by for a node gets that with a version, and so with the revocation.
    """
    copies = {Copy(at.host, node) for node, at in network.nodes.items() if at.host in numbers}
    by_number = defaultdict(set)
    for host, number in numbers.items():
        by_number[number].add(host)
    for number, hosts in by_number.items():
        earlier = versions.kept_before(layout, number)
        for node, entry in network.nodes.items():
            was = earlier.nodes.get(node) if earlier else None
            moves = network.incarnation(node).number
            moves -= earlier.incarnation(node).number if earlier and was else 0
            places = [was.host] if was else []
            if moves > len(places):  # It may have been on any of its hosts meanwhile.
                places = [*entry.hosts, *(was.hosts if was else () if earlier else hosts)]
            copies |= {Copy(host, node) for host in hosts.intersection(places)}
    return copies


def _removed_copies(layout: Layout, network: Network, notices: Notices, scope: Scope) -> set[Copy]:
    """Removed nodes whose hosts have not heard of that. No secret is left to tell them with."""
    copies, reports = set[Copy](), notices.reports
    for host in () if scope.nodes else {*reports, *notices.shut_out}:
        number = reports[host].revision.number if host in reports else 0
        if number >= network.revision.number:
            continue
        if earlier := versions.kept_before(layout, number):
            copies |= {
                Copy(host, node)
                for node, at in earlier.nodes.items()
                if node not in network.nodes and at.host == host
                if scope.app in (None, *at.applications)
                if host in network.hosts or listens(at)  # It may have left with its last node.
            }
        elif host in network.hosts:
            removed = incarnations.removed_parts(layout, network).items()
            copies |= {Copy(host, node) for node, at in removed if at == host and is_node(node)}
    return copies


def _warning(copies: Iterable[Copy]) -> str:
    hosts = _some({copy.host for copy in copies})
    return f"The token may still work on {hosts}, where a node has not confirmed its end"


def _some(hosts: set[str]) -> str:
    return first_of(sorted(hosts), MAX_NAMED, " hosts")
