"""How to serve an order of one shape, given the delays that have been measured.

A margin of life is kept for the hand-over. A wide one makes a set slower to gather, and a narrow
one lets more hand-overs come too late. The margin is where the two costs balance.
"""

import math
from copy import copy
from dataclasses import dataclass, field
from functools import lru_cache

from msgspec.structs import replace

from entlink.hardware.device import MIN_CUTOFF_NS
from entlink.model.brevity import is_brief
from entlink.model.delays import Delays, coarse
from entlink.model.orders import Terms
from entlink.model.physics import MAX_LOSS, STALE_DECAYS, Calibration
from entlink.model.slot import HANDOVER_LIMIT_NS, Handicap, Ramp, Recipe
from entlink.model.time import MAX_DRIFT, MS, SECOND
from entlink.policy.duration import FOREVER, NOTHING, Cumulants, plus, risk, stages
from entlink.policy.hand_over import HandOver
from entlink.policy.measured_waits import measured_waits
from entlink.policy.service import (
    Emitters,
    Holds,
    Work,
    gathering,
    given_up,
    measured_work,
    one_by_one_work,
    power_of_two,
    set_work,
)
from entlink.policy.tuning import fastest

BARE, SCANT, TIGHT, FAIR, EASY = 2, 5, 30, 200, 2000
"""How much link time, in orders, a missed hand-over is worth: to an order that would otherwise
not get in at all, on a full link, to an order that is short of time, and on a busy or calm link."""
NARROW = TIGHT, SCANT, BARE
"""An order's own chance is highest at one of these. Where pairs are scarce, it falls off fast."""
CALM_LOAD = 0.35
MOST_CONFIDENT = 0.999
"""No chance is stated as higher. What a forecast does not need of the rest is its allowance."""
GRANT_PAIRS = 256
"""A one-by-one order is granted at most this many pairs at a time, and about two seconds' worth."""
BATCH_WAIT_NS = 30 * MS
"""On a calm link or a full machine, one-by-one pairs wait this long to share a herald."""
_HERALD_GAP_NS, _WORTH_SHARING = 3 * MS, 4
"""On any link they wait this long, if so many come meanwhile. A herald for each would swamp it."""
LONGEST_LIFE_NS = 60 * SECOND
FRESH_DECAYS = 1 / 8
"""Pairs are not used past this part of the decay time, unless the order needs them to be."""
FILLINGS = 30
"""Pairs are not kept longer than so many fillings of the memory, as a full one is not tested."""
FEW_FILLINGS, WATCHFUL_NS = 3, 300 * MS
"""A slower link keeps pairs for the longer of these, so that a fall in its rate shows in 2 s."""
NEWCOMER_WAITS_NS = SECOND
"""Further ahead than this, the reserve stays free."""
BRIEF_HOLD_NS = 100 * MS
_BEFORE_STALE = 0.8
"""Pairs that are to keep a memory warm last at most this part of the time until they are stale."""
_LOW_SETTING, _LEAST_SETTING = 0.7, 1e-3
_UNTRIED_NS = 3 * MS
"""A few pings cannot rule out hand-overs of about this length."""
_STALL_NS, _RISK_FOR_STALLS = 8 * MS, 0.002
"""Stalls are too rare to show in a link's delays. A set takes up to this risk to outlast one."""
_SELDOM, _NEGLIGIBLE = 0.02, 1e-4
_ACK_RIDES_NS = 25 * MS
"""A requester's client may keep an acknowledgement for this long, to send it with its release."""


@dataclass(slots=True, eq=False)
class Plan:
    source: Emitters
    pairs: int
    recipe: Recipe | None
    """A measured order has no recipe."""
    is_set: bool = False
    miss: float = 0.0
    """The chance that a hand-over comes too late."""
    kept_ns: float = 0.0
    """The time from a pair's binding until its qubit is free again."""
    opening_ns: int = 0
    """The time from the admission until the link works for the order."""
    closing_ns: int = 0
    """The time from the order's last pair until its holder knows that it is complete."""
    grant: int = 0
    regrant_ns: int = 0
    """The link's pause between two of the order's grants, or before a measured order's stream."""
    delay_ns: int = 0
    unevenness: float = 0.0
    """The variance that releases of qubits, or a measured order's disks and messages, add."""
    deadline_ns: int = 0
    setting: float = 1.0
    """The setting at which `source` has its rate."""
    others_syncs_ns: int = 0
    """How much longer the order's closing takes on a busy link."""
    is_rationed: bool = False
    """Whether the pairs come in rounds of one grant, each once the last round's qubits are free."""
    arming_ns: int = 0
    """The time from a stored order's admission until the station can bind even ready pairs."""
    herald_ns: int = 0
    """The time from a stored order's last pair until both devices can measure again."""
    hand_over_ns: int = 0
    """How long a slow hand-over took when the plan was made."""
    worth: int = TIGHT
    """What a missed hand-over was taken to cost when its margin was chosen."""
    spread_ns: float = 0.0
    """A short order's opening and closing are means, and this is the spread of their sum."""
    closing_spread_ns: int = 0
    """So much sooner than usual the closing can be over."""
    alone: Work = field(init=False)
    may_hoard: bool = field(init=False)
    """A long order that renews its holds would keep the memory full, unless it is rationed."""

    def __post_init__(self) -> None:
        self.alone = self._work(self.pairs, [])
        is_long = self.alone.time[0] > NEWCOMER_WAITS_NS
        self.may_hoard = (
            is_long and NEWCOMER_WAITS_NS >= self.kept_ns > BRIEF_HOLD_NS and not self.is_set
        )

    @property
    def usable_ns(self) -> int:
        """A stored pair can be bound for this long after its herald."""
        assert self.recipe is not None
        return self.recipe.life_ns - self.recipe.margin_ns - self.delay_ns

    @property
    def untried_miss(self) -> float:
        """The chance that an application whose pings were quick is too slow for such pairs."""
        return math.exp(-self.recipe.life_ns / _UNTRIED_NS) if self.recipe else 0.0

    @property
    def taking_over_ns(self) -> int:
        """How long a job that this one passes is still served. A stream takes a trip longer."""
        return self.opening_ns if self.recipe else 2 * self.opening_ns + self.regrant_ns

    def outlasts_a_pause_of(self, other: "Plan") -> bool:
        """Whether qubits that this order takes between the other's grants would delay the other.

        A rationed order is meant to leave the link to others between its rounds.
        """
        pause_ns = other.regrant_ns if other.recipe else other.opening_ns + other.closing_ns
        return self.kept_ns > pause_ns and not other.is_rationed

    def work(self, pairs: int, holds: Holds) -> Work:
        return self._work(pairs, holds) if holds or pairs != self.pairs else self.alone

    def fullest(self, pairs: int, work: Work) -> Holds:
        """The order's qubits when it holds most, which may be before its last round."""
        first = self.work(min(pairs, self.source.qubits, self.grant or 1), []).leaves
        return max(work.leaves, first, key=lambda holds: sum([n for _, n in holds]))

    def risk(self, mean: float, variance: float, third: float, limit: float) -> float:
        """As `duration.risk`, for a time that includes the order's own.

        A measured order's syncs and messages are often far slower than usual, but hardly ever
        quicker. So its risk is no lower than if they took just their usual time.
        """
        late, doubt = risk(mean, variance, third, limit), self.unevenness
        if self.recipe:
            return late if limit > 0 else 1.0
        return max(late, risk(mean, variance - doubt, third - 2 * doubt**1.5, limit))

    def with_spread(self, time: Cumulants) -> Cumulants:
        return time[0], time[1] + self.spread_ns**2, time[2] + 2 * self.spread_ns**3

    def spread_risk(self, late: float, time: Cumulants, limit: float) -> float:
        """The risk `late` of the link's own `time`, with what the software's spread adds.

        Cumulants miss that part where the pairs are nearly always ready, so it has a floor.
        """
        if_ready = risk(
            *self.with_spread(NOTHING), limit - max(self.arming_ns - self.opening_ns, 0)
        )
        added = risk(*self.with_spread(time), limit) - risk(*time, limit)
        return min(late + max(added, (1 - late) * if_ready), 1.0)

    def warm_risk(self, limit: float, warm_ns: float) -> float:
        """The risk on an idle link. Lone pairs have all come by the time that a set would."""
        if not ((recipe := self.recipe) and recipe.keeps_warm) or recipe.empties:
            return 1.0
        source, usable_ns, late = self.source, self.usable_ns, 1.0
        if self.pairs <= min(source.qubits, self.grant):
            law = self.alone.gathering
            law = law or gathering(source, 0, self.pairs, usable_ns, recipe.cutoff_ns)
            late = law.risk(limit, 0, warm_ns)
        attempting = min(source.emitters, source.qubits / (1 + source.rate * recipe.cutoff_ns))
        ready = int(attempting * source.rate * usable_ns * 0.9)
        if self.is_set or warm_ns < recipe.cutoff_ns or not 0 < ready < self.pairs - 2:
            return late
        mean, variance, third = self._work(self.pairs - ready, [(self.kept_ns, ready)]).time
        spread_ns = math.sqrt(ready) / source.rate_beside(ready)
        return min(late, risk(mean, variance + spread_ns**2, third, limit))

    def stale_ns(self, warm_ns: float) -> float:
        """A memory that filled in one burst goes stale in one, the first few times.

        If it is now at that point, a set starts from nothing, this much later. Otherwise 0.
        """
        assert self.recipe is not None
        cutoff_ns, stale_ns = self.recipe.cutoff_ns, self.recipe.margin_ns + self.recipe.grace_ns
        if self.source.rate * cutoff_ns < 4 or not 1 < (warm_ns + stale_ns) / cutoff_ns < 4:
            return 0.0
        if stale_ns <= _staggered_ns(self.source, self.pairs):
            return 0.0
        return stale_ns * ((warm_ns + stale_ns) % cutoff_ns < stale_ns + self.alone.time[0])

    def _work(self, pairs: int, holds: Holds) -> Work:
        if (recipe := self.recipe) is None:
            # The devices pause while one has a new table of streams and the other has not.
            mean, variance, third = measured_work(self.source, pairs, holds).time
            variance, third = variance + self.unevenness, third + 2 * self.unevenness**1.5
            return Work((mean + self.regrant_ns, variance, third), [])
        if self.is_rationed and pairs > self.grant:
            # Others may come to hold all of the memory but its ration and one qubit.
            others = [(FOREVER, max(self.source.qubits - self.grant - 1, 0))]
            each = self._work(self.grant, others).time
            first = max(self._work(self.grant, holds).time, each)
            rounds, pause_ns = (pairs - 1) // self.grant, self.kept_ns + self.regrant_ns
            rest = rounds * (each[0] + pause_ns) + pause_ns, rounds * each[1], rounds * each[2]
            return Work(plus(first, rest), [(self.kept_ns, self.grant)])
        if self.is_set:
            usable_ns = self.usable_ns
            work = set_work(self.source, pairs, usable_ns, recipe.cutoff_ns, self.kept_ns, holds)
            if work.time[1] > self.deadline_ns**2:
                work = given_up(work, self.source, pairs, holds, self.deadline_ns)
        else:
            batch_ns = (recipe.batch - 1) / self.source.rate_beside(recipe.batch // 2)
            kept_ns = self.delay_ns + self.kept_ns + min(recipe.patience_ns, batch_ns) * 0.6
            work = one_by_one_work(self.source, pairs, kept_ns, holds)
        mean, variance, third = work.time
        mean += (pairs - 1) // self.grant * self.regrant_ns
        return work._replace(time=(mean, variance + self.unevenness, third))


def worth_at(load: float) -> int:
    return EASY if load < CALM_LOAD else FAIR if load < 0.7 else SCANT


@lru_cache(maxsize=256)
def plan_for(
    link: Calibration, rate: float, terms: Terms, delays: Delays, worth: int, setting: float = 0
) -> Plan:
    """The link must be able to make such pairs, and to hold such a set.

    A tunable link runs as fast as it can, unless it is given a `setting`.
    """
    if link.best_fidelity is None:
        return _plan(link, rate, terms, delays, worth)
    if terms.round is not None:  # A leg's pairs must last for all of its round.
        length_ns = terms.deadline_ns - terms.verdict_margin_ns - terms.start_ns
        lasting = link.highest_setting(terms.min_at_delivery(link.decay_ms), length_ns)
        setting = min(setting or lasting, lasting) or _LEAST_SETTING
    setting, rise = (setting, 0.0) if setting else _fastest(link, rate, terms, delays, worth)
    plan = _plan(link.at(setting), rate, terms, delays, worth, rise)
    plan.setting = setting
    if recipe := plan.recipe:
        ramp, fresh_ns = Ramp(setting, setting), recipe.fresh_ns
        if rise:  # The oldest go first, so that each set is one round.
            rise_ns = max(plan.usable_ns, 1)
            ramp = Ramp(setting, setting * (1 + rise * rise_ns), rise_ns, terms.pairs)
            fresh_ns = recipe.life_ns
        handicap = Handicap.on(link, setting)
        # An idle link at a low setting makes too few pairs to show a fall in its rate in time.
        is_warm = recipe.keeps_warm and (setting > _LOW_SETTING or worth != EASY)
        plan.recipe = replace(
            recipe, fresh_ns=fresh_ns, keeps_warm=is_warm, ramp=ramp, handicap=handicap
        )
    return plan


@lru_cache(maxsize=256)
def rationed(plan: Plan, most: int, held: int) -> Plan:
    """The plan limited to `most` qubits, if it would take more beside those `held` for long."""
    if plan.source.rate_beside(most + held) * plan.kept_ns <= most / 2:
        return plan
    plan = copy(plan)
    plan.is_rationed, plan.grant = True, min(most, GRANT_PAIRS)
    plan.__post_init__()
    return plan


@lru_cache(maxsize=256)
def under_cutoff(plan: Plan, cutoff_ns: int) -> Plan | None:
    """The plan for a memory that keeps this cut-off, if any. Changing it would cost the warmth."""
    if not ((recipe := plan.recipe) and recipe.keeps_warm) or recipe.ramp:
        return None
    life_ns = min(recipe.life_ns, cutoff_ns - recipe.grace_ns)
    if life_ns < 2 * recipe.margin_ns or not 0.5 < cutoff_ns / recipe.cutoff_ns < 2:
        return None
    plan, shorter_ns = copy(plan), recipe.life_ns - life_ns
    plan.miss *= recipe.life_ns / life_ns
    plan.recipe = replace(
        recipe,
        life_ns=life_ns,
        grace_ns=cutoff_ns - life_ns,
        patience_ns=max(recipe.patience_ns - shorter_ns, 0),
        fresh_ns=max(recipe.fresh_ns - shorter_ns, 0),
    )
    plan.__post_init__()
    return plan


def _fastest(
    link: Calibration, rate: float, terms: Terms, delays: Delays, worth: int
) -> tuple[float, float]:
    """The best setting and its rise. They are chosen first, for a guess at the margin."""
    if terms.mode == "measure":
        return link.highest_setting(terms.min_fidelity), 0.0
    allowed_risk = (1 - min(terms.confidence, MOST_CONFIDENT)) / 4
    at_once = terms.pairs if terms.together else 1
    late = min(1 / at_once / worth, allowed_risk * at_once / terms.pairs)
    # The guess has few values, as a search takes a millisecond and a new setting costs a round.
    margin_ns = power_of_two(max(HandOver(delays).exceeded_by(late), MIN_CUTOFF_NS) / math.sqrt(2))
    margin_ns += link.herald_delay_ns
    least = terms.min_at_delivery(link.decay_ms)
    return fastest(link, at_once, least, margin_ns, margin_ns + power_of_two(delays.grace_ns), rate)


def _measured_plan(link: Calibration, source: Emitters, terms: Terms, delays: Delays) -> Plan:
    waits = measured_waits(delays, is_brief=is_brief(terms, link, delays))
    return Plan(
        source,
        terms.pairs,
        None,
        opening_ns=waits.opening_ns,
        closing_ns=waits.closing_ns + link.herald_delay_ns,
        regrant_ns=delays.peer_ns,
        unevenness=waits.variance,
        others_syncs_ns=waits.others_syncs_ns,
    )


def _plan(
    link: Calibration, rate: float, terms: Terms, delays: Delays, worth: int, rise: float = 0.0
) -> Plan:
    source = Emitters(link.qubits, link.emitters, link.emitter_rate * rate / SECOND, rise)
    if terms.mode == "measure":
        return _measured_plan(link, source, terms, delays)
    hand_over, is_set = HandOver(delays), terms.together or terms.pairs == 1
    arming_ns, closing_ns, spread_of_steps_ns = _steps(link, terms, delays, hand_over)
    # The lead arms once it hears of the follower's sync. A set is gathering by then.
    opening_ns = arming_ns + (link.herald_delay_ns - delays.peer_ns // 2) * is_set
    at_once = terms.pairs if is_set else 1
    batch = terms.pairs if is_set else min(terms.pairs, max(link.qubits // 2, 1))
    life_ns = _life_to_use(link, source, terms, at_once, hand_over, worth)
    spread_ns = delays.overstay.spread_ns + delays.herald.spread_ns
    held_ns = kept_ns(terms, delays)
    mean_ns, slowing, near_end = _cost_of_margin(source, at_once, life_ns)
    slowing /= mean_ns + held_ns * at_once / link.qubits
    margin_ns = hand_over.exceeded_by(max(slowing / near_end, 1 / at_once) / worth)
    if worth > BARE:
        margin_ns = max(
            margin_ns,
            hand_over.with_excess((1 - min(terms.confidence, MOST_CONFIDENT)) / 2 / near_end),
        )
    # Halves from under an earlier cut-off can be near their end, however long this one is.
    margin_ns = max(margin_ns, min(hand_over.exceeded_by(max(1 / worth, 1e-3)), life_ns / 50))
    if worth == EASY:  # Now and then a process stalls for far longer.
        margin_ns = max(margin_ns, _margin_for_stalls(source, terms, life_ns))
    if worth > BARE:  # Life that gathering does not need goes to delays that pings have not shown.
        ample_ns = 8 * max(hand_over.slow_ns, MS)
        unneeded_ns = life_ns - _slow_filling_ns(source, batch) - ample_ns
        margin_ns = max(
            margin_ns, min(ample_ns, unneeded_ns, life_ns / (2 if worth == EASY else 8))
        )
    grant = min(GRANT_PAIRS, max(int(2 * SECOND * source.rate_beside(0)), 16))
    grant = terms.pairs if is_set else grant
    grants = math.ceil(terms.pairs / grant)
    if grants > 1:  # Pairs grow old in each pause, and so long an order can do without those.
        margin_ns = max(margin_ns, life_ns / 2)
    # However wide the margin, the station must have time to gather the pairs and to see them.
    seeing_ns = min(delays.herald.slow_ns, MS // 4 + 2 * delays.herald.spread_ns)
    seeing_ns = life_ns if delays.is_cpu_short else seeing_ns
    window_ns = link.herald_delay_ns + max(int(_filling(source, at_once)[0]), seeing_ns)
    needed_ns = min(int(hand_over.exceeded_by(_SELDOM)), life_ns - seeing_ns - link.herald_delay_ns)
    most_ns = min(max(life_ns // 2, life_ns - window_ns, needed_ns), HANDOVER_LIMIT_NS)
    margin_ns = min(hand_over.usual_ns + coarse(margin_ns - hand_over.usual_ns), most_ns)
    staggered_ns = _staggered_ns(source, at_once) - delays.grace_ns
    if delays.opening.usual_ns and margin_ns > staggered_ns > hand_over.exceeded_by(
        _RISK_FOR_STALLS
    ):
        margin_ns = staggered_ns  # A short order is thus spared the emptying of the memory.
    usable_ns = max(life_ns - margin_ns - link.herald_delay_ns, 1)
    spare_ns = life_ns - int(hand_over.exceeded_by(_NEGLIGIBLE / terms.pairs))
    is_batched = worth > TIGHT or delays.is_cpu_short
    patience_ns = max(min(BATCH_WAIT_NS, spare_ns) * is_batched, least_patience_ns(source))
    patience_ns = life_ns if is_set else min(patience_ns, usable_ns // 2)
    # A short order may have a narrow margin, within which a full memory always has an old pair.
    fresh_ns = 0 if worth == EASY or delays.opening.usual_ns else usable_ns
    grace_ns = delays.grace_ns
    # An order with a short use shares the plain orders' cut-off. Rounds can share none.
    if terms.use_within_ms and not rise:
        plain = replace(terms, use_within_ms=None)
        longer_ns = _life_to_use(link, source, plain, at_once, hand_over, worth) - life_ns
        grace_ns += longer_ns * (longer_ns < life_ns / 4)
    # In a small memory, stale pairs can be more in the way than fresh ones are of use.
    filling = gathering(source, 0, at_once, usable_ns, life_ns + grace_ns)
    keeps_warm = filling.left(0, math.inf)[0] < 1.5 * filling.left()[0]
    keeps_warm &= life_ns <= _testable_ns(source)
    # A link that vouches for nothing needs all of its qubits for test pairs.
    keeps_warm &= link.fidelity > 1 - MAX_LOSS
    if (cutoff_ns := life_ns + grace_ns) > link.decay_ms * MS * STALE_DECAYS:
        # Such pairs are too old to test, so a memory that is full of them would hide a noisy link.
        keeps_warm &= worth != EASY and source.rate_beside(0) * cutoff_ns <= link.qubits
    recipe = Recipe(life_ns, margin_ns, grace_ns, batch, patience_ns, fresh_ns, keeps_warm)
    # Halves that are too old to be bound keep their qubits for the margin, and can fill the memory.
    refill_ns = _slow_filling_ns(source, at_once) + 4 / source.rate_beside(0) + delays.peer_ns
    left_ns = terms.deadline_ns - arming_ns - closing_ns
    is_blocked = refill_ns < min(margin_ns, left_ns) and left_ns < 2 * margin_ns + refill_ns
    is_blocked &= margin_ns > staggered_ns
    if terms.fresh or is_blocked:  # It begins once the station has had the devices emptied.
        recipe, opening_ns = replace(recipe, empties=True), arming_ns + delays.herald.usual_ns
    miss = hand_over.mean_excess(margin_ns) * near_end * life_ns / usable_ns
    # That counts sets near their end. If a life is few hand-overs long, a usual set is at risk too.
    age_ns = min(_filling(source, at_once)[0], usable_ns * (1 - 1 / at_once))
    miss = max(miss, hand_over.later_than(life_ns - age_ns) - hand_over.later_than(life_ns))
    late = hand_over.later_than(min(life_ns - (0 if is_set else patience_ns), HANDOVER_LIMIT_NS))
    heralds = 1.0 if is_set else _heralds(source, terms.pairs, batch, patience_ns)
    return Plan(
        source,
        terms.pairs,
        recipe,
        is_set,
        min(miss * grants + late * heralds, 1.0),
        held_ns,
        opening_ns,
        closing_ns,
        grant,
        opening_ns + closing_ns + min(terms.hold_ns, _ACK_RIDES_NS),
        link.herald_delay_ns,
        spread_ns**2 * terms.pairs / link.qubits,
        terms.deadline_ns,
        arming_ns=arming_ns,
        herald_ns=delays.herald.slow_ns,
        hand_over_ns=delays.hand_over_ns,
        worth=worth,
        spread_ns=spread_of_steps_ns,
        closing_spread_ns=delays.closing.spread_ns,
    )


def _steps(
    link: Calibration, terms: Terms, delays: Delays, hand_over: HandOver
) -> tuple[int, int, float]:
    """The time until arming, the closing and their spread. With time to spare, slow ones do."""
    (opening, closing), hop_ns = (delays.opening, delays.closing), delays.peer_ns // 2
    if opening.usual_ns:
        opening_spread_ns = opening.spread_ns * (terms.start_ns < 2 * opening.slow_ns)
        spread_ns = math.hypot(opening_spread_ns, closing.spread_ns)
        return opening.usual_ns, closing.usual_ns, spread_ns
    # The order's sync may have to wait for the one before.
    arming_ns = sum(delays.sync) + delays.queueing_ns + 2 * hop_ns + delays.herald.usual_ns
    return arming_ns, hand_over.slow_ns + hop_ns + delays.answer_ns + link.herald_delay_ns, 0.0


@lru_cache(maxsize=256)
def _margin_for_stalls(source: Emitters, terms: Terms, life_ns: int) -> float:
    """A plain set outlasts a usual stall, if it then still meets its deadline easily."""
    narrow_ns, wide_ns = life_ns / 16, min(life_ns // 5, _STALL_NS)
    is_plain = terms.together and terms.start_ms is None and not (terms.periods or source.rise)
    if wide_ns <= narrow_ns or not is_plain:
        return narrow_ns
    late = gathering(source, 0, terms.pairs, life_ns - wide_ns, life_ns).risk(terms.deadline_ns)
    return wide_ns if late < min(_RISK_FOR_STALLS, (1 - terms.confidence) / 25) else narrow_ns


def least_patience_ns(source: Emitters) -> int:
    """How long lone pairs wait for each other even where qubits or time are short."""
    return _HERALD_GAP_NS * (source.rate_beside(0) * _HERALD_GAP_NS >= _WORTH_SHARING)


def _heralds(source: Emitters, pairs: int, batch: int, patience_ns: int) -> float:
    """About how many heralds bring so many lone pairs, if half of the memory is free for them."""
    each = min(1 + source.rate_beside(source.qubits / 2) * patience_ns, batch)
    return max(pairs / each, 1)


def kept_ns(terms: Terms, delays: Delays) -> int:
    """A qubit waits for the slower end, and the means themselves are unsure."""
    spread_ns = delays.overstay.spread_ns + delays.herald.spread_ns
    return terms.hold_ns + delays.overstay.usual_ns + 2 * delays.herald.usual_ns + spread_ns


def _life_to_use(
    link: Calibration, source: Emitters, terms: Terms, at_once: int, hand_over: HandOver, worth: int
) -> int:
    slow_ns = max(hand_over.slow_ns, MS)
    least_ns, testable_ns = _slow_filling_ns(source, at_once) + 16 * slow_ns, _testable_ns(source)
    if worth == EASY:  # A calm link has time to let some pairs expire.
        needed_ns = power_of_two(least_ns)
    else:
        needed_ns = power_of_two(8 * _filling(source, at_once)[0] + 40 * slow_ns)
    for warm_ns in testable_ns, link.decay_ms * MS * STALE_DECAYS * _BEFORE_STALE:
        if least_ns <= warm_ns < needed_ns and _warmth_helps(source, at_once, int(warm_ns)):
            needed_ns = int(warm_ns)  # A longer life would cost the warm memory.
    fresh_ns = min(link.decay_ms * MS * FRESH_DECAYS, testable_ns)
    enough_ns = min(max(int(fresh_ns), needed_ns), LONGEST_LIFE_NS)
    life_ns = link.life_ns(terms.min_at_delivery(link.decay_ms))
    return max(min(int(life_ns * (1 - MAX_DRIFT)), enough_ns), 1)


@lru_cache(maxsize=256)
def _filling(source: Emitters, pairs: int) -> Cumulants:
    """The time from a set's first pair to its last, if none expires."""
    return stages([source.rate_beside(taken) for taken in range(1, pairs)])


def _staggered_ns(source: Emitters, pairs: int) -> int:
    """After an empty memory's first pair, ample pairs for a set come at least so much later.

    So with no wider a margin, even a memory that filled in one burst always has a fresh set.
    """
    return int(_filling(source, source.qubits - 2 * pairs - 4)[0])


def _slow_filling_ns(source: Emitters, pairs: int) -> float:
    mean_ns, variance, _ = _filling(source, pairs)
    return mean_ns + 4 * math.sqrt(variance)


def _warmth_helps(source: Emitters, pairs: int, life_ns: int) -> bool:
    """A set that needs most of the memory comes more surely from an empty one than a warm one."""
    if_empty_ns = _slow_filling_ns(source, pairs) + 4 / source.rate_beside(0)
    return gathering(source, 0, pairs, life_ns, life_ns).risk(if_empty_ns, 0, math.inf) < 0.002


@lru_cache(maxsize=256)
def _testable_ns(source: Emitters) -> float:
    filling_ns = source.qubits / source.rate_beside(0)
    return min(FILLINGS * filling_ns, max(FEW_FILLINGS * filling_ns, WATCHFUL_NS))


@lru_cache(maxsize=256)
def _cost_of_margin(source: Emitters, pairs: int, life_ns: int) -> tuple[float, float, float]:
    """A set's mean time. Then, for each nanosecond of margin: how much longer the set takes, and
    the chance that its oldest pair would be in there.

    Of a set that was hard to gather, the oldest of k is near its end k times as often as one is.
    In a warm memory it is so whenever the margin decides whether a set is ready.
    """
    step_ns, ever = max(life_ns // 16, 1), math.inf
    full, short = (gathering(source, 0, pairs, life_ns - cut, life_ns) for cut in (0, step_ns))
    cold = (pairs - 1) * short.risk(life_ns - step_ns) / life_ns
    warm = (short.risk(0, 0, ever) - full.risk(0, 0, ever)) / step_ns
    if source.rise:  # Each round leaves a set that waits until its end.
        warm = 1 / full.left()[0]
    slower_ns = max(short.left(0, idle)[0] - full.left(0, idle)[0] for idle in (0, ever))
    near_end = max(cold, warm, 1e-9 / life_ns)
    return full.left()[0], slower_ns / step_ns, near_end
