"""The way between an heir and its node, which records their lines and can break."""

import json
from threading import Event

from .load import HEIR
from .network import Layout
from .record import Record
from .relay import Relay

RECORDED = (
    "order",
    "refused",
    "acknowledged",
    "verdict",
    "recorded",
    "complete",
    "resume",
    "status",
)
BREAKABLE = (
    *("order", "acknowledged", "refused", "incoming", "stored_pairs", "measured_pairs"),
    *("ack", "complete", "verdict", "ended", "cancel", "void"),
)


class Tap(Relay):
    """It never changes or reorders a line."""

    def __init__(self, layout: Layout, node: str, record: Record):
        self._name, self._record = node, record
        self._sessions: dict[int, str] = {}
        self.break_at: str | None = None  # the connection breaks once, just before such a line
        self.flowing = Event()  # while this is clear, what the node sends is held up
        self.flowing.set()
        super().__init__(layout, node, HEIR, copy_to=layout.relayed_credential(node))

    def passes(self, connection: int, line: bytes, from_node: bool) -> bool:
        if from_node:
            self.flowing.wait()
        message = json.loads(line)
        kind = message["type"]
        session = self._sessions.setdefault(connection, message.get("client"))
        if not (passed := kind != self.break_at):
            self.break_at = None
        if kind in RECORDED and "ref" not in message:
            order = message.get("order") or f"{self._name}/{HEIR}/{message['id']}"
            place = {"node": self._name, "session": session, "connection": connection}
            self._record.write("line", order=order, line=message, passed=passed, **place)
        return passed

    def hung_up(self, connection: int) -> None:
        self._record.write("hung_up", session=self._sessions.get(connection), connection=connection)
