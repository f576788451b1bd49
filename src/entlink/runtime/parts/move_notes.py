"""Keeps the drain for a move across restarts and power cuts."""

from contextlib import suppress
from threading import Thread

from entlink.runtime.config import files
from entlink.runtime.config.layout import Layout

SYNC_WITHIN_S = 2
"""The node stands still meanwhile, and must be able to leave a disk whose syncs hang."""


def keep(layout: Layout, node: str, life: bytes | None) -> None:
    """Leave a note for this life of the node only, or none. Raises OSError unless it is synced."""
    wanted = {layout.move_note(node, life)} if life else set()
    for note in wanted:
        note.touch()
    for note in {*layout.move_notes(node)} - wanted:
        note.unlink()
    failures: list[OSError] = [TimeoutError(f"a sync takes over {SYNC_WITHIN_S} s")]

    def sync() -> None:
        try:
            files.flush([layout.run])
            failures.clear()
        except OSError as error:
            failures[0] = error

    with suppress(RuntimeError):  # No thread can be started.
        (thread := Thread(target=sync, daemon=True)).start()
        thread.join(SYNC_WITHIN_S)
    for failure in failures:
        raise failure
