"""A NetQASM application's folder: its roles, their inputs and nodes, and its links."""

from collections.abc import Sequence
from itertools import combinations
from pathlib import Path
from typing import Annotated, Any, TypeVar

import msgspec
import yaml
from msgspec import Meta, Struct

T = TypeVar("T")


class ApplicationError(Exception):
    """The application cannot run. The text says why."""


class _Loader(yaml.SafeLoader):
    """NetQASM writes tuples and complex numbers with Python's own tags."""


_Loader.add_constructor(
    "tag:yaml.org,2002:python/tuple",
    lambda loader, node: tuple(loader.construct_sequence(node, deep=True)),
)
_Loader.add_constructor(
    "tag:yaml.org,2002:python/complex", lambda loader, node: complex(loader.construct_scalar(node))
)


class _LinkSettings(Struct):
    node_name1: str
    node_name2: str
    fidelity: Annotated[float, Meta(gt=0.5, le=1)] = 1


class _NetworkFile(Struct):
    links: list[_LinkSettings] = []


class Application(Struct):
    folder: Path
    nodes: dict[str, str]
    """Each role's node."""
    inputs: dict[str, dict[str, Any]]

    @classmethod
    def load(cls, folder: Path, nodes: Sequence[str], inputs: Sequence[str]) -> "Application":
        """`nodes` has `ROLE=NODE` and `inputs` has `ROLE.NAME=YAML`. They override the files."""
        roles = sorted(path.stem.removeprefix("app_") for path in folder.glob("app_*.py"))
        if not roles:
            raise ApplicationError(f"{folder} has no app_ROLE.py, so it is no NetQASM application")
        placed = _read(folder / "roles.yaml", dict[str, str]) or {}
        given = {role: _read(folder / f"{role}.yaml", dict[str, Any]) or {} for role in roles}
        for text in nodes:
            role, _, node = text.partition("=")
            if role not in roles or not node:
                raise ApplicationError(f"{text!r} is not ROLE=NODE, with a role of {roles}")
            placed[role] = node
        for text in inputs:
            key, equals, value = text.partition("=")
            role, _, name = key.partition(".")
            if role not in roles or not (name and equals):
                raise ApplicationError(f"{text!r} is not ROLE.NAME=VALUE, with a role of {roles}")
            given[role][name] = _decode(value.encode(), object, key)
        return cls(folder.absolute(), {role: placed.get(role, role) for role in roles}, given)

    def links(self) -> dict[tuple[str, str], float]:
        """The fidelity of each link between the roles' nodes. With no file, all are perfect."""
        nodes = sorted({*self.nodes.values()})
        if described := _read(self.folder / "network.yaml", _NetworkFile):
            links: dict[tuple[str, str], float] = {}
            for link in described.links:
                a, b = sorted((link.node_name1, link.node_name2))
                if links.setdefault((a, b), link.fidelity) != link.fidelity:
                    raise ApplicationError(f"network.yaml gives {a} and {b} two fidelities")
            return {ends: fidelity for ends, fidelity in links.items() if {*ends} <= {*nodes}}
        return dict.fromkeys(combinations(nodes, 2), 1.0)


def _read(path: Path, kind: type[T]) -> T | None:
    return _decode(path.read_bytes(), kind, str(path)) if path.exists() else None


def _decode(text: bytes, kind: type[T], source: str) -> T | None:
    try:
        value = yaml.load(text, _Loader)
        return None if value is None else msgspec.convert(value, kind)
    except (msgspec.DecodeError, yaml.YAMLError, ValueError, RecursionError) as error:
        raise ApplicationError(f"{source}: {error}") from None
