"""Promise 2, and the physics that an application can see for itself."""

from collections import defaultdict

from . import odds
from .findings import Findings
from .history import MS, History, Order
from .truth import Truth, chance_of_agreeing, link_of

ROUNDING = 1e-9
LATEST_T = 200 * MS  # after the commit, and so after the delivery
RECLAIM_SLACK = 1000 * MS  # for a busy machine
PROMPTLY = 50 * MS  # past twice the hold; about 12 ms are stated
SLOW_SHARE = 0.1  # for lost messages and a busy machine
HELD_AT_MOST = 3000 * MS


def check(history: History, truth: Truth, findings: Findings) -> None:
    surprises: dict[tuple, list[tuple[bool, float]]] = defaultdict(list)
    for order in history.orders:
        calibration = history.calibrations[order.link]
        if order.terms["mode"] == "keep":
            _stored(order, history, truth, findings)
            _good_until_used(order, history, truth, findings)
            _held_as_agreed(order, history, findings)
            _reclaimed_on_time(order, history, truth, findings)
            samples = _stored_samples(order, calibration, truth)
        else:
            _measured(order, calibration, truth, findings)
            samples = _measured_samples(order, calibration, truth)
        for bell, agreed, chance in samples:
            # Count the less likely result, so that errors of both kinds add up and cannot cancel.
            sample = (agreed, chance) if chance < 0.5 else (not agreed, 1 - chance)
            surprises[order.link, order.terms["mode"], bell, sample[1] < 0.25].append(sample)
    _forgotten_qubits_come_back(history, truth, findings)
    _draws_are_fair(history, findings)
    _rate_costs_fidelity(history, truth, findings)
    for group, samples in surprises.items():
        seen, expected = map(sum, zip(*samples, strict=True))
        holds = odds.is_plausible(seen, expected, len(samples))
        evidence = group, f"{seen} of {len(samples)}, expected {expected:.1f}"
        findings.expect("2.4 correlations fit the label", holds, evidence)
    findings.figures["pairs in correlation tests"] = {
        mode: sum(len(samples) for group, samples in surprises.items() if group[1] == mode)
        for mode in ("keep", "measure")
    }


def _stored(order: Order, history: History, truth: Truth, findings: Findings) -> None:
    calibration = history.calibrations[order.link]
    for node, end, _ in order.ends:
        calls = {pair_id: entry for entry in end["returned"] for pair_id in entry["ids"]}
        for pair in (pair for pair in end.reports if not pair["lost"]):
            at, call = pair["delivered"], calls.get(pair["id"])
            honest = call is not None and call["asked"] <= at <= call["t"]
            killed = call is None and not pair["client"].finished
            findings.expect("2.3 delivered within the call", honest, (node, pair["id"], at), killed)
            holds = pair["bound"] >= order.terms["min_fidelity"]
            findings.expect("2.14 the bound meets the minimum", holds, (order.id, pair["bound"]))
            true = truth.pairs.get(pair["id"])
            if true is None or true.clock != pair["client"].clock:
                findings.cannot_decide("2.1 above the minimum")
                continue
            endings = [truth.ending(pair["id"], name) for name in order.link.split(":")]
            ruined = any(t <= at and not by_app for t, by_app in filter(None, endings))
            # An application's early release would slow the decay, but that does not count.
            actual = 0.25 if ruined else true.fidelity_at(at - true.born, calibration)
            evidence = order.id, node, pair["id"], f"true {actual}, bound {pair['bound']}"
            holds = true.born <= at and actual + ROUNDING >= order.terms["min_fidelity"]
            findings.expect("2.1 above the minimum", holds, evidence)
            findings.expect("2.2 above the bound", actual + ROUNDING >= pair["bound"], evidence)
            open_record = not truth.closed.get(order.link) or any(
                "leaves_truth" in fault
                for fault in history.faults_during(order.link, true.clock, at, at + HELD_AT_MOST)
            )
            freed = truth.ending(pair["id"], node) is not None
            findings.expect("2.6 qubits come back", freed, evidence, open_record)


def _measured(order: Order, calibration: dict, truth: Truth, findings: Findings) -> None:
    for pair_id in order.requester.got.keys() | order.receiver.got.keys():
        if (actual := _when_new(pair_id, calibration, truth)) is None:
            findings.cannot_decide("2.1 above the minimum")
        else:
            holds = actual + ROUNDING >= order.terms["min_fidelity"]
            findings.expect("2.1 above the minimum", holds, (order.id, pair_id, actual))


def _when_new(pair_id: str, calibration: dict, truth: Truth) -> float | None:
    """On a tunable link only the truth can say."""
    if true := truth.pairs.get(pair_id):
        return true.fidelity_at(0, calibration)
    return None if calibration.get("best_fidelity") else calibration["fidelity"]


def _rate_costs_fidelity(history: History, truth: Truth, findings: Findings) -> None:
    for pair_id, true in truth.pairs.items():
        if link := history.calibrations.get(link_of(pair_id)):
            best, setting = link.get("best_fidelity"), true.setting or 1
            due = best - setting * (best - link["fidelity"]) if best else link["fidelity"]
            holds = abs(true.fidelity_at(0, link) - due) < ROUNDING and due > 0.5 and setting > 0
            findings.expect("2.12 rate costs fidelity", holds and (best or setting == 1), pair_id)


def _good_until_used(order: Order, history: History, truth: Truth, findings: Findings) -> None:
    """A pair that both ends got keeps its minimum for `use_within_ms` after each delivery."""
    check, calibration = "2.13 good until used", history.calibrations[order.link]
    if not (use_ms := order.terms.get("use_within_ms")):
        return
    for pair_id in order.requester.got.keys() & order.receiver.got.keys():
        true = truth.pairs.get(pair_id)
        for pair in (end.got[pair_id] for _, end, _ in order.ends):
            if true is None or true.clock != pair["client"].clock:
                findings.cannot_decide(check)
                continue
            used = pair["delivered"] + use_ms * MS
            actual = true.fidelity_at(used - true.born, calibration)
            holds = actual + ROUNDING >= order.terms["min_fidelity"]
            findings.expect(check, holds, (order.id, pair_id, actual))
            for node in order.link.split(":"):
                ended, by_app = truth.ending(pair_id, node) or (used, True)
                excused = history.may_lose_qubits(order.link, node, true.clock, true.born, ended)
                evidence = order.id, pair_id, f"reset at {node} {(used - ended) / MS:.2f} ms early"
                findings.expect(check, by_app or ended >= used, evidence, excused)


def _held_as_agreed(order: Order, history: History, findings: Findings) -> None:
    """A qubit is there until `hold_ms` after its delivery, unless its node restarted."""
    for node, end, _ in order.ends:
        for entry in end["qubits"]:
            for pair_id, _, bit in entry["results"]:
                if pair_id not in end.got:
                    findings.expect("2.5 held as agreed", False, (pair_id, "was never delivered"))
                    continue
                delivered = end.got[pair_id]["delivered"]
                if entry["t"] < delivered + order.terms["hold_ms"] * MS:
                    span = entry["client"].clock, delivered, entry["t"]
                    excused = history.may_lose_qubits(order.link, node, *span)
                    evidence = order.id, node, pair_id
                    findings.expect("2.5 held as agreed", bit is not None, evidence, excused)


def _reclaimed_on_time(order: Order, history: History, truth: Truth, findings: Findings) -> None:
    """By the truth, the service takes a qubit back after its hold, and not long after."""
    for node, end, _ in order.ends:
        for pair_id, pair in end.got.items():
            true, clock = truth.pairs.get(pair_id), pair["client"].clock
            if not true or true.clock != clock or not (ending := truth.ending(pair_id, node)):
                continue
            (ended, by_app), delivered = ending, pair["delivered"]
            due = delivered + order.terms["hold_ms"] * MS
            faults = history.faults_during(order.link, clock, delivered, ended)
            evidence = order.id, node, pair_id, f"{(ended - due) / MS:.2f} ms after its hold"
            if not by_app:
                excused = history.may_lose_qubits(order.link, node, clock, delivered, ended)
                findings.expect("2.7 not reclaimed early", ended >= due, evidence, excused)
            excused = not history.faults_known or any("app" not in f for f in faults)
            holds = ended <= due + LATEST_T + RECLAIM_SLACK
            findings.expect("2.8 reclaimed soon", holds, evidence, excused)


def _forgotten_qubits_come_back(history: History, truth: Truth, findings: Findings) -> None:
    """In a calm order, one that is never released is back soon after twice its hold."""
    slow, unexplained, total = [], 0, 0
    for order in history.orders:
        if order.terms["mode"] != "keep" or truth.clocks.get(order.link) != order.client.clock:
            continue
        both = order.requester.got.keys() & order.receiver.got.keys() & truth.pairs.keys()
        waits = []
        for pair_id in both:
            got = [end.got[pair_id] for _, end, _ in order.ends]
            endings = filter(None, (truth.ending(pair_id, node) for node, _, _ in order.ends))
            if all(pair["client"].clock == order.client.clock for pair in got):
                had = max(pair["delivered"] for pair in got)
                waits += [(t - had, t) for t, by_app in endings if not by_app]
        if waits and history.is_calm(order, order.submit["t"], max(t for _, t in waits)):
            total += 1
            longest, ended = max(waits)
            if (late := longest - 2 * order.terms["hold_ms"] * MS - PROMPTLY) > 0:
                slow.append(order.id)
                unexplained += history.link_waited(order, ended - longest, ended) < late
    if total:
        check, summary = "2.9 reclaimed promptly", f"{len(slow)} of {total} calm orders were slow"
        findings.figures[check] = summary
        holds, excused = (
            odds.is_few_enough(n, SLOW_SHARE, total) for n in (len(slow), unexplained)
        )
        findings.expect(check, holds, (summary, slow[:5]), excused)


def _draws_are_fair(history: History, findings: Findings) -> None:
    """On each link, bases follow their weights, and labels and outcomes are fair."""
    tallies: dict[tuple, list] = defaultdict(lambda: [0, 0.0, 0])

    def count(*group, happened: bool, chance: float) -> None:
        tally = tallies[group]
        tally[:] = tally[0] + happened, tally[1] + chance, tally[2] + 1

    for order in history.orders:
        for node, end, _ in order.ends:
            bases = next((entry["bases"] for entry in end["submit"] + end["bases"]), None)
            for pair in end.got.values():
                count(order.link, node, "Φ+", happened=pair["bell"] == 0, chance=0.25)
                if "bit" in pair and bases:
                    *heaviest, weight = max(bases, key=lambda basis: basis[2])
                    share = weight / sum(basis[2] for basis in bases)
                    drawn = pair["basis"] == heaviest
                    count(order.link, node, "basis", happened=drawn, chance=share)
                    count(order.link, node, "bit", happened=pair["bit"], chance=0.5)
    for group, tally in tallies.items():
        findings.expect("2.10 draws are fair", odds.is_plausible(*tally), (group, tally))


def _measured_samples(order: Order, calibration: dict, truth: Truth):
    for pair_id in order.requester.got.keys() & order.receiver.got.keys():
        a, b = order.requester.got[pair_id], order.receiver.got[pair_id]
        if fidelity := _when_new(pair_id, calibration, truth):
            chance = chance_of_agreeing(a["bell"], fidelity, a["basis"], b["basis"])
            yield a["bell"], a["bit"] == b["bit"], chance


def _stored_samples(order: Order, calibration: dict, truth: Truth):
    """Only the storage times come from the truth, and they are all on the link's own clock."""
    a, b = (
        {
            i: (basis, bit)
            for e in end["qubits"]
            for i, basis, bit in e["results"]
            if bit is not None
        }
        for _, end, _ in order.ends
    )
    for pair_id in a.keys() & b.keys() & order.requester.got.keys():
        if pair_id not in truth.pairs:
            continue
        endings = [truth.ending(pair_id, node) for node, _, _ in order.ends]
        if all(endings):
            age = sum(t for t, _ in endings) / 2 - truth.pairs[pair_id].born
            bell = order.requester.got[pair_id]["bell"]
            fidelity = truth.pairs[pair_id].fidelity_at(age, calibration)
            chance = chance_of_agreeing(bell, fidelity, a[pair_id][0], b[pair_id][0])
            yield bell, a[pair_id][1] == b[pair_id][1], chance
