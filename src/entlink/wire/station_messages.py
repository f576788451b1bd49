"""Arms and heralds: the midpoint heralding protocol. All times are on the link's clock."""

from msgspec import Struct


class Stream(Struct, frozen=True, array_like=True):
    """Measure-immediately attempts for one order. Counts run from the start of the epoch."""

    stream: int
    until: int
    """Stop when the stream has had this many successes."""
    first_until: int
    """Below this count the stream goes before stored pairs; above it, it fills their gaps."""
    weight: int
    """Its share of the successes among streams of the same rank."""
    batch_ns: int
    """A batch closes at this age, at `until` or `first_until`, or at `MAX_BATCH` pairs."""


MAX_BATCH = 2048


class Plan(Struct, frozen=True, array_like=True):
    """What both ends attempt. The station runs the newest plan that both have armed."""

    epoch: int
    nonce: int
    version: int
    expires: int
    keep_until: int
    """Store successes in memory until the epoch has had this many stored ones."""
    streams: tuple[Stream, ...]
    cutoff_ns: int = 0
    """Beyond `keep_until`, and with no `streams`, go on storing: herald none of those halves, and
    reset each at this age. A plan that wants more pairs takes the youngest that are within its own
    cut-off, which stops their timers, and resets the rest."""
    gather: bool = False
    """Keep the halves that `keep_until` asks for in that way too, until all are alive at once.
    Beyond them, the cut-off is then a quarter shorter."""


class Arm(Struct, frozen=True, array_like=True, tag=1):
    """Node to station. Only the lead's reporting wishes count, and they apply at once."""

    plan: Plan
    report_at: int = 0
    """Herald stored pairs without delay once the epoch has had this many."""
    report_within_ns: int = 0
    """Until then, a stored pair's herald may wait this long from its attempt."""


class Herald(Struct, frozen=True, array_like=True):
    seq: int
    bell: int
    at: int
    """The attempt time: unique on the link, and the name of each half in its device."""


class Stored(Struct, frozen=True, array_like=True, tag=2):
    """Station to lead: every stored success up to `as_of` that it has not yet been told of."""

    nonce: int
    as_of: int
    heralds: list[Herald]


class Measured(Struct, frozen=True, array_like=True, tag=3):
    """Station to lead: one closed batch of a stream."""

    nonce: int
    stream: int
    first_at: int
    seqs: list[int]
    bells: bytes


class Light(Struct, frozen=True, array_like=True, tag=4):
    """Station to lead, when a session starts and on each change: whether photons arrive."""

    lit: bool
    has_cutoffs: bool = False
    """Whether the hardware follows a plan's `cutoff_ns` and `gather`."""


FromStation = Stored | Measured | Light
