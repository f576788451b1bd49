"""Tells an application whose tokens were replaced from a later one of the same name.

The first folder numbers each edit that gives or revokes tokens, and exports those numbers in
`generations.json`. An order carries the number of its application's token, its *generation*. An
application has the orders from its `first` generation to its present one.

Only a removal that is *taken on* raises `first`. Whoever takes one on leaves a mark in the folder
that it runs from, and no copy of other files undoes that. The first folder adds the removals that
it knows of to `generations.json`, for nodes that were away or later move.
"""

from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from typing import NamedTuple

import msgspec
from msgspec import Raw, Struct

from entlink.runtime.config import files
from entlink.runtime.config.keyring import Keyring, load_keyring
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Count, Network
from entlink.runtime.config.network_file import load_network
from entlink.runtime.config.vault import readable_keyrings
from entlink.runtime.errors import NetworkError
from entlink.system.paths import exists
from entlink.wire.client_messages.reports import Edits

_RELOAD = "@reload"
"""No node has this name. Its one mark has the last edit that a reload has found in the folder."""


class Span(Struct, omit_defaults=True, forbid_unknown_fields=True):
    generation: Count = 0
    """The edit that last gave the application a token, or revoked it."""
    first: Count = 0
    is_revoked: bool = False


class Generations(files.Versioned):
    last: Count = 0
    nodes: dict[str, dict[str, Span]] = {}  # noqa: RUF012 (msgspec copies defaults)
    """By node and application. One that no edit has concerned is left out."""


class _Unparsed(files.Versioned):
    last: Count = 0
    nodes: dict[str, Raw] = {}  # noqa: RUF012


class AtNode(NamedTuple):
    last: int
    last_reloaded: int
    spans: dict[str, Span]


def load(layout: Layout) -> Generations:
    path = layout.generations
    return files.read(path, Generations) if exists(path) else Generations()


def load_for(layout: Layout, node: str) -> AtNode:
    """Call it before reading the network file, which then has every removal up to `last`."""
    path = layout.generations
    whole = files.read(path, _Unparsed) if exists(path) else _Unparsed()
    try:
        spans = msgspec.json.decode(whole.nodes.get(node, b"{}"), type=dict[str, Span])
    except msgspec.DecodeError as error:
        raise NetworkError(f"{path}: entry {node!r}: {error}") from error
    return AtNode(whole.last, _marks(layout, _RELOAD).get("edit", 0), spans)


def note_tokens(
    layout: Layout,
    network: Network,
    keyrings: Mapping[str, Keyring],
    issued: Mapping[str, Collection[str]],
    upgraded: Collection[str] = (),
) -> None:
    """Number what has changed. Call before saving the `issued` tokens, or erasing revoked ones.

    `upgraded` has the nodes whose hosts have told etcd that they have left 0.4.0.
    """
    table = load(layout)
    number = table.last + 1
    for node in sorted(network.nodes.keys() & {*keyrings, *issued}):
        named = network.nodes[node].applications
        held, new = keyrings.get(node, Keyring()).token_digests, issued.get(node, ())
        for app in sorted({*table.nodes.get(node, ()), *held, *new}):
            known = table.nodes.get(node, {}).get(app)
            span, is_revoked = known or Span(), not (app in new or (app in named and app in held))
            if app not in new and is_revoked == span.is_revoked:
                continue
            # With etcd a removal takes effect at once. Hosts of 0.4.0 give orders no generation.
            if app in new and network.takeover and (known or node in upgraded):
                span.first = number
            elif app in new:
                span.first = max(span.first, min(_marks(layout, node).get(app, 0), number))
            table.last, span.generation, span.is_revoked = number, number, is_revoked
            table.nodes.setdefault(node, {})[app] = span
    if table.last == number:
        files.write_private({layout.generations: table})


def note_purge(layout: Layout, network: Network, keyrings: Mapping[str, Keyring]) -> None:
    """A node's applications end with its secrets. Call before erasing these `keyrings`."""
    table = load(layout)
    number = table.last + 1
    for node in sorted({*table.nodes, *keyrings} - network.nodes.keys()):
        spans = table.nodes.get(node, {})
        for app in sorted({*spans, *keyrings.get(node, Keyring()).token_digests}):
            span = spans.get(app, Span())
            if not span.is_revoked or span.first < span.generation:
                table.nodes.setdefault(node, {})[app] = Span(number, number, is_revoked=True)
                table.last = number
    if table.last == number:
        files.write_private({layout.generations: table})


def keep_removals(layout: Layout, answers: Mapping[str, Edits | None]) -> None:
    """Record the removals that these nodes have taken on, before they leave their folders."""
    with files.locked(layout.directory):
        table = load(layout)
        for node, edits in answers.items():
            for app, span in table.nodes.get(node, {}).items():
                first = edits.first_generations.get(app, 0) if edits else 0
                span.first = max(span.first, min(first, span.generation))
        if table != load(layout):
            files.write_private({layout.generations: table})


def hear_nodes(
    layout: Layout,
    network: Network,
    app: str,
    nodes: Iterable[str],
    answers: Mapping[str, Edits | None],
) -> None:
    """Mark the removals of `app` from `nodes` that have been taken on, before it is added there.

    `answers` has None from a node of 0.4.0. Any host's reload counts for a node that is silent.
    """
    table = load(layout)
    furthest = max((edits.last_reloaded for edits in answers.values() if edits), default=None)
    read = {node: edits.last_read if edits else None for node, edits in answers.items()}
    for node in nodes:
        known, last = table.nodes.get(node, {}).get(app), read.get(node, furthest)
        removal = known.generation if known else 0
        if last is not None and last >= removal:
            _save_marks(layout, node, _marks(layout, node) | {app: removal + 1})
        is_final = known and (network.takeover or known.first or app in _marks(layout, node))
        if is_final and last is None and node in answers:
            raise NetworkError(
                f"nothing was added, as {node} still runs an earlier release, which would give it "
                f"the outcomes of the removed {app!r}. Upgrade first, or use another name"
            )


def take_on(
    layout: Layout, network: Network, node: str, usable: Keyring, read: AtNode, old: AtNode | None
) -> AtNode:
    """The generations that a node is about to run with. `old` are those that it runs with now."""
    keyring, apps = load_keyring(layout, node), network.nodes[node].applications

    def is_namesakes(app: str) -> bool:
        """With etcd, a host hears of an application before it gets its token and generation."""
        held = {*keyring.token_digests.get(app, ())}
        had_token = bool(held) or app in read.spans
        is_later = apps[app].since > keyring.exported_at
        return had_token and is_later and held.isdisjoint(usable.token_digests[app])

    present, marks = [app for app in apps if not is_namesakes(app)], _marks(layout, node)
    for app, span in old.spans.items() if old else ():
        marks[app] = max(marks.get(app, 0), span.first)
    spans = _taken_on(read.spans, keyring.token_digests, present, marks)
    with suppress(OSError):  # A reload does this too, and says if it cannot.
        _save_marks(layout, node, _news(spans, read.spans))
    return read._replace(spans=spans)


def note_reload(layout: Layout, nodes: Iterable[str]) -> None:
    """It counts for all these nodes, even if they are stopped."""
    with files.locked(layout.directory):
        table, network = load(layout), load_network(layout)
        if table.last:
            _save_marks(layout, _RELOAD, {"edit": table.last})
        for node, keyring in readable_keyrings(layout, network.nodes.keys() & nodes).items():
            read, present = table.nodes.get(node, {}), network.nodes[node].applications
            spans = _taken_on(read, keyring.token_digests, present, _marks(layout, node))
            _save_marks(layout, node, _news(spans, read))


def _taken_on(
    read: Mapping[str, Span],
    with_token: Iterable[str],
    present: Collection[str],
    marks: Mapping[str, int],
) -> dict[str, Span]:
    """One that is present has its own generation, even if files that were half copied lacked it."""
    spans = {}
    for app in {*read, *with_token, *marks}:
        span = read.get(app, Span())
        first = min(max(span.first, marks.get(app, 0)), span.generation)
        spans[app] = Span(span.generation, first if app in present else span.generation + 1)
    return spans


def _news(spans: Mapping[str, Span], read: Mapping[str, Span]) -> dict[str, int]:
    return {app: s.first for app, s in spans.items() if s.first > read.get(app, Span()).first}


def _marks(layout: Layout, node: str) -> dict[str, int]:
    found = sorted((int(path.suffix[1:]), path.stem) for path in layout.removal_marks(node))
    return {app: first for first, app in found}


def _save_marks(layout: Layout, node: str, firsts: Mapping[str, int]) -> None:
    had = {*layout.removal_marks(node)}
    wanted = {layout.removal_mark(node, app, first) for app, first in firsts.items()}
    files.write_all(dict.fromkeys(wanted - had, b""), files.PRIVATE)
    files.remove(had - wanted)
