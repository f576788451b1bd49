"""The code that runs for every datagram. Its C source is in native/."""

from collections.abc import Callable
from typing import Any, Final, Generic, TypeVar

import msgspec

KEEPALIVE_NS: Final[int]
MAX_BACKLOG_BYTES: Final[int]
MAX_DATAGRAMS_PER_TURN: Final[int]
MAX_RETRY_NS: Final[int]
WINDOW_DATAGRAMS: Final[int]

_Owner = TypeVar("_Owner")

def use_cipher(seal: int, open: int, /) -> None:
    """Takes the addresses of libsodium's two functions."""

def opens(key: bytes, datagram: bytes, /) -> bool: ...
def transmit_all(channels: tuple[SealedStream, ...], now: int, out: list[Any], by: int, /) -> int:
    """Has each `transmit`. Returns the first of their `wake_at` and `by`."""

def time_of_stamp(stamp: int, before: tuple[int, ...], after: tuple[int, ...], /) -> int:
    """As a port dates a datagram, between two readings of `now_ns`, boot time and wall time."""

def now_ns() -> int:
    """Reads the same clock as `entlink.system.clock.now_ns`, in a fraction of the time."""

def partition(items: bytes | bytearray, size: int, count: int, /) -> list[bytearray]:
    """Sorts items of this size by the low bits of their first four bytes, which are little-endian.

    `count` is a power of two. The items of each bucket keep their order.
    """

class Successes:
    """When one simulated link's attempts succeed, and its stored pairs that nobody has claimed.

    Before a change at some time, `store` or `take` must have reached that time.
    """

    taken: Final[int]
    """How many successes have been played."""
    count: Final[int]
    """How many pairs are unclaimed."""
    spent: float
    """What `expected` gives for the time of the last change or success."""

    def __init__(
        self, qubits: int, emitters: int, herald_delay_ns: int, seed: int, now: int, /
    ) -> None: ...
    def configure(
        self,
        now: int,
        emitter_rate_per_ns: float,
        cutoff_ns: int,
        ramp: tuple[float, float, int, int],
        set_pairs: int,
        set_within_ns: int,
        set_cutoff_ns: int,
        /,
    ) -> None:
        """Without a cut-off, successes are measured at once."""

    def follow(self, now: int, /, *timers_and_unkept: dict[int, int]) -> None:
        """Read both ends' timers of claimed halves, and then both ends' unkept halves."""

    def store(self, until: int, played: int, /) -> None:
        """Let time pass. After `played` successes, it may skip what the memory would forget."""

    def expire(self, until: int, room: int, /) -> list[tuple[int, float, int]]:
        """Let up to `room` pairs expire. Returns each one's attempt time, setting and age."""

    def take(self, until: int, limit: int, /) -> list[int]:
        """Let up to `limit` successes happen, and return their times."""

    def time_of(self, count: int, until: int, /) -> int:
        """When so many more will have happened, or `NEVER` if that is after `until`."""

    def fires_at(self, now: int, until: int, trigger: tuple[Any, ...], /) -> int:
        """When the trigger fires or is to be looked at again, by the attempts up to `until`."""

    def usable(self, now: int, trigger: tuple[Any, ...], /) -> list[tuple[int, int]]: ...
    def unclaimed(self) -> list[tuple[int, float, int]]:
        """Each pair's attempt time, setting and reset, oldest first."""

    def claim(self, halves: list[int], /) -> dict[int, int]:
        """Take these pairs out, and return their resets. `follow` must come next."""

    def expected(self, now: int, /) -> float:
        """How many successes the attempts that were played give on average."""

class ClockBounds:
    """Bounds that rest on causality alone: a datagram arrives after it was sent.

    Each bound is anchored at its tightest sample and widens with drift on both sides of it. Without
    a sample, a method gives the answer that promises nothing (`NEVER` or `-NEVER`). Bounds that
    contradict each other show that a clock broke its limit, and give way to the latest samples.
    """

    drift: float
    _doubted_drift: float
    """The least that `drift` is, once the bounds have contradicted each other."""
    _floor_at: Final[int]
    _floor_ns: Final[int]
    """At local time `_floor_at`, the remote clock was at least this far ahead."""

    @property
    def known(self) -> bool:
        """Whether there are samples of both kinds."""

    def sent_at(self, remote: int, local_receipt: int, /) -> None:
        """A datagram stamped `remote` had arrived here by `local_receipt`."""

    def received_at(self, local_stamp: int, remote_receipt: int, /) -> None:
        """A datagram that we stamped `local_stamp` had arrived there by `remote_receipt`."""

    def at_least(self, local: int, /) -> int:
        """The remote clock surely reads at least this when ours reads `local`."""

    def at_most(self, local: int, /) -> int:
        """The remote clock surely reads at most this when ours reads `local`."""

    def local_before(self, remote: int, /) -> int:
        """While our clock is below this, the remote one is surely below `remote`."""

    def local_after(self, remote: int, /) -> int:
        """Once our clock reaches this, the remote one has surely reached `remote`."""

    def carried_over(self, local: int, /) -> int:
        """The reading for a time that `local_before` took from an earlier clock. It is no bound.

        It gives back that allowance for drift, which would otherwise add up with each new clock.
        """

    def _forget(self) -> None: ...

class RepeatBudget:
    """One process's budget for retransmissions, probes and greetings.

    On a machine that is short of CPU every answer is late, and repeats would make them later
    still. So the later a process's own timers run, the less often its channels repeat.
    """

    patience_ns: int
    """The pause is at least this. An answer may come so much later without having been lost."""

    @property
    def pause_ns(self) -> int:
        """The least time between the repeats of each channel that has this as its `budget`."""

    @property
    def idle_pause_ns(self) -> int:
        """The pause for repeats that no order awaits. It grows while the CPUs stay crowded."""

    @property
    def crowded_for(self) -> int:
        """So many more timers must be punctual before the CPUs no longer count as crowded."""

    def timer_ran(self, late_ns: int, now: int, /) -> None: ...

class SealedStream:
    """All that a channel does within a session. Its subclass has the methods that it calls:

    - `_greeted(datagram, now)` with a greeting, or a datagram that has another prefix;
    - `_greet(now, out)` from `transmit`, once `_greet_at` has come;
    - `_failed(error)` with whatever `_greeted`, the cipher or the decoder raises;
    - `on_upset()` at each repeat while it is silent, if it is in a `ChannelSet`;
    - `_overflowed()` in place of a `send` that finds over `MAX_BACKLOG_BYTES` waiting.
    """

    wake_at: int
    """When to call `transmit` again, or 0 if something may have changed since the last call."""
    rejected: int
    """Datagrams that were garbled, forged or from another session."""
    silent_since: Final[int]
    """Since when an answer has been owed, or when one will be."""
    heard_at: Final[int]
    """When the other end's newest datagram arrived."""
    rtt_ns: Final[int]
    """Near the quickest of the recent round trips."""
    budget: RepeatBudget
    _greet_at: int

    def __init__(
        self,
        prefix: bytes,
        encode: Callable[[Any], bytes],
        decode: Callable[[bytes], Any],
        clock: ClockBounds | None,
        /,
    ) -> None: ...
    @property
    def backlog(self) -> int:
        """Bytes not yet acknowledged."""

    @property
    def usual_rtt_ns(self) -> int:
        """What to plan with, where `rtt_ns` is nearer the quickest."""
    @property
    def may_be_slow(self) -> bool:
        """Whether the last trip was far slower than usual. The next shows if that was a pause."""
    @property
    def round_trips(self) -> bytes:
        """The last few round trips in no particular order, as an `array` of type `q` has them."""

    @property
    def patience_ns(self) -> int:
        """After this, an answer that should have come at once is taken for lost."""

    def is_silent(self, now: int, /) -> bool:
        """Whether it has no session, or has owed an answer for too long."""

    def is_stalled(self, now: int, /) -> bool:
        """Whether it has no session, or has asked in vain for 100 ms of its own running time."""

    def is_down(self, now: int, waits_ns: int, /) -> bool:
        """The same for 600 ms, plus the time that an answer is known to wait for CPUs."""

    def receive(self, datagram: bytes, now: int, /) -> list[Any]:
        """The messages that a datagram completes. It may instead begin a new session."""

    def send(self, message: msgspec.Struct, /, pace: int = ...) -> None:
        """Queue a message of any size, by default as urgent. Without a session it is dropped."""

    def acknowledge(self) -> None:
        """Say now what has been received, although the other end has not asked."""

    def probe(self) -> None:
        """Ask for a prompt answer, which refreshes the clock bounds and `silent_since`."""

    def transmit(self, now: int, out: list[Any], /) -> None:
        """Append the datagrams that are due, each with its `route`, and update `wake_at`."""

    def _begin(
        self,
        sealers: dict[int, bytes],
        openers: dict[int, bytes],
        datagrams_a_key: int,
        stamps: tuple[int, int, int],
        now: int,
        dials: bool,
        keepalive_ns: int,
        tick_phase_ns: int,
        /,
    ) -> None:
        """Datagram number n is sealed or opened with the key at `n // datagrams_a_key`.

        A dictionary that lacks it is asked to `find(generation, datagram)`. None rejects that.
        """

    def _end(self) -> None: ...

class ChannelSet(Generic[_Owner]):
    """Takes each datagram to its channel, and has the channels transmit that are due."""

    wake_at: Final[int]
    """When to call `transmit` again, unless a channel is used before."""
    routine_at: int
    """When the owner next has work that, like a keep-alive, need not be done on time."""

    def __init__(
        self,
        stirred: dict[_Owner, None],
        budget: RepeatBudget,
        deliver: Callable[[_Owner, Any, list[Any], int], None],
        greeted: Callable[[bytes, int], bytes | None],
        /,
    ) -> None:
        """An owner with news goes in `stirred`. `deliver` gets it, its channel and any messages.

        `greeted` gets each greeting, and each datagram that is for no channel of this set.
        """

    def add(self, channel: SealedStream, owner: _Owner, goes_first: bool, /) -> None: ...
    def receive(self, datagram: bytes, now: int, /) -> bytes | None:
        """Returns what `greeted` does."""

    def transmit(self, now: int, first: list[Any], then: list[Any] | None, /) -> None:
        """Without `then`, only the channels that go first transmit. It can stir an owner."""

class Poller:
    turns: Final[int]
    """How often `wait` has been called."""
    was_full: Final[bool]
    """Whether the last `wait` may have left some descriptors that were ready for the next."""

    def __init__(
        self,
        epoll: int,
        timer: int,
        handlers: dict[int, Callable[[int], None]],
        max_slew: float,
        max_oversleep_ns: int,
        /,
    ) -> None:
        """`timer` is a timerfd that the epoll watches. `handlers` are by descriptor."""

    def wait(self, until: int, /) -> None:
        """Sleep until that time or until something is ready, and run the handlers."""

    def tend(self, channels: ChannelSet[Any], port: BatchPort, port_fd: int, /) -> None:
        """From now on `wait` keeps these channels' timers, and returns only if they have news."""

class BatchPort:
    """It drops a copy that it reads right after its original."""

    wake_at: int
    """When to call `send`, if only with nothing, for the sake of delayed datagrams."""
    _spared: int
    _spared_until: int
    """After so many datagrams or from that time, `send` asks `_impair(datagrams, now)` first."""

    def __init__(self, fd: int, receive: Callable[[bytes, int], bytes | None], /) -> None: ...
    def _drain(self, events: int, /) -> None:
        """Pass a turn's worth of datagrams to `receive`, each with the time.

        Any bytes that it returns are sent to where that datagram came from.
        """

    def read_all(self) -> int:
        """Pass each datagram to `receive`, with the time and that of its arrival.

        It returns a time up to which every datagram has been received: now, except in a flood.
        """

    def send(self, datagrams: list[Any], now: int, /) -> None:
        """Each is a route and its bytes. One that cannot be sent is lost."""

class Writer:
    """A thread that writes and flushes. After each write it adds to the eventfd."""

    def __new__(cls, ended_fd: int, /) -> Writer: ...
    def start(
        self,
        fd: int,
        path: bytes,
        device: int,
        inode: int,
        least_size: int,
        offset: int,
        data: bytes,
        extra_ns: int,
        note_path: bytes,
        note: bytes,
        /,
    ) -> bool:
        """Returns False if no thread can start. Any note is written afterwards, with no flush."""

    def take(self, waits: bool, /) -> tuple[int, int] | None:
        """Once the write has ended, its status and how long it took.

        The status is 0, an `errno`, or -1 if the path did not show such a file.
        """
