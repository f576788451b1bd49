"""What a drained node would still lose, if it stopped or moved now."""

from entlink.wire.client_messages import Report

PAUSE_TAKES_S = 0.5
"""The last batches of paused orders are taken to have arrived after this long."""


def obstacles(report: Report, *, is_move: bool) -> list[str]:
    """A restart keeps the outcomes that applications have yet to save, and a move does not."""
    return [
        f"{'an unknown number of' if count is None else count} {what} on the link to {link.peer}"
        for link in report.links
        for count, what in (
            (link.held_qubits - link.standing_qubits, "qubits held"),
            (link.stored_orders, "stored orders"),
            (link.far_qubits, "qubits held at the other end"),
            (link.unsaved_outcomes if is_move else 0, "outcomes that no application has saved"),
        )
        if count != 0
    ]
