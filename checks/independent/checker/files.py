"""Reads the applications' records and the simulator's."""

import json
from dataclasses import dataclass
from pathlib import Path


@dataclass
class Records:
    parts: list[list[dict]]  # one for each recording process, each starting with its header
    truth: list[dict]


def read_lines(path: Path) -> list[dict]:
    """A killed writer may tear a line, but only its last."""
    lines = path.read_text().splitlines()
    entries = []
    for line, following in zip(lines, [*lines[1:], None], strict=True):
        try:
            entries.append(json.loads(line))
        except ValueError:
            if following is not None and '"header"' not in following:
                raise ValueError(f"{path} has a damaged line: {line[:80]}") from None
    return entries


def read(folders: list[Path]) -> Records:
    """Everything in any `records` or `truth` folder at or below these."""

    def under(name: str) -> list[list[dict]]:
        found = {path for top in folders for path in top.resolve().rglob("*.jsonl")}
        paths = sorted(path for path in found if path.parent.name == name)
        return [lines for path in paths if path.stat().st_size and (lines := read_lines(path))]

    return Records(under("records"), [entry for part in under("truth") for entry in part])
