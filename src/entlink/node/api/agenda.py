"""When a link looks at each order that has parked requests.

Tens of thousands can fall due together, as when a peer returns. So only a few are *awake*, and
looked at in every turn. The others form a *backlog*, which is worked off in slices, with flows
taking turns. An open order is never in it, as its pairs and its deadline do not wait.
"""

from collections.abc import Collection, Iterator

from entlink.model.names import flow_of
from entlink.model.time import MS, NEVER

MOST_AWAKE, SLICE = 64, 8
_REST_NS = 50 * MS


class _Names:
    """Each flow's names, oldest first."""

    def __init__(self) -> None:
        self._by_flow: dict[str, dict[str, None]] = {}

    def __bool__(self) -> bool:
        return bool(self._by_flow)

    def __len__(self) -> int:
        return sum(map(len, self._by_flow.values()))

    def __iter__(self) -> Iterator[str]:
        return (name for names in self._by_flow.values() for name in names)

    def __contains__(self, name: str) -> bool:
        return name in self._by_flow.get(flow_of(name), ())

    def add(self, name: str) -> None:
        self._by_flow.setdefault(flow_of(name), {})[name] = None

    def discard(self, name: str) -> None:
        if self._by_flow and (names := self._by_flow.get(flow := flow_of(name))):
            names.pop(name, None)
            if not names:
                del self._by_flow[flow]

    def take_over(self, other: "_Names") -> None:
        for flow, names in other._by_flow.items():
            self._by_flow.setdefault(flow, {}).update(names)
        other._by_flow = {}

    def take_next(self) -> str:
        names = self._by_flow.pop(flow := next(iter(self._by_flow)))
        del names[name := next(iter(names))]
        if names:
            self._by_flow[flow] = names
        return name


class Agenda:
    def __init__(self, open_orders: Collection[str]) -> None:
        self.awake: dict[str, None] = {}
        self.backlog, self.awaiting_word = _Names(), _Names()
        self._resting = _Names()
        """A slice has had these in vain. They rejoin the backlog a while after it has run out."""
        self._open = open_orders
        self.slice_at = 0

    @property
    def wake_at(self) -> int:
        return self.slice_at if self.backlog or self._resting else NEVER

    def is_put_off(self, name: str) -> bool:
        return name in self.backlog or name in self._resting

    def wake(self, name: str) -> None:
        if name not in self.awake:
            self.drop(name)
            if len(self.awake) < MOST_AWAKE or name in self._open:
                self.awake[name] = None
            else:
                self.backlog.add(name)

    def drop(self, name: str) -> None:
        self.awake.pop(name, None)
        for names in self.backlog, self.awaiting_word, self._resting:
            names.discard(name)

    def await_word(self, name: str) -> None:
        self.drop(name)
        self.awaiting_word.add(name)

    def end_waits_for_word(self) -> None:
        if len(self.awaiting_word) + len(self.awake) <= MOST_AWAKE:
            self.awake, self.awaiting_word = (
                dict.fromkeys(self.awaiting_word) | self.awake,
                _Names(),
            )
        else:
            self.backlog.take_over(self.awaiting_word)
            self.wake_open_orders()

    def wake_open_orders(self) -> None:
        for name in self._open if self.wake_at < NEVER else ():
            if self.is_put_off(name):
                self.wake(name)

    def next_slice(self) -> Iterator[str]:
        """Call at `wake_at`. Look at each name in turn, and then call `pause`."""
        if not self.backlog:
            self.backlog.take_over(self._resting)
        for _ in range(SLICE):
            if not self.backlog:
                return
            self.awake[name := self.backlog.take_next()] = None
            yield name
            is_excess = name in self.awake and len(self.awake) > MOST_AWAKE
            if name not in self._open and (is_excess or name in self.backlog):
                self.drop(name)
                self._resting.add(name)

    def pause(self, for_ns: int, now: int) -> None:
        self.slice_at = now + for_ns + (_REST_NS if self._resting and not self.backlog else 0)
