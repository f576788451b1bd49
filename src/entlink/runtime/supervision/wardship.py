"""Keeps a host's warden running, in a network with take-over."""

import logging
import os

from entlink.model.time import NEVER, SECOND
from entlink.runtime import linux
from entlink.runtime.config import files, versions
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.memory import VersionMemory
from entlink.runtime.config.network_file import load_network
from entlink.runtime.errors import NetworkError
from entlink.runtime.io.loop import Loop
from entlink.runtime.parts.control import STOP_GRACE_S, WardenOptions
from entlink.runtime.parts.forking import fork

RESTART_EVERY_NS = SECOND

log = logging.getLogger(__name__)


def layout_for(layout: Layout, host: str | None) -> Layout:
    """With take-over, the parts get the network file from the warden, and not from the disk."""
    if not (layout.versions() or load_network(layout).takeover):
        return layout
    if not (host and layout.is_exported and layout.is_for(host)):
        raise NetworkError(
            "with take-over, each host runs from a folder of its own: "
            "run `entlink export HOST OUT`, and then `entlink up --host HOST --dir OUT`"
        )
    files.read_bytes(layout.hosts_key, private=True)
    return Layout(layout.directory, VersionMemory())


class Wardship:
    def __init__(self, loop: Loop, layout: Layout, options: WardenOptions) -> None:
        self.held_parts = versions.newest(layout).network.parts_held_by(options.host)
        self._loop, self._layout, self._options = loop, layout, options
        self._pid = self._ended = self._start_at = 0
        # Now, as a later release may be installed by the time that a warden has to start again.
        from entlink.runtime.takeover.warden import run_warden

        self._run_warden = run_warden
        self.tend()

    def tend(self) -> int:
        """Start the warden if that is due, and say when to call again."""
        if not self._pid and (now := linux.now_ns()) >= self._start_at:
            self._start_at = now + RESTART_EVERY_NS
            try:
                self._pid = fork("warden", self._become)
            except OSError as error:
                log.error("cannot start the warden: %s", error)
                return self._start_at
            self._ended = linux.pidfd_open(self._pid)
            self._loop.watch(self._ended, self._mourn)
        return NEVER if self._pid else self._start_at

    def signal(self, number: int) -> None:
        if self._pid:
            os.kill(self._pid, number)

    def await_end(self) -> None:
        """Give a warden that was told to stop the time to say so in etcd."""
        if self._pid:
            linux.is_readable(self._ended, STOP_GRACE_S / 2)

    def _become(self) -> None:
        linux.close_files_except(-1)
        try:
            self._run_warden(self._layout, self._options)
        except (NetworkError, OSError) as error:
            log.critical("cannot go on: %s", error)
            raise

    def _mourn(self, _events: int) -> None:
        pid, status = os.waitpid(self._pid, os.WNOHANG)
        if pid:
            self._loop.forget(self._ended)
            os.close(self._ended)
            self._pid = 0
            code = os.waitstatus_to_exitcode(status)
            log.warning("the warden ended with status %d; restarting it", code)
