"""Reserves, uses, looks up and cancels windows around a case's faults."""

from random import Random

from msgspec.structs import replace

from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.search.case import Case, CaseWindow
from entlink.lab.virtual.search.strikes import log_uniform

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
    return replace(case, windows=tuple(windows), habits=habits)
