"""Draws a close that its node may not hear of, and a successor that picks up after it."""

from random import Random

from msgspec.structs import replace

from entlink.lab.virtual.injector import CLOSES, ON_TIME
from entlink.lab.virtual.search.case import Case, Strike
from entlink.lab.virtual.search.strikes import log_uniform
from entlink.model.time import SECOND
from entlink.runtime.faults import Fault


def with_unheard_close(rng: Random, case: Case) -> Case:
    """The application keeps its cursors through the close, whatever outcomes that gave."""
    resumable = [request for request in case.requests if request.terms.is_resumable]
    request = rng.choice(resumable or case.requests)
    who, node = f"{request.node}/{request.app}", rng.choice((request.node, request.peer))
    down_at_s = round(request.at_s + log_uniform(rng, 0.002, 0.5), 5)
    down_s, closed_s = (round(log_uniform(rng, 0.03, 3), 4) for _ in range(2))
    close_at_s = round(down_at_s + rng.uniform(0, down_s), 5)
    faults = (
        Fault(down_at_s, rng.choice(("kill", "kill", "power_cut", "pause")), node, down_s),
        Fault(close_at_s, "kill_app", who, closed_s, CLOSES),
    )
    habits = replace(case.habits[who], resumes=True, saves_outcomes=False)
    strikes = (*rng.choice((case.strikes, ())), *(Strike(fault, ON_TIME) for fault in faults))
    habits = replace(habits, hands_in=rng.random() < 0.5)
    if rng.random() < 0.4:  # It saves pairs while the node is down, and nobody resumes the order.
        habits = replace(habits, resumes=False, dawdle=1, dawdle_ns=int(down_s * SECOND / 2))
    return replace(case, habits=case.habits | {who: habits}, strikes=strikes)
