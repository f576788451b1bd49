"""How to serve an order of one shape, given the delays that have been measured."""

import math
from copy import copy
from dataclasses import dataclass, field
from functools import lru_cache

from msgspec.structs import replace

from entlink.hardware.device import MIN_CUTOFF_NS
from entlink.model.brevity import is_brief
from entlink.model.delays import STALL_NS, Delays
from entlink.model.orders import Terms
from entlink.model.physics import MAX_LOSS, STALE_DECAYS, Calibration
from entlink.model.slot import HANDOVER_LIMIT_NS, Handicap, Ramp, Recipe
from entlink.model.time import MS, SECOND
from entlink.policy.duration import FOREVER, NOTHING, Cumulants, plus, risk
from entlink.policy.margins import (
    EASY,
    GRANT_PAIRS,
    MOST_CONFIDENT,
    TIGHT,
    HandOver,
    filling,
    kept_ns,
    life_to_use,
    lost_to_stalls,
    margin,
    portions,
    slow_filling_ns,
    staggered_ns,
    testable_ns,
)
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

BATCH_WAIT_NS = 30 * MS
"""On a calm link, one-by-one pairs wait this long to share a herald."""
_HERALD_GAP_NS, _WORTH_SHARING = 3 * MS, 4
"""On any link they wait this long, if so many come meanwhile. A herald for each would swamp it."""
NEWCOMER_WAITS_NS = SECOND
"""Further ahead than this, the reserve stays free."""
BRIEF_HOLD_NS = 100 * MS
_LOW_SETTING, _LEAST_SETTING = 0.7, 1e-3
_NEGLIGIBLE, _STALLED = 1e-4, 2e-3
"""Pairs wait for each other only while slow hand-overs, and stalls, cost so few of them."""
_STEPS_IN_HAND_OVERS = 1.8
"""From its answer to its verdict, an order is open to stalls as long as so many hand-overs."""
_HERALDS_PER_FAILURE = 200
"""A full machine would rather have so many more heralds than one more failed order."""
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
    cost_ns: float = field(init=False)
    """The order's time at the head of the queue, and its part of the qubits' time."""

    @property
    def most_held(self) -> int:
        """On an idle link."""
        return sum([count for _, count in self.fullest(self.pairs, self.alone)])

    def __post_init__(self) -> None:
        self.alone = self._work(self.pairs, [])
        held_ns = self.kept_ns * self.pairs / self.source.qubits if self.recipe else 0.0
        self.cost_ns = self.alone.time[0] + held_ns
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
        # Ready pairs spare the order no grant.
        pauses = (self.pairs - 1) // self.grant - (self.pairs - ready - 1) // self.grant
        mean += pauses * self.regrant_ns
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
        if stale_ns <= staggered_ns(self.source, self.pairs):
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
    at_once, batch, grant = portions(source, terms)
    life_ns = life_to_use(link, source, terms, at_once, hand_over, worth)
    spread_ns = delays.overstay.spread_ns + delays.herald.spread_ns
    margin_ns, near_end = margin(link, source, terms, delays, worth, life_ns)
    usable_ns = max(life_ns - margin_ns - link.herald_delay_ns, 1)
    stalled_ns = (stalls := delays.stalls).exceeded_by(_STALLED)
    if is_set:
        patience_ns = life_ns
    elif delays.is_cpu_short:
        patience_ns = _thriftiest_ns(source, terms, delays, life_ns, usable_ns)
    else:
        spare_ns = life_ns - int(max(hand_over.exceeded_by(_NEGLIGIBLE / terms.pairs), stalled_ns))
        patience_ns = max(min(BATCH_WAIT_NS, spare_ns) * (worth > TIGHT), least_patience_ns(source))
        patience_ns = min(patience_ns, usable_ns // 2)
    # A short order may have a narrow margin, within which a full memory always has an old pair.
    is_fresh = worth == EASY or delays.opening.usual_ns or stalled_ns > margin_ns
    fresh_ns = 0 if is_fresh else usable_ns
    grace_ns = delays.grace_ns
    # An order with a short use shares the plain orders' cut-off. Rounds can share none.
    if terms.use_within_ms and not rise:
        plain = replace(terms, use_within_ms=None)
        longer_ns = life_to_use(link, source, plain, at_once, hand_over, worth) - life_ns
        grace_ns += longer_ns * (longer_ns < life_ns / 4)
    # In a small memory, stale pairs can be more in the way than fresh ones are of use.
    law = gathering(source, 0, at_once, usable_ns, life_ns + grace_ns)
    keeps_warm = law.left(0, math.inf)[0] < 1.5 * law.left()[0]
    keeps_warm &= life_ns <= testable_ns(source)
    # A link that vouches for nothing needs all of its qubits for test pairs.
    keeps_warm &= link.fidelity > 1 - MAX_LOSS
    if (cutoff_ns := life_ns + grace_ns) > link.decay_ms * MS * STALE_DECAYS:
        # Such pairs are too old to test, so a memory that is full of them would hide a noisy link.
        keeps_warm &= worth != EASY and source.rate_beside(0) * cutoff_ns <= link.qubits
    recipe = Recipe(life_ns, margin_ns, grace_ns, batch, patience_ns, fresh_ns, keeps_warm)
    # Halves that are too old to be bound keep their qubits for the margin, and can fill the memory.
    refill_ns = slow_filling_ns(source, at_once) + 4 / source.rate_beside(0) + delays.peer_ns
    left_ns = terms.deadline_ns - arming_ns - closing_ns
    is_blocked = refill_ns < min(margin_ns, left_ns) and left_ns < 2 * margin_ns + refill_ns
    is_blocked &= margin_ns + delays.grace_ns > staggered_ns(source, at_once)
    if terms.fresh or is_blocked:  # It begins once the station has had the devices emptied.
        recipe, opening_ns = replace(recipe, empties=True), arming_ns + delays.herald.usual_ns
    miss = hand_over.mean_excess(margin_ns) * near_end * life_ns / usable_ns
    # That counts sets near their end. If a life is few hand-overs long, a usual set is at risk too.
    age_ns = min(filling(source, at_once)[0], usable_ns * (1 - 1 / at_once))
    miss = max(miss, hand_over.later_than(life_ns - age_ns) - hand_over.later_than(life_ns))
    late = hand_over.later_than(min(life_ns - (0 if is_set else patience_ns), HANDOVER_LIMIT_NS))
    heralds = 1.0 if is_set else _heralds(source, terms.pairs, batch, patience_ns)
    grants = math.ceil(terms.pairs / grant)
    miss = miss * grants + late * heralds
    if stalls.part:  # One stall can hold up several heralds.
        stalls_met = terms.pairs / source.rate_beside(source.qubits / 2) / (2 * STALL_NS)
        lost = lost_to_stalls(stalls, source, batch, usable_ns, life_ns) * grants
        lost += stalls.later_than(life_ns - patience_ns) * min(stalls_met, heralds - 1)
        # The link's delays and the machine's stalls are two views of the same hand-overs.
        miss = max(miss, lost)
        spare_ns = max(int(left_ns - law.left()[0]), STALL_NS)  # Its steps include briefer waits.
        miss += _STEPS_IN_HAND_OVERS * stalls.later_than(spare_ns) * grants
    return Plan(
        source,
        terms.pairs,
        recipe,
        is_set,
        min(miss, 1.0),
        kept_ns(terms, delays),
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


def least_patience_ns(source: Emitters) -> int:
    """How long lone pairs wait for each other even where qubits or time are short."""
    return _HERALD_GAP_NS * (source.rate_beside(0) * _HERALD_GAP_NS >= _WORTH_SHARING)


def _thriftiest_ns(source: Emitters, terms: Terms, delays: Delays, life: int, usable: int) -> int:
    """How long lone pairs wait for each other on a full machine, where heralds are dear."""
    hand_over, batch = HandOver(delays), portions(source, terms)[1]

    def cost(patience_ns: int) -> float:
        late = max(each.later_than(life - patience_ns) for each in (hand_over, delays.stalls))
        heralds = _heralds(source, terms.pairs, batch, patience_ns)
        return heralds * (1 + _HERALDS_PER_FAILURE * late)

    most_ns = min(2 * BATCH_WAIT_NS, usable * 7 // 8, terms.deadline_ns // 3)
    best_ns = min((most_ns * n // 6 for n in range(7)), key=cost)
    return max(best_ns, min(least_patience_ns(source), usable // 2))


def _heralds(source: Emitters, pairs: int, batch: int, patience_ns: int) -> float:
    """About how many heralds bring so many lone pairs, if half of the memory is free for them."""
    each = min(1 + source.rate_beside(source.qubits / 2) * patience_ns, batch)
    return max(pairs / each, 1)
