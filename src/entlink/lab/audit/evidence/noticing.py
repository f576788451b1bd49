"""For how long the service may be unaware that a link's hardware has changed."""

from entlink.lab.audit.evidence.clocks import FOREVER
from entlink.lab.audit.evidence.spells import Spells


def after_seeing(start: int, for_ns: int, blind: Spells) -> int:
    """When the link has been in view for that long."""
    for since, until in blind.gaps(start, FOREVER):
        if until - since >= for_ns:
            return since + for_ns
        for_ns -= until - since
    return FOREVER
