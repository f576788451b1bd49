"""A host has a version before its parts do, and a part can fail to take one on."""

from collections.abc import Callable
from contextlib import suppress

import msgspec

from entlink.runtime.config.concerns import shared_concerns
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network, is_node
from entlink.runtime.parts import desk, locks
from entlink.runtime.parts.desk import Caller, DeskAnswer, Question

_REPORT = Question("report")


class Reloads:
    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        running = (name for name in locks.running(layout) if is_node(name))
        self._marks: dict[str, bytes | None] = dict.fromkeys(running)
        """Those of the secrets with which each node was last seen to run."""
        self._versions: dict[str, int] = {}
        """Each part was last seen to run with this one."""
        self._calls: dict[str, Caller] = {}

    def lagging(self, network: Network, host: str) -> list[str]:
        """The nodes that may run here with other secrets than this version names."""
        named = network.secret_marks
        own = {n: named.get(n, b"") for n, at in network.nodes.items() if at.host == host}
        self._marks = own | {n: at for n, at in self._marks.items() if n in network.nodes}
        for part in self._calls.keys() - self._marks.keys() - self._versions.keys():
            self._calls.pop(part).close()
        lagging = []
        for node in self._marks:
            wanted = named.get(node, b"")
            if self._is_behind(node, lambda: self._marks[node] != wanted):  # noqa: B023
                lagging.append(node)
            else:
                self._marks[node] = wanted
        return lagging

    def stale(self, network: Network, host: str) -> list[str]:
        """The parts that have yet to take on a version which concerns them."""
        concerns = shared_concerns(self._layout)
        if concerns.version < network.revision.number:
            return [*network.parts_on(host)]
        self._versions = {part: self._versions.get(part, 0) for part in concerns.since}
        return [
            part
            for part, since in concerns.since.items()
            if self._is_behind(part, lambda: self._versions[part] < since)  # noqa: B023
        ]

    def _is_behind(self, part: str, seems_so: Callable[[], bool]) -> bool:
        """It never waits, and a paused part gets only one question."""
        if not seems_so():
            return False
        with suppress(OSError):
            if caller := self._calls.get(part):
                if (data := caller.receive(0)) is None:
                    return True
                self._calls.pop(part).close()
                if data:
                    self._note(part, msgspec.msgpack.decode(data, type=DeskAnswer))
            if not locks.is_running(self._layout, part):  # It reads the files when it starts.
                return False
            if seems_so() and (new := desk.call(self._layout, part, _REPORT)):
                self._calls[part] = new
        return seems_so()

    def _note(self, part: str, answer: DeskAnswer) -> None:
        if part in self._marks:
            self._marks[part] = answer.marks
        self._versions[part] = answer.version
