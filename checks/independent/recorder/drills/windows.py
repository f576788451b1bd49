"""Drills on windows and on the operator's limits. The link a:b makes 200 pairs a second."""

import json
import statistics
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from datetime import UTC, datetime, timedelta
from functools import partial

import entlink

from ...checker import odds
from ..hosts.site import SPARE, Site, comes_true
from ..network import Layout, command
from ..record import Record, now
from .sharing import PAIRS_PER_S, SENSING, TRICKLE
from .stage import Stage
from .traffic import Flow, side_by_side

HOUR, DAY, WEEK_S = timedelta(hours=1), timedelta(days=1), 7 * 86_400
PART = {"pairs_per_s": 80, "qubits": 8}
FITTING = SENSING | {"pairs": 4, "min_fidelity": 0.8, "deadline_ms": 400}
FITTING_PER_S, PHASE_S, MOST_MISSED = 8, 15, 0.01


@contextmanager
def connected(layout: Layout, node: str, app: str = "probe") -> Iterator[entlink.Client]:
    with entlink.Client(str(layout.credential(node, app)), timeout_s=20) as client:
        yield client


def reserve(client, peer: str, start: datetime, length: timedelta = HOUR, **terms):
    """The window, or the refusal. A link that has just started may ask for a moment."""
    give_up = time.monotonic() + 10
    while True:
        try:
            return client.reserve(peer, start=start, end=start + length, **PART | terms)
        except entlink.Refused as refusal:
            if refusal.reason not in ("catching_up", "link_down") or time.monotonic() > give_up:
                return refusal
            time.sleep(0.1)


@contextmanager
def key_order(layout: Layout, node: str, peer: str, per_s: float) -> Iterator[object]:
    """It books so many pairs a second for a week, and both ends read it."""

    def read(order) -> None:
        with suppress(entlink.EntlinkError):
            for _ in order:
                pass

    with connected(layout, node, "key") as here, connected(layout, peer, "key") as there:
        there.accept("*/key")
        terms = {"pairs": round(per_s * WEEK_S), "min_fidelity": 0.8, "deadline_ms": 1000 * WEEK_S}
        order = here.create_measure(peer, "key", **terms, wait=True)
        for end in order, there.receive():
            threading.Thread(target=read, args=(end,), daemon=True).start()
        yield lambda: here.look_up(order).state


def served_through(
    layout: Layout, record: Record, node: str, peer: str, faults: dict[str, Callable[[], object]]
) -> None:
    """After each fault, the window is there and serves its orders beside the two rivals.

    The flood has so great a weight that the same orders are not served without the window.
    """

    def beside_the_flood(window: str | None) -> Counter[str]:
        own = Flow("probe", node, peer, FITTING, FITTING_PER_S, even=True, window=window)
        flood = Flow("stranger", peer, node, TRICKLE, 100)
        return Counter(fate.state for fate in side_by_side(layout, [own, flood], PHASE_S, 0)[0])

    without = beside_the_flood(None)
    holds = without["fulfilled"] < 0.8 * without.total()
    record.observe(
        "0.1 the run did some work", holds, f"beside the flood, with no window: {without}"
    )
    with connected(layout, node) as client:
        window = reserve(client, peer, datetime.now(UTC), id="array")
    states: dict[str, Counter[str]] = {}
    with key_order(layout, peer, node, 30) as state_of_key:
        for fault, strike in ({"no fault": int} | faults).items():
            strike()
            with connected(layout, node) as client:
                found = client.windows(window)
            record.observe("12.8 a window outlives faults", found == [window], (fault, found))
            states[fault] = beside_the_flood("array")
        record.observe("12.9 a window's orders are served", state_of_key() == "running", "the key")
    total = sum(states.values(), Counter())
    missed, risks = total.total() - total["fulfilled"], [MOST_MISSED] * total.total()
    holds = odds.at_least(missed, risks) >= odds.SIGNIFICANCE
    record.observe("12.9 a window's orders are served", holds, states)


def through_faults(stage: Stage, node: str, peer: str) -> None:
    def after(disks: dict, *others: str) -> Callable[[], object]:
        return lambda: (stage.replace_disks(disks, *others), time.sleep(4))

    stage.change("app", "add", "key")
    stage.change("app", "add", "stranger", "--weight", "100")
    old = stage.copy_disk(peer)
    faults = {
        "a restart of both": after({}, node, peer),
        "a lost disk": after({node: None}),
        "an old disk": after({peer: old}),
    }
    served_through(stage.layout, stage.record, node, peer, faults)


def through_take_overs(stage: Stage) -> None:
    """It has a network of its own, in which the lead's host is lost, and then the follower's."""

    def lose(node: str) -> None:
        site.kill(host := site.hosts()[node])
        is_taken = comes_true(lambda: site.hosts()[node] == SPARE and site.is_whole(), 90)
        stage.record.observe("H1 a lost host is taken over", is_taken, node)
        site.start(host)
        time.sleep(4)

    def lose_the_follower() -> None:
        comes_true(site.is_whole)
        site.insist("move", "a")
        comes_true(site.is_whole)
        time.sleep(10)  # The hosts rest between moves.
        lose("b")

    (out := stage.logs.with_name("site")).mkdir()
    with closing(Site(out)) as site:
        site.create("b", ["probe", "stranger", "key"], success_prob=0.0001)
        comes_true(site.is_whole)
        site.insist("app", "add", "stranger", "--weight", "100")
        site.hand_out_credentials()
        faults = {"the lead's take-over": lambda: lose("a"), "the follower's": lose_the_follower}
        served_through(Layout(out), stage.record, "b", "a", faults)


def unused(stage: Stage) -> None:
    """A flood of short orders gets as much with an open window beside it as without."""
    served: Counter[bool] = Counter()
    with connected(stage.layout, stage.b) as client:
        for has_window in (False, True, True, False) * 2:
            window = has_window and reserve(client, stage.a, datetime.now(UTC))
            (fates,) = side_by_side(stage.layout, [Flow("stranger", "a", "b", TRICKLE, 40)], 20)
            served[has_window] += sum(fate.state == "fulfilled" for fate in fates)
            if window:
                client.cancel_window(window)
    luck = 4 * (2 * served[False] / TRICKLE["pairs"]) ** 0.5
    holds = served[True] > 0.98 * served[False] - luck
    summary = f"{served[True]} fulfilled with it, and {served[False]} without"
    stage.record.observe("12.10 an unused window costs little", holds, summary)


def crowded_calendar(stage: Stage) -> None:
    """The link b:c gets 1,000 windows. Its answers are timed in turn with those of a:b."""

    def ratio() -> float:
        times: dict[str, list[int]] = {peer: [] for peer in receivers}
        for peer in [*receivers] * 200:
            began, terms = now(), {"pairs": 1, "min_fidelity": 0.5, "deadline_ms": 900}
            order = client.create_keep(peer, "probe", **terms, wait=True)
            times[peer].append(now() - began)
            order.cancel()
            order.outcome()
        return statistics.median(times["c"]) / statistics.median(times["a"])

    layout, start = stage.layout, datetime.now(UTC) + HOUR
    with connected(layout, "b") as client, connected(layout, "a") as a, connected(layout, "c") as c:
        for receiver in (receivers := {"a": a, "c": c}).values():
            receiver.accept("*/probe")
        before, began = ratio(), time.monotonic()
        made = [reserve(client, "c", start + n * HOUR, qubits=4) for n in range(1000)]
        took_s, after = time.monotonic() - began, ratio()
        holds = client.windows(peer="c") == made and after < 1.25 * before
    summary = f"{after / before:.2f} times as long; reserving took {took_s:.1f} s"
    stage.record.observe("12.11 many windows slow no order", holds, summary)


def rules(stage: Stage) -> None:
    def expect(what: str, holds: object) -> None:
        stage.record.observe("12.12 a window is as the manual says", holds, what)

    def refusal(client, window: object) -> entlink.Quote:
        return client.quote(stage.a, entlink.Terms(**FITTING), window=getattr(window, "id", window))

    a, layout, tomorrow = stage.a, stage.layout, datetime.now(UTC).replace(microsecond=0) + DAY
    with connected(layout, stage.b) as own, connected(layout, stage.b, "stranger") as other:
        later = reserve(own, a, tomorrow, id="later")
        expect("a repeat is the same window", reserve(own, a, tomorrow, id="later") == later)
        expect("its ID is taken", reserve(own, a, tomorrow + DAY, id="later").reason == "id_in_use")
        wait_ms = refusal(own, later).retry_after_ms or 0
        expect("it opens tomorrow", abs(wait_ms - DAY / timedelta(milliseconds=1)) < 60_000)
        clash = reserve(other, a, tomorrow + HOUR / 4)
        expect("a newcomer's quarter stays free", isinstance(clash, entlink.Refused))
        expect("the nearest free time is offered", clash.free_start == later.end)
        expect("that time is free", reserve(other, a, clash.free_start).start == later.end)
        expect("no more than the link makes", reserve(own, a, tomorrow, pairs_per_s=999).reason)

        open = reserve(own, a, datetime.now(UTC), id="open")
        expect("its orders get in", not refusal(own, open).reason)
        expect("others do not see it", other.windows(open) == other.cancel_window(open) == [])
        expect("others cannot use it", refusal(other, open).reason == "window_closed")
        old = stage.copy_disk(a)
        expect("a cancel ends it", own.cancel_window(open)[0].ended == "cancelled")
        stage.replace_disks({a: old})
        expect("no old disk undoes that", own.windows(open)[0].ended == "cancelled")
        expect("its orders stay out", refusal(own, open).reason == "window_closed")

        stage.recalibrate(qubits=6, emitters=6)
        expect("it ends with the hardware", comes_true(lambda: own.windows(later)[0].ended, 10))
        small = reserve(own, a, tomorrow + DAY, pairs_per_s=5, qubits=1)
        stage.change("link", "remove", f"{a}:{stage.b}")
        expect("and with its link", own.windows(small)[0].ended == "no_such_link")


def both_disks(stage: Stage) -> None:
    """Only the record stores have a cancel and a later window, as both ends lose their disks."""
    check, a, tomorrow = "12.15 the store keeps windows", stage.a, datetime.now(UTC) + DAY

    def listed() -> set[tuple[str, str | None]]:
        lines = command(stage.layout.folder, "windows", "--json").stdout.splitlines()
        return {(each["name"], each.get("ended")) for each in map(json.loads, lines)}

    with connected(stage.layout, stage.b) as client:
        first = reserve(client, a, tomorrow)
        old = stage.copy_both()
        made = [*client.cancel_window(first), reserve(client, a, tomorrow + DAY)]
        told = {(window.name, window.ended) for window in made}
        stage.record.observe(check, comes_true(lambda: listed() == told, 10), (told, listed()))
        time.sleep(2)  # for the other twin
        for disks in old, dict.fromkeys(old):
            stage.replace_disks(disks)
            found = client.windows(peer=a)
            stage.record.observe(check, found == made, (disks, found))


def wrong_clocks(stage: Stage) -> None:
    """The lead's clock is set to within the window, to long after its end, and then right."""
    check, a = "12.16 a wrong clock only shifts it", stage.a
    with connected(stage.layout, stage.b) as client:
        window = reserve(client, a, datetime.now(UTC) + DAY)
        for skew, is_open in (DAY + HOUR / 2, True), (3 * DAY, False), (0 * DAY, False):
            stage.misdate("node", a, round(skew.total_seconds()))
            stage.start(a)
            time.sleep(5)
            quote = client.quote(a, entlink.Terms(**FITTING), window=window.id)
            holds = (quote.reason != "window_closed") == is_open
            stage.record.observe(check, holds, (skew, quote))
        found = client.windows(window)
        stage.record.observe(check, found == [window] and quote.retry_after_ms, (found, quote))


def limits(stage: Stage, node: str, peer: str) -> None:
    """The application may have a fifth of the link, for ten minutes."""
    check, layout = "12.13 limits hold on every path", stage.layout

    def expect(limit: str | None, call, **terms) -> None:
        try:
            call(peer, "key", min_fidelity=0.8, **terms).cancel()
            found = None
        except entlink.Refused as refusal:
            found = refusal.quote.limit or refusal.reason
        stage.record.observe(check, found == limit, (found, terms))

    stage.change("app", "add", "key")
    with key_order(layout, node, peer, 0.3 * PAIRS_PER_S) as state_of_key:
        stage.change("app", "limit", "key", "--max-share", "0.2", "--max-duration", "10min")
        stage.record.observe("12.14 limits evict nothing", state_of_key() == "running", "the key")
    with connected(layout, node, "key") as client, connected(layout, peer, "key") as receiver:
        receiver.accept("*/key")
        time.sleep(1)
        measure, keep, standing = client.create_measure, client.create_keep, client.create_standing
        expect("max_duration", measure, pairs=10, deadline_ms=601_000, wait=True)
        expect("max_duration", standing, pairs=1, period_ms=1000, periods=700)
        expect("max_share", measure, pairs=6000, deadline_ms=100_000)
        expect("max_share", standing, pairs=8, period_ms=150, periods=100)
        expect("max_share", keep, pairs=8, together=True, hold_ms=30_000, deadline_ms=900)
        expect(None, measure, pairs=2000, deadline_ms=100_000)
        start, small = datetime.now(UTC) + DAY, {"pairs_per_s": 20, "qubits": 2}
        for limit, answer in (
            ("max_duration", reserve(client, peer, start, HOUR, **small)),
            ("max_share", reserve(client, peer, start, HOUR / 12)),
        ):
            holds = isinstance(answer, entlink.Refused) and answer.quote.limit == limit
            stage.record.observe(check, holds, answer)
    for terms, per_s in (TRICKLE, 40), (TRICKLE | {"mode": "measure"}, 40):
        (fates,) = side_by_side(layout, [Flow("key", node, peer, terms, per_s)], 25, skip_s=10)
        share = sum(fate.state == "fulfilled" for fate in fates) * terms["pairs"] / 15 / PAIRS_PER_S
        stage.record.observe(check, 0.1 < share < 0.25, f"a flood of {terms} got {share:.2f}")
    _limits_bind_no_more_than_they_say(stage, node, peer)


def _limits_bind_no_more_than_they_say(stage: Stage, node: str, peer: str) -> None:
    """After its floods, a quarter of its share is served. The limit lasts until it is lifted."""
    check, large = (
        "12.17 a limit is no more than that",
        entlink.Terms("measure", 6000, 0.8, 100_000),
    )
    small = Flow("key", node, peer, TRICKLE | {"pairs": 2}, 0.05 * PAIRS_PER_S / 2, even=True)
    (fates,) = side_by_side(stage.layout, [small], 12, skip_s=3)
    refused = sum(fate.state == "over_share" for fate in fates)
    stage.record.observe(check, not refused, f"{refused} of {len(fates)} were over its share")
    with connected(stage.layout, node, "key") as client:
        for lost in node, peer:
            stage.replace_disks({lost: None})
            limit = client.quote(peer, large).limit
            stage.record.observe("12.13 limits hold on every path", limit == "max_share", lost)
            time.sleep(3)
        stage.change("app", "limit", "key", "--clear")
        stage.record.observe(check, not (quote := client.quote(peer, large)).reason, quote)


DRILLS = {
    "window-at-follower": partial(through_faults, node="b", peer="a"),
    "window-at-lead": partial(through_faults, node="a", peer="b"),
    "window-take-overs": through_take_overs,
    "window-unused": unused,
    "window-crowd": crowded_calendar,
    "window-rules": rules,
    "window-both-disks": both_disks,
    "window-wrong-clocks": wrong_clocks,
    "limits-at-follower": partial(limits, node="b", peer="a"),
    "limits-at-lead": partial(limits, node="a", peer="b"),
}
