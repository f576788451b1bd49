"""Reads a scenario folder and checks every value before anything starts."""

from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import TypeVar

from entlink.lab.scenario import cells
from entlink.lab.scenario.actions import ACTIONS
from entlink.lab.scenario.rows import Link, Order, Scenario
from entlink.lab.scenario.table import CsvTable, ScenarioError
from entlink.model.names import link_name
from entlink.model.orders import (
    MAX_DEADLINE_MS,
    MAX_HOLD_MS,
    MAX_PAIRS,
    MIN_DEADLINE_MS,
    MIN_PERIOD_MS,
    Mode,
)
from entlink.model.physics import LIMITS
from entlink.runtime.config.network import OPERATOR
from entlink.runtime.faults import EVERYTHING, Fault

Value = TypeVar("Value")

MAX_TIME_S = 1e9

_MODES: tuple[Mode, ...] = ("keep", "measure")


def read_scenario(folder: Path, *, virtual: bool = False) -> Scenario:
    """With `virtual`, faults.csv may also name the actions that only a virtual cluster has."""
    if not folder.is_dir():
        raise ScenarioError(f"{folder} is not a folder; a scenario is links.csv and orders.csv")
    links = read_links(folder / "links.csv")
    orders = read_orders(folder / "orders.csv", links)
    faults_path = folder / "faults.csv"
    faults = read_faults(faults_path, links, virtual=virtual) if faults_path.exists() else []
    for path in () if faults_path.exists() else folder.iterdir():
        if path.name.casefold() in ("faults.csv", "fault.csv", "faults.csv.csv"):
            raise ScenarioError(f"{path} would be ignored: rename it to faults.csv")
    return Scenario(links, orders, faults)


def read_links(path: Path) -> list[Link]:
    table = CsvTable(path, Link.__struct_fields__, optional=("best_fidelity",))

    def whole(column: str) -> list[int]:
        return table.column(column, partial(cells.count, table, int(LIMITS[column][1])))

    def real(column: str) -> list[float]:
        return table.column(column, partial(cells.number, table, *LIMITS[column]))

    links = list(
        map(
            Link,
            table.column("a", cells.name),
            table.column("b", cells.name),
            whole("qubits"),
            whole("emitters"),
            real("km"),
            real("attempt_hz"),
            real("success_prob"),
            real("fidelity"),
            real("decay_ms"),
            table.column(
                "best_fidelity", lambda cell: cells.number(table, 0, 1, cell) if cell else None
            ),
        )
    )
    first_seen: dict[str, int] = {}
    spellings: dict[str, tuple[str, int]] = {}
    for index, link in enumerate(links):
        if table.sound(index, *LIMITS):
            for column, objection in link.calibration.objections():
                table.complain(index, column, objection)
        if not table.sound(index, "a", "b"):
            continue
        if link.a == link.b:
            table.complain(index, "b", "is at both ends of the link")
        if (first := first_seen.setdefault(link.name, index)) != index:
            row = table.row_number(first)
            table.complain(index, "b", f"is already joined to {link.a} in row {row}")
        for column, node in (("a", link.a), ("b", link.b)):
            usual, row = spellings.setdefault(node.lower(), (node, table.row_number(index)))
            if usual != node:
                table.complain(index, column, f"differs only in case from {usual!r} in row {row}")
    table.check()
    if not links:
        raise ScenarioError(f"{path} has no links below its header")
    return links


def read_orders(path: Path, links: Sequence[Link]) -> list[Order]:
    table = CsvTable(
        path, Order.__struct_fields__, optional=("use_within_ms", "period_ms", "periods", "own_id")
    )
    nodes = {end for link in links for end in (link.a, link.b)}
    modes = table.column("mode", partial(cells.word, _MODES))

    def node(cell: str) -> str:
        if cell not in nodes:
            raise ValueError("is not a node in links.csv")
        return cell

    def optional(column: str, parse: Callable[[str], Value]) -> list[Value | None]:
        return table.column(column, lambda cell: parse(cell) if cell else None)

    def for_stored_pairs(column: str, parse: Callable[[str], Value], unused: Value) -> list[Value]:
        values = optional(column, parse)
        for index, value in enumerate(values):
            if value is None and modes[index] == "keep":
                table.complain(index, column, "needs a value in a keep order")
        return [unused if value is None else value for value in values]

    orders = list(
        map(
            Order,
            table.column("at_s", partial(cells.number, table, 0, MAX_TIME_S)),
            table.column("app", _application),
            table.column("node", node),
            table.column("peer", node),
            modes,
            table.column("pairs", partial(cells.count, table, MAX_PAIRS)),
            table.column("min_fidelity", partial(cells.number, table, 0, 1)),
            table.column(
                "deadline_ms", partial(cells.number, table, MIN_DEADLINE_MS, MAX_DEADLINE_MS)
            ),
            for_stored_pairs("together", cells.truth, False),
            for_stored_pairs("hold_ms", partial(cells.number, table, 0, MAX_HOLD_MS), 0.0),
            optional("use_within_ms", partial(cells.number, table, 0, MAX_HOLD_MS)),
            optional("period_ms", partial(cells.number, table, MIN_PERIOD_MS, MAX_DEADLINE_MS)),
            optional("periods", partial(cells.count, table, MAX_PAIRS)),
            optional("own_id", cells.truth),
        )
    )
    joined = {ends for link in links for ends in ((link.a, link.b), (link.b, link.a))}
    for index, order in enumerate(orders):
        if (order.node, order.peer) not in joined and table.sound(index, "node"):
            table.complain(index, "peer", f"has no link to {order.node} in links.csv")
        if order.use_within_ms and table.sound(index, "mode", "hold_ms"):
            if order.mode != "keep":
                table.complain(index, "use_within_ms", "applies only to a keep order")
            elif order.use_within_ms > order.hold_ms:
                table.complain(index, "use_within_ms", "is longer than the order's hold_ms")
        if (order.periods or order.period_ms) and table.sound(index, *Order.__struct_fields__):
            objection = order.terms.objection if order.mode == "keep" else "it needs a keep order"
            if objection:
                column = "periods" if order.periods else "period_ms"
                table.complain(index, column, f"cannot be served: {objection}")
    table.check()
    return orders


def read_faults(path: Path, links: Sequence[Link], *, virtual: bool = False) -> list[Fault]:
    table = CsvTable(path, Fault.__struct_fields__)
    kinds = {end: "node" for link in links for end in (link.a, link.b)}
    kinds |= {link.name: "link" for link in links}
    kinds[EVERYTHING] = "any"

    def target(cell: str) -> str:
        if ">" in cell:
            sender, _, receiver = (end.strip() for end in cell.partition(">"))
            known = [link_name(sender, receiver)]
            if EVERYTHING in (sender, receiver):
                known = [end for end in (sender, receiver) if ":" not in end and end != EVERYTHING]
            if not known or known[0] not in kinds:
                raise ValueError("is not a direction of a link in links.csv")
            return f"{sender}>{receiver}"
        a, colon, b = cell.partition(":")
        name = link_name(a.strip(), b.strip()) if colon else cell
        if name not in kinds:
            raise ValueError(f"is not a {'link' if colon else 'node'} in links.csv")
        return name

    rows = zip(
        table.column("at_s", partial(cells.number, table, 0, MAX_TIME_S)),
        table.column("action", partial(cells.word, ACTIONS)),
        table.column("target", target),
        table.column("for_s", partial(cells.number, table, 0, MAX_TIME_S)),
        table.column("value", str),
        strict=True,
    )
    faults = []
    for index, (at_s, name, aimed_at, for_s, cell) in enumerate(rows):
        if not table.sound(index, "action"):
            continue
        action = ACTIONS[name]
        if action.virtual_only and not virtual:
            table.complain(index, "action", "works only with --virtual")
        if action.target != "any" and kinds.get(aimed_at) not in ("any", action.target):
            table.complain(index, "target", f"is not a {action.target}, which {name} needs")
        try:
            value = cells.number(table, *action.value, cell) if action.value else 0.0
        except ValueError as problem:
            table.complain(index, "value", str(problem))
        else:
            faults.append(Fault(at_s, name, aimed_at, for_s, value))
    table.check()
    return faults


def _application(cell: str) -> str:
    if cell == OPERATOR:
        raise ValueError("is reserved for each node's operator")
    return cells.name(cell)
