"""Numbers each application that is added, so that it inherits nothing from a removed namesake.

An application that is added again before its removal has taken effect keeps its number, and so its
orders. That is how its tokens are replaced. A note in the folder has the number until then.
"""

from collections.abc import Mapping

from entlink.runtime.config import files
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.system.paths import exists


class _Note(files.Versioned):
    generation: int


def note_removal(layout: Layout, app: str, by_node: Mapping[str, int]) -> None:
    files.write_private({layout.removal_note(node, app): _Note(n) for node, n in by_node.items()})


def kept_generation(layout: Layout, node: str, app: str) -> int | None:
    path = layout.removal_note(node, app)
    return files.read(path, _Note).generation if exists(path) else None


def make_removals_final(layout: Layout) -> None:
    """Call before the folder's files are reloaded or exported."""
    files.remove(layout.removal_notes())


def note_read(layout: Layout, network: Network, node: str) -> None:
    """A node is about to run without the applications that `network` lacks."""
    present = network.nodes[node].applications
    files.remove(path for path in layout.removal_notes(node) if path.stem not in present)
