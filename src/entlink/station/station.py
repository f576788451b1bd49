"""The station's protocol core: the one place where a success is bound to an order."""

from bisect import bisect, insort
from collections.abc import Callable

import msgspec

from entlink.hardware.optics import Optics, Trigger
from entlink.model.config import StationConfig
from entlink.model.names import pair_prefix
from entlink.model.recent import Recent
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.time import NEVER
from entlink.station.rate_meter import RateMeter
from entlink.wire.channel import Channel, Pace, station_channel_name
from entlink.wire.datagram import Datagram, Route
from entlink.wire.station_messages import (
    Arm,
    Counted,
    Dropped,
    Herald,
    Light,
    Measured,
    ToStation,
    Waiting,
    Withdraw,
)

LEAD = 0
REMEMBERED_GRANTS = 256
"""Twice a link's queue. An end that has restarted asks how far its grants got."""

_DECODER = msgspec.msgpack.Decoder(ToStation)


class Station:
    """Ends are numbered, the lead being 0. It keeps nothing on disk.

    A grant is bound only once both ends have armed it, and each end arms it once. So no position
    is bound twice, even by two runs of the station.
    """

    def __init__(
        self, config: StationConfig, optics: Optics, random_bytes: Callable[[int], bytes]
    ) -> None:
        self.channels = tuple(
            Channel(
                station_channel_name(config.link, node),
                Route(address, config.link, (node,), classical=True),
                secrets,
                dials=False,
                decoder=_DECODER,
                random_bytes=random_bytes,
            )
            for node, address, secrets in zip(
                config.ends, config.addresses, config.secrets, strict=True
            )
        )
        self.wake_at = NEVER
        """When to call `advance`, unless the optics' trigger or a batch comes first."""
        self._link = config.link
        self._optics = optics
        self._meter = RateMeter(config.calibration)
        self._sessions = [0, 0]
        self._half_armed: dict[int, int] = {}  # by stamp, the end that is still to arm it
        self._queue: list[tuple[int, int, Arm]] = []  # by rank and stamp
        self._bound = Recent[int, int](REMEMBERED_GRANTS)  # by stamp, how many positions
        self._is_news = False  # whether the lead has yet to hear that a grant is armed
        self._nudge_at = NEVER
        self._cutoff_ns = 0
        self._numbered = (0, 0)  # an epoch's nonce, and how many pairs it has measured
        self._light: Light | None = None

    def receive(self, end: int, datagram: bytes, now: int) -> None:
        channel = self.channels[end]
        messages = channel.receive(datagram, now)
        if channel.session != self._sessions[end]:
            self._begin_session(end)
        for message in messages:
            if type(message) is Arm:
                self._arm(end, message, now)
            else:
                self._withdraw(end, message)

    def advance(self, now: int, out: list[Datagram]) -> None:
        optics, (lead, follower) = self._optics, self.channels
        if optics.cutoff_ns != self._cutoff_ns:
            self._follow_cutoff(now)
        expires = self._serve(now) if self._queue else NEVER
        while batch := optics.next_batch(self._number, now):
            lead.send(Measured(*batch))
        is_watched = self._queue or optics.measuring or self._meter.rate < 1
        if is_watched and now >= self._meter.due_at:
            self._meter.read(*optics.attempts(now), now)
        light = self._light
        if light is None or light.lit != optics.lit or light.rate != self._meter.rate:
            self._light = Light(optics.lit, self._meter.rate)
            lead.send(self._light)
        if now >= self._nudge_at:
            self._nudge(now)
        lead.transmit(now, out)
        follower.transmit(now, out)
        if lead.session != self._sessions[LEAD]:  # Sending resets a channel that is far behind.
            self._begin_session(LEAD)
        meter_at = self._meter.due_at if is_watched else NEVER
        self.wake_at = min(expires, self._nudge_at, meter_at, lead.wake_at, follower.wake_at)

    def _begin_session(self, end: int) -> None:
        """The end has forgotten its arms, and may have missed a herald."""
        self._sessions[end] = self.channels[end].session
        self._half_armed.clear()
        self._queue.clear()
        self._optics.trigger = self._light = None

    def _arm(self, end: int, arm: Arm, now: int) -> None:
        stamp = arm.grant.stamp
        if self._half_armed.pop(stamp, None) == end:
            insort(self._queue, (arm.slot.rank, stamp, arm))
            self._is_news = True
            if not self._half_armed:
                self._nudge_at = NEVER
        elif stamp not in self._bound:
            self._half_armed[stamp] = 1 - end
            self._bound.put(stamp, 0, now)
            self._nudge_at = min(self._nudge_at, now + self.channels[1 - end].patience_ns)

    def _withdraw(self, end: int, withdraw: Withdraw) -> None:
        stamp = withdraw.stamp
        self._half_armed.pop(stamp, None)
        self._queue = [entry for entry in self._queue if entry[1] != stamp]
        self._optics.trigger = None
        if withdraw.asks_count:
            self.channels[end].send(Counted(stamp, self._bound.get(stamp)))

    def _number(self, nonce: int, count: int) -> int:
        before = self._numbered[1] if self._numbered[0] == nonce else 0
        self._numbered = nonce, before + count
        return before + 1

    def _nudge(self, now: int) -> None:
        """An end's arm is late. If it was lost, it comes with the answer."""
        self._nudge_at = NEVER
        for end in set(self._half_armed.values()):
            self.channels[end].probe()

    def _serve(self, now: int) -> int:
        """Bind what can be bound. Returns when the first grant in line expires."""
        optics, queue = self._optics, self._queue
        while queue:
            _, stamp, arm = queue[0]
            grant, recipe = arm.grant, arm.slot.recipe
            done = self._bound.get(stamp)
            if done is None or done == len(grant.bells) or now >= arm.slot.expires:
                del queue[0]
                continue
            if grant.nonce != optics.nonce:
                optics.trigger = None
                return arm.slot.expires
            wanted = len(grant.bells) - done
            optics.trigger = trigger = Trigger(
                min(recipe.batch, wanted),
                recipe.patience_ns,
                recipe.life_ns - recipe.margin_ns,
                recipe.margin_ns + recipe.grace_ns,
            )
            usable = optics.usable(now)
            if len(usable) >= trigger.pairs or (
                usable and now - usable[0][0] >= recipe.patience_ns
            ):
                first = min(bisect(usable, (now - recipe.fresh_ns,)), max(len(usable) - wanted, 0))
                chosen = usable[first : first + wanted]
                self._bind(arm, done, chosen, len(usable) - first - len(chosen), now)
                continue
            if self._is_news:
                self._is_news = False
                self.channels[LEAD].send(Waiting(), Pace.TWICE)
            return arm.slot.expires
        optics.trigger = None
        return NEVER

    def _bind(
        self, arm: Arm, done: int, pairs: list[tuple[int, int]], spare: int, now: int
    ) -> None:
        grant, recipe = arm.grant, arm.slot.recipe
        halves = [attempt for attempt, _ in pairs]
        attempt, reset = pairs[0]
        limit = min(attempt + recipe.life_ns, reset - recipe.grace_ns, now + HANDOVER_LIMIT_NS)
        prefix = pair_prefix(self._link, grant.epoch, grant.nonce)
        bells = self._optics.claim(halves, prefix, grant.seq + done, grant.bells[done:], now)
        self._bound.put(grant.stamp, done + len(halves), now)
        self._is_news = False
        herald = Herald(grant.stamp, halves, bells, now, limit, spare)
        for channel in self.channels:
            channel.send(herald)

    def _follow_cutoff(self, now: int) -> None:
        """Halves from under a longer cut-off would only keep their qubits from attempting."""
        earlier, self._cutoff_ns = self._cutoff_ns, self._optics.cutoff_ns
        if earlier > (self._cutoff_ns or HANDOVER_LIMIT_NS) and self._optics.forget(now):
            for channel in self.channels:
                channel.send(Dropped(now))
