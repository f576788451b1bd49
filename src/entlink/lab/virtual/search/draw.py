"""Draws a case from a seed.

Each case leaves out many features altogether and has plenty of the rest. That reaches rare states
sooner than an even mix does (Groce et al., "Swarm Testing").
"""

import math
from collections.abc import Callable
from functools import partial
from random import Random

from msgspec.structs import replace

from entlink.lab.scenario import Link
from entlink.lab.virtual.injector import APPLICATION_ACTIONS
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.search import amnesia
from entlink.lab.virtual.search.absences import with_absence
from entlink.lab.virtual.search.archives import with_emptied_end, with_slow_copies
from entlink.lab.virtual.search.attrition import with_attrition
from entlink.lab.virtual.search.case import Case, CaseOrder, Meddler, Meddling, Verb
from entlink.lab.virtual.search.closing import with_unheard_close
from entlink.lab.virtual.search.double_crashes import with_double_crashes, with_lanes
from entlink.lab.virtual.search.drains import with_drains
from entlink.lab.virtual.search.histories import with_histories, with_returning_disk, with_revival
from entlink.lab.virtual.search.hosts import with_host_outages
from entlink.lab.virtual.search.lifecycle import with_lifecycle, with_removal
from entlink.lab.virtual.search.moves import with_moves
from entlink.lab.virtual.search.noise import with_noise
from entlink.lab.virtual.search.overdue import with_overdue_order
from entlink.lab.virtual.search.programs import with_programs
from entlink.lab.virtual.search.seals import with_brief_streams
from entlink.lab.virtual.search.standing import with_standing
from entlink.lab.virtual.search.starts import with_groups, with_starts, with_waiting_set
from entlink.lab.virtual.search.strikes import (
    LOSES_DISK,
    both_disks_lost,
    draw_strikes,
    log_uniform,
    some_of,
)
from entlink.lab.virtual.search.turmoil import draw_turmoil
from entlink.lab.virtual.search.twists import TWISTS
from entlink.lab.virtual.search.upkeep import with_upkeep
from entlink.lab.virtual.search.waits import with_waits
from entlink.lab.virtual.search.windows import with_windows
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.orders import MIN_DEADLINE_MS, Terms
from entlink.model.physics import werner_fidelity
from entlink.model.time import MS, US
from entlink.runtime.faults import Fault
from entlink.runtime.setup import DEFAULT_RETENTION_S
from entlink.storage.ledger import CHECKPOINT_BYTES

TOPOLOGIES = {("ab",): 14, ("ab", "bc"): 4, ("ab", "ac"): 1, ("ab", "bc", "ac"): 1}
SHAPES = ("together", "one_by_one", "measured", "patient")
ATTEMPT_HZ = 100_000
PERFECT_DECAY_MS = 1e12
"""With a fidelity of 1 too, every measurement of a pair has a known result."""
PATIENCE_S = 30
"""A patient order's time after the last fault. It needs the link for a second at most."""
MAX_DRIFT_PPM = 200
SHORT_RETENTION_S = 0.2
AMNESIA_CHANCE = 0.2
TWIST_CHANCE = 0.1
NOISE_CHANCE = 0.08
ATTRITION_CHANCE = 0.02
STANDING_CHANCE = 0.2
BOTH_AT_ONCE_CHANCE = 0.35
OTHER_DRAW_CHANCE = 0.25
_VERBS: tuple[Verb, ...] = ("cancel", "look_up", "look_up", "look_up")


def draw_case(seed: int) -> Case:
    if Random(f"kind/{seed}").random() < ATTRITION_CHANCE:
        return draw_attrition_case(seed)
    case, rng = _draw_plain_case(seed), Random(f"twists/{seed}")
    for twist in TWISTS:
        if rng.random() < TWIST_CHANCE:
            case = twist(rng, case)
    rng = Random(f"amnesia/{seed}")
    if rng.random() < AMNESIA_CHANCE:
        case = _with_amnesia(case, rng)
    rng = Random(f"noise/{seed}")
    if rng.random() < NOISE_CHANCE:
        case = with_noise(rng, case)
    return _with_enough_retention(case)


def draw_turmoil_case(seed: int) -> Case:
    """A plain case's network, with the storms of `turmoil` on its first link."""
    case, rng = _draw_plain_case(seed), Random(f"turmoil/{seed}")
    link, both_at_once = case.links[0], rng.random() < BOTH_AT_ONCE_CHANCE
    apps = sorted({who.partition("/")[2] for who in case.habits})
    victims = [f"{node}/{app}" for node in (link.a, link.b) for app in apps]
    if both_at_once:  # as the one contradiction needs the loss of both of an order's applications
        victims = [f"{rng.choice((link.a, link.b))}/{app}" for app in apps]
    strikes, times = draw_turmoil(rng, link, victims, both_at_once=both_at_once)
    healed_s = max(strike.fault.until_s for strike in strikes)
    shapes, meddlesome = some_of(rng, SHAPES), rng.choice((0, 0.3, 0.8))
    requests = []
    for number, at_s in enumerate(times):
        shape, (node, peer) = rng.choice(shapes), rng.sample((link.a, link.b), 2)
        terms = _draw_terms(rng, link, shape, max(healed_s - at_s, 0) + PATIENCE_S)
        if shape != "patient" and rng.random() < 0.5:  # so that it spans several storms
            terms = replace(terms, deadline_ms=round(terms.deadline_ms + rng.uniform(0, 10_000)))
        within_s = max(healed_s - at_s, 0) + rng.choice((0.1, 5))
        meddling = tuple(
            replace(_draw_meddling(rng), after_s=round(rng.uniform(0, within_s), 5))
            for _ in range(3)
            if rng.random() < meddlesome
        )
        app, patient = rng.choice(apps), shape == "patient"
        requests.append(CaseOrder(at_s, str(number), app, node, peer, terms, patient, meddling))
    retries = not both_disks_lost(strikes, link.name)
    habits = {who: replace(each, retries=retries) for who, each in case.habits.items()}
    case = replace(case, habits=habits, requests=tuple(requests), strikes=strikes)
    return _with_enough_retention(case)


def draw_attrition_case(seed: int) -> Case:
    case = with_attrition(Random(f"attrition/{seed}"), _draw_plain_case(seed), PATIENCE_S)
    return _with_enough_retention(case)


def draw_standing_case(seed: int) -> Case:
    draws = draw_case, draw_turmoil_case, draw_attrition_case
    (draw,) = Random(f"base/{seed}").choices(draws, (15, 4, 1))
    return _perhaps_standing(draw, 1, seed)


def draw_lifecycle_case(seed: int) -> Case:
    case = _perhaps_standing(_draw_plain_case, STANDING_CHANCE, seed)
    return _with_enough_retention(with_lifecycle(Random(f"lifecycle/{seed}"), case))


def draw_removal_case(seed: int) -> Case:
    case = _perhaps_standing(_draw_plain_case, STANDING_CHANCE, seed)
    return _with_enough_retention(with_removal(Random(f"removal/{seed}"), case))


def draw_overdue_case(seed: int) -> Case:
    case = _perhaps_standing(_draw_plain_case, STANDING_CHANCE, seed)
    return _with_enough_retention(with_overdue_order(Random(f"overdue/{seed}"), case))


def draw_forgetful_case(seed: int) -> Case:
    """A plain case, whose nodes forget finished orders sooner than most faults end."""
    return replace(_on_one_machine(_draw_plain_case(seed)), retention_s=SHORT_RETENTION_S)


def draw_closing_case(seed: int) -> Case:
    case = _on_one_machine(_perhaps_standing(_draw_plain_case, STANDING_CHANCE, seed))
    return _with_enough_retention(with_unheard_close(Random(f"closing/{seed}"), case))


def draw_moves_case(seed: int) -> Case:
    case = _perhaps_standing(_draw_plain_case, STANDING_CHANCE, seed)
    return _with_enough_retention(with_moves(Random(f"moves/{seed}"), case))


def draw_hosts_case(seed: int) -> Case:
    case = _perhaps_standing(_draw_plain_case, STANDING_CHANCE, seed)
    return _with_enough_retention(with_host_outages(Random(f"hosts/{seed}"), case))


def draw_archives_case(seed: int) -> Case:
    """Some of these are another draw's cases, in which only the copies are slower."""
    rng = Random(f"archives/{seed}")
    if rng.random() < OTHER_DRAW_CHANCE:
        others = [draw for draw in _DRAWS.values() if draw is not draw_archives_case]
        return with_slow_copies(rng, rng.choice(others)(seed))
    case = with_emptied_end(rng, _perhaps_standing(_draw_plain_case, STANDING_CHANCE, seed))
    if rng.random() < 0.5:
        # A virtual node that moves while its link is removed would never get the link back.
        moves = any(strike.fault.action == "move" for strike in case.strikes)
        case = rng.choice((with_lifecycle, with_moves if moves else with_removal))(rng, case)
    return with_slow_copies(rng, case)


def draw_drains_case(seed: int) -> Case:
    rng = Random(f"drains/{seed}")
    draw = _DRAWS[rng.choice(("mixed", "mixed", "standing", "moves", "lifecycle", "hosts"))]
    if (other := Random(f"drained removal/{seed}")).random() < OTHER_DRAW_CHANCE:
        draw = _DRAWS[other.choice(("removal", "removal", "overdue", "archives"))]
    return _with_enough_retention(with_drains(rng, draw(seed)))


def _on_one_machine(case: Case) -> Case:
    return replace(case, timing=replace(case.timing, lifelines=True))


def _perhaps_standing(draw: Callable[[int], Case], chance: float, seed: int) -> Case:
    case, rng = draw(seed), Random(f"standing/{seed}")
    return with_standing(rng, case, PATIENCE_S) if rng.random() < chance else case


def draw_programs_case(seed: int) -> Case:
    case, rng = _draw_plain_case(seed), Random(f"programs/{seed}")
    return _with_enough_retention(with_programs(rng, case, PERFECT_DECAY_MS))


def draw_starts_case(seed: int) -> Case:
    case = _perhaps_standing(_draw_plain_case, 2 * STANDING_CHANCE, seed)
    return _with_enough_retention(with_starts(Random(f"starts/{seed}"), case))


def draw_groups_case(seed: int) -> Case:
    return _with_enough_retention(with_groups(Random(f"groups/{seed}"), draw_starts_case(seed)))


def draw_histories_case(seed: int) -> Case:
    return with_histories(Random(f"histories/{seed}"), _draw_plain_case(seed))


def draw_returns_case(seed: int) -> Case:
    return with_returning_disk(Random(f"returns/{seed}"), _draw_plain_case(seed))


def draw_revivals_case(seed: int) -> Case:
    return with_revival(Random(f"revivals/{seed}"), _draw_plain_case(seed))


def draw_rounds_case(seed: int) -> Case:
    return with_waiting_set(Random(f"rounds/{seed}"), _draw_plain_case(seed))


def draw_absences_case(seed: int) -> Case:
    return with_absence(Random(f"absences/{seed}"), _draw_plain_case(seed))


def draw_upkeep_case(seed: int) -> Case:
    return with_upkeep(Random(f"upkeep/{seed}"), _draw_plain_case(seed))


def draw_seals_case(seed: int) -> Case:
    return with_brief_streams(Random(f"seals/{seed}"), _draw_plain_case(seed))


def draw_tickets_case(seed: int) -> Case:
    return with_double_crashes(Random(f"tickets/{seed}"), _draw_plain_case(seed))


def draw_lanes_case(seed: int) -> Case:
    rng, others = Random(f"lanes/{seed}"), DRAWS.keys() - {"tickets", "lanes", "waits", "windows"}
    return with_lanes(rng, DRAWS[rng.choice(sorted(others))](seed))


def draw_waits_case(seed: int) -> Case:
    rng = Random(f"waits/{seed}")
    others = "mixed", "mixed", "groups", "turmoil", "standing", "moves", "histories", "drains"
    return with_waits(rng, DRAWS[rng.choice((*others, "removal", "closing", "lanes"))](seed))


def draw_windows_case(seed: int) -> Case:
    rng = Random(f"windows/{seed}")
    others = "mixed", "turmoil", "standing", "removal", "moves", "hosts", "archives", "drains"
    return with_windows(rng, DRAWS[rng.choice((*others, "histories", "returns"))](seed))


def _perhaps_naming_clocks(draw: Callable[[int], Case], seed: int) -> Case:
    case = draw(seed)
    names_clocks = Random(f"clocks/{seed}").random() < 0.5
    timing = replace(case.timing, names_clocks=names_clocks)
    return replace(case, timing=timing)


_DRAWS: dict[str, Callable[[int], Case]] = {
    "mixed": partial(_perhaps_standing, draw_case, STANDING_CHANCE),
    "turmoil": partial(_perhaps_standing, draw_turmoil_case, STANDING_CHANCE),
    "attrition": partial(_perhaps_standing, draw_attrition_case, STANDING_CHANCE),
    "standing": draw_standing_case,
    "lifecycle": draw_lifecycle_case,
    "removal": draw_removal_case,
    "forgetful": draw_forgetful_case,
    "closing": draw_closing_case,
    "overdue": draw_overdue_case,
    "programs": draw_programs_case,
    "moves": draw_moves_case,
    "hosts": draw_hosts_case,
    "archives": draw_archives_case,
}
DRAWS: dict[str, Callable[[int], Case]] = {
    name: partial(_perhaps_naming_clocks, draw)
    for name, draw in (
        _DRAWS
        | {"drains": draw_drains_case, "starts": draw_starts_case, "groups": draw_groups_case}
        | {"histories": draw_histories_case, "upkeep": draw_upkeep_case}
        | {"returns": draw_returns_case, "absences": draw_absences_case}
        | {"revivals": draw_revivals_case, "rounds": draw_rounds_case}
        | {"seals": draw_seals_case, "tickets": draw_tickets_case, "lanes": draw_lanes_case}
        | {"waits": draw_waits_case, "windows": draw_windows_case}
    ).items()
}


def _draw_plain_case(seed: int) -> Case:
    rng = Random(f"case/{seed}")
    (topology,) = rng.choices(list(TOPOLOGIES), list(TOPOLOGIES.values()))
    links = tuple(_draw_link(rng, *ends) for ends in topology)
    nodes = sorted(set("".join(topology)))
    apps = ("x", "y")[: rng.choice((1, 1, 2))]
    everyone = [f"{node}/{app}" for node in nodes for app in apps]
    seconds = log_uniform(rng, 0.1, 2) if rng.random() < 0.85 else rng.uniform(3, 8)
    idle_s = rng.choice((0, 0, 0, log_uniform(rng, 1, 100)))  # in which clocks drift apart
    times = sorted(round(idle_s + rng.uniform(0, seconds), 4) for _ in range(rng.randint(2, 14)))
    strikes = draw_strikes(rng, links, everyone, times)
    retries = not any(both_disks_lost(strikes, link.name) for link in links)
    habits = {who: _draw_habits(rng, retries) for who in everyone}
    healed_s = max((strike.fault.until_s for strike in strikes), default=0)

    shapes, meddlesome = some_of(rng, SHAPES), rng.choice((0, 0.2, 0.6))
    requests = []
    for number, at_s in enumerate(times):
        link, shape = rng.choice(links), rng.choice(shapes)
        node, peer = rng.sample((link.a, link.b), 2)
        terms = _draw_terms(rng, link, shape, max(healed_s - at_s, 0) + PATIENCE_S)
        meddling = tuple(_draw_meddling(rng) for _ in range(3) if rng.random() < meddlesome)
        app, patient = rng.choice(apps), shape == "patient"
        requests.append(CaseOrder(at_s, str(number), app, node, peer, terms, patient, meddling))
    return Case(
        seed,
        links,
        habits,
        tuple(requests),
        strikes,
        _draw_timing(rng),
        retention_s=rng.choice((SHORT_RETENTION_S, DEFAULT_RETENTION_S)),
        checkpoint_bytes=rng.choice((CHECKPOINT_BYTES, 2000, 200)),
        drains_first=rng.random() < 0.3,
    )


def _with_amnesia(case: Case, rng: Random) -> Case:
    """One more order, whose end both nodes forget. Half of the cases have no other fault."""
    link, shape = rng.choice(case.links), rng.choice((*SHAPES, "patient", "patient"))
    node, peer = rng.sample((link.a, link.b), 2)
    others = rng.choice((case.strikes, ()))
    terms = _draw_terms(rng, link, shape, PATIENCE_S)
    if rng.random() < 0.7:  # so that it could still be fulfilled afterwards
        terms = replace(terms, deadline_ms=PATIENCE_S * 1000)
    at_s = rng.choice(case.requests).at_s
    request = CaseOrder(
        at_s, "0", amnesia.APP, node, peer, terms, shape == "patient" and not others
    )
    meddling, strikes, forgets_outcomes = amnesia.draw_amnesia(rng, request)
    strikes += others
    nodes = sorted({who.partition("/")[0] for who in case.habits})
    habits = case.habits | {f"{n}/{amnesia.APP}": _draw_habits(rng, True) for n in nodes}
    holder = f"{node}/{amnesia.APP}"
    habits[holder] = replace(habits[holder], saves_outcomes=not forgets_outcomes)
    if any(both_disks_lost(strikes, each.name) for each in case.links):
        habits = {who: replace(each, retries=False) for who, each in habits.items()}
    return replace(
        case,
        habits=habits,
        requests=(*case.requests, replace(request, meddling=meddling)),
        strikes=strikes,
    )


def _with_enough_retention(case: Case) -> Case:
    least_retention_s = _least_retention_s([strike.fault for strike in case.strikes])
    return replace(case, retention_s=max(case.retention_s, least_retention_s))


def _least_retention_s(faults: list[Fault]) -> float:
    """What an application, a lost disk or a removed node has missed is kept no longer than that."""
    leaves = any(fault.action == "unlink" and fault.value for fault in faults)
    if not (leaves or any(f.action in (*APPLICATION_ACTIONS, *LOSES_DISK) for f in faults)):
        return SHORT_RETENTION_S
    outages = (f for f in faults if f.at_s or f.action != "loss")  # all but the background loss
    return round(sum(fault.for_s + 0.1 for fault in outages) + SHORT_RETENTION_S, 1)


def _draw_link(rng: Random, a: str, b: str) -> Link:
    qubits = rng.choice((1, 2, 4, 4, 8, 20))
    emitters = rng.choice((1, qubits, qubits, rng.randint(1, qubits)))
    pairs_per_s = rng.choice((20, 100, 200, 200, 1000))
    success_prob = pairs_per_s / emitters / ATTEMPT_HZ
    fidelity, decay_ms = rng.choice((0.98, 0.98, 0.93)), rng.choice((30.0, 300, 700, 700, 2e4))
    if rng.random() < 0.2:
        fidelity, decay_ms = 1.0, PERFECT_DECAY_MS
    km = rng.choice((0.1, 2, 10, 40, 100))
    return Link(a, b, qubits, emitters, km, ATTEMPT_HZ, success_prob, fidelity, decay_ms)


def _draw_terms(rng: Random, link: Link, shape: str, patience_s: float) -> Terms:
    """Mostly within the link's reach, and often near the edge of it."""
    pair_ms = 1000 / (link.emitters * link.calibration.emitter_rate)
    confidence = rng.choice((0.95, 0.95, 0.5, 0))
    if shape == "patient":
        pairs = math.ceil(log_uniform(rng, 20, 1000) / pair_ms)
        return Terms("measure", pairs, 0.9, round(patience_s * 1000))
    pairs = rng.randint(1, 8)
    if shape == "measured":
        pairs = math.ceil(log_uniform(rng, 5, 500) / pair_ms)
    elif shape == "together" and rng.random() < 0.95:
        pairs = rng.randint(1, min(link.qubits, 8))
    needed_ms = pairs * pair_ms * log_uniform(rng, 1.2, 15) + log_uniform(rng, 3, 500)
    deadline_ms = max(round(needed_ms, 1), MIN_DEADLINE_MS)
    if shape == "measured":
        return Terms("measure", pairs, 0.9, deadline_ms, confidence=confidence)
    life_ms = log_uniform(rng, 2, 400) + (shape == "together") * pairs * pair_ms * rng.random() * 3
    min_fidelity = math.floor(werner_fidelity(link.fidelity, link.decay_ms, life_ms * MS) * 1e4)
    hold_ms = rng.choice((0, 1, 5, 5, 50))
    together = shape == "together"
    return Terms("keep", pairs, min_fidelity / 1e4, deadline_ms, together, hold_ms, confidence)


def _draw_meddling(rng: Random) -> Meddling:
    after_s = round(log_uniform(rng, 0.0001, 1), 5)
    by: Meddler = "receiver" if rng.random() < 0.4 else "requester"
    return Meddling(after_s, rng.choice(_VERBS), by)


def _draw_habits(rng: Random, retries: bool) -> Habits:
    return Habits(
        dawdle=rng.choice((0, 0, 0, 0.1, 0.7)),
        dawdle_ns=rng.choice((2, 30, 400)) * MS,
        brink=rng.choice((0, 0, 0, 0.3, 1)),
        hoard=rng.choice((0, 0, 0, 0.3)),
        measure=rng.choice((0, 0.5, 1)),
        resumes=rng.random() < 0.8,
        retries=retries,
    )


def _draw_timing(rng: Random) -> Timing:
    usual = Timing()
    return Timing(
        datagram=rng.choice((usual.datagram, usual.datagram, Span(20 * US, 2 * MS))),
        stream=rng.choice((usual.stream, usual.stream, Span(20 * US, 2 * MS))),
        sync=rng.choice((usual.sync, usual.sync, Span(10 * US, 50 * US), Span(MS, 8 * MS))),
        timer_lateness=rng.choice((usual.timer_lateness, Span(US, US))),
        process_start=rng.choice((usual.process_start, Span(0, MS))),
        redial=rng.choice((usual.redial, Span(MS, 10 * MS))),
        max_drift_ppm=rng.choice((0, MAX_DRIFT_PPM, MAX_DRIFT_PPM, MAX_DRIFT_PPM)),
        local_devices=Random(str(rng.getstate())).random() < 0.5,
    )
