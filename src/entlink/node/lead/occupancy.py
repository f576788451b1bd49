"""The lead's forecast of when the qubits of committed pairs will be free at both ends."""

from dataclasses import dataclass

from entlink.model.time import MS, US

_RELEASE_NS = 300 * US
"""From an application's release until its qubit attempts again."""
_SURPRISE_NS = 5 * MS


@dataclass(slots=True)
class _Held:
    """One commit's qubits, and which ends still hold them."""

    count: int
    free_at: int
    here: bool = True
    there: bool = True


class Occupancy:
    """This end's qubits are seen to be freed. The follower's are taken to be, on time."""

    def __init__(self) -> None:
        self.freed_at = 0
        """When qubits last came back, of those that `forecast` no longer lists."""
        self._held: dict[int, _Held] = {}

    def committed(self, stamp: int, count: int, released_at: int) -> None:
        self._held[stamp] = _Held(count, released_at + _RELEASE_NS)

    def freed(self, stamp: int, now: int, *, here: bool) -> bool:
        """Returns whether the news is a surprise, which the schedule should take into account."""
        held = self._held.get(stamp)
        if held is None:
            return False
        if here:
            held.here = False
        else:
            held.there = False
        if held.here or (held.there and now < held.free_at):
            return False
        del self._held[stamp]
        self.freed_at = now
        return abs(now - held.free_at) > _SURPRISE_NS

    def forecast(self, now: int) -> list[tuple[int, int]]:
        """When qubits will be free, and how many."""
        forecast = []
        for stamp, held in list(self._held.items()):
            if now < held.free_at:
                forecast.append((held.free_at, held.count))
            elif held.here:  # overdue: expect as long again
                forecast.append((2 * now - held.free_at + _RELEASE_NS, held.count))
            else:
                del self._held[stamp]
                self.freed_at = max(self.freed_at, held.free_at)
        return forecast
