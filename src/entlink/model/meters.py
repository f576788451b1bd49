"""What a limited application owes a link, as both of its disks keep it."""

from msgspec import Struct

from entlink.model.time import NEVER


class MeterReading(Struct, frozen=True, array_like=True):
    """It counts the orders that have ended. `policy/meters.py` explains the words."""

    flow: str
    app_id: int
    at: int
    """On the link's clock, which a restart sets from a wall clock."""
    share: float
    debt_ns: float
    loans: tuple[tuple[int, float], ...]
    """The end and the part of each."""

    @property
    def paid_by(self) -> int:
        """Nothing is owed from then on."""
        ends = max([self.at, *(end for end, _ in self.loans)])
        return int(min(ends + self.debt_ns / self.share, NEVER))
