"""Tells an application from every other that has had its name at its node.

An application gets an ID with its first token, and both are kept in its node's secrets. So no file
that is early, late or put back can pair a token with a namesake's ID. Each order's record has the
IDs of its two applications.

The applications that a network begins with have the ID 0. Later ones rise by random steps, so
that a node whose files are old can tell an application that is new from one that was removed.
"""

from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

import msgspec
from msgspec import Raw, Struct

from entlink.model.config import ABOVE_GENERATIONS
from entlink.runtime.config import files
from entlink.runtime.config.keyring import Keyring
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Count, Network
from entlink.runtime.errors import NetworkError
from entlink.system.paths import exists

_STEP_BYTES = 4
_ALL = 1 << 62
_ASKED = "@asked"
"""No application has this name. Its mark says that the folder has all of the node's marks."""


class IdRange(NamedTuple):
    """The IDs that an application's orders have. Only one of 0.5.0 can have several."""

    first: int
    last: int


class ApplicationIds(NamedTuple):
    by_name: dict[str, IdRange]
    known_through: int
    """An application that the node lacks has been removed, if its ID is no higher."""


def new_id(keyrings: Iterable[Keyring], random_bytes: Callable[[int], bytes], above: int) -> int:
    last = max([ABOVE_GENERATIONS, above, *(each.last_application_id for each in keyrings)])
    return last + 1 + int.from_bytes(random_bytes(_STEP_BYTES))


def load(layout: Layout, node: str, keyring: Keyring) -> ApplicationIds:
    """Those of the applications that have tokens in these secrets."""
    ids, last = keyring.application_ids, keyring.last_application_id
    by_name = {app: IdRange(id, id) for app, id in ids.items()}
    if older := keyring.token_digests.keys() - ids.keys():
        generations = _generations(layout, node, older)
        return ApplicationIds(by_name | generations.by_name, max(last, generations.known_through))
    return ApplicationIds(by_name, last)


def in_version(
    ids: ApplicationIds, network: Network, node: str, held: Keyring, usable: Keyring
) -> ApplicationIds:
    """With etcd, a host hears of an application before an export brings its token and its ID."""
    if not network.takeover:
        return ids
    by_name, awaited = {}, IdRange(ids.known_through + 1, ids.known_through)
    for app, entry in network.nodes[node].applications.items():
        has_token = not {*held.token_digests.get(app, ())}.isdisjoint(usable.token_digests[app])
        is_same = has_token or entry.since <= held.exported_at
        by_name[app] = ids.by_name.get(app, awaited) if is_same else awaited
    return ApplicationIds(by_name, _ALL)


# Release 0.5.0 gave each token a *generation* in place of an ID. A name's earlier generations were
# a namesake's if its removal took effect, and only a *mark* on the node's host may say so.

Marks = dict[str, dict[str, int]]
"""By node and application, its first generation."""


class _Span(Struct):
    generation: Count = 0
    first: Count = 0


class _Generations(files.Versioned):
    last: Count = 0
    nodes: dict[str, Raw] = {}  # noqa: RUF012 (msgspec copies defaults)


def unlisted_marks(layout: Layout, network: Network) -> Marks:
    """Those of this folder that add to what every folder has."""
    marks: Marks = {}
    for node in network.nodes.keys() & layout.nodes_with_marks():
        spans, apps = _spans(layout, node)[0], network.nodes[node].applications
        for app, first in _marks(layout, node).items():
            if app in apps and first > spans.get(app, _Span()).first:
                marks.setdefault(node, {})[app] = first
    return marks


def add_marks(layout: Layout, marks: Marks) -> None:
    paths = (layout.removal_mark(node, *mark) for node in marks for mark in marks[node].items())
    files.write_all({path: b"" for path in paths if not exists(path)}, files.PRIVATE)


def hear_nodes(layout: Layout, marks: Mapping[str, dict[str, int]]) -> None:
    """Keep what nodes say before they move, so that the exports have it."""
    if exists(layout.generations):
        add_marks(layout, {node: firsts | {_ASKED: 0} for node, firsts in marks.items()})


def close_unheard(layout: Layout, nodes: Iterable[str]) -> None:
    """A node that moves unasked may leave a mark behind, so each earlier generation is given up."""
    for node in nodes:
        if _ASKED not in _marks(layout, node):
            spans = _spans(layout, node)[0].items()
            firsts = {app: span.generation for app, span in spans if span.first < span.generation}
            add_marks(layout, {node: firsts})


def _generations(layout: Layout, node: str, apps: Iterable[str]) -> ApplicationIds:
    """An application has those since the last removal of its name that this folder knows of."""
    (spans, last), marks, by_name = _spans(layout, node), _marks(layout, node), {}
    for app in apps:
        span = spans.get(app, _Span())
        first = max(span.first, marks.get(app, 0))
        by_name[app] = IdRange(min(first, span.generation), span.generation)
    return ApplicationIds(by_name, last)


def _spans(layout: Layout, node: str) -> tuple[dict[str, _Span], int]:
    """With the network's last generation."""
    path = layout.generations
    table = files.read(path, _Generations) if exists(path) else _Generations()
    try:
        return msgspec.json.decode(table.nodes.get(node, b"{}"), type=dict[str, _Span]), table.last
    except msgspec.DecodeError as error:
        raise NetworkError(f"{path}: entry {node!r}: {error}") from error


def _marks(layout: Layout, node: str) -> dict[str, int]:
    found = sorted((int(path.suffix[1:]), path.stem) for path in layout.removal_marks(node))
    return {app: first for first, app in found}
