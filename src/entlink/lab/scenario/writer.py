"""Writes a scenario folder."""

import csv
from collections.abc import Sequence
from pathlib import Path

from msgspec import Struct

from entlink.lab.scenario.rows import Link, Order, Scenario
from entlink.runtime.faults import Fault


def write_scenario(scenario: Scenario, folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    is_tunable = any(link.best_fidelity for link in scenario.links)
    columns = Link.__struct_fields__[: None if is_tunable else -1]
    _write(folder / "links.csv", columns, scenario.links)
    _write(folder / "orders.csv", Order.__struct_fields__, scenario.orders)
    _write(folder / "faults.csv", Fault.__struct_fields__, scenario.faults)


def _write(path: Path, header: Sequence[str], rows: Sequence[Struct]) -> None:
    """Without the optional columns that no row uses."""
    unused = {name for name in header if rows and all(getattr(r, name) is None for r in rows)}
    header = [name for name in header if name not in unused]
    with path.open("w", newline="", encoding="utf-8") as file:
        out = csv.writer(file, lineterminator="\n")
        out.writerow(header)
        for row in rows:
            values = [getattr(row, name) for name in header]
            out.writerow([str(v).lower() if isinstance(v, bool) else v for v in values])
