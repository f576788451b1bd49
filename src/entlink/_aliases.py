"""Short names for the tools in `entlink.lab` that programs import, such as `entlink.virtual`."""

import sys
from importlib import import_module
from importlib.machinery import ModuleSpec
from types import ModuleType

_TOOLS = ("audit", "scenario", "virtual")


class LabAliases:
    """An import hook that gives one module both names, so that its classes exist once."""

    def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
        package, _, rest = name.partition(".")
        if package != "entlink" or rest.partition(".")[0] not in _TOOLS:
            return None
        return ModuleSpec(name, self)  # type: ignore[arg-type]  # `importlib.abc` loads slowly

    def create_module(self, spec: ModuleSpec) -> None:
        """Python makes a blank module, which `exec_module` replaces."""

    def exec_module(self, module: ModuleType) -> None:
        name = module.__name__
        sys.modules[name] = import_module(name.replace("entlink.", "entlink.lab.", 1))
