"""Numbers each application that is added, so that it inherits nothing from a removed namesake.

An application that is added again before its removal has taken effect keeps its number, and so its
orders. That is how its tokens are replaced. A note in the folder has the number until then.
"""

from collections.abc import Container, Mapping

from msgspec.structs import replace

from entlink.runtime.config import files
from entlink.runtime.config.keyring import Keyring
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import save_network
from entlink.system.paths import exists


class _Note(files.Versioned):
    generation: int
    is_exported: bool = False
    removal: int = 0
    """The notes of one command share it, and a later command's have a higher one."""


class _Given(files.Versioned):
    """The numbers that the network file has had."""

    last: int = 0
    present: dict[str, int] = {}  # noqa: RUF012 (msgspec copies defaults)
    """By `node/application`."""


def never_go_back(layout: Layout, network: Network) -> None:
    """Raise the numbers of a file that was put back. With etcd, its versions see to that."""
    if layout.is_exported or network.takeover:
        return
    known = files.read(layout.generations, _Given) if exists(layout.generations) else _Given()
    given = _Given(max(known.last, network.last_generation))
    is_raised, network.last_generation = given.last > network.last_generation, given.last
    for name, node in network.nodes.items():
        for app, entry in node.applications.items():
            if number := max(entry.generation, known.present.get(key := f"{name}/{app}", 0)):
                is_raised |= number > entry.generation
                given.present[key] = number
                node.applications[app] = replace(entry, generation=number)
    if is_raised:
        save_network(layout, network)
    if given != known:
        files.write_private({layout.generations: given})


def renew_revoked(
    network: Network,
    before: Network,
    keyrings: Mapping[str, Keyring],
    kept: Mapping[tuple[str, str], int],
) -> None:
    """An application that the file has named without a token is a new one, unless it is `kept`."""
    new = network.last_generation + 1
    for name in network.nodes.keys() & before.nodes.keys():
        apps, named = network.nodes[name].applications, before.nodes[name].applications
        for app in (apps.keys() & named.keys()) - keyrings[name].token_digests.keys():
            apps[app] = replace(apps[app], generation=kept.get((name, app), new))
            network.last_generation = max(network.last_generation, apps[app].generation)


def note_removal(layout: Layout, app: str, by_node: Mapping[str, int]) -> None:
    removal = 1 + max((note.removal for note in _notes(layout, app).values()), default=0)
    files.write_private(
        {layout.removal_note(node, app): _Note(n, removal=removal) for node, n in by_node.items()}
    )


def note_export(layout: Layout) -> None:
    """From now on the removals may take effect where this folder cannot see it."""
    notes = {path: files.read(path, _Note) for path in layout.removal_notes()}
    files.write_private(
        {
            path: replace(note, is_exported=True)
            for path, note in notes.items()
            if not note.is_exported
        }
    )


def nodes_with_note(layout: Layout, app: str) -> list[str]:
    return [path.parent.name for path in layout.removal_notes() if path.stem == app]


def _notes(layout: Layout, app: str) -> dict[str, _Note]:
    nodes = nodes_with_note(layout, app)
    return {node: files.read(layout.removal_note(node, app), _Note) for node in nodes}


def kept(layout: Layout, app: str, still_has_it: Mapping[str, bool]) -> dict[str, int]:
    """The application's number at each node where its removal has yet to take effect.

    `still_has_it` has the nodes' own answers. A silent node will start with its host's files, which
    are taken to have the removal once that has been exported, or a node has it or a later one.
    """
    notes = _notes(layout, app)
    reached = [note.removal for node, note in notes.items() if not still_has_it.get(node, True)]
    latest = max(reached, default=-1)
    return {
        node: note.generation
        for node, note in notes.items()
        if still_has_it.get(node, not note.is_exported and note.removal > latest)
    }


def make_removals_final(layout: Layout) -> None:
    """Call before the folder's files are reloaded."""
    with files.locked(layout.directory):
        files.remove(layout.removal_notes())


def drop_used_notes(
    layout: Layout, network: Network, with_token: Container[tuple[str, str]]
) -> None:
    """A note is of no more use once its application is back with a token, or its node is gone."""
    files.remove(
        path
        for path in layout.removal_notes()
        if path.parent.name not in network.nodes or (path.parent.name, path.stem) in with_token
    )


def note_read(layout: Layout, network: Network, node: str) -> None:
    """A node is about to run without the applications that `network` lacks."""
    present = network.nodes[node].applications
    files.remove(path for path in layout.removal_notes(node) if path.stem not in present)
