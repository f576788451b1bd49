"""The qubits of programs that were given up. Nobody knows what was done to them.

So they count as gone in this client's later programs, until the node has freed them.
"""

from itertools import islice

from entlink.client import events
from entlink.client.errors import NodeBusy
from entlink.client.session import Session
from entlink.model.processor import MAX_OPERATIONS
from entlink.model.time import MS
from entlink.wire import client_messages as wire
from entlink.wire.program_messages import ReleaseQubit

MAX_RELEASES = 256
"""So many programs of releases can be unanswered."""
MAX_UNSENT = 65_536
_RETRY_NS = 10 * MS
"""A refused release goes again with the client's next line, or else after so long."""


class GivenUpQubits:
    def __init__(self) -> None:
        self.by_program: dict[int, set[str]] = {}
        """By an unanswered program's `ref`, the qubits that count as gone in it."""
        self.releases: dict[int, set[str]] = {}
        """By `ref`, the qubits that the node has been asked to free."""
        self._unsent: dict[str, None] = {}

    def among(self, names: set[str]) -> set[str]:
        """Those of a new program's qubits that count as gone, though the node may have them."""
        if len(self._unsent) > MAX_UNSENT:
            raise NodeBusy("the node has yet to free the qubits of too many unanswered programs")
        return (self._unsent.keys() & names).union(*(names & r for r in self.releases.values()))

    def spoilt_before(self, ref: int) -> list[int]:
        """The earlier programs whose results can make more qubits count as gone."""
        return [earlier for earlier, gone in self.by_program.items() if gone and earlier < ref]

    def add(self, session: Session, names: set[str], ref: int, now: int) -> None:
        """They are gone in every program after that of this `ref`."""
        for later, gone in self.by_program.items():
            if later > ref:
                gone |= names
        self._unsent |= dict.fromkeys(sorted(names))
        self._send(session, now)

    def answered(self, session: Session, ref: int, answer: events.Answer, now: int) -> None:
        names = self.releases.pop(ref)
        if is_refused := isinstance(answer, wire.Error) and answer.code == "busy":
            self._unsent |= dict.fromkeys(sorted(names))
        if not self.releases:
            self._send(session, now, now + _RETRY_NS if is_refused else 0)

    def _send(self, session: Session, now: int, by: int = 0) -> None:
        while self._unsent and len(self.releases) < MAX_RELEASES and not session.closed:
            names = [*islice(self._unsent, MAX_OPERATIONS)]
            releases = [*map(ReleaseQubit, names)]
            ref = session.ask_aside(wire.RunProgram, now, send_by=by, operations=releases)
            self.releases[ref] = {*names}
            for name in names:
                del self._unsent[name]
