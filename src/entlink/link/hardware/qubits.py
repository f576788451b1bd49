"""The qubits that one end holds for heralded pairs.

    heralded -> handed over -> released, measured or reclaimed

The device's own timer is the backstop: it frees a qubit once the latest T and the hold are over.
A short hold usually ends long before the halves' first timers do, and then needs no `Keep` at all.
"""

from collections.abc import Callable, Iterable

from msgspec import Struct, field

from entlink.link.alarms import Alarms
from entlink.link.hardware.commands import Commands
from entlink.link.hardware.grants import Withdrawn
from entlink.link.order import LinkOrder
from entlink.model.names import pair_prefix
from entlink.model.orders import Terms
from entlink.model.runs import Runs, covers
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.time import MAX_DRIFT, MS, NEVER
from entlink.wire.clock import RemoteClock
from entlink.wire.records import Grant
from entlink.wire.station_messages import Herald

_LAST_REQUEST_NS = 2 * MS
"""A hold lasts this much longer, for a request that is made at its very end."""
_OVERDUE_NS = MS
"""A hold is overdue this much later still. A hand-over and a release usually take less."""
_LATE_NS = 3 * MS
_DRIFTED = 1 + 2 * MAX_DRIFT
_LEAST_UNKEPT_NS = 10 * MS
"""Without a `Keep`, halves must outlast their hold by this much, as the node may run late."""


class Hold(Struct, eq=False):
    """This end's halves of one herald."""

    order: LinkOrder
    grant: Grant
    herald: Herald
    position: int
    end: int
    prefix: str
    halves: dict[str, int]
    """By pair ID, the halves that the application has not released or measured."""
    since: int
    limit: int
    """The pairs may be handed over before this time on this node's clock."""
    hold_ns: int
    """The order's hold, with room for drift and for a last request."""
    is_kept: bool
    """Whether the device has been sent `Keep`."""
    sent_to: str = ""
    """The one client that may hand the pairs over. Until there is one, nobody can use them."""
    taken_at: int = NEVER
    """When the application said that it has the pairs."""
    clock: int = 0
    """Of a leg: the name of the link's clock, without which its set's age is unknown."""
    chosen_limit: int = 0
    """A leg's holder has chosen its round, so either end may hand the set over until then."""
    is_early: bool = False
    """The chosen set's receiver may wait for its turn."""
    chosen_at: int = NEVER
    """When this end sent that set to its client again."""
    waived_here: bool = False
    """The application has lost the pairs, and none of its clients can yet hand them over."""
    waived_there: bool = False
    corrected: frozenset[int] = frozenset()
    heard_there_at: int = NEVER
    """When this end first found that the other application has the pairs."""
    is_orphaned: bool = False
    """The peer has restarted, which resets the other halves."""
    is_outdated: bool = False
    """The link has changed since the herald, so the pairs are not handed over again."""
    is_spare: bool = False
    """Only the other end may hand the pairs over."""
    ceiling: int = NEVER
    """Where a spare's grant was closed, if this end has heard. The order lacks any later pair."""
    overstays: bool = False
    """The hold has lasted so long that the lead has been told."""
    timed: int = 0
    """So many of its halves are free, and have been added to the link's usage."""
    forgotten_refs: dict[str, range] = field(default_factory=dict)
    """By client, a range with the `ref` of each forgotten operation on these halves."""

    @property
    def recurs(self) -> bool:
        """Whether a standing order still runs, so another set may come before this one is gone."""
        return bool(self.order.standing) and not self.order.record.ended


def hold_ns_of(terms: Terms) -> int:
    return int(terms.hold_ns * _DRIFTED) + _LAST_REQUEST_NS


def kept_until(herald: Herald, terms: Terms) -> int:
    """The device's timers allow for the latest T, as this node may run late."""
    return herald.bound_at + HANDOVER_LIMIT_NS + hold_ns_of(terms)


class Qubits:
    def __init__(
        self,
        link: str,
        clock: RemoteClock,
        commands: Commands,
        alarms: Alarms,
        *,
        freed: Callable[[Hold, int], None],
        overdue: Callable[[], None],
        overstays: Callable[[Hold, int, int], None],
    ) -> None:
        """`overdue` asks the peer for the acknowledgement that a hold may be waiting for.

        `overstays` is told how much longer a hold can last, once it is well over its time.
        """
        self.by_pair: dict[str, Hold] = {}
        self._link = link
        self._clock = clock
        self._commands = commands
        self._alarms = alarms
        self._freed = freed
        self._overdue = overdue
        self._overstays = overstays

    def held(self) -> list[int]:
        return [hold.halves[pair] for pair, hold in self.by_pair.items()]

    def hold_of(self, app: str, pair: str) -> Hold | None:
        """The pair's hold, if that application may act on the pair."""
        hold = self.by_pair.get(pair)
        return hold if hold and hold.sent_to and hold.order.app == app else None

    def sent_set(self, order: LinkOrder) -> Hold | None:
        holds = self.by_pair.values()
        return next((hold for hold in holds if hold.order is order and hold.sent_to), None)

    def hold(
        self, order: LinkOrder, grant: Grant, end: int, herald: Herald, is_kept: bool, now: int
    ) -> Hold:
        hold_ns, position = hold_ns_of(order.terms), end - len(herald.halves)
        prefix = pair_prefix(self._link, grant.epoch, grant.nonce)
        numbered = enumerate(herald.halves, grant.seq + position - grant.position)
        halves = {f"{prefix}{seq:012x}": half for seq, half in numbered}
        limit = self._clock.local_before(herald.limit)
        hold = Hold(
            order, grant, herald, position, end, prefix, halves, now, limit, hold_ns, is_kept
        )
        self.by_pair |= dict.fromkeys(halves, hold)
        return hold

    def after_herald(self, hold: Hold) -> None:
        """Time a new hold. This can wait until its pairs have left."""
        if hold.halves:
            herald, used_until = hold.herald, hold.since + hold.hold_ns
            self._alarms.setdefault((self.reclaim, hold), used_until + _OVERDUE_NS)
            spare_ns = self._clock.local_before(herald.lasts_until) - used_until
            if not _LEAST_UNKEPT_NS <= spare_ns <= HANDOVER_LIMIT_NS:
                self._keep(hold)

    def keep_all(self) -> None:
        """Call before a `Discard`, which resets the halves that were never kept."""
        for hold in self.by_pair.values():
            self._keep(hold)

    def spare(self, withdrawn: Withdrawn, herald: Herald, now: int) -> Hold:
        """This end has fenced the grant, but the other may yet hand these pairs over."""
        withdrawn.heralded += len(herald.halves)
        hold = self.hold(withdrawn.order, withdrawn.grant, withdrawn.heralded, herald, True, now)
        hold.hold_ns, hold.waived_here, hold.is_spare = 0, True, True
        hold.ceiling, hold.waived_there = withdrawn.ceiling, hold.position >= withdrawn.ceiling
        self.reclaim(hold, now)
        return hold

    def closed(self, withdrawn: Withdrawn, ceiling: int, now: int) -> None:
        withdrawn.ceiling = ceiling
        for hold in self._review(withdrawn.order, now):
            hold.waived_there |= hold.position >= ceiling
            if hold.grant.stamp == withdrawn.grant.stamp:
                hold.ceiling = ceiling

    def stop_handing_over(self, now: int) -> None:
        """The pairs that no client has been sent are lost."""
        for hold in self.by_pair.values():
            hold.is_outdated = True
            if not hold.sent_to:
                hold.limit = min(hold.limit, now)

    def lose_all(self, now: int) -> None:
        """The device has moved, and its successor has none of these qubits."""
        self.stop_handing_over(now)
        for hold in dict.fromkeys(self.by_pair.values()):
            self._forget_all(hold, now)

    def orphan_all(self, now: int) -> None:
        for hold in self.by_pair.values():
            hold.is_orphaned, self._alarms[self.reclaim, hold] = True, now

    def release_whole(self, app: str, pairs: list[str], now: int) -> bool:
        """Returns False, and does nothing, unless those are just the pairs of one hold."""
        hold = self.by_pair.get(pairs[0])
        if not (hold and hold.sent_to and hold.order.app == app and pairs == [*hold.halves]):
            return False
        self._commands.release(self._forget_all(hold, now), by_application=True)
        return True

    def release(self, app: str, pairs: list[str], now: int) -> None:
        is_done = not pairs or self.release_whole(app, pairs, now)
        if not is_done and (halves := self.forget(app, pairs, now)):
            self._commands.release(halves, by_application=True)

    def forget(self, app: str, pairs: Iterable[str], now: int) -> list[int]:
        """Stop holding those of these pairs that are the application's. Returns their halves."""
        halves, holds = [], dict[Hold, None]()
        for pair in pairs:
            if hold := self.hold_of(app, pair):
                del self.by_pair[pair]
                halves.append(hold.halves.pop(pair))
                holds[hold] = None
        for hold in holds:
            self._keep(hold)  # The command that ends these halves may have to wait its turn.
            if hold.halves:
                self._freed(hold, now)
            else:
                self._forget_all(hold, now)
        return halves

    def waive(self, order: LinkOrder, lost: Runs, client: str, now: int) -> bool:
        """A client has lost these pairs. Returns whether no other client can have any of them."""
        is_sure = lost[0].position >= order.witnessed_from
        for hold in self._review(order, now):
            if _is_within(hold, lost):
                hold.waived_here |= hold.sent_to in ("", client)
                is_sure &= hold.waived_here
        return is_sure

    def heard_there(self, order: LinkOrder, waived: Runs, now: int) -> None:
        """The other application has reported on an order that has lost pairs."""
        for hold in self._review(order, now):
            hold.waived_there |= _is_within(hold, waived)

    def reclaim(self, hold: Hold, now: int) -> None:
        """Free the qubits once neither application can use them, or else look again later."""
        limit = self._clock.local_after(hold.herald.limit)
        limit = min(limit, hold.since + int(HANDOVER_LIMIT_NS * (1 + MAX_DRIFT)))
        if hold.waived_here:
            used_until = 0
        else:
            used_until = min(hold.taken_at, limit) + hold.hold_ns if hold.sent_to else limit
        limit = max(limit, hold.chosen_limit)
        far = hold.order.far_cursor
        is_there = far.through >= hold.end and not covers(far.lost, hold.position)
        reclaim_at = max(used_until, 0 if is_there or hold.waived_there else limit)
        use_ms = hold.order.terms.use_within_ms
        if use_ms and hold.sent_to and not (hold.waived_here or hold.waived_there):
            # The other application may have got its halves later, and has its time to use them.
            hold.heard_there_at = min(hold.heard_there_at, now if is_there else limit)
            reclaim_at = max(used_until, hold.heard_there_at + int(use_ms * MS * (1 + MAX_DRIFT)))
        if hold.is_orphaned:  # Until T, either application may yet take a line that has the pair.
            reclaim_at = min(reclaim_at, limit)
        if now >= reclaim_at:
            self._commands.release(self._forget_all(hold, now), by_application=False)
            return
        self._keep(hold)
        if now >= used_until and not is_there:
            self._overdue()
        if not hold.overstays and min(now - hold.since - hold.hold_ns, reclaim_at - now) > _LATE_NS:
            hold.overstays = True
            self._overstays(hold, reclaim_at - now, now)
        again_at = now + max(now - hold.since - hold.hold_ns, _OVERDUE_NS)
        self._alarms[self.reclaim, hold] = min(reclaim_at, max(again_at, hold.since + hold.hold_ns))

    def _keep(self, hold: Hold) -> None:
        if not hold.is_kept:
            hold.is_kept, herald = True, hold.herald
            self._commands.keep(herald.halves, kept_until(herald, hold.order.terms))

    def _review(self, order: LinkOrder, now: int) -> list[Hold]:
        """The order's holds, each of which is looked at again before the node next sleeps."""
        holds = [hold for hold in dict.fromkeys(self.by_pair.values()) if hold.order is order]
        self._alarms |= {(self.reclaim, hold): now for hold in holds}
        return holds

    def _forget_all(self, hold: Hold, now: int) -> list[int]:
        halves = [*hold.halves.values()]
        for pair in hold.halves:
            del self.by_pair[pair]
        hold.halves.clear()
        self._alarms.pop((self.reclaim, hold), None)
        self._freed(hold, now)
        return halves


def _is_within(hold: Hold, runs: Runs) -> bool:
    return any(run.position <= hold.position and hold.end <= run.end for run in runs)
