"""A link counts as tested when it first runs with a calibrated fidelity, and at no later start."""

from typing import Self

from msgspec import Struct

from entlink.model.time import NEVER


class FirstStart(Struct, frozen=True, array_like=True):
    """A station's host keeps it, for when both ends have lost their disks as well."""

    fidelity: float
    clock: int
    at: int

    def unless(self, earlier: Self | None, *, has_moved: bool = False) -> Self:
        """A station that has moved first started on its former host, at an unknown time."""
        if has_moved and earlier is None:
            return type(self)(self.fidelity, self.clock, -NEVER)
        return earlier if earlier and earlier.fidelity == self.fidelity else self

    def seen_from(self, start: Self) -> int:
        """On the clock of that later start. Nothing tells how long a reboot between them took."""
        return self.at if start.clock == self.clock else -NEVER
