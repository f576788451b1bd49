"""Finds a driver by its name, and says what is wrong with one that does not work."""

import inspect
import pkgutil
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from entlink.hardware.driver import DriverError
from entlink.runtime.config.network import DEFAULT_DRIVER
from entlink.runtime.errors import NetworkError

GROUP = "entlink.drivers"
_BUILT_IN = {DEFAULT_DRIVER: "entlink.simulator.driver"}
"""Found without a search of the installed packages, which would slow every start."""
_PLAYS = {
    "link": "a whole link",
    "station": "a station alone",
    "device": "a device alone",
    "processor": "a processor",
}


def installed() -> dict[str, set[str]]:
    """By name, the objects that entry points give it to. More than one is a clash."""
    from importlib.metadata import entry_points

    found: dict[str, set[str]] = {}
    for entry in entry_points(group=GROUP):
        found.setdefault(entry.name, set()).add(entry.value)
    return found | {name: {target} for name, target in _BUILT_IN.items()}


class Driver:
    def __init__(self, name: str) -> None:
        self.name = name
        self.target = _BUILT_IN.get(name) or _find(name)
        with self._blamed(f"be loaded from {self.target}"):
            self._module = pkgutil.resolve_name(self.target)
        self.kinds = [kind for kind in _PLAYS if hasattr(self._module, f"open_{kind}")]
        """What it can open."""
        if not self.kinds:
            raise NetworkError(
                f"the driver {name!r} has neither open_station nor open_device in {self.target}"
            )

    def require(self, kind: str) -> None:
        if kind not in self.kinds:
            able = " or ".join(map(_PLAYS.__getitem__, self.kinds))
            raise NetworkError(f"the driver {self.name!r} plays {able}, not {_PLAYS[kind]}")

    def open(self, kind: str, link: str, protocol: type, *arguments: object) -> Any:
        """The result has all the members of `protocol`."""
        self.require(kind)
        with self._blamed(f"open the {kind} of {link}" if kind != "link" else f"open {link}"):
            opened = getattr(self._module, f"open_{kind}")(*arguments)
            if lacking := [name for name in _members(protocol) if not hasattr(opened, name)]:
                raise DriverError(f"its {type(opened).__name__} lacks {', '.join(lacking)}")
        return opened

    @contextmanager
    def _blamed(self, attempt: str) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            why = str(error) if isinstance(error, DriverError | OSError) else _located(error)
            raise NetworkError(f"the driver {self.name!r} cannot {attempt}: {why}") from error


def _find(name: str) -> str:
    drivers = installed()
    if name not in drivers:
        raise NetworkError(
            f"no driver {name!r} is installed; there {'are' if len(drivers) > 1 else 'is only'} "
            f"{', '.join(sorted(drivers))}"
        )
    target, *others = sorted(drivers[name])
    if others:
        raise NetworkError(f"{target} and {others[0]} are both installed as the driver {name!r}")
    return target


def _members(protocol: type) -> list[str]:
    bases = protocol.__mro__
    names = {name for base in bases for name in (*vars(base), *inspect.get_annotations(base))}
    return sorted(name for name in names if not name.startswith("_"))


def _located(error: Exception) -> str:
    frame = traceback.extract_tb(error.__traceback__)[-1]
    place = "" if frame.filename.startswith("<") else f" ({frame.filename}, line {frame.lineno})"
    return f"{type(error).__name__}: {error}{place}"
