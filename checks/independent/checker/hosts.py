"""What only a run with lost hosts shows: links that must wait, lasting drains, and groups.

The applications that order groups record no single order as the others do, so they have rules of
their own here.
"""

import itertools
from collections import defaultdict

from .findings import Findings
from .history import FOREVER, MS, History, margin_of
from .rows import UNBILLED, Claim
from .truth import Truth, link_of
from .waits import Waits

ROUNDING = 1e-9


def check(parts: list[list[dict]], history: History, truth: Truth, findings: Findings) -> None:
    conducted = _by_kind(part for part in parts if part[0]["role"] == "conductor")
    _links_wait(conducted, history, findings)
    _drains_last(conducted, history, findings)
    for part in (part for part in parts if part[0]["role"] == "ensemble"):
        Groups(part, history, truth, findings).check()
    for order in history.orders if conducted["lost"] else ():
        if order.is_standing and order.answer == "acknowledged":
            holds = bool(order.outcome) and order.outcome["state"] == "fulfilled"
            findings.expect("H13 standing orders carry on", holds, order.id)


def claims(parts: list[list[dict]], wall_ms: float) -> dict[str, Claim]:
    """What the record store may say of those applications' orders."""
    stories = defaultdict(list)
    for entry in (entry for part in parts if part[0]["role"] == "ensemble" for entry in part):
        if "order" in entry:
            stories[entry["order"]].append(entry)
    return {name: _claim(name, story, wall_ms) for name, story in stories.items()}


def _claim(name: str, story: list[dict], wall_ms: float) -> Claim:
    (here, app, _), ends = name.split("/"), sorted((story[0]["node"], story[0]["peer"]))
    at = {end: _by_kind([(each for each in story if each["node"] == end)]) for end in ends}
    answer = next(iter(at[here]["acknowledged"]), {})
    outcomes = {each["state"] for each in at[here]["outcome"]} if answer else {UNBILLED}
    got = ({id for b in at[end]["pairs"] if not b["lost"] for id in b["ids"]} for end in ends)
    return Claim(
        link=":".join(ends),
        receiver=app,
        terms=answer.get("terms"),
        chance=None,
        is_acknowledged=bool(answer),
        placed_ms=wall_ms,
        answered_ms=wall_ms + answer.get("t", FOREVER) / MS,
        waited_ms=None,
        outcomes=outcomes | ({"failed_or_refused"} if outcomes & {"failed", UNBILLED} else set()),
        reasons=set(),
        shared=len(set.intersection(*got)),
        unanswered_calls=not (answer or at[here]["refused"]),
    )


def _by_kind(parts) -> dict[str, list[dict]]:
    found = defaultdict(list)
    for entry in itertools.chain(*parts):
        found[entry["kind"]].append(entry)
    return found


def _first_after(entries: list[dict], at: int) -> int:
    return min(each["t"] for each in entries if each["t"] > at)


def _links_wait(conducted: dict, history: History, findings: Findings) -> None:
    for swap in conducted["old_disk"]:
        back = _first_after(conducted["back"], swap["t"])
        served = [
            order.id
            for order in history.orders
            if order.link == swap["link"] and order.answer == "acknowledged"
            if swap["t"] < order.placing["t"] < back
        ]
        findings.expect("H6 an old disk's link waits", not served, served)


def _drains_last(conducted: dict, history: History, findings: Findings) -> None:
    for drain in conducted["drained"]:
        undone = _first_after(conducted["undrained"], drain["t"])
        admitted = [
            order.id
            for order in history.orders
            if order.link in drain["links"] and order.answer == "acknowledged"
            if drain["t"] < order.submit["t"] and order.placing["t"] < undone
        ]
        findings.expect("H8 a drain lasts until it is undone", not admitted, (drain, admitted[:5]))


class Groups:
    def __init__(self, part: list[dict], history: History, truth: Truth, findings: Findings):
        self.history, self.truth, self.findings = history, truth, findings
        self.all, self.legs = _by_kind([part]), defaultdict(lambda: defaultdict(list))
        for entry in (entry for entry in part if "order" in entry):
            self.legs[entry["order"]][entry["node"], entry["kind"]].append(entry)
        self.cpu_waits = Waits()
        for entry in self.all["waited"]:
            self.cpu_waits.add(entry)

    def check(self) -> None:
        expect, views, fulfilled = self.findings.expect, defaultdict(list), defaultdict(set)
        for view in self.all["group"]:
            views[view["name"]].append(view)
        for entry in self.all["outcome"]:
            if entry["state"] == "fulfilled" and entry["order"].startswith(f"{entry['node']}/"):
                fulfilled[entry["order"].rpartition(".")[0]].add(entry["order"])
        for view in self.all["group"]:
            for leg in view["sets"].keys() - fulfilled[view["name"]]:
                is_told = bool(self.legs[leg][view["node"], "void"])
                expect("G6 a set that did not count is void", is_told, view)
        for call in self.all["call"]:
            self.on_time("G1 a group ends in time", call, call["asked"], call["deadline_ms"])
            self._outcome_of(call, views[call["name"]], fulfilled[call["name"]])
        self._returns()
        if results := {call["result"] for call in self.all["call"]}:
            expect("0.1 the run did some work", "Group" in results, "no group was fulfilled")

    def _outcome_of(self, call: dict, views: list[dict], fulfilled: set[str]) -> None:
        expect, hub = self.findings.expect, call["node"]
        only_chosen = self._are_chosen(views, call)
        if call["result"] != "Group":
            expect("G2 no group, only void chosen sets", only_chosen and not fulfilled, call)
            return
        whole = next(view for view in views if view["node"] == hub)
        others = [v for v in views if v is not whole and v["round"] == whole["round"]]
        holds = only_chosen and sorted(view["node"] for view in others) == sorted(call["peers"])
        holds &= {k: v for view in others for k, v in view["sets"].items()} == whole["sets"]
        holds &= all(view["round"] <= whole["round"] for view in views)
        holds &= {*map(len, whole["sets"].values())} == {call["pairs"]}
        expect("G3 one group, at every end", holds, views)
        expect("G4 only its legs are fulfilled", fulfilled == {*whole["sets"]}, call["name"])
        for pair in itertools.chain(*whole["sets"].values()):
            self._good("G5 good until it says", pair, whole["until"], call["min_fidelity"])

    def _are_chosen(self, views: list[dict], call: dict) -> bool:
        """Whether each end got a round only once, after it was whole, and if the hub chose it."""
        for view, number in itertools.product(views, range(len(call["peers"]))):
            leg, hub = self.legs.get(f"{view['name']}.{view['round']}-{number}"), call["node"]
            if not (leg and any(each["chosen"] for each in leg[hub, "outcome"])):
                return False
            made = [self.truth.pairs.get(id) for each in leg[hub, "pairs"] for id in each["ids"]]
            if len(made) != call["pairs"] or any(true and true.born > view["t"] for true in made):
                return False
        return len({(view["node"], view["round"]) for view in views}) == len(views)

    def _returns(self) -> None:
        """A stored pair is delivered where a call returns it, whatever `on_event` was told."""
        returned = set()
        for block in self.all["returned"]:
            for pair, bell in zip(block["ids"], block["bells"], strict=True):
                returned.add((block["node"], pair))
                self._good("G7 good when its call returns", pair, block["at"], 0.9, bell)
        for block in self.all["pairs"] if self.all["call"] else ():
            holds = block["lost"] or all((block["node"], id) in returned for id in block["ids"])
            self.findings.expect("G8 delivered only by a call", holds, block["order"])

    def _good(self, check: str, pair: str, at: int, least: float, bell: int | None = None) -> None:
        if not (true := self.truth.pairs.get(pair)):  # A killed station's last lines are lost.
            return self.findings.cannot_decide(check)
        fidelity = true.fidelity_at(at - true.born, self.history.calibrations[link_of(pair)])
        holds = fidelity + ROUNDING >= least and bell in (None, true.bell)
        if bell is not None:
            endings = (self.truth.ending(pair, node) for node in link_of(pair).split(":"))
            holds &= all(by_application or t > at for t, by_application in filter(None, endings))
        return self.findings.expect(check, holds, (pair, fidelity))

    def on_time(self, check: str, entry: dict, asked: int, deadline_ms: int) -> None:
        """Only time without a CPU excuses a late answer, and the library's own work never does."""
        due, told = asked + deadline_ms * MS, entry["t"]
        late = told - due
        excused = self.cpu_waits.explain(asked, due, margin_of(deadline_ms), told)
        # The kernel counts no wait while a virtual machine's host withholds the CPU.
        excused |= late > 0 and any(
            s["since"] < due and told < s["t"] + MS and s["t"] - s["since"] - s["ran"] >= late
            for s in self.all["stall"]
        )
        self.findings.expect(check, late <= 0, (f"{late / MS:.1f} ms late", entry), excused)
