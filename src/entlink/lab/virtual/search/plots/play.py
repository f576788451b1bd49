"""Plays a plot, and judges each answer by the guarantees. It knows no rule of admission.

- An order gets into its window if an idle link of the window's size would admit it.
- A newcomer's order gets in if an idle link of the reserve's size would admit it.
- No application passes its limits, and none is refused for a limit that it is far from.
- A quote, a counter-offer, a free start and a time to retry are true if they are tried.
"""

from collections import Counter
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.checks import Failure
from entlink.lab.virtual.search.plots import steps, twins, use
from entlink.lab.virtual.search.plots.desk import Desk
from entlink.lab.virtual.search.plots.steps import NEWCOMERS, Place
from entlink.model.config import DEFAULT_RESERVE
from entlink.model.orders import Cause, Quote, Reason, Terms

_OF_ADMISSION = Reason.OVERLOADED, Reason.OVER_SHARE, Reason.TOO_MANY_ORDERS, Reason.HOPELESS
_OF_DELAYS = Cause.DELAY, Cause.CPU, Cause.DISK
_RECOVERY_S = 2.5
_LONGEST_RETRY_MS = 4000


class Play:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._desk = cluster, Desk(cluster)
        self._idle = twins.IdleTwin(self._desk.link)
        self._upset_at_s = -_RECOVERY_S
        self._was_paused = False
        self.tally = Counter[str]()

    def failures(self, plot: Sequence[steps.Step]) -> Iterator[Failure]:
        self._cluster.run(0.5)
        for step in plot:
            for failure in self._take(step):
                yield replace(failure, detail=f"{self._cluster.now_s:.3f} s: {failure.detail}")
        yield from use.limits_passed(self._desk)

    def _take(self, step: steps.Step) -> Iterator[Failure]:
        cluster, desk = self._cluster, self._desk
        match step:
            case steps.Wait():
                cluster.run(step.for_s)
            case steps.Limit():
                desk.limit(step.app, step.limits)
            case steps.Release():
                desk.release(step.app, step.window)
            case steps.Upset():
                for target in step.targets:
                    cluster.inject(step.action, target, step.for_s)
                cluster.run(step.for_s + 0.01 if step.action == "pause" else 1)
                self._upset_at_s = cluster.now_s
                self._was_paused |= step.action == "pause"
            case steps.Reserve():
                yield from self._reserve(step)
            case Place():
                for _ in range(step.times):
                    yield from self._place(step)
                    cluster.run(step.every_s)

    def _reserve(self, step: steps.Reserve) -> Iterator[Failure]:
        refusal, free_s = self._desk.reserve(step, self._cluster.now_s + step.in_s)
        if free_s is not None:
            self.tally["advice: free starts"] += 1
            if (refusal := self._desk.reserve(step, free_s)[0]) and self._is_judged(refusal):
                yield Failure("false_free_start", f"{step} from {free_s:.3f} s: {refusal}")
        if not refusal:
            yield from use.window_passes_limits(self._desk, step.id)

    def _place(self, step: Place) -> Iterator[Failure]:
        desk, heeds = self._desk, step.heeds and not (step.is_group or step.is_unwelcome)
        quoted = desk.quote(step.app, step.terms, step.window) if heeds else None
        earlier, placed_s = len(desk.admitted), self._cluster.now_s
        answer = desk.place(step)
        self.tally[f"answers{' in windows' * bool(step.window)}: {_why(answer)}"] += 1
        if quoted:
            yield from self._judge_quote(step, quoted, answer)
        if answer.reason not in _OF_ADMISSION or step.is_unwelcome:
            return
        if not step.is_group:
            yield from self._judge_finality(step, answer)
        if answer.limit and use.is_far_within_limits(desk, step):
            yield _failure("locked_out", step, answer)
        if self._is_judged(answer) and not self._may_be_at_limit(step, answer):
            if self._fits_its_window(step, earlier, placed_s):
                yield _failure("window_refuses", step, answer)
            if step.app in NEWCOMERS and self._fits_the_reserve(step, earlier):
                yield _failure("newcomer_refused", step, answer)
        if heeds:
            yield from self._follow_advice(step, answer)

    def _is_judged(self, refusal: Quote) -> bool:
        """A fault may cost time, and the link allows for a pause for long after it."""
        if self._cluster.now_s < self._upset_at_s + _RECOVERY_S:
            return False
        is_for_a_pause = self._was_paused and refusal.cause in _OF_DELAYS
        return refusal.reason in _OF_ADMISSION and not is_for_a_pause

    def _may_be_at_limit(self, step: Place, refusal: Quote) -> bool:
        """A window is within its application's share, but other orders may have used that up."""
        own = (each.step for each in self._desk.admitted if each.step.app == step.app)
        has_others = any(each.window != step.window for each in own)
        return refusal.limit == "max_duration" or (bool(refusal.limit) and has_others)

    def _fits_its_window(self, step: Place, earlier: int, placed_s: float) -> bool:
        desk, terms, now_s = self._desk, step.terms, self._cluster.now_s
        window = desk.windows.get(step.window)
        ends_s = now_s + (terms.deadline_ms + terms.hold_ms) / 1000
        if not (window and window.from_s <= placed_s and ends_s < window.until_s):
            return False
        size = window.step.pairs_per_s, window.step.qubits
        before = self._still_asked(step, earlier)
        if step.is_group and any(each.terms.together for each in before):
            return False  # A small link would let it wait for their qubits, round after round.
        return len(before) < 12 and twins.small_link_admits(desk.link, *size, 0, [*before, step])

    def _fits_the_reserve(self, step: Place, earlier: int) -> bool:
        """It must leave the next newcomer as much of that part as it would of a whole link."""
        desk = self._desk
        size = DEFAULT_RESERVE * desk.rate, int(DEFAULT_RESERVE * desk.link.qubits)
        terms = replace(step.terms, deadline_ms=step.terms.deadline_ms - 1000)
        orders = *self._still_asked(step, earlier), replace(step, terms=terms)
        return twins.small_link_admits(desk.link, *size, DEFAULT_RESERVE, orders)

    def _still_asked(self, step: Place, earlier: int) -> list[Place]:
        """The earlier orders of the step's window, or of newcomers."""
        now_s, orders = self._cluster.now_s, self._desk.admitted[:earlier]
        own = [o for o in orders if o.step.window == step.window]
        own = [o for o in own if step.window or o.step.app in NEWCOMERS]
        return [twins.rest_of(order, now_s) for order in own if now_s < order.ends_s]

    def _judge_quote(self, step: Place, quoted: Quote, answer: Quote) -> Iterator[Failure]:
        """The link moves on meanwhile, so a quote is false only if the next one agrees with it."""
        self.tally["advice: quotes"] += 1
        if quoted.reason in _OF_ADMISSION and quoted.retry_after_ms is None and not answer.reason:
            yield _failure("false_quote", step, quoted)
        elif not quoted.reason and self._is_judged(answer):
            again = self._desk.quote(step.app, step.terms, step.window)
            if not again.reason:
                yield _failure("false_quote", step, answer)

    def _judge_finality(self, step: Place, answer: Quote) -> Iterator[Failure]:
        """A refusal has a time to retry just if an idle link's is not for good."""
        idle = self._idle.quote(step.terms, self._desk.limits_of(step.app))
        if answer.retry_after_ms is None and not idle.reason:
            yield _failure("false_final", step, answer)
        if answer.retry_after_ms is not None and _is_final(idle) and not step.window:
            yield _failure("false_retry", step, answer)

    def _follow_advice(self, step: Place, answer: Quote) -> Iterator[Failure]:
        """An offer for terms that could never get in may have to wait for the link's orders."""
        desk, retry_ms = self._desk, answer.retry_after_ms
        for offer in answer.counter_offers:
            self.tally["advice: counter-offers"] += 1
            again = desk.quote(step.app, offer.terms, step.window)
            self.tally["advice: counter-offers that must wait"] += bool(again.reason)
            is_due = retry_ms is not None or self._is_idle()
            if _is_final(again) or (is_due and self._is_judged(again)):
                yield _failure("false_offer", replace(step, terms=offer.terms), again, step.terms)
        if answer.counter_offers:
            desk.place(replace(step, terms=answer.counter_offers[0].terms))
        elif answer.limit and retry_ms and retry_ms < _LONGEST_RETRY_MS and not step.window:
            if self._idle.quote(step.terms, desk.limits_of(step.app)).reason:
                return  # It waits for shorter delays, which may never come.
            self.tally["advice: times to retry"] += 1
            self._cluster.run(retry_ms / 1000)
            if (again := desk.place(step)).limit:
                yield _failure("false_retry_time", step, again)

    def _is_idle(self) -> bool:
        desk, since_s = self._desk, self._cluster.now_s - 5
        has_debts = any(each[-1][1].max_share < 1 for each in desk.limits.values())
        is_used = any(has_debts or since_s < order.ends_s for order in desk.admitted)
        return not (is_used or desk.windows)


def _is_final(quote: Quote) -> bool:
    return quote.reason is not None and quote.retry_after_ms is None


def _why(quote: Quote) -> str:
    return quote.limit or quote.cause or quote.reason or "admitted"


def _failure(kind: str, step: Place, quote: Quote, asked: Terms | None = None) -> Failure:
    terms = step.terms
    shape = "measured" if terms.mode == "measure" else "set" if terms.together else "stored"
    if step.is_group or terms.periods or terms.start_ms or terms.hold_ms > 100:
        shape = "group" if step.is_group else "standing" if terms.periods else "hold"
        shape = "start" if terms.start_ms else shape
    elif terms.deadline_ms > 5000:
        shape = f"long {shape}"
    detail = f"{step.app} in window {step.window!r}, {terms} held {terms.hold_ms:g} ms: {quote}"
    return Failure(f"{kind}: {shape} for {_why(quote)}", detail + f", after {asked}" * bool(asked))
