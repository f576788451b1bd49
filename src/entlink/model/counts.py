"""Counts by name."""

from collections import Counter


def count_down(counts: Counter[str], name: str, by: int = 1) -> None:
    """A name at zero is dropped, or every name that was ever counted would stay."""
    if left := counts.pop(name, 0) - by:
        counts[name] = left
