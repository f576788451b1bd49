"""Which application an order belongs to at one end, now that names can be used again."""

from collections.abc import Mapping

from entlink.link.order import LinkOrder
from entlink.model.config import ApplicationConfig, NodeConfig
from entlink.model.names import app_of
from entlink.wire.records import REQUESTER


class Owners:
    """An application is a name and an ID. One from before 0.6.0 can have a range of IDs."""

    def __init__(self) -> None:
        self._applications: Mapping[str, ApplicationConfig] = {}
        self._last_id = 0

    def configure(self, config: NodeConfig) -> None:
        self._applications, self._last_id = config.applications, config.last_application_id

    def label(self, order: LinkOrder) -> LinkOrder:
        """A namesake's order gets an `app` that no client can have, so none can reach it."""
        name, id = _owner_of(order)
        present = self._applications.get(name)
        is_namesakes = present and id is not None and not present.owns(id)
        order.app = f"{name}.{id}" if is_namesakes else name
        return order

    def id_of(self, name: str) -> int | None:
        return present.id if (present := self._applications.get(name)) else None

    def is_present(self, name: str, id: int | None) -> bool:
        """Whether the application that now has this name is the one of this ID, if there is one."""
        present = self._applications.get(name)
        return present is not None and (id is None or present.owns(id))

    def is_removed(self, order: LinkOrder) -> bool:
        return self.has_lost(*_owner_of(order))

    def has_lost(self, name: str, id: int | None) -> bool:
        """Whether the application is removed. One that is newer than this node's files is not."""
        if present := self._applications.get(name):
            return id is not None and id < present.first_id
        return (id or 0) <= self._last_id


def _owner_of(order: LinkOrder) -> tuple[str, int | None]:
    """An order that no receiver has accepted yet is for any application of that name."""
    record = order.record
    if order.side == REQUESTER:
        return app_of(order.flow), record.ticket.app_id
    is_accepted = record.receiver_bases is not None
    return record.ticket.receiver, record.notes.receiver_id if is_accepted else None
