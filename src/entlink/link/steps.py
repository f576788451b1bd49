"""What one end does about the facts that both ends publish, and about any that has become safe."""

from functools import partial

from entlink.link import recovery
from entlink.link.end import End
from entlink.link.history.entries import Removed
from entlink.link.order import LinkOrder
from entlink.link.role import Handler
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.wire.peer_messages import ArchiveBacklog, Merged, Summary, Synced
from entlink.wire.records import Accepted, Acked, Decided, Epoch, Fact, Noted, OrderArchived


class Steps:
    def __init__(self, end: End) -> None:
        self._end = end
        self._replica = end.replica

    def handlers(self) -> dict[type, Handler]:
        catch_up = partial(recovery.catch_up, self._end)
        return {
            Synced: self._on_synced,
            Acked: self._on_acked,
            Decided: self._on_decided,
            **dict.fromkeys((Accepted, OrderArchived, Noted), self._on_news),
            **dict.fromkeys((Summary, ArchiveBacklog, Merged), catch_up),
        }

    def synced(self, now: int) -> None:
        """This end's disk has what it had when the replica began the sync."""
        self._replica.end_sync()
        self._take_safe_facts(now)

    def _on_news(self, fact: Fact, now: int) -> None:
        if order := self._replica.receive(fact):
            self._end.changed(order, now)

    def _on_acked(self, acked: Acked, now: int) -> None:
        if order := self._replica.receive(acked):
            end, record = self._end, order.record
            if order.stored and record.grant is None:
                end.watch.acknowledged(order)
                if order.heralded < record.committed:  # The herald that the peer has is late here.
                    end.hardware.station.probe()
                    end.alarms[self._give_up_on_herald, order] = now + HANDOVER_LIMIT_NS
            if order.has_missed_pairs:
                end.qubits.heard_there(order, acked.cursor.lost if acked.for_good else (), now)
            end.changed(order, now)

    def _give_up_on_herald(self, order: LinkOrder, now: int) -> None:
        if order.record.grant is None and self._end.grants.fence(order):
            self._end.changed(order, now)

    def _on_decided(self, decided: Decided, now: int) -> None:
        if order := self._replica.receive(decided):
            self._end.watch.forget(order)
            self._end.changed(order, now)

    def _on_synced(self, synced: Synced, now: int) -> None:
        self._replica.synced_there(synced)
        self._end.watch.forget_sync()
        self._take_safe_facts(now)

    def _take_safe_facts(self, now: int) -> None:
        end = self._end
        for stamp, fact in self._replica.newly_safe():
            if isinstance(fact, Epoch):
                recovery.begin_epoch(end, fact, now)
                continue
            if isinstance(fact, Removed):
                recovery.begin_alone(end, now)
                continue
            if order := end.book.open.get(fact.name):
                end.changed(order, now)
            if stamp in end.grants.queue:
                end.to_arm.append(stamp)
        if end.to_arm:
            end.host.line.unarmed.setdefault(end, now)
        if end.epoch_is_due:
            end.role.new_condition(now)
