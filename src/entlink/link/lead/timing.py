"""The delays that the policy is to reckon with, from what both ends have measured."""

import math
from array import array
from functools import lru_cache

from entlink.link.end import End
from entlink.link.hardware.timers import needs_set_timer, shortfall_ns_of
from entlink.link.lead.short_orders import SHORT_IN_DELAYS, SHORT_MS, ShortOrders
from entlink.model.delays import (
    MEMORY_NS,
    NO_STALLS,
    ONE_WAY,
    SOUND_SYNC_NS,
    STALL_NS,
    Delay,
    Delays,
    Lag,
    RoundTrips,
    coarse,
    one_way,
    pooled,
    slower,
)
from entlink.model.names import origin_of
from entlink.model.orders import Cause, Terms
from entlink.model.physics import Calibration
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import FollowerTiming, Request, Retime
from entlink.wire.records import Ticket

_QUICK, _NONE = Lag(), Delay()
_SPELL_NS = 20 * MS
"""An answer that takes longer than this shows a slow spell, and not just a lost message."""
_SURVEY_NS = 24 * MS
"""Probes replace all of a channel's samples in this time."""
_FLEETING = 14
"""Pairs with less spare fidelity times milliseconds of decay last under about 20 ms."""
_SHORT_CUT_NS, _SURELY_ALIVE_NS = 100 * MS, 250 * MS
_WAITS_PER_SYNC = 8
_TIMED_BY_SYNCS = 24
"""Until a disk has had so many, short orders get a wider guess for it."""
_TRIP_STEP_NS = MS // 16
_AFTER_A_REFUSAL_NS = 6 * MS
"""Probes wait so long, or they would count the work of the refusal itself as a delay."""
FOR_DELAYS = Cause.DELAY, Cause.CPU, Cause.DISK, Cause.COLD
SLOW_ROUND_TRIP_NS = 4 * MS
RETIME_EVERY_NS = SECOND // 4


class Timings:
    def __init__(self, end: End) -> None:
        self.short_orders = ShortOrders()
        self._end = end
        self._follower = FollowerTiming()
        self._heard_at = self._surveyed_from = self._survey_ends = -NEVER
        self._lags: dict[str, Lag] = {}  # of the follower's applications
        self._refused: set[tuple[str, str]] = set()  # the applications for the next probe
        self._grace_ns = self._retime_at = 0
        self._to_peer, self._to_station = RoundTrips(), RoundTrips()
        end.ration.on_calm = lambda now: self._retime_channels(None, now)

    def restart(self) -> None:
        self._follower, self._lags = FollowerTiming(), {}

    def follower_says(self, timing: FollowerTiming, now: int) -> None:
        self._follower, self._heard_at = timing, now
        self._lags |= timing.lags
        for channel in self._end.channels:
            if channel.usual_rtt_ns > SLOW_ROUND_TRIP_NS:
                self._end.alarms.setdefault((self._retime_channels, None), now)

    @property
    def sync(self) -> Delay:
        return slower(self._end.host.load.syncs.delay, self._follower.sync)

    def is_due_to_cpu(self, cause: Cause | None, now: int) -> bool:
        """Waits for a CPU make every delay long, but a sync only by a few of its own end's."""
        load, ration = self._end.host.load, self._end.ration
        if cause is Cause.DISK:
            ends = (load.syncs.delay, load.strain), (self._follower.sync, ration.theirs)
            sync, strain = max(ends, key=lambda end: end[0].slow_ns)
            is_disk_slow = self._end.disks.slowest_sync_ns(now) > 0
            return sync.slow_ns < _WAITS_PER_SYNC * strain.waits.slow_ns and not is_disk_slow
        if cause not in FOR_DELAYS:
            return False
        return ration.strain.waits.slow_ns > 0 or (cause is Cause.DELAY and ration.strain.was_late)

    def delays(
        self, ticket: Ticket, now: int, *, with_stalls: bool = True, has_ticket: bool = False
    ) -> Delays:
        """An order that `has_ticket` waits for no sync."""
        end, follower = self._end, self._follower
        peer_ns, station_ns = end.peer.usual_rtt_ns, end.hardware.station.usual_rtt_ns
        device_ns = end.hardware.device.usual_rtt_ns
        if max(peer_ns, station_ns, device_ns) > SLOW_ROUND_TRIP_NS:
            end.alarms.setdefault((self._retime_channels, None), now + RETIME_EVERY_NS)
        since = max(now - MEMORY_NS, end.ration.calmed_at)
        is_recent = self._heard_at > since
        queueing_ns = max(end.host.line.arming_ns(now), follower.queueing_ns * is_recent)
        if end.herald_delays.at > since:
            herald = slower(end.herald_delays.delay, follower.heralds)
        else:
            # What the follower last said still counts, as far as its distance explains it.
            trip_ns = max(station_ns, device_ns, min(peer_ns, 2 * follower.heralds.slow_ns))
            herald = self._guess_herald(trip_ns)
            herald = slower(herald, follower.heralds) if is_recent else herald
        if herald.slow_ns > _SPELL_NS:
            herald = self._without_a_cut(herald, now)
        here, there = self._apps(ticket)
        own, far = end.host.lags.by_app.get(here, _QUICK), self._lags.get(there, _QUICK)
        # The station's answers show a slow spell before its heralds do.
        if (trip_ns := max(station_ns, now - end.hardware.station.silent_since)) > _SPELL_NS:
            herald = slower(herald, Delay(*[coarse(trip_ns / 2)] * 2))
        strain = end.ration.strain
        stalls, waits = (strain.stalls, strain.waits) if with_stalls else (NO_STALLS, _NONE)
        grace_ns = max(end.hardware.grace_ns, follower.grace_ns)
        if not self._grace_ns / 8 < grace_ns <= self._grace_ns:  # A change costs the warm memory.
            self._grace_ns = 5 * grace_ns // 4
        taking, overstay = slower(own.taking, far.taking), slower(own.overstay, far.overstay)
        if stalls.part:
            herald, taking = stalls.without(herald), stalls.without(taking)
        if waits.usual_ns > 4 * STALL_NS:  # A starved node has too few turns to fill the record.
            herald = slower(herald, waits)
        if full_ns := strain.delay_ns:
            herald, taking = pooled(herald, full_ns), pooled(taking, full_ns)
            overstay = pooled(overstay, 2 * full_ns)
        delays = Delays(
            herald,
            taking,
            overstay,
            coarse(peer_ns),
            _NONE if has_ticket else self.sync,
            queueing_ns,
            self._grace_ns,
            bool(waits.slow_ns or strain.gap_ns),
            self._keeping(ticket, is_recent, now),
            stalls=stalls,
        )
        if (terms := ticket.terms).mode == "measure":
            return self._when_measured(delays, ticket)
        time_ms = terms.deadline_ms - (terms.start_ms or 0)
        sum_ms = (delays.sync.usual_ns + peer_ns + herald.usual_ns + delays.taking.usual_ns) / MS
        if (time_ms < SHORT_MS or time_ms < SHORT_IN_DELAYS * sum_ms) and terms.round is None:
            return self.short_orders.with_steps(delays, ticket, end.host.log.syncs)
        return delays

    def are_in_doubt(self, request: Request, now: int) -> bool:
        """Whether messages may have turned slow or stopped unseen. If so, they are timed again."""
        (peer, station, _), terms = self._end.channels, request.ticket.terms
        in_doubt, link = peer.may_be_slow or station.may_be_slow, self._end.calibration
        # An order needs their answers anyway, and a group's quotes must keep in step with its legs.
        if request.holder is None and terms.round is None:
            in_doubt |= now - min(peer.heard_at, station.heard_at) > _SURELY_ALIVE_NS
        if _SPELL_NS < (silent_ns := now - station.silent_since) < _SHORT_CUT_NS:
            # The cut may be over, which the station would show only at its next repeat.
            in_doubt |= 8 * station.usual_rtt_ns < terms.deadline_ns < 4 * silent_ns
        if terms.periods and (terms.start_ms is None or terms.start_ns > SECOND):
            in_doubt |= self._is_surveying(_SURVEY_NS, now)
        elif 0 < (link.fidelity - terms.min_fidelity) * link.decay_ms < _FLEETING:
            has_time = terms.deadline_ns > 4 * _SURVEY_NS and terms.start_ms is None
            in_doubt |= has_time and terms.mode == "keep" and self._is_surveying(1, now)
        if in_doubt:
            peer.probe()
            station.probe()
        return in_doubt

    def _is_surveying(self, for_ns: int, now: int) -> bool:
        """An idle link first times its trips, if much rests on them. A late answer prolongs it."""
        peer, station, _ = self._end.channels
        if now - max(self._end.herald_delays.at, self._survey_ends) > MEMORY_NS:
            self._surveyed_from, self._survey_ends = now, now + for_ns
        heard_at, since = min(peer.heard_at, station.heard_at), self._surveyed_from
        if heard_at <= since < now - 2 * max(peer.usual_rtt_ns, station.usual_rtt_ns):
            self._survey_ends = since + _SURVEY_NS
        return heard_at < self._survey_ends

    def retime(self, ticket: Ticket, now: int) -> None:
        """An order was refused for its delays, and so will not show that they have shrunk."""
        self._refused.add(self._apps(ticket))
        self.short_orders.doubt(ticket, now)
        if now >= self._retime_at:
            self._retime_at = now + RETIME_EVERY_NS // 4
            self._end.alarms[self._probe, tuple(sorted(self._refused))] = now + _AFTER_A_REFUSAL_NS
            self._refused.clear()

    def _guess_herald(self, trip_ns: int) -> Delay:
        """A short trip is all software. Of a long one, only its own samples show how much is."""
        if trip_ns < MS or len(trips := array("q", self._end.hardware.station.round_trips)) < 5:
            return one_way(trip_ns := coarse(trip_ns), trip_ns)
        varying_ns = coarse(2 * (max(trips) - min(trips)))
        return one_way(trip_ns - trip_ns % _TRIP_STEP_NS, varying_ns)

    def _without_a_cut(self, herald: Delay, now: int) -> Delay:
        """A quiet link's late heralds are put down to a cut, if no round trip has been slow."""
        end = self._end
        if now - end.herald_delays.at <= MEMORY_NS // 4 or end.ration.strain.was_late:
            return herald
        trips = array("q", b"".join([channel.round_trips for channel in end.channels]))
        trip_ns = max(trips, default=NEVER)
        return self._guess_herald(trip_ns) if trip_ns < _SPELL_NS else herald

    def _probe(self, apps: tuple[tuple[str, str], ...], now: int) -> None:
        self._end.hardware.station.probe()
        self._end.hardware.device.probe()
        doubt_delays(self._end, now)
        for here, there in apps:
            self._end.host.lags.retime(here, now)
            self._end.peer.send(Retime(there), Pace.TWICE)

    def _keeping(self, ticket: Ticket, is_recent: bool, now: int) -> Delay:
        """An end that finds its device slower than the shortfall does not wait for it."""
        end, terms = self._end, ticket.terms
        if terms.mode == "measure" or (
            end.heralds.times_sets and _is_timed(terms, end.calibration)
        ):
            return _NONE
        own, far = end.heralds.keeping(now), self._follower.keeping
        if not is_recent and far.slow_ns > (grace_ns := self._follower.grace_ns):
            far = Delay(min(far.usual_ns, grace_ns), grace_ns)
        keeping, most_ns = slower(own, far), coarse(shortfall_ns_of(terms, self._grace_ns))
        if keeping.slow_ns <= most_ns:
            return keeping
        return Delay(min(keeping.usual_ns, most_ns), most_ns)

    def _when_measured(self, delays: Delays, ticket: Ticket) -> Delays:
        """A commit is synced at both ends at once, or in turn if the lead's disk is brisk."""
        ends = self._end.host.log.saves.delay, self._follower.saves
        steps = ends if self._end.replica.with_sync() is Pace.LATER else [slower(*ends)]
        usual_ns = sum([step.usual_ns for step in steps])
        more_ns = math.hypot(*[step.slow_ns - step.usual_ns for step in steps])
        peer, station = self._end.peer, self._end.hardware.station
        peer_ns, jitter_ns = self._to_peer.mean_and_spread(peer.round_trips, peer.usual_rtt_ns)
        station_ns, _ = self._to_station.mean_and_spread(station.round_trips, station.usual_rtt_ns)
        if peer_ns > SLOW_ROUND_TRIP_NS:  # Measured orders ask the station nothing that times it.
            station.probe()
        return delays._replace(
            herald=slower(delays.herald, Delay(*[int(ONE_WAY * station_ns)] * 2)),
            peer_ns=peer_ns,
            saving=Delay(usual_ns, usual_ns + int(more_ns)),
            is_sealed_at_holder=origin_of(ticket.name) != self._end.host.node,
            jitter_ns=jitter_ns,
        )

    def _apps(self, ticket: Ticket) -> tuple[str, str]:
        """The order's applications at this end and at the follower. A quote names no receiver."""
        origin, requester, _ = ticket.name.split("/")
        receiver = ticket.receiver or requester
        return (requester, receiver) if origin == self._end.host.node else (receiver, requester)

    def _retime_channels(self, _: None, now: int) -> None:
        """Even an idle link must see a slow spell end."""
        for channel in self._end.channels:
            if channel.usual_rtt_ns > SLOW_ROUND_TRIP_NS:
                channel.probe()
                pause_ns = self._end.host.load.rest_ns(channel.budget.idle_pause_ns)
                self._end.alarms[self._retime_channels, None] = now + RETIME_EVERY_NS + pause_ns


def doubt_delays(end: End, now: int) -> None:
    """Orders are refused for their delays, so none will show that heralds or syncs are quicker."""
    end.herald_delays.doubt(now)
    end.host.load.review_stalls(now)
    end.ration.order_came()
    log, syncs = end.host.log, end.host.load.syncs
    if log.is_writing or log.trouble:
        return  # A sync that waited for this one would make every save seem slower.
    if log.syncs < _TIMED_BY_SYNCS:
        log.hurry()
        end.alarms[doubt_delays, end] = now + 2 * _AFTER_A_REFUSAL_NS
    elif syncs.delay.slow_ns > SOUND_SYNC_NS and now - syncs.at > RETIME_EVERY_NS // 2:
        log.hurry()


@lru_cache(maxsize=32)
def _is_timed(terms: Terms, link: Calibration) -> bool:
    return needs_set_timer(terms, link.life_ns(terms.min_at_delivery(link.decay_ms)), link)
