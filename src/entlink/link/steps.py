"""What one end does about the facts that both ends publish, and about any that has become safe.

`End.changed` has every part review the order, unless it is still flat.
"""

from functools import partial

from entlink.link import recovery
from entlink.link.end import End
from entlink.link.history.entries import Removed
from entlink.link.history.replica import SERVING
from entlink.link.leeway import leeway_of_verdict
from entlink.link.order import LinkOrder
from entlink.link.role import Handler
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.wire.peer_messages import ArchiveBacklog, Merged, Shared, Summary, Synced, WantSync
from entlink.wire.records import (
    RECEIVER,
    REQUESTER,
    Accepted,
    Acked,
    Decided,
    Epoch,
    Fact,
    Milestone,
    Noted,
    OrderArchived,
    TicketFact,
    WindowsChanged,
)

_ABOUT_THE_LINK = Epoch | Removed | TicketFact | WindowsChanged | Milestone


class Steps:
    def __init__(self, end: End) -> None:
        self._end = end
        self._replica = end.replica

    def handlers(self) -> dict[type, Handler]:
        catch_up = partial(recovery.catch_up, self._end)
        return {
            Synced: self._on_synced,
            Shared: self._on_shared,
            Milestone: self._on_milestone,
            WantSync: self._on_want_sync,
            **dict.fromkeys((OrderArchived, Noted), self._on_news),
            **dict.fromkeys((Summary, ArchiveBacklog, Merged), catch_up),
        }

    def synced(self, now: int) -> None:
        """This end's disk has what it had when the replica began the sync.

        A lead that receives an order arms it now, which saves a trip. The station also needs the
        follower's arm, which comes only once the order is safe and can no longer be refused.
        """
        end = self._end
        end.replica.end_sync()
        self._take_safe_facts(now)
        for stamp in end.replica.on_own_disk() if end.grants.queue and end.leads else ():
            if (queued := end.grants.queue.get(stamp)) and (order := queued.order).side == RECEIVER:
                is_whole = len(queued.grant.bells) == order.terms.pairs
                if is_whole and not order.standing:
                    end.want_arm(stamp, now)

    def decide(self, order: LinkOrder, decided: Decided, now: int) -> None:
        """Publish the verdict of the order's holder. Only the second disk may take its time."""
        leeway = leeway_of_verdict(self._end, decided, now)
        order = self._replica.publish_step(decided, leeway) or order
        self._end.host.log.hurry()
        self._decided(order, now)

    def _on_news(self, fact: Fact, now: int) -> None:
        if (order := self._replica.receive(fact)) and not order.is_flat:
            self._end.changed(order, now)

    def _on_milestone(self, milestone: Milestone, _: int) -> None:
        self._replica.receive(milestone)

    def on_accepted(self, accepted: Accepted, now: int) -> None:
        """From the follower, this is also its word that it has an order on a ticket."""
        end = self._end
        if order := self._replica.receive(accepted):
            if order.record.book and end.replica.state is SERVING:
                end.share(order, now)
            end.changed(order, now)

    def _on_shared(self, shared: Shared, now: int) -> None:
        if order := self._end.book.open.get(shared.name):
            self._end.share(order, now)

    def on_acked(self, acked: Acked, now: int) -> None:
        if order := self._replica.receive(acked):
            end, record = self._end, order.record
            if order.stored and record.grant is None:
                if order.side == REQUESTER or not record.ended:
                    end.watch.forget(order)
                if order.heralded < record.committed:  # The herald that the peer has is late here.
                    end.hardware.station.probe()
                    end.alarms[self._give_up_on_herald, order] = now + HANDOVER_LIMIT_NS
            if order.has_missed_pairs or order.terms.use_within_ms:  # which counts from this
                end.qubits.heard_there(order, acked.cursor.lost if acked.for_good else (), now)
            end.changed(order, now)

    def _give_up_on_herald(self, order: LinkOrder, now: int) -> None:
        if order.record.grant is None and self._end.grants.fence(order):
            self._end.changed(order, now)

    def on_decided(self, decided: Decided, now: int) -> None:
        if order := self._replica.receive(decided, leeway_of_verdict(self._end, decided, now)):
            self._decided(order, now)

    def _decided(self, order: LinkOrder, now: int) -> None:
        self._end.watch.forget(order)
        self._end.changed(order, now)

    def _on_want_sync(self, _: WantSync, now: int) -> None:
        self._replica.await_all()
        self._replica.make_safe(is_urgent=True)

    def _on_synced(self, synced: Synced, now: int) -> None:
        self._replica.synced_there(synced)
        self._end.watch.forget_sync()
        self._take_safe_facts(now)

    def _take_safe_facts(self, now: int) -> None:
        """Act on each fact that has become safe, and watch for the peer's word on the others."""
        end, replica = self._end, self._replica
        measured: dict[LinkOrder, None] = {}  # Their facts mostly become safe in twos.
        while safe := replica.next_safe():
            stamp, fact = safe
            if isinstance(fact, _ABOUT_THE_LINK):
                if isinstance(fact, Epoch):
                    recovery.begin_epoch(end, fact, now)
                elif isinstance(fact, Removed):
                    recovery.begin_alone(end, now)
                elif isinstance(fact, WindowsChanged):
                    end.milestones.follow_windows(now)
                    end.applications.windows_are_safe(now)
                elif isinstance(fact, Milestone):
                    end.milestones.is_safe(fact, now)
                    if fact.is_urgent and end.host.audience.is_present:
                        end.host.audience.wake_at = 0
                else:
                    end.tickets.is_safe(fact, end.applications.books_closed)
            elif order := end.book.open.get(fact.name):
                is_verdict = type(fact) is Decided and fact.verdict is order.record.verdict
                if not order.stored:
                    measured[order] = None
                elif not (order.is_flat and (stamp or is_verdict)):
                    end.changed(order, now)
                elif is_verdict:
                    end.applications.fulfilled(order, now)
                elif not order.is_shared:
                    end.applications.shared(order, now)
            if stamp in end.grants.queue:
                end.want_arm(stamp, now)
        for order in measured:
            end.changed(order, now)
        if end.coverage.unsafe:
            end.coverage.take_safe()
        if replica.awaits_peer or replica.peer_leeway_ns:
            leeway_ns = 0 if replica.awaits_peer else replica.peer_leeway_ns
            end.watch.expect_sync(2 * end.host.load.syncs.delay.slow_ns, leeway_ns, now)
        if end.epoch_is_due:
            end.role.new_condition(now)
