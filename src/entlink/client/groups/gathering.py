"""One group at its requester: book its rounds, state the chance, and take the first whole round.

    a set waits on every link -> choose the round -> every receiver takes its set -> hand over

A link books at most a second ahead, so each round that fails is replaced by a later one.
The nodes know only the legs. A leg's outcome tells its receiver whether the round counted.
"""

import math
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from entlink.client.codec import check
from entlink.client.errors import GroupFailed, InvalidRequest, Refused, Unanswered
from entlink.client.groups import rounds
from entlink.client.groups.asking import Answers, Asker, GroupSteps
from entlink.client.groups.handing import Group, hand_over
from entlink.client.groups.offers import OfferSearch
from entlink.client.groups.receivers import Receivers
from entlink.client.leg import Leg
from entlink.client.order import ClientOrder
from entlink.client.session import Session
from entlink.model.orders import (
    MAX_START_MS,
    Cause,
    Quote,
    Reason,
    Terms,
    group_of,
)
from entlink.model.physics import Calibration
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.time import MS, NEVER
from entlink.wire import client_messages as wire

MAX_LINKS = 64
_SHARE_FOR_SINGLE_TURNS = 0.1
"""Of a hand-over's time. The next turn after that goes to all, lest the receivers' trips add up."""
_DISMISS_AFTER_NS = 10 * MS
"""Rounds that are left over are cancelled this much later, after the first work on the sets."""
_HEAD_START_NS = 20 * MS
_LEAST_RETRY_MS = 100
_MOST_AHEAD_NS = 9 * MAX_START_MS * MS // 10
_TOO_SLOW = Quote(0.0, Reason.OVERLOADED, 250.0, cause=Cause.DELAY)
_NO_ROOM = Cause.QUEUE, Cause.QUBITS
_SLOWNESS = Cause.CPU, Cause.DELAY
"""A burst of legs holds a few of them up, which is not to blame where the links are taken."""
_BUSY = 0.9
"""A round met busy links if it has less than this part of its chance on free ones."""
_IMPOSSIBLE = Reason.FIDELITY_UNREACHABLE, Reason.TOO_FEW_QUBITS
_MAY_HAVE_OFFERS = *_IMPOSSIBLE, Reason.HOPELESS, Reason.OVERLOADED


class Gathering:
    def __init__(
        self,
        session: Session,
        clock: Callable[[], int],
        answers: Answers,
        leftovers: list[Leg],
        id: str,
        by_peer: dict[str, str],
        terms: Terms,
        submitted: int,
        *,
        waits_since: int | None = None,
        window: str = "",
    ) -> None:
        """`terms` are those of one link's set, with the group's deadline and confidence.

        A client's groups share its `leftovers`, which are legs that are about to be cancelled.
        A group that `waits_since` its call is tried again after a refusal that could pass.
        """
        self.name = session.name_of(id)
        self.legs: list[Leg] = []
        """Those of its latest rounds."""
        self.chance: float | None = None
        """The group's chance. It is None until the group is admitted."""
        self._session = session
        self._clock = clock
        self._asker = Asker(session, clock, answers, window)
        self._leftovers = leftovers
        self._id = id
        self._submitted = self._booked_at = submitted
        self._terms, self._waits = terms, waits_since is not None
        self._called = submitted if waits_since is None else waits_since
        self._deadline = submitted + terms.deadline_ns
        self._answer_by = self._deadline - terms.unanswered_margin_ns
        self._later = 0  # The chance counts on so many rounds that are not yet booked.
        self._spare: list[Terms] = []  # These rounds are booked only if the chance needs them.
        self._is_alone = True  # No other round was running when the last was booked.
        self._is_cancelled = False  # Somebody else has cancelled one of its legs.
        self._lengths_ms = 0.0, 0.0  # of a whole round, and of the shortest that is worth booking
        self._receivers = Receivers(self._asker, by_peer, self._answer_by)
        self._links: dict[str, Calibration] = {}
        self._rounds: list[list[Leg]] = []
        self._hurry_at = 0
        self._winner: list[Leg] = []
        self._probes: list[int] = []  # the refs of the quotes for a leg on each link, when free

    def run(self) -> GroupSteps[Group]:
        """However this ends, it leaves no order open, and no qubit held but the result's."""
        try:
            self._abandon(self._leftovers)
            yield from self._learn_links()
            yield from self._book()
            return (yield from self._gather())
        except BaseException as error:
            self.discard()
            if isinstance(error, Refused) and not self._waits:  # Its legs were not counted.
                about = self._receivers.by_peer, self._terms, self._asker.window, self._called
                self._session.gave_up(error, *about, self._clock())
            raise
        finally:
            self._asker.close()

    def discard(self) -> None:
        """The application will get no group. This can follow any half-done step, and itself."""
        self._count_the_winner(self._clock())  # An interrupt must not split the receivers.
        for leg in self._winner:
            leg.release(self._clock())
        self._abandon(self.legs)
        unanswered = self._session.unanswered_orders()  # One may not have been listed yet.
        self._abandon([order for order in unanswered if group_of(order.name) == self.name])

    def _learn_links(self) -> GroupSteps[None]:
        ref = self._asker.ask_links()
        yield from self._asker.wait([ref], self._answer_by)
        if not isinstance(answer := self._asker.answer(ref), wire.Links):
            raise Unanswered(self.name, Reason.NODE_UNREACHABLE)
        known = {link.peer: link.calibration for link in answer.links}
        if missing := [peer for peer in self._receivers.by_peer if peer not in known]:
            raise Refused(self.name, Quote(0.0, Reason.NO_SUCH_LINK), missing[0])
        self._links = {peer: known[peer] for peer in self._receivers.by_peer}

    def _book(self) -> GroupSteps[None]:
        """The first round goes alone, or the nodes' work on the others would delay its start."""
        life_ms = rounds.life_ms(self._links.values(), self._terms)
        table = rounds.timetable(self._terms, life_ms, len(self._links))
        if not (table := list(filter(self._has_time_for, table))):
            raise Unanswered(self.name, Reason.DEADLINE)
        first, *later = table
        self._later = rounds.later_rounds(self._terms, table[-1])
        self._lengths_ms = life_ms, rounds.length_ms(first) / 2
        self._receivers.ask()
        if rounds.is_patient(self._later):  # It has the time to let the links judge it calmly.
            self._probe(first)
            yield from self._asker.wait(self._probes, (self._submitted + self._deadline) // 2)
            self._submitted, self._spare, later = self._clock(), later, []
        elif first.deadline_ms + first.hold_ms > MAX_START_MS:  # The links would not be free then.
            self._probe(first)
        self._place(first, self._submitted)
        until = self._submitted + min(later[0].start_ns // 3, _HEAD_START_NS) if later else 0
        while any(leg.is_unanswered for leg in self.legs) and self._clock() < until:
            yield self.legs, until
            self._tend_legs()
        if self._could_book_later():
            self._probe(first)
            for terms in filter(self._has_time_for, later):
                self._place(terms, self._submitted)

    def _could_book_later(self) -> bool:
        reasons = {leg.declined.reason for leg in self.legs if leg.declined}
        return reasons <= {Reason.HOPELESS, Reason.OVERLOADED}

    def _book_on(self) -> int:
        """Book a round in place of one that has failed. Returns when to look again, if at all.

        Several at once would make the nodes seem slow, and the links would plan for that.
        """
        now, last = self._clock(), self._rounds[-1]
        running = [legs for legs in self._rounds if not any(leg.is_over for leg in legs)]
        failed = (last[0].terms.round or 0) + 1 - len(running)
        depth = min(2 + failed, rounds.MAX_ROUNDS)  # Most groups need only their first rounds.
        if len(running) >= depth or any(leg.is_unanswered for leg in last):
            return NEVER
        book_at, free_at = self._booked_at, max(now, *map(_takes_its_link_until, self.legs))
        if any(leg.chance is None for leg in last):
            retry_ms = max((q.retry_after_ms or 0 for q in _refusals_in(last)), default=0)
            book_at += int(min(max(retry_ms, _LEAST_RETRY_MS), MAX_START_MS) * MS)
        at = max(now, book_at, free_at - _MOST_AHEAD_NS)
        left = replace(self._terms, deadline_ms=(self._deadline - at) / MS)
        terms = rounds.next_round(left, last[0].terms, (free_at - at) / MS, *self._lengths_ms)
        if terms is None or self._is_cancelled:
            return NEVER
        if self._is_alone and (final := next(filter(_is_for_good, _refusals_in(last)), None)):
            raise GroupFailed(self.name, final.reason or Reason.DEADLINE, self.chance or 0.0)
        if at > now:
            return at
        if len(self._rounds) > 2 * rounds.MAX_ROUNDS and all(
            leg.is_over for leg in self._rounds[0]
        ):
            del self._rounds[0], self.legs[: len(last)]
        self._place(terms, now)
        return now

    def _probe(self, leg: Terms) -> None:
        if not self._probes:
            self._probes = self._asker.ask_quotes([*self._links], rounds.on_a_free_link(leg))

    def _has_time_for(self, leg: Terms) -> bool:
        return self._clock() < self._submitted + leg.deadline_ns - leg.unanswered_margin_ns

    def _place(self, terms: Terms, submitted: int) -> None:
        self._booked_at, self._is_alone = submitted, all(leg.is_over for leg in self.legs)
        for number, (peer, receiver) in enumerate(self._receivers.by_peer.items()):
            id, now = f"{self._id}.{terms.round}-{number}", self._clock()
            leg = self._session.place(
                peer,
                receiver,
                terms,
                now,
                id=id,
                submitted=submitted,
                new_id=True,
                window=self._asker.window,
                called=self._called,
            )
            assert isinstance(leg, Leg)
            self.legs.append(leg)
        self._rounds.append(self.legs[-len(self._links) :])

    def _gather(self) -> GroupSteps[Group]:
        while True:
            self._session.ensure_open()
            self._tend_legs()
            if self.chance is None:
                probes = self._asker.unanswered(self._probes)
                yield from self._judge(bool(probes) or any(leg.is_unanswered for leg in self.legs))
            if self.chance is not None and (group := self._count_a_round()):
                return group
            until = self._answer_by if self.chance is None else self._book_on()
            probes = self._asker.unanswered(self._probes) if self.chance is None else []
            running = [leg for leg in self.legs if not leg.is_over]
            if self.chance is not None and not running and until == NEVER:
                raise GroupFailed(self.name, self._reason_for_failing(), self.chance)
            until = min([until, *(leg.fail_at for leg in running)])
            yield [*running, *probes], max(until, self._clock() + MS)

    def _tend_legs(self) -> None:
        """Give up the rounds that have lost a leg.

        A round that fails after its start runs out, so that no leg's bad luck is hidden.
        """
        for legs in self._rounds:
            if ended := [leg for leg in legs if leg.is_over]:
                self._is_cancelled |= _was_cancelled(legs)
                has_begun = self._clock() >= _start_of(legs[0])
                if not has_begun or any(leg.chance is None for leg in ended):
                    self._abandon(legs)

    def _count_a_round(self) -> Group | None:
        if not (legs := next(filter(_is_whole, self._rounds), None)):
            return None
        if not legs[0].is_chosen:
            self._choose(legs)
        if due := _in_turn(legs):
            if due.is_early:
                self._give_turns(legs if self._clock() >= self._hurry_at else [due])
            return None
        if group := hand_over(self._session, legs, self.chance, now := self._clock()):
            self._winner = legs
            self._count_the_winner(now)
            self._dismiss_the_rest(now)
        return group

    def _choose(self, legs: Sequence[Leg]) -> None:
        last = max(legs, key=lambda leg: leg.waiting_set.born[-1] if leg.waiting_set else 0)
        due, now = _in_turn(legs), self._clock()
        left_ns = min(HANDOVER_LIMIT_NS, *(leg.fail_at - now for leg in legs))
        self._hurry_at = now + int(left_ns * _SHARE_FOR_SINGLE_TURNS)
        for leg in legs:
            is_early = not (leg is due or leg.is_complete)
            leg.choose(self._clock(), came_last=leg is last, is_early=is_early)
            self._session.review(leg)

    def _give_turns(self, legs: Sequence[Leg]) -> None:
        for leg in legs:
            if leg.is_early and not leg.is_complete:
                leg.give_turn(self._clock())

    def _count_the_winner(self, now: int) -> None:
        for leg in self._winner:
            if not leg.is_over:
                leg.count(now)
            self._session.review(leg)

    def _dismiss_the_rest(self, now: int) -> None:
        self._abandon([leg for leg in self.legs if leg.is_unanswered or leg.waiting_set])
        self._leftovers[:] = [leg for leg in self.legs if not leg.is_over]
        for leg in self._leftovers:
            leg.dismiss(min(now + _DISMISS_AFTER_NS, _start_of(leg)))
            self._session.review(leg)

    def _abandon(self, legs: Sequence[ClientOrder]) -> None:
        for leg in legs:
            if not leg.is_over:
                self._session.abandon(leg, self._clock())

    def _reason_for_failing(self) -> Reason:
        """The reason of the last leg that failed by itself, unless a cancel ended the booking."""
        if self._is_cancelled:
            return Reason.CANCELLED
        ends = [leg.outcome for leg in self.legs if leg.outcome and leg.chance is not None]
        reasons = [end.reason for end in sorted(ends, key=lambda end: -end.at_ns) if end.reason]
        if own := [r for r in reasons if r not in (Reason.UNMATCHED, Reason.CANCELLED)]:
            return own[0]
        if Reason.UNMATCHED in reasons:
            return Reason.DEADLINE
        refusals = _refusals_in(self.legs)
        return (refusals[-1].reason if refusals else None) or Reason.DEADLINE

    # Admission

    def _judge(self, awaits_answers: bool) -> GroupSteps[None]:
        """Admit or refuse the group, once the links have answered. A whole round cannot wait."""
        is_final = not awaits_answers or self._clock() >= self._answer_by
        if not (is_final or any(map(_is_whole, self._rounds))):
            return
        chances, allow_for = [], self._receivers.allow_for
        for legs in self._rounds:
            chances.append((yield from allow_for(_chance(legs), legs[0].terms)))
        if_free = yield from allow_for(self._chance_if_free(), self.legs[0].terms)
        later = self._later if if_free else 0
        chance = rounds.chance_of(chances, if_free or 1.0, later)  # No quotes? Assume the worst.
        if chance >= self._terms.confidence and chance > 0:
            self.chance = chance
        elif is_final and not self._book_a_spare():
            raise (yield from self._refusal(chances, if_free, chance))

    def _book_a_spare(self) -> bool:
        """A link that was idle has timed few messages, so it is asked again with the last round."""
        spare = [*filter(self._has_time_for, self._spare)] if self._could_book_later() else []
        self._spare = spare[1:]
        if spare:
            self._place(spare[0], self._submitted)
        if len(spare) == 1:
            self._probes = []
            self._probe(spare[0])
        return bool(spare)

    def _chance_if_free(self) -> float:
        quotes = self._asker.quotes(self._probes)
        return rounds.chance_if_free([quote.chance for quote in quotes] or [0.0])

    def _refusal(
        self, chances: list[float], if_free: float, chance: float
    ) -> GroupSteps[Refused | Unanswered]:
        terms = self._terms
        is_unanswered = any(map(_has_had_no_answer, self.legs))
        heard = {leg.peer for leg in self.legs if leg.chance is not None or leg.declined}
        is_silent = is_unanswered and (heard != {*self._links} or self._clock() >= self._answer_by)
        self._abandon(self.legs)
        busy = [legs for legs, p in zip(self._rounds, chances, strict=True) if p < _BUSY * if_free]
        waits_ms = [(legs[0].terms.start_ms or 0) + 1 for legs in busy]
        waits_ms += [
            quote.retry_after_ms or 0 for _, quote in self._refusals() if _is_for_luck(quote)
        ]
        free_ms = max(waits_ms, default=0)
        is_hopeless = self._is_hopeless(if_free)
        peer: str | None
        if objection := self._objection(is_hopeless):
            peer, quote = objection
        elif (is_silent and not is_hopeless) or self._asker.unanswered(self._probes):
            if not self._waits:
                return Unanswered(self.name, Reason.DEADLINE)
            peer, quote = None, _TOO_SLOW
        elif is_hopeless:
            peer, quote = yield from self._why_hopeless()
        elif is_unanswered:  # The first rounds were over before the links could admit them.
            peer, quote = None, _TOO_SLOW
        elif busy and busy == self._rounds[1:][-1:] and self._ends_with_a_short_round():
            peer, quote = None, Quote(0.0, Reason.HOPELESS)
        else:
            peer, quote = None, Quote(0.0, Reason.OVERLOADED, free_ms, cause=Cause.QUEUE)
        quote = replace(quote, chance=chance, counter_offers=())
        if quote.reason in _MAY_HAVE_OFFERS and not (self._waits and quote.retry_after_ms):
            search = OfferSearch(
                self._asker, self._receivers, self._links, free_ms, self._answer_by
            )
            quote = replace(quote, counter_offers=(yield from search.offers(terms, chance)))
        return Refused(self.name, quote, peer)

    def _ends_with_a_short_round(self) -> bool:
        """A leg's hold shows its round's length, rounded up."""
        return self.legs[-1].terms.hold_ms < self.legs[0].terms.hold_ms - 1

    def _why_hopeless(self) -> GroupSteps[tuple[str | None, Quote]]:
        """Only a link can tell whether its hardware is to blame, or something that may pass."""
        count = len(self._rounds) + self._later
        needed = rounds.needed_of_a_leg(self._terms.confidence, count, len(self._links))
        terms = replace(rounds.on_a_free_link(self.legs[0].terms), confidence=needed)
        refs = self._asker.ask_quotes([*self._links], terms)
        yield from self._asker.wait(refs, self._answer_by)
        answers = dict(zip(self._links, self._asker.quotes(refs), strict=True))
        passing = {peer: quote for peer, quote in answers.items() if _may_pass(quote)}
        if self._is_hopeless_at_best(refs):
            return None, Quote(0.0, Reason.HOPELESS)
        others = [each for each in passing.items() if each[1].cause not in _SLOWNESS]
        return next(iter([*others, *self._found_no_room(), *passing.items()]), (None, _TOO_SLOW))

    def _found_no_room(self) -> list[tuple[str, Quote]]:
        return [each for each in self._refusals() if each[1].cause in _NO_ROOM]

    def _is_hopeless(self, if_free: float) -> bool:
        at_best = rounds.chance_of([if_free] * len(self._rounds), if_free, self._later)
        return at_best < self._terms.confidence

    def _is_hopeless_at_best(self, refs: Sequence[int]) -> bool:
        """Whether these quotes show that, even if the links with a passing trouble never fail."""
        lasting = [quote.chance for quote in self._asker.quotes(refs) if not _may_pass(quote)]
        return not self._asker.unanswered(refs) and self._is_hopeless(
            rounds.chance_if_free(lasting)
        )

    def _refusals(self) -> list[tuple[str, Quote]]:
        return [(leg.peer, leg.declined) for leg in self.legs if isinstance(leg.declined, Quote)]

    def _objection(self, is_hopeless: bool) -> tuple[str, Quote] | None:
        """The first link that refused a leg and its answer, unless the group had no hope anyway."""
        refusals = self._refusals()
        if is_hopeless and self._is_hopeless_at_best(self._probes):
            refusals = [each for each in refusals if each[1].reason is not Reason.OVERLOADED]
        if self._found_no_room():
            refusals = [each for each in refusals if each[1].cause not in _SLOWNESS]
        first = min(refusals, key=lambda refusal: _is_for_luck(refusal[1]), default=None)
        return None if first and is_hopeless and _is_for_luck(first[1]) else first


def checked(
    receivers: Sequence[tuple[str, str]], terms: Terms, window: str = ""
) -> tuple[dict[str, str], Terms]:
    """Each peer's receiver, and the terms, as a node would read them."""
    by_peer = {}
    for peer, receiver in _by_peer(receivers).items():
        order = check(wire.Order("-", peer, receiver, terms, 0, window=window, now=0))
        by_peer[order.peer], terms = order.receiver, order.terms
    return by_peer, terms


def _by_peer(receivers: Sequence[tuple[str, str]]) -> dict[str, str]:
    try:
        listed = list(receivers)
        by_peer = dict(listed)
    except (TypeError, ValueError):
        listed, by_peer = [], {}
    if not 0 < len(by_peer) <= MAX_LINKS or any(isinstance(each, str) for each in listed):
        raise InvalidRequest(f"a group needs 1 to {MAX_LINKS} pairs of a peer and its receiver")
    if len(by_peer) < len(listed):
        raise InvalidRequest("a group can have only one set on each link")
    return by_peer


def _start_of(leg: Leg) -> int:
    return (leg.submitted_ns or 0) + leg.terms.start_ns


def _takes_its_link_until(leg: Leg) -> int:
    """Even a failed leg's set may be held until its round ends, and the links count on that."""
    if leg.chance is None or (leg.outcome and leg.outcome.at_ns < _start_of(leg)):
        return 0
    return _start_of(leg) + int(rounds.length_ms(leg.terms) * MS)


def _refusals_in(legs: Sequence[Leg]) -> list[Quote]:
    return [leg.declined for leg in legs if isinstance(leg.declined, Quote)]


def _was_cancelled(legs: Sequence[Leg]) -> bool:
    """The group gives a round up only for a leg that has ended, so somebody else has done this."""
    ended = [leg for leg in legs if leg.is_over]
    return bool(ended) and all(map(_is_given_up, ended))


def _is_for_good(refusal: Quote) -> bool:
    """A leg can also be refused for good only because its round is too near or too short."""
    is_late = refusal.reason in (Reason.HOPELESS, Reason.DEADLINE)
    return refusal.retry_after_ms is None and not is_late


def _is_for_luck(refusal: Quote) -> bool:
    """Whether a leg was refused only for its own low chance."""
    is_busy = refusal.reason is Reason.OVERLOADED and refusal.cause in _NO_ROOM
    return is_busy or refusal.reason is Reason.HOPELESS


def _may_pass(quote: Quote) -> bool:
    return quote.reason not in (None, Reason.HOPELESS)


def _is_given_up(leg: Leg) -> bool:
    return leg.outcome is not None and leg.outcome.reason is Reason.CANCELLED


def _has_had_no_answer(leg: Leg) -> bool:
    """A leg that was given up with its round does not count."""
    return leg.chance is None and leg.declined is None and not _is_given_up(leg)


def _is_whole(legs: Sequence[Leg]) -> bool:
    return all(leg.waiting_set and not leg.is_over for leg in legs)


def _in_turn(legs: Sequence[Leg]) -> Leg | None:
    """All hubs give turns in one order, so no receivers can wait for each other in a circle."""
    return min((leg for leg in legs if not leg.is_complete), key=lambda leg: leg.peer, default=None)


def _chance(legs: Sequence[Leg]) -> float:
    """A leg that has failed by itself keeps its chance, as a failure is no refusal."""
    return math.prod(0.0 if _is_given_up(leg) else leg.chance or 0.0 for leg in legs)
