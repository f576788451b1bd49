"""Which measured orders are *brief*. Such an order is synced and acknowledged with its pairs."""

from entlink.model.delays import Delays
from entlink.model.limits import ANSWER_PATIENCE_NS
from entlink.model.orders import Terms
from entlink.model.physics import Calibration
from entlink.model.time import MS, SECOND

BRIEF_NS = 15 * MS
_ANSWERS_A_DEADLINE = 4


def is_brief(terms: Terms, link: Calibration, delays: Delays) -> bool:
    """Its pairs come so soon that its answer can wait for them.

    It cannot be refused meanwhile, and a fault can leave it unanswered until its deadline. So that
    is no later than any answer may be, and yet far beyond the usual wait.
    """
    is_quick = terms.pairs * SECOND <= BRIEF_NS * link.emitters * link.emitter_rate
    answer_ns = BRIEF_NS + delays.saving.slow_ns + delays.peer_ns + delays.queueing_ns
    is_ample = _ANSWERS_A_DEADLINE * answer_ns <= terms.deadline_ns <= ANSWER_PATIENCE_NS
    return terms.mode == "measure" and is_quick and is_ample
