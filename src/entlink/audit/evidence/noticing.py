"""For how long the service may be unaware that a link's hardware has changed."""

from collections.abc import Sequence

from entlink.audit.evidence.clocks import FOREVER
from entlink.audit.evidence.spells import Interval, Spells


def after_seeing(start: int, for_ns: int, blind: Spells) -> int:
    """When the link has been in view for that long."""
    for since, until in blind.gaps(start, FOREVER):
        if until - since >= for_ns:
            return since + for_ns
        for_ns -= until - since
    return FOREVER


def unnoticed_spells(
    start: int,
    notice_ns: int,
    *,
    blind: Spells,
    restarts: Spells,
    lead_restarts: Sequence[Interval],
    handover_ns: int,
) -> list[Interval]:
    """A station that restarts loses its evidence so far, but the lead tells it what was found.

    That too is lost if both restart without `handover_ns` in view between.
    """
    spells = [(start, after_seeing(start, notice_ns, blind))]
    for down, up in restarts.within(start, FOREVER):
        is_forgotten = any(
            after_seeing(min(up, back), handover_ns, blind) >= max(down, gone)
            for gone, back in lead_restarts
        )
        if is_forgotten or down <= spells[-1][1]:
            spells.append((down, after_seeing(up, notice_ns, blind)))
    return spells
