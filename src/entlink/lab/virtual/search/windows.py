"""Reserves, uses, looks up and cancels windows around a case's faults."""

from random import Random

from msgspec.structs import replace

from entlink.lab.virtual.injector import ON_TIME
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.search.case import Case, CaseWindow, Strike
from entlink.lab.virtual.search.moves import outlasting
from entlink.lab.virtual.search.strikes import log_uniform
from entlink.runtime.faults import Fault

ARRAY = "array"
_DAY_S = 86_400


def with_windows(rng: Random, case: Case) -> Case:
    """Each request comes just before a fault, or at its end. Most windows open during the case."""
    faults = [strike.fault for strike in case.strikes]
    times = [each.at_s for each in case.requests] + [t for f in faults for t in (f.at_s, f.until_s)]

    def moment() -> float:
        return round(max(rng.choice(times) - log_uniform(rng, 1e-4, 0.05), 0), 5)

    windows = []
    for number in range(rng.randint(2, 8)):
        link, at_s = rng.choice(case.links), moment() * (rng.random() < 0.7)
        node, peer = rng.sample((link.a, link.b), 2)
        from_s = at_s + rng.choice((-1, log_uniform(rng, 0.01, 2), _DAY_S, _DAY_S))
        is_near, calibration = from_s < _DAY_S, link.calibration
        part = rng.uniform(0.01, 0.3 if is_near else 0.7)
        terms = part * calibration.emitters * calibration.emitter_rate, int(part * link.qubits)
        until_s = from_s + 1 + log_uniform(rng, 0.1, 5 if is_near else _DAY_S)
        verbs = rng.choices(("reserve", "look_up", "order", "cancel"), (2, 4, 4, 1), k=6)
        steps = tuple(sorted((max(moment(), at_s + rng.random() / 100), verb) for verb in verbs))
        windows.append(CaseWindow(at_s, f"w{number}", node, peer, *terms, from_s, until_s, steps))
    ends = (end for link in case.links for end in (link.a, link.b))
    habits = case.habits | {f"{end}/{ARRAY}": Habits(retries=False) for end in ends}
    case = replace(case, windows=tuple(windows), habits=habits)
    repeats_ids = any(m.verb == "repeat" for each in case.requests for m in each.meddling)
    return case if repeats_ids or rng.random() < 0.7 else _with_both_disks_lost(rng, case)


def _with_both_disks_lost(rng: Random, case: Case) -> Case:
    """That happens soon after a request, so only a store has its outcome. IDs are forgotten."""
    window = rng.choice(case.windows)
    at_s = round(rng.choice(window.steps)[0] + log_uniform(rng, 0.005, 3), 4)
    strikes = [
        Strike(Fault(at_s, action, end, 0.05, at_s * rng.random() * (action != "wipe")), ON_TIME)
        for end in (window.node, window.peer)
        for action in [rng.choice(("wipe", "rollback"))]
    ]
    return outlasting(case, [*case.strikes, *strikes])
