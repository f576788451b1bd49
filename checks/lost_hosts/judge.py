"""Checks the records against the promises. It asks entlink nothing."""

import itertools
from collections import Counter, defaultdict

from checks.independent.checker import rows
from checks.independent.checker.files import Records
from checks.independent.checker.findings import Findings
from checks.independent.checker.history import FOREVER, margin_of
from checks.independent.checker.truth import Truth
from checks.independent.checker.waits import Waits

from .site import APPS, DECAY_MS, MEMBERS, PERFECT, link_of, peers

MS, ROUNDING = 1_000_000, 1e-9


class Judge:
    def __init__(self, records: Records):
        self.findings, self.truth = Findings(), Truth(records.truth)
        self.expect = self.findings.expect
        self.all, self.orders = defaultdict(list), defaultdict(lambda: defaultdict(list))
        for header, *entries in records.parts:
            for entry in entries:
                entry["app"] = header["name"]
                self.all[entry["kind"]].append(entry)
                if "order" in entry:
                    self.orders[entry["order"]][entry["node"], entry["kind"]].append(entry)
        self.cpu_waits = defaultdict(Waits)
        for entry in self.all["waited"]:
            self.cpu_waits[entry["app"]].add(entry)
        self.owners: dict[str, str] = {}
        self.states: dict[str, str] = {}

    def run(self) -> Findings:
        for seen in self.all["observation"]:
            self.expect(seen["check"], seen["holds"], seen["detail"])
        self.expect("O1 no pair ID is reused", not self.truth.reused, self.truth.reused)
        for name, story in self.orders.items():
            ends = self.ends_of(name)
            self.outcome(name, story, ends, self.pairs(name, story, ends))
        self.returns()
        self.bits()
        self.groups()
        self.waits()
        self.drains()
        self.store()
        self.findings.figures = {
            "faults": dict(Counter(fault["what"] for fault in self.all["fault"])),
            "hosts and members": dict(
                Counter(
                    f"{'member' if lost['host'] in MEMBERS else 'host'} {lost['how']}"
                    for lost in self.all["lost"]
                )
            ),
            "orders": dict(Counter(self.states.values())),
            "groups": dict(Counter(call["result"] for call in self.all["call"])),
            "programs not done": dict(Counter(gone["error"] for gone in self.all["gone"])),
        }
        return self.findings

    def ends_of(self, name: str) -> tuple[str, str]:
        """The requester's node comes first."""
        first = next(iter(self.orders[name].values()))[0]
        return name[0], next(node for node in (first["node"], first["peer"]) if node != name[0])

    def pairs(self, name: str, story: dict, ends: tuple) -> int:
        """Returns how many pairs both ends keep."""
        told, got, void, sure = {}, {}, {}, {}
        for end in ends:
            reports = [
                (block["position"] + i, pair, block["bells"][i], block)
                for block in story[end, "pairs"]
                for i, pair in enumerate(block["ids"])
            ]
            rises = all(a[0] < b[0] and a[1] < b[1] for a, b in itertools.pairwise(reports))
            self.expect("O2 pairs come in order, once", rises, (name, end))
            told[end] = {position: (pair, bell) for position, pair, bell, _ in reports}
            got[end] = {position for position, *_, block in reports if not block["lost"]}
            void[end] = {p for run in story[end, "void"] for p in run["positions"]}
            sure[end] = {p for r in story[end, "void"] if not r["in_doubt"] for p in r["positions"]}
            for _, pair, bell, block in reports:
                is_own = self.owners.setdefault(pair, name) == name
                self.expect("O1 no pair ID is reused", is_own, pair)
                if not block["lost"]:
                    self.good("O3 true label and fidelity", pair, block["at"], 0.9, bell)
        for end, other in itertools.permutations(ends):
            for at in got[end]:
                evidence = name, end, at
                self.expect(
                    "O4 both ends report it", told[other].get(at) == told[end][at], evidence
                )
                if at not in got[other]:
                    self.expect("O5 a lone half is void", at in void[end], evidence)
            for at in sure[end]:
                self.expect("O6 a sure void is true", at not in got[other], (name, end, at))
        kept = [got[end] - void[end] for end in ends]
        return len(kept[0]) if kept[0] == kept[1] else -1

    def good(self, check: str, pair: str, at: int, least: float, bell: int | None = None) -> None:
        if not (true := self.truth.pairs.get(pair)):  # A killed station's last lines are lost.
            return self.findings.cannot_decide(check)
        calibration = {"fidelity": 1, "decay_ms": DECAY_MS[pair[:3]]}
        fidelity = true.fidelity_at(0 if true.readings else at - true.born, calibration)
        holds = fidelity + ROUNDING >= least and bell in (None, true.bell)
        if bell is not None and not true.readings:
            endings = filter(None, (self.truth.ending(pair, node) for node in pair[:3:2]))
            holds &= all(by_application or t > at for t, by_application in endings)
        return self.expect(check, holds, (pair, fidelity))

    def on_time(self, check: str, entry: dict, asked: int, deadline_ms: int) -> None:
        """Only time without a CPU excuses a late answer, and the library's own work never does."""
        due, told = asked + deadline_ms * MS, entry["t"]
        late = told - due
        excused = self.cpu_waits[entry["app"]].explain(asked, due, margin_of(deadline_ms), told)
        # The kernel counts no wait while a virtual machine's host withholds the CPU.
        excused |= late > 0 and any(
            s["since"] < due and told < s["t"] + MS and s["t"] - s["since"] - s["ran"] >= late
            for s in self.all["stall"]
            if s["app"] == entry["app"]
        )
        self.expect(check, late <= 0, (f"{late / MS:.1f} ms late", entry), excused)

    def outcome(self, name: str, story: dict, ends: tuple, kept: int) -> None:
        here, there = ends
        outcomes, acknowledged = story[here, "outcome"], story[here, "acknowledged"]
        looked_up = [each["state"] for end in ends for each in story[end, "look_up"]]
        heard = [each["state"] for each in story[there, "outcome"]]
        for submit in story[here, "submit"]:
            answers = outcomes + story[here, "refused"]
            for answer in answers:
                self.on_time("O7 an answer by the deadline", answer, submit["t"], submit["ms"])
        if not acknowledged:
            holds = all(block["lost"] for block in story[here, "pairs"])
            holds &= not {"fulfilled", "running"} & {*looked_up, *heard}
            return self.expect("O8 no acknowledgement, no pairs", holds, (name, looked_up, heard))
        self.expect("O9 exactly one outcome", len(outcomes) == 1, name)
        state = self.states[name] = outcomes[0]["state"] if outcomes else "none"
        agree = looked_up == [state] * 2 and heard in ([state], [] if state == "failed" else None)
        self.expect("O10 all give that outcome", agree, (name, state, heard, looked_up))
        terms = {"periods": None} | acknowledged[0]["terms"]
        if "/key/" in name or terms["periods"]:
            self.expect("O11 long orders carry on", state == "fulfilled", outcomes)
        for end in ends if terms["periods"] else ():
            periods = [each["periods"] for each in story[end, "periods"]]
            self.expect(
                "O12 each period once", periods == [[*range(terms["periods"])]], (name, end)
            )
        if state == "fulfilled" and not terms["periods"]:
            self.expect("O13 fulfilled means all pairs", kept == terms["pairs"], (name, kept))
        return None

    def returns(self) -> None:
        """A stored pair is delivered where a call returns it, whatever `on_event` was told."""
        returned = set()
        for block in self.all["returned"]:
            for pair, bell in zip(block["ids"], block["bells"], strict=True):
                returned.add((block["node"], pair))
                self.good("O15 good when its call returns", pair, block["at"], 0.9, bell)
        for block in self.all["pairs"]:
            if block["app"] in ("sensor", "group") and not block["lost"]:
                holds = all((block["node"], pair) in returned for pair in block["ids"])
                self.expect("O16 delivered only by a call", holds, (block["order"], block["node"]))

    def bits(self) -> None:
        """All bits are along Z, so on a perfect link they differ just for the labels 2 and 3."""
        found, bells = defaultdict(dict), {}
        for block in self.all["pairs"]:
            bells.update(zip(block["ids"], block["bells"], strict=True))
        for block in self.all["pairs"] + self.all["bits"]:
            for pair, bit in zip(block["ids"], block["bits"], strict=False):
                if bit is not None and DECAY_MS[pair[:3]] == PERFECT:
                    found[pair][block["node"]] = bit
        for pair, bits in found.items():
            if len(bits) == 2:
                holds = sum(bits.values()) % 2 == bells[pair] // 2
                self.expect("O14 bits fit the label", holds, pair)

    def groups(self) -> None:
        views, fulfilled = defaultdict(list), defaultdict(set)
        for view in self.all["group"]:
            views[view["name"]].append(view)
        for name, state in self.states.items():
            if state == "fulfilled":
                fulfilled[name.rpartition(".")[0]].add(name)
        for view in self.all["group"]:
            for leg in view["sets"].keys() - fulfilled[view["name"]]:
                is_told = bool(self.orders[leg][view["node"], "void"])
                self.expect("G6 a set that did not count is void", is_told, view)
        for call in self.all["call"]:
            name, hub = call["name"], call["node"]
            self.on_time("G1 a group ends in time", call, call["asked"], call["deadline_ms"])
            only_chosen = self.are_chosen(views[name], hub, call["pairs"])
            if call["result"] != "Group":
                holds = only_chosen and not fulfilled[name]
                self.expect("G2 no group, only void chosen sets", holds, call)
                continue
            whole = next(view for view in views[name] if view["node"] == hub)
            others = [v for v in views[name] if v is not whole and v["round"] == whole["round"]]
            holds = only_chosen and sorted(view["node"] for view in others) == sorted(peers(hub))
            holds &= {k: v for view in others for k, v in view["sets"].items()} == whole["sets"]
            holds &= all(view["round"] <= whole["round"] for view in views[name])
            holds &= {*map(len, whole["sets"].values())} == {call["pairs"]}
            self.expect("G3 one group, at every end", holds, views[name])
            self.expect("G4 only its legs are fulfilled", fulfilled[name] == {*whole["sets"]}, name)
            for pair in itertools.chain(*whole["sets"].values()):
                self.good("G5 good until it says", pair, whole["until"], call["min_fidelity"])

    def are_chosen(self, views: list[dict], hub: str, pairs: int) -> bool:
        """Whether each end got a round only once, after it was whole, and if the hub chose it."""
        for view in views:
            for number in range(len(peers(hub))):
                leg = self.orders.get(f"{view['name']}.{view['round']}-{number}")
                if not (leg and any(each["chosen"] for each in leg[hub, "outcome"])):
                    return False
                made = [
                    self.truth.pairs.get(id) for each in leg[hub, "pairs"] for id in each["ids"]
                ]
                if len(made) != pairs or any(true and true.born > view["t"] for true in made):
                    return False
        return len({(view["node"], view["round"]) for view in views}) == len(views)

    def waits(self) -> None:
        for swap in self.all["old_disk"]:
            back = min(each["t"] for each in self.all["back"] if each["t"] > swap["t"])
            served = [
                each["order"]
                for each in self.all["acknowledged"]
                if swap["t"] < each["t"] < back
                if link_of(each["node"], each["peer"]) == swap["link"]
            ]
            self.expect("H6 an old disk's link waits", not served, served)

    def drains(self) -> None:
        for drain in self.all["drained"]:
            undone = min(each["t"] for each in self.all["undrained"] if each["t"] > drain["t"])
            admitted = [
                each["order"]
                for each in self.all["submit"]
                if drain["t"] < each["t"] and link_of(each["node"], each["peer"]) in drain["links"]
                for answer in self.orders[each["order"]][each["node"], "acknowledged"]
                if answer["t"] < undone
            ]
            self.expect("H8 a drain lasts until it is undone", not admitted, (drain, admitted[:5]))

    def store(self) -> None:
        """The rows of each reading, by name. No application is killed, so all was recorded."""
        placed = [name for name, story in self.orders.items() if any(story.values())]
        for reading in self.all["reading"]:
            claims = {name: self.claim(name, reading["wall_ms"]) for name in placed}
            rows.check(reading, claims, set(APPS), self.findings)
            for link in reading["usage"]["links"]:
                holds = link["state"] in ("complete", "presumed")
                self.expect("U1 usage has no gap", holds, (reading["source"], link))
            self.expect("U1 usage has no gap", reading["status"] in (0, 3), reading["status"])

    def claim(self, name: str, wall_ms: float) -> rows.Claim:
        story, (here, there) = self.orders[name], self.ends_of(name)
        answer = next(iter(story[here, "acknowledged"]), {})
        placed = next(iter(story[here, "submit"]), {"t": 0})
        outcomes = {self.states[name]} if answer else {rows.UNBILLED, "failed_or_refused"}
        if "failed" in outcomes:
            outcomes.add("failed_or_refused")
        got = (
            {pair for block in story[end, "pairs"] if not block["lost"] for pair in block["ids"]}
            for end in (here, there)
        )
        return rows.Claim(
            link=link_of(here, there),
            receiver=name.split("/")[1],
            terms=answer.get("terms"),
            chance=None,
            is_acknowledged=bool(answer),
            placed_ms=wall_ms + placed["t"] / MS,
            answered_ms=wall_ms + answer.get("t", FOREVER) / MS,
            waited_ms=None,
            outcomes=outcomes,
            reasons=set(),
            shared=len(set.intersection(*got)),
            unanswered_calls=not (answer or story[here, "refused"]),
        )
