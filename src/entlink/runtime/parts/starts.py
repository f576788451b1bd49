"""How a node's earlier processes ended. The monitor tells crashes from planned work by that."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from entlink.model.config import Start
from entlink.runtime.config.layout import Layout


def note_start(layout: Layout, node: str, ledgers: Iterable[Path]) -> Start:
    """`ledgers` are those of the last run, which may have had other workers."""
    is_clean, count = True, 0
    for ledger in ledgers:
        try:
            layout.clean_stop(node, ledger).unlink()
        except OSError:
            is_clean = False
    with suppress(OSError, ValueError):
        count = int(layout.unplanned_starts(node).read_text())
    if not is_clean:
        count += 1
        with suppress(OSError):
            layout.unplanned_starts(node).write_text(str(count))
    return Start(is_clean, count)
