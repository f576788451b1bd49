"""Short names for the modules that programs and drivers import, such as `entlink.virtual`."""

import sys
from importlib import import_module
from importlib.machinery import ModuleSpec
from types import ModuleType

_HOMES = {"audit": "lab", "scenario": "lab", "virtual": "lab", "clock": "system"}
"""The package of `entlink` that has each module."""


class ShortNames:
    """An import hook that gives one module both names, so that its classes exist once."""

    def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
        package, _, rest = name.partition(".")
        if package != "entlink" or rest.partition(".")[0] not in _HOMES:
            return None
        return ModuleSpec(name, self)  # type: ignore[arg-type]  # `importlib.abc` loads slowly

    def create_module(self, spec: ModuleSpec) -> None:
        """Python makes a blank module, which `exec_module` replaces."""

    def exec_module(self, module: ModuleType) -> None:
        name = module.__name__
        home = _HOMES[name.split(".")[1]]
        sys.modules[name] = import_module(name.replace("entlink.", f"entlink.{home}.", 1))
