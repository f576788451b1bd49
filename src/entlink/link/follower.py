"""The following end of a link: it passes its wishes to the lead, and takes its decisions."""

from collections.abc import Iterable

from msgspec.structs import replace

from entlink.hardware.device import Occupied
from entlink.link import troubles
from entlink.link.end import End
from entlink.link.hardware.qubits import Hold
from entlink.link.history import deadlines
from entlink.link.history.replica import SERVING
from entlink.link.lead.timing import RETIME_EVERY_NS, SLOW_ROUND_TRIP_NS, doubt_delays
from entlink.link.leeway import leeway_of
from entlink.link.order import LinkOrder
from entlink.link.role import Handler
from entlink.link.tickets import restoring
from entlink.link.vouching import Vouching
from entlink.model.delays import MEMORY_NS, Lag, coarse
from entlink.model.orders import Reason
from entlink.model.physics import Calibration
from entlink.model.slot import Slot
from entlink.model.time import NEVER
from entlink.wire import peer_messages as peer
from entlink.wire import records
from entlink.wire.channel import Pace

_MAX_UNHEARD = 1024
"""This many reports are enough, since no link has more qubits."""


class Follower:
    def __init__(self, end: End) -> None:
        self._end = end
        self._condition: peer.Condition | None = None  # as the lead last heard it
        self._vouching = Vouching(end)
        self._timing = peer.FollowerTiming()
        self._timed_at = -NEVER
        self._lags: dict[str, Lag] = {}
        self._withheld: set[str] = set()  # applications whose news waits while the machine is full
        self._unheard: dict[int, peer.Freed] = {}  # by first half, those that the lead may lack
        end.ration.on_calm = end.herald_delays.doubt

    def handlers(self) -> dict[type, Handler]:
        end = self._end
        decisions = records.TakenOver, records.Rebased, records.Reserved
        return {
            peer.Serve: self._on_serve,
            peer.Answer: self._on_answer,
            Occupied: lambda occupied, _: end.peer.send(occupied),
            peer.DeadlinesMoved: self._on_deadlines_moved,
            peer.Fence: self._on_fence,
            peer.StreamTable: self._on_table,
            peer.Retime: self._on_retime,
            peer.Warm: lambda warm, _: end.grants.warm(warm.warmth),
            records.OrderOpened: self._on_opened,
            peer.Restored: lambda said, now: restoring.welcome(
                end, end.replica.receive(said.fact), now
            ),
            records.Committed: self._on_committed,
            records.OrderStopped: self._on_stopped,
            records.GrantClosed: self._on_closed,
            records.Epoch: self._on_epoch,
            records.Found: self._on_found,
            records.Metered: lambda metered, _: end.replica.receive(metered),
            **dict.fromkeys(decisions, self._on_decision),
        }

    def tell(self, notice: peer.Notice, now: int) -> None:
        """A notice that cannot go to the lead now is repeated when the next epoch is safe."""
        end = self._end
        is_serving, pace = end.replica.state is SERVING, Pace.URGENT
        if type(notice) is peer.Freed:  # No open order shows this, so it must be kept.
            if is_serving and end.peer.session and not end.peer.backlog:
                self._unheard.clear()
            self._unheard[notice.first_half], pace = notice, Pace.TWICE
            if len(self._unheard) > _MAX_UNHEARD:
                del self._unheard[next(iter(self._unheard))]
        elif type(notice) is peer.Request and is_serving:  # Its answer acknowledges it.
            pace = Pace.TWICE
            end.watch.expect_answer(notice.ticket.name, now)
        if is_serving:
            end.peer.send(notice, pace)

    def advance(self, order: LinkOrder, now: int) -> None:
        """Only the lead moves an order on."""

    def heralded(self, order: LinkOrder, hold: Hold, now: int) -> None:
        self._report_timing((order.app,), Pace.LATER, now)

    def new_session(self) -> None:
        self._condition, self._timed_at, self._lags = None, -NEVER, {}
        self._timing, self._withheld = peer.FollowerTiming(), set()

    def peer_restarted(self) -> None:
        """A new lead knows of no holds."""

    def new_epoch(self, now: int) -> None:
        self._condition = None  # with the deadlines that the lead could not yet move
        self._vouching.note()
        unheard, self._unheard = self._unheard, {}
        for freed in unheard.values():
            self.tell(freed, now)

    def new_calibration(self, old: Calibration) -> None:
        """The lead hears that this end's hardware has started afresh."""

    def new_condition(self, now: int) -> None:
        end, told = self._end, self._condition
        hardware, trouble = end.hardware, troubles.of_own_end(end, now)
        end.hardware_trouble = hardware.trouble(now)
        moved = deadlines.corrections(end.book.open.values(), end.clock)
        times = end.clock.name, moved, self._vouching.tested_at(now)
        drain = end.host.pauses, end.host.skips_sets
        self._condition = peer.Condition(hardware.generation, trouble, *times, *drain)
        if (
            told is None
            or (told.hardware, told.trouble) != (hardware.generation, trouble)
            or (told.pauses, told.skips_sets) != drain
            or told.deadlines.keys() != moved.keys()
        ):
            end.peer.send(self._condition)
        if self._timed_at == -NEVER:
            self.new_lags(end.host.lags.by_app, now)
        self._report_timing((), Pace.TWICE, now)

    def trouble(self) -> Reason | None:
        return None

    def new_lags(self, apps: Iterable[str], now: int) -> None:
        """The lead hears of the applications that use this link, and of any that are far away."""
        lags, told = self._end.host.lags.by_app, self._lags
        apps = [app for app in apps if app in lags and (app in told or lags[app].is_far)]
        if self._withheld and not self._end.host.load.strain.delay_ns:
            apps += sorted(self._withheld & lags.keys())
            self._withheld.clear()
        if any(lags[app] != told.get(app) for app in apps):
            self._report_timing(apps, Pace.TWICE, now)

    def _report_timing(self, apps: Iterable[str], pace: Pace, now: int) -> None:
        """Tell the lead this end's delays if they changed, or before it would forget them."""
        end, load, told = self._end, self._end.host.load, self._lags
        lags = end.host.lags.by_app
        news = {app: lags[app] for app in apps if app in lags and lags[app] != told.get(app)}
        grace_ns = coarse(end.hardware.grace_ns)
        arming_ns = end.host.line.arming_ns(now)
        heralds, keeping = end.herald_delays.delay, end.heralds.keeping(now)
        waits = keeping, end.host.log.saves.delay
        timing = peer.FollowerTiming(load.syncs.delay, arming_ns, heralds, grace_ns, {}, *waits)
        is_due = news or timing != self._timing or (apps and now - self._timed_at > MEMORY_NS // 2)
        if is_due and not (load.strain.delay_ns and self._is_covered(timing, news)):
            self._timing, self._timed_at = timing, now
            told |= news
            end.peer.send(replace(timing, lags=news), pace)
        else:
            self._withheld.update(news)
        if end.hardware.device.usual_rtt_ns > SLOW_ROUND_TRIP_NS:
            pause_ns = RETIME_EVERY_NS + load.rest_ns(end.peer.budget.idle_pause_ns)
            end.alarms.setdefault((self._retime_device, None), now + pause_ns)

    def _is_covered(self, timing: peer.FollowerTiming, news: dict[str, Lag]) -> bool:
        """Whether a full machine's one delay stands in for all of this, and for what was told."""
        old, delay_ns = self._timing, self._end.host.load.strain.delay_ns
        if not old or timing.grace_ns > 2 * old.grace_ns:
            return False
        lags = *news.values(), *(self._lags[app] for app in news if app in self._lags)
        steps = [step for each in (old, timing) for step in (each.sync, each.heralds)]
        is_quick = max(steps + [lag.taking for lag in lags]).usual_ns < delay_ns
        return is_quick and all(lag.overstay.usual_ns < 2 * delay_ns for lag in lags)

    def _retime_device(self, _: None, now: int) -> None:
        """Little else is answered on that channel, so nothing would show a slow spell's end."""
        self._end.hardware.device.probe()
        self._report_timing((), Pace.TWICE, now)

    def _on_retime(self, retime: peer.Retime, now: int) -> None:
        self._end.host.lags.retime(retime.app, now)
        doubt_delays(self._end, now)
        self._report_timing((), Pace.TWICE, now)

    def _on_answer(self, answer: peer.Answer, now: int) -> None:
        self._end.watch.forget(answer.name)
        self._end.applications.answered(answer.name, answer.quote, now)

    def _on_opened(self, opened: records.OrderOpened, now: int, slot: Slot | None = None) -> None:
        end, order = self._end, self._end.replica.admit(opened)
        if order.record.book:
            end.tickets.note(order.record)
        end.watch.forget(order.name)
        end.opened(order, slot, now)
        if order.record.book and order.side == records.RECEIVER:
            end.share(order, now)

    def _on_serve(self, serve: peer.Serve, now: int) -> None:
        if isinstance(serve.fact, records.OrderOpened):
            self._on_opened(serve.fact, now, serve.slot)
        elif order := self._end.replica.receive(serve.fact):
            self._end.opened(order, serve.slot, now)

    def _on_table(self, table: peer.StreamTable, now: int) -> None:
        end = self._end
        end.measure(table)
        for order in filter(None, map(end.book.open.get, table.names)):
            end.applications.measures(order)

    def _on_committed(self, committed: records.Committed, now: int) -> None:
        leeway = leeway_of(self._end, committed.name, now)
        if order := self._end.replica.receive(committed, leeway):
            self._end.readout.committed(order, committed.commit, leeway)
        saves = self._end.host.log.saves
        saves.expect_steps()
        if saves.delay != self._timing.saves:
            self._report_timing((), Pace.LATER, now)

    def _on_stopped(self, stopped: records.OrderStopped, now: int) -> None:
        leeway = None if stopped.failure else leeway_of(self._end, stopped.name, now)
        self._end.replica.receive(stopped, leeway)

    def _on_closed(self, closed: records.GrantClosed, now: int) -> None:
        if order := self._end.replica.receive(closed):
            self._end.closed(order, closed.ceiling, now)

    def _on_decision(self, fact: records.Fact, now: int) -> None:
        order = self._end.replica.receive(fact)
        if order and type(fact) is records.Rebased:
            deadlines.note(order, self._end.clock, now)

    def _on_epoch(self, epoch: records.Epoch, now: int) -> None:
        self._end.grants.end_epoch()
        self._end.replica.receive(epoch)
        self._end.tickets.enter(epoch)

    def _on_found(self, found: records.Found, now: int) -> None:
        self._end.replica.receive(found)
        self._vouching.note()

    def _on_deadlines_moved(self, moved: peer.DeadlinesMoved, now: int) -> None:
        self._end.deadlines_moved_to = moved.clock
        for order in list(self._end.book.open.values()):
            self._end.changed(order, now)

    def _on_fence(self, fence: peer.Fence, now: int) -> None:
        if order := self._end.book.open.get(fence.name):
            self._end.fence(order, now)
