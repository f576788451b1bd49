"""Has the build backend compile `entlink._native` into a wheel, or in place for an editable one."""

import os
import runpy
import sys
import sysconfig
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class NativeHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        if sys.platform != "linux" or os.environ.get("ENTLINK_CLIENT_ONLY"):
            return  # Only nodes and stations need it, and they need Linux.
        script = runpy.run_path(str(Path(__file__).with_name("build.py")))
        if version == "editable":
            script["build"](script["IN_PLACE"])
            return
        self._folder = TemporaryDirectory()
        target = Path(self._folder.name, "module.so")
        script["build"](target)
        build_data["force_include"][str(target)] = script["MODULE"]
        build_data["pure_python"] = False
        build_data["tag"] = "cp311-abi3-" + sysconfig.get_platform().replace("-", "_")
