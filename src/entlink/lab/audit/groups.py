"""Judges a group by the simulator's truth. The audit proper checks each leg on its own link."""

from collections.abc import Iterable, Mapping

from entlink.lab.audit import records
from entlink.lab.audit.evidence.links import MIXED, LinkPhysics


class StoredTruth:
    """The true state of every stored pair, from records that are all on one clock."""

    def __init__(
        self, truth: Iterable[records.TruthRecord], links: Mapping[str, LinkPhysics]
    ) -> None:
        self._links = links
        self._born: dict[tuple[str, int], records.Born] = {}
        self._ended: dict[tuple[str, int, bool], int] = {}
        for record in truth:
            if isinstance(record, records.Born):
                self._born[record.prefix, record.seq] = record
            elif isinstance(record, records.HalvesEnded):
                for born in record.born:
                    self._ended.setdefault((record.link, born, record.by_application), record.t)

    def least_fidelity(self, pairs: Iterable[tuple[str, int]], since: int, until: int) -> float:
        """The fidelity at `until` of the worst of these pairs, each a prefix and a number.

        A pair counts as mixed if an application ended a half before `since`, or the service did
        so before `until`.
        """
        least = 1.0
        for pair in pairs:
            born, link = self._born[pair], pair[0].partition("/")[0]
            is_used = self._ended.get((link, born.t, True), since) < since
            if is_used or self._ended.get((link, born.t, False), until) < until:
                return MIXED
            physics = self._links[link]
            physics = physics if born.setting is None else physics.at(born.setting)
            least = min(least, physics.fidelity_at(until - born.t))
        return least
