"""How the hosts of one replay compare clocks and agree on time zero. Wall clocks play no part.

Each host probes the others in turn. A reply bounds the other's clock by the round trip, which the
audit uses, and says whether that host is ready and when it thinks time zero is. The first host
picks time zero once all are ready; any other, or one that restarts, learns it from any reply.
"""

import hmac
from collections import deque
from collections.abc import Callable, Sequence

import msgspec
from msgspec import Struct

from entlink.lab.audit.records import ClockSample
from entlink.model.time import MS, SECOND

VERSION = 1
TAG_BYTES = 16
PROBE_EVERY_NS = 50 * MS
"""A host's probes, to all others together, are never closer than this."""
ROUND_EVERY_NS = 400 * MS
MAX_ROUND_TRIP_NS = 5 * SECOND
SAMPLES_KEPT = 8
NOTICE_NS = 3 * SECOND
"""From picking time zero until then, on top of two rounds of probes."""


def round_ns(hosts: int) -> int:
    """The time between one host's probes of another."""
    return max(ROUND_EVERY_NS, PROBE_EVERY_NS * (hosts - 1))


class _Message(Struct, array_like=True):
    version: int
    host: str
    clock: str
    reading: int
    ready: bool
    start_ns: int | None
    echo: tuple[str, int] | None
    """In a reply, the probe's clock and reading."""


class Beacon:
    """One host's side. It does no I/O."""

    def __init__(
        self,
        host: str,
        hosts: Sequence[str],
        clock: str,
        key: bytes,
        record: Callable[[ClockSample], object],
        start_ns: int | None = None,
    ) -> None:
        self.ready = False
        self.start_ns = start_ns
        self.wake_at = 0
        self._host, self._clock, self._key, self._record = host, clock, key, record
        self._decides = host == hosts[0]
        self._others = deque(other for other in hosts if other != host)
        self._ready_others: set[str] = set()
        self._samples: dict[str, deque[ClockSample]] = {}
        self._gap_ns = round_ns(len(hosts)) // max(len(self._others), 1)

    @property
    def awaited(self) -> list[str]:
        """The hosts that have not said that they are ready."""
        return sorted(other for other in list(self._others) if other not in self._ready_others)

    def advance(self, now: int) -> tuple[str, bytes] | None:
        """Call at `wake_at`. Returns a probe, and the host to send it to."""
        self.wake_at = now + self._gap_ns
        if self.start_ns is None and self._decides and self.ready and not self.awaited:
            self.start_ns = now + NOTICE_NS + 2 * self._gap_ns * len(self._others)
        if not self._others:
            return None
        self._others.rotate()
        return self._others[0], self._seal(now, None)

    def receive(self, datagram: bytes, now: int) -> bytes | None:
        """Returns the reply, if this was a probe. Anything without the run's key is ignored."""
        tag, body = datagram[:TAG_BYTES], datagram[TAG_BYTES:]
        if not hmac.compare_digest(tag, self._tag(body)):
            return None
        message = msgspec.msgpack.decode(body, type=_Message)
        if message.echo is None:
            return self._seal(now, (message.clock, message.reading))
        clock, sent = message.echo
        if clock == self._clock and 0 <= now - sent <= MAX_ROUND_TRIP_NS:
            self._learn(message, ClockSample(sent, now, message.clock, message.reading))
        return None

    def _learn(self, reply: _Message, sample: ClockSample) -> None:
        self._record(sample)
        samples = self._samples.setdefault(reply.clock, deque(maxlen=SAMPLES_KEPT))
        samples.append(sample)
        if self.start_ns is None and reply.start_ns is not None:
            best = min(samples, key=lambda s: s.until - s.t)
            self.start_ns = reply.start_ns - best.reading + (best.t + best.until) // 2
        if reply.ready:
            self._ready_others.add(reply.host)
        else:
            self._ready_others.discard(reply.host)

    def _seal(self, now: int, echo: tuple[str, int] | None) -> bytes:
        message = _Message(VERSION, self._host, self._clock, now, self.ready, self.start_ns, echo)
        body = msgspec.msgpack.encode(message)
        return self._tag(body) + body

    def _tag(self, body: bytes) -> bytes:
        return hmac.digest(self._key, body, "sha256")[:TAG_BYTES]
