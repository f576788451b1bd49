"""The pairs of one order that the other application has lost, and how many this one has saved.

The nodes forget the oldest voids of a long order, once they are saved. So a void stays in the
order's cursor until the application takes it, and either way is saved with the next block.
"""

from msgspec import Struct

from entlink.model.orders import Lost
from entlink.model.runs import NO_SPAN, Runs, Span, hull, overlapping, reaching, uncovered, union


class Voids(Struct, eq=False, gc=False):
    known: Runs = ()
    untaken: Runs = ()
    saved: int = 0
    """The application has saved every void before this position."""
    _doubt: Span = NO_SPAN  # A run that has any of these positions is in doubt.
    _unsaved: dict[int, int] = {}  # what `saved` becomes, and the block end that does it

    def in_doubt(self, runs: Runs) -> Runs:
        return overlapping(runs, self._doubt)

    def add(self, runs: Runs, in_doubt: Runs) -> list[tuple[range, Lost]]:
        """Returns the positions that are news, each with its whole run."""
        if in_doubt:
            self._doubt = hull(self._doubt, *((run.position, run.end) for run in in_doubt))
        before = self.known
        changed = [run for run in runs if any(uncovered(run, before))]
        if not changed:
            return []
        self.known = union(before, changed)
        whole = reaching(self.known, min(changed).position)
        news = [(positions, run) for run in whole for positions in uncovered(run, before)]
        self.untaken = union(self.untaken, (run for _, run in news))
        return news

    def take(self, forget_before: int = 0) -> Runs:
        taken, self.untaken = self.untaken, ()
        if forget_before:
            self.known = reaching(self.known, forget_before)
        return taken

    def block_given(self, end: int) -> None:
        if self.known and self.known[-1].end > self.saved:
            self._unsaved.setdefault(self.known[-1].end, end)

    def blocks_saved(self, through: int) -> None:
        for voids_end, block_end in list(self._unsaved.items()):
            if block_end <= through:
                self.saved = max(self.saved, voids_end)
                del self._unsaved[voids_end]
