"""What a node knows of a client's clock, and when it must ask for a fresh reading."""

from collections.abc import Sequence

from entlink.model.orders import Terms
from entlink.model.time import MAX_DRIFT, MAX_SLEW, MS, NEVER, SECOND, US
from entlink.wire.clock import RemoteClock

SUSPECT_NS = 5 * MS
"""A line that seems this late may instead come from a clock that has fallen behind."""
CHECK_EVERY_NS = SECOND
TOGETHER_NS = 2 * MS
"""Lines that a node handles within this time of each other may have come in one read."""
PONG_WITHIN_NS = 250 * MS
"""A client that leaves a ping unanswered for so long is not waited for."""
_SHARED_WITHIN_NS = 5 * US
"""Two processes' readings of one clock agree so well. Each works out the time suspended itself."""
_SLOWEST = 1 - 2 * MAX_DRIFT


class ClientClock(RemoteClock):
    """It may be slewed at any moment, unless `hello` says that it is steady and nothing belies it.

    Each request bounds it from below, and each `pong` from above.
    """

    __slots__ = (
        "_check_from",
        "_latest",
        "_latest_at",
        "_oldest_ping_at",
        "_pings",
        "_unslewed",
        "doubt_ns",
        "is_shared",
        "is_tested",
    )

    def __init__(self) -> None:
        super().__init__(steady=False)
        self._doubted_drift = MAX_SLEW
        self._unslewed = RemoteClock()
        self.is_shared = False
        """Whether it is this node's own clock, as its client has said and nothing has belied."""
        self.is_tested = False
        """Whether a `pong` has tested that claim. No bound rests on it until then."""
        self.doubt_ns = 0
        """Every reading so far may have waited this long. A prompt `pong` ends that doubt."""
        self._pings = self._oldest_ping_at = 0  # of those that are unanswered
        self._check_from = self._latest = self._latest_at = -NEVER

    def share(self, reading: int, now: int) -> None:
        """A `hello` with this reading has named this node's own clock."""
        self.is_shared = reading <= now + _SHARED_WITHIN_NS

    def unshare(self) -> None:
        """A `pong` has belied the claim, so every bound that rests on it is false too."""
        self.is_shared = False
        self._forget()

    def blur_ns(self, heard_at: int, now: int) -> float:
        """How far the clock may have strayed since its last line. A shared one is read afresh."""
        if not (self.is_shared and self.is_tested):
            return (now - heard_at) * self.drift
        self.sent_at(now - _SHARED_WITHIN_NS, now)
        return 0

    def answered_by(self, reading: int, now: int) -> int:
        """When a line that has just been read was written, at the latest."""
        return min(reading + _SHARED_WITHIN_NS, now) if self.is_shared else now

    def pinged(self, now: int) -> None:
        if not self._pings:
            self._oldest_ping_at = now
        self._pings += 1

    def ponged(self, reading: int, now: int) -> None:
        """Call after `heard`."""
        if self._pings:
            self._pings -= 1
            if self.is_shared and reading < self._oldest_ping_at - _SHARED_WITHIN_NS:
                self.unshare()
                self.sent_at(reading, now)
            self.is_tested = True
            self.blur_ns(now, now)
            self.received_at(self._oldest_ping_at, reading)
            if now - self._oldest_ping_at < PONG_WITHIN_NS:
                self.doubt_ns = 0

    @property
    def is_pinged(self) -> bool:
        return self._pings > 0

    def wait_for_pong(self, terms: Terms, now: int) -> int:
        """Returns until when an order of these terms waits for the `pong` that is owed."""
        if now - self._oldest_ping_at >= PONG_WITHIN_NS:
            self.doubt_ns = 0
        return self._oldest_ping_at + min(PONG_WITHIN_NS, terms.deadline_ns // 4)

    def heard(self, reading: int, now: int, can_wait: bool) -> bool:
        """A request has this reading. Returns whether a ping should put the bounds to the test.

        A client may keep a request that `can_wait` until it sends a release.
        """
        if reading > now + _SHARED_WITHIN_NS:
            self.is_shared = False
        elif self.is_shared and self.is_tested:
            self.sent_at(now - _SHARED_WITHIN_NS, now)
            return False
        if reading < self._latest and now - self._latest_at <= (TOGETHER_NS if can_wait else 0):
            return False  # The line has waited for a later one's company.
        self._latest, self._latest_at = reading, now
        self.sent_at(reading, now)
        if self.drift > MAX_DRIFT:
            self._unslewed.sent_at(reading, now)
        if self._floor_ns - (reading - now) < SUSPECT_NS or now < self._check_from:
            return False
        self._check_from = now + CHECK_EVERY_NS
        return True

    def showed(self, reading: int, at: int, now: int) -> None:
        """The clock showed at least this reading at an earlier time."""
        self.sent_at(reading + int((now - at) * (1 - self.drift)) - 1, now)
        self.blur_ns(at, now)
        if self.drift > MAX_DRIFT:
            self._unslewed.sent_at(reading + now - at, now)

    def hidden_delay_ns(self, reading: int) -> int:
        """How much older a line is than it seems, unless the clock has been slewed.

        After a long silence the sure bounds take any delay for a slew.
        """
        if self.drift <= MAX_DRIFT or self.is_shared:
            return 0
        return max(self.local_after(reading) - self._unslewed.local_after(reading), 0)

    def births(self, attempts: Sequence[int], first_at: int, now: int) -> list[int]:
        """Readings from which pairs that are sent `now` age, if `decay_ms` is short by `drift`.

        The attempts are on the link's clock, and the first was no earlier than `first_at` on ours.
        `at_least` would allow for a slew twice over in the age that they already have.
        """
        reading, scale = self.at_least(now) - 1, (1 + MAX_DRIFT) * (1 - self.drift)
        oldest_ns, first, births = now - first_at, attempts[0], []
        for attempt in attempts:
            births.append(reading - int((oldest_ns - int((attempt - first) * _SLOWEST)) * scale))
        return births

    def expected_at(self, reading: int) -> int:
        """As `local_after`, if no slew intervenes. It is for deadlines, which may be days away."""
        local = reading - self._floor_ns
        return local + int(abs(local - self._floor_at) * MAX_DRIFT / (1 - MAX_DRIFT)) + 1
