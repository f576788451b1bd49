"""Picks the one leg by which a group counts in a link's service levels."""

from collections import defaultdict
from collections.abc import Iterable

from entlink.model.orders import Reason, group_of

_TELLING = "fulfilled", "unconfirmed", "running"
"""One such leg tells how the group stands, whatever became of the others. The first tells most."""


def spare(legs: Iterable[tuple[str, str, str]]) -> set[str]:
    """The names of all others. Each leg comes as its name, outcome and reason."""
    groups = defaultdict[str, list[tuple[int, bool, int, str]]](list)
    for name, outcome, reason in legs:
        rank = _TELLING[::-1].index(outcome) if outcome in _TELLING else -1
        groups[group_of(name)].append((rank, reason != Reason.CANCELLED, len(name), name))
    return {name for own in groups.values() for *_, name in sorted(own)[:-1]}
