"""Every interleaving of the rules in tickets.md: tickets_model.py [-v] [WORD].

There are three models. `Link` has one ticket on one link, with its disks, clients and record store.
`Arming` has the messages of an early arm, and `Hub` a second link. Tickets do not depend on each
other, so one stands for all. No model has time: a pause is an interleaving, and a wait has no end.

A row names the features that it explores, and the rule that it leaves out, if any. It must then
find the violation that it names, and otherwise none. -v prints the shortest way there, and WORD
picks the rows that have it in their titles.
"""

import sys
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

LEAD, FOLLOWER = ENDS = 0, 1
NAMES = "the lead", "the follower"
NEITHER = False, False

BOOK, CLOSED, DOUBT, CLEARED, NOTICED = "the book", "closed", "doubt", "cleared", "noticed"
UNUSED = "unused, by a note"
TICKETED, PLAIN = "the ticketed order", "the plain order"
VERDICTS = "fulfilled", "failed"
RESTORED = {f"restored as {verdict}": verdict for verdict in VERDICTS}
RECORDS = TICKETED, PLAIN, *RESTORED

SECOND_ORDER = "one ID made a second order"
NEEDLESS_DOUBT = "doubt without a double crash"
FORGOTTEN = "a served order is `unknown`"
CONTRADICTION = "a look-up contradicts the holder"
TAKEN_BACK = "an outcome was taken back"
UNREPORTED = "an end cannot report the other's pair"
STAYS_IN_DOUBT = "a living holder's ticket stays in doubt"
SPOILT_ID = "a new order meets an ID in doubt"
KNOWN_FALSE = "a node says what it knows to be false"
TOLD_TWICE = "the receiver is told twice"
UNASKED = "the receiver hears of a ticket that it never saw"
NO_OUTCOME = "the receiver gets no outcome"
HASTY = "the receiver hears `unconfirmed` of a living holder"
BILLED_IN_DOUBT = "a ticket in doubt is billed"
BILLED_TWICE = "an order is billed twice"
FALSELY_COMPLETE = "a span lacks a served order"
REFUSED_BUT_SERVED = "a refused order handed over a pair"
PAIR_WAITS = "a heralded pair waits for a lost message"
ONE_MEMORY = "an order is served that one end lacks"
HELD_UP = "a silent neighbour holds up another link"


def put(pair, end, value):
    return (value, pair[1]) if end == LEAD else (pair[0], value)


class Link(NamedTuple):
    """`on` has a row's features, and the names of the rules that it breaks.

    A node buffers its log in its own memory, so a kill loses as much of it as a power cut. A sync
    or a catch-up may stop after any fact. An end may lose its disk unless the other has, too,
    since they last caught up.
    """

    requester: int
    logs: tuple = ((), ())  # each end's facts, in its memory
    synced: tuple = (0, 0)  # how many of them its disk has
    phase: str = "serving"  # or "down", or "merging"
    book: str = "to come"  # "current" in the session that opened it, and then "past"
    placed: str = ""  # the order that this session admitted
    armed: tuple = NEITHER
    is_heralded: bool = False
    has_pair: tuple = NEITHER
    is_served: bool = False  # It was acknowledged, or a pair was bound.
    events: int = 0  # crashes, stops and moves
    crashed: tuple = NEITHER  # since the ends last caught up
    lost_disk: tuple = NEITHER  # likewise
    is_whole: tuple = (True, True)  # whether this process has had every order
    former: tuple | None = None  # an end, and the disk on the host that it left
    notes: tuple = (None, None)  # in shared memory: whether the ticket was used
    placings: int = 0
    holder: str = "idle"  # "waiting", "refused", or its verdict
    holder_lives: bool = True
    has_cleared: bool = False
    told: str = ""  # what a look-up has said
    notices: int = 0  # of the book, to the receiving application
    outcome: str = ""  # the receiver's
    rows: frozenset = frozenset()
    is_spanned: bool = False  # whether a span covers the time of the last admission

    @classmethod
    def starts(cls):
        return [cls(requester) for requester in ENDS]

    def log(s, end, fact):
        if fact in s.logs[end]:
            return s
        return s._replace(logs=put(s.logs, end, (*s.logs[end], fact)))

    def disks(s, fact):
        return sum(fact in s.logs[end][: s.synced[end]] for end in ENDS)

    def memories(s, fact):
        return sum(fact in facts for facts in s.logs)

    def has_record(s, end):
        return any(fact in RECORDS for fact in s.logs[end])

    def is_in_doubt(s, end):
        facts = s.logs[end]
        return DOUBT in facts and CLEARED not in facts and not s.has_record(end)

    def look_up(s, end, on):
        facts = s.logs[end]
        if "clearing erases" in on and CLEARED in facts:
            return "unknown"
        for fact in reversed(facts) if "restoring replaces" in on else facts:
            copies = s.memories(fact) if "tell early" in on else s.disks(fact)
            if (fact in VERDICTS or fact in RESTORED) and copies == 2:
                return RESTORED.get(fact, fact)
        if s.is_in_doubt(end):
            return "failed" if "guess" in on else "unconfirmed"
        return "no outcome yet" if s.has_record(end) or s.placed else "unknown"  # It asks its peer.

    # What is sure to happen if nothing crashes

    def work(s, on):
        for end in ENDS:
            facts = s.logs[end]
            if s.synced[end] < len(facts):
                step = f"{NAMES[end]} syncs {facts[s.synced[end]]}"
                yield step, s._replace(synced=put(s.synced, end, s.synced[end] + 1))
            news = [fact for fact in s.logs[1 - end] if fact not in facts]
            is_unordered = "closing first" in on and s.phase == "merging"
            for fact in () if s.phase == "down" else news if is_unordered else news[:1]:
                yield f"{NAMES[end]} hears of {fact}", s.take(end, fact, on)
        if s.phase == "down":
            yield "the ends meet", s._replace(phase="merging")
        elif s.phase == "merging":
            yield from s.catch_up(on)
        else:
            if s.holder_lives and "liar" not in on:
                yield from s.honest_holder(on)
            if "receiver" in on:
                yield from s.receiver(on)

    def take(s, end, fact, on):
        """An end makes its note as it takes the book, and raises it as it takes the order."""
        if "notes" in on and s.book == "current":
            is_due = fact == TICKETED and "note at the arm" not in on
            if fact == BOOK or is_due:
                s = s._replace(notes=put(s.notes, end, is_due))
        return s.log(end, fact)

    def catch_up(s, on):
        facts = s.logs[LEAD]
        is_merged = set(facts) == set(s.logs[FOLLOWER])
        is_judged = s.book != "past" or {CLOSED, DOUBT, UNUSED}.intersection(facts)
        if not (is_judged or BOOK in facts or "epochs close nothing" in on):
            if is_merged:  # This stands for the new epoch's own number.
                yield "the lead closes all earlier epochs", s.log(LEAD, CLOSED)
        elif BOOK in facts and not is_judged:
            if is_merged or "judge first" in on:
                is_unused = False in s.notes or ("no note is 0" in on and None in s.notes)
                fact = UNUSED if is_unused else CLOSED if "no doubt" in on else DOUBT
                yield f"the lead logs {fact}", s.log(LEAD, fact)
        elif is_merged and s.synced == tuple(map(len, s.logs)):
            fresh = {"crashed": NEITHER, "lost_disk": NEITHER, "is_whole": (True, True)}
            yield "a new epoch begins", s._replace(phase="serving", **fresh)

    def honest_holder(s, on):
        """It repeats each of these until both disks have it."""
        end = s.requester
        facts, is_in_doubt = s.logs[end], s.is_in_doubt(end)
        if s.holder in VERDICTS and (TICKETED in facts or PLAIN in facts):
            if s.holder not in facts:
                yield "the holder sends its verdict", s.log(end, s.holder)
        elif s.holder in VERDICTS and is_in_doubt and "no restoring" not in on:
            yield "the holder restores its order", s.log(end, f"restored as {s.holder}")
        is_free = s.holder == "idle" or (s.holder == "refused" and "only above last" not in on)
        is_free |= s.holder == "waiting" and "clears open orders" in on
        if is_in_doubt and is_free and not s.has_cleared:
            after = s.log(end, CLEARED)._replace(has_cleared="clears once" in on)
            yield "the holder clears its ticket", after

    def receiver(s, on):
        end = 1 - s.requester
        facts = s.logs[end]
        is_owed = DOUBT in facts and NOTICED not in facts and "no receiver" not in on
        if is_owed and not ("restoring ends the notice" in on and not s.is_in_doubt(end)):
            if "noticed when sent" in on:
                yield "the notice is lost on its way", s.log(end, NOTICED)
            is_news = not s.notices or "repeats are shown" in on
            after = s.log(end, NOTICED)._replace(notices=s.notices + is_news)
            yield "the receiver acknowledges the book's notice", after
        has_seen = s.has_pair[end] and not ("no resuming" in on and DOUBT in facts)
        is_offered = "restored are offered" in on and any(fact in RESTORED for fact in facts)
        if (has_seen or is_offered) and not s.outcome:
            answer, may_give_up = s.look_up(end, on), not s.holder_lives or "no waiting" in on
            if answer in VERDICTS or may_give_up:
                outcome = answer if answer in VERDICTS else "unconfirmed"
                yield f"the receiver hears {outcome}", s._replace(outcome=outcome)

    # What may happen

    def chances(s, on):
        if s.phase == "serving":
            yield from s.admit(on)
            yield from s.serve(on)
            if "liar" in on:
                yield from s.liar(on)
            if "anyone clears" in on and s.is_in_doubt(s.requester):
                yield "another client clears the ticket", s.log(s.requester, CLEARED)
            if (answer := s.look_up(s.requester, on)) in VERDICTS and not s.told:
                yield f"a look-up says {answer}", s._replace(told=answer)
        if s.holder_lives and s.placings and "liar" not in on:
            if "the holder lives" not in on:
                yield "the holder dies", s._replace(holder_lives=False)
            if s.holder == "waiting":
                for verdict in VERDICTS[not all(s.has_pair) :]:
                    yield f"the holder says {verdict}", s._replace(holder=verdict)
        if "store" in on:
            yield from s.ship(on)
        if s.events < (3 if "three events" in on else 2):
            for end in ENDS:
                yield from s.crashes(end, on)
                yield from s.plans(end, on)
                yield from s.take_overs(end, on)

    def admit(s, on):
        facts = s.logs[LEAD]
        if s.book == "to come" and not s.placings and "no books" not in on:
            yield "the lead opens a book", s._replace(book="current").take(LEAD, BOOK, on)
        for end in ENDS if "closes in session" in on else (LEAD,):
            if s.book == "current" and CLOSED not in s.logs[end]:
                yield f"{NAMES[end]} closes the book", s.log(end, CLOSED)
        if s.placed or s.has_record(LEAD) or s.placings == 2:
            return
        is_first = s.holder == "idle" and (s.book != "past" or "old lane" in on)
        if not (is_first or s.holder == "waiting" or s.is_served or "liar" in on):
            return
        holder = "waiting" if s.holder == "idle" else s.holder
        new = s._replace(placings=s.placings + 1, holder=holder, is_spanned=False)
        is_open = (s.book == "current" and CLOSED not in facts) or "old book" in on
        if is_open and s.disks(BOOK) >= (1 if "book on one disk" in on else 2):
            yield "ADMIT on the ticket", new.take(LEAD, TICKETED, on)._replace(placed=TICKETED)
        is_released = "admit in doubt" in on or ("cleared is free" in on and CLEARED in facts)
        if DOUBT not in facts or is_released:
            yield "ADMIT without it", new.log(LEAD, PLAIN)._replace(placed=PLAIN)
        elif is_first:
            yield "SPOILT", new
        if is_first and "refusals" in on:
            yield "the lead refuses", new._replace(holder="refused", placings=2)

    def serve(s, on):
        if not s.placed:
            return
        if s.placed == TICKETED:
            is_safe = s.memories(TICKETED) >= (1 if "one memory" in on else 2)
        else:
            is_safe = s.memories(PLAIN) == 2 and s.disks(PLAIN) >= (1 if "one disk" in on else 2)
        if is_safe and not s.is_served and s.placed in s.logs[s.requester]:
            yield "acknowledge", s._replace(is_served=True)
        for end in ENDS:
            has_it = s.placed in s.logs[end]
            if (has_it if s.placed == TICKETED else is_safe) and not s.armed[end]:
                notes = put(s.notes, end, True) if "note at the arm" in on else s.notes
                yield f"{NAMES[end]} arms", s._replace(armed=put(s.armed, end, True), notes=notes)
            is_wanted = end != s.requester or (s.holder_lives and s.holder == "waiting")
            if s.is_heralded and has_it and is_wanted and not s.has_pair[end]:
                yield f"{NAMES[end]} hands over", s._replace(has_pair=put(s.has_pair, end, True))
        by_book = "the book arms" in on and s.placed == TICKETED
        if s.armed[LEAD] and (s.armed[FOLLOWER] or by_book) and not s.is_heralded:
            yield "the station binds", s._replace(is_heralded=True, is_served=True)

    def liar(s, on):
        """It says anything at any time. These are the sayings that its node takes."""
        end = s.requester
        facts = s.logs[end]
        is_decided = any(fact in VERDICTS or fact in RESTORED for fact in facts)
        may_restore = s.is_in_doubt(end)
        may_restore |= "restoring needs no doubt" in on and BOOK in facts and not s.has_record(end)
        may_restore |= "restoring replaces" in on and DOUBT in facts
        for verdict in VERDICTS:
            if may_restore and f"restored as {verdict}" not in facts:
                yield f"the liar restores as {verdict}", s.log(end, f"restored as {verdict}")
            if s.has_record(end) and not is_decided and (verdict == "failed" or all(s.has_pair)):
                yield f"the liar says {verdict}", s.log(end, verdict)
        if DOUBT in facts and CLEARED not in facts:
            yield "the liar clears its ticket", s.log(end, CLEARED)

    def ship(s, on):
        for end in (end for end in ENDS if s.is_whole[end]):
            facts, unsent = s.logs[end], False
            for fact in (fact for fact in facts if fact in RECORDS):
                key = "another key" if fact in RESTORED and "own key" in on else "the ticket"
                is_safe = s.disks(fact) == 2
                is_safe |= "ships from one disk" in on and fact in facts[: s.synced[end]]
                if key not in s.rows:
                    unsent |= is_safe or "marks pass tickets" not in on
                    if is_safe:
                        yield f"{NAMES[end]} ships {fact}", s._replace(rows=s.rows | {key})
            is_echoed = s.phase != "serving" or set(facts) == set(s.logs[1 - end])
            has_gap = DOUBT in facts and "no gap" not in on
            has_gap &= not ("clearing ends the gap" in on and CLEARED in facts)
            if s.placings and is_echoed and not (unsent or has_gap or s.is_spanned):
                yield f"{NAMES[end]} sends a span", s._replace(is_spanned=True)

    def leave(s, end, disk, on, *, is_crash, is_lost=False):
        """One end starts again with this disk. The other closes the session's books."""
        other = 1 - end
        knows = BOOK in s.logs[other] or "closes known books" not in on
        if s.book == "current" and knows and "survivor does not close" not in on:
            s = s.log(other, CLOSED)
        return s._replace(
            logs=put(s.logs, end, disk),
            synced=put(s.synced, end, len(disk)),
            phase="down",
            book="past" if s.book == "current" else s.book,
            placed="",
            armed=NEITHER,
            is_heralded=False,
            events=s.events + 1,
            crashed=put(s.crashed, end, s.crashed[end] or is_crash),
            lost_disk=put(s.lost_disk, end, s.lost_disk[end] or is_lost),
            is_whole=put(s.is_whole, end, False),
        )

    def crashes(s, end, on):
        may_lose = not s.lost_disk[1 - end] and "sound disks" not in on
        for kept in range(0 if may_lose else s.synced[end], s.synced[end] + 1):
            is_lost = kept < s.synced[end]
            after = s.leave(end, s.logs[end][:kept], on, is_crash=True, is_lost=is_lost)
            step = f"{NAMES[end]} crashes" + f" and its disk keeps {kept} facts" * is_lost
            yield step, after
            if s.notes[end] is not None:
                note = False if "note on disk" in on else None
                yield f"{step}, with its host", after._replace(notes=put(s.notes, end, note))

    def plans(s, end, on):
        if "plans" not in on:
            return
        may_close = s.book == "current" or ("anyone closes" in on and BOOK in s.logs[end])
        closed = s.log(end, CLOSED) if may_close else s
        disk = s.logs[end][: s.synced[end]] if "no last sync" in on else closed.logs[end]
        yield f"{NAMES[end]} stops", s.leave(end, disk, on, is_crash=False)
        is_drained = s.book != "current" or s.disks(CLOSED) == 2 or "moves at once" in on
        if s.phase == "serving" and is_drained and all(s.disks(f) == 2 for f in s.logs[end]):
            yield f"{NAMES[end]} moves", s.leave(end, (), on, is_crash=False, is_lost=True)

    def take_overs(s, end, on):
        """A former process has no peer. It may still admit the order, close the book and sync."""
        if "take-overs" not in on or s.lost_disk[1 - end]:
            return
        if s.former is None:
            ran_on = [s]
            may_admit = s.book == "current" and s.disks(BOOK) == 2 and CLOSED not in s.logs[LEAD]
            if end == LEAD and may_admit and not s.placings:
                ran_on.append(s.log(LEAD, TICKETED)._replace(placings=1, holder="waiting"))
            after = s.leave(end, (), on, is_crash=True, is_lost=True)
            step = f"{NAMES[end]} is taken over"
            yield step, after._replace(former=(end, s.logs[end][: s.synced[end]]))
            for old in ran_on if s.book == "current" else ():
                changes = {"placings": old.placings, "holder": old.holder}
                changes["is_served"] = s.is_served or (old is not s and "former serves" in on)
                former = end, old.log(end, CLOSED).logs[end]
                yield f"{step}, and runs on", after._replace(former=former, **changes)
        elif s.former[0] == end:
            after = s.leave(end, s.former[1], on, is_crash=True, is_lost=True)
            yield f"{NAMES[end]} goes back to its former disk", after

    # The promises

    def broken_by(s, step):
        if step.startswith("ADMIT") and s.is_served:
            return SECOND_ORDER
        if step == f"the lead logs {DOUBT}" and not all(s.crashed):
            return NEEDLESS_DOUBT
        return SPOILT_ID if step == "SPOILT" else None

    def broken(s, is_at_rest, on):
        if s.notices > 1:
            yield TOLD_TWICE
        if s.outcome and not s.has_pair[1 - s.requester]:
            yield UNASKED
        if s.outcome == "unconfirmed" and s.holder_lives:
            yield HASTY
        if len(s.rows) > 1:
            yield BILLED_TWICE
        if s.is_spanned and s.is_served and not s.rows:
            yield FALSELY_COMPLETE
        for end in ENDS if s.phase == "serving" else ():
            yield from s.broken_at(end, s.look_up(end, on), is_at_rest, on)

    def broken_at(s, end, answer, is_at_rest, on):
        facts, has_record = s.logs[end], s.has_record(end)
        if s.told and answer != s.told:
            yield TAKEN_BACK
        if answer == "unknown" and has_record:
            yield KNOWN_FALSE
        if DOUBT not in facts and any(fact in RESTORED for fact in facts):
            yield KNOWN_FALSE
        if s.rows and DOUBT in facts and not has_record:
            yield BILLED_IN_DOUBT
        if s.is_served and answer == "unknown" and not ("liar" in on and CLEARED in facts):
            yield FORGOTTEN
        can_name = has_record or s.placed or (DOUBT in facts and "loose IDs" not in on)
        if s.has_pair[1 - end] and not can_name:
            yield UNREPORTED
        if s.holder in VERDICTS and {answer, s.outcome} & ({*VERDICTS} - {s.holder}):
            yield CONTRADICTION
        if not is_at_rest:
            return
        if s.holder_lives and s.holder != "waiting" and "liar" not in on:
            is_unheard = s.is_served and answer != s.holder
            if is_unheard or answer == "unconfirmed":
                yield STAYS_IN_DOUBT
        if "receiver" in on and end != s.requester:
            is_admitted = TICKETED in facts or PLAIN in facts
            if s.has_pair[1 - end] and not (s.has_pair[end] or is_admitted or s.notices):
                yield UNREPORTED
            if s.has_pair[end] and not s.outcome and s.holder != "waiting":
                yield NO_OUTCOME


class Arming(NamedTuple):
    """The lead has admitted the order, and armed it. Any message may be late, or lost for good."""

    requester: int
    mail: frozenset = frozenset({"the order", "the lead's arm"})
    follower: str = ""  # "took" or "declined"
    lead_heard: str = ""  # the same
    arms: int = 0
    heralded: tuple = NEITHER
    has_pair: tuple = NEITHER
    answer: str = ""

    @classmethod
    def starts(cls):
        return [cls(requester) for requester in ENDS]

    def receive(s, message, on):
        if message == "the order":
            if s.requester == FOLLOWER and s.answer and "arms after refusing" not in on:
                return s._replace(follower="declined", mail=s.mail | {"declined"})
            return s._replace(follower="took", mail=s.mail | {"took", "the follower's arm"})
        if message.endswith("arm"):
            heralds = {"the lead's herald", "the follower's herald"}
            is_bound = s.arms == (0 if "one arm binds" in on else 1)
            return s._replace(arms=s.arms + 1, mail=s.mail | heralds if is_bound else s.mail)
        if message.endswith("herald"):
            return s._replace(heralded=put(s.heralded, int("follower" in message), True))
        return s._replace(lead_heard=message)

    def is_shared(s, end, on):
        if end == FOLLOWER:
            return s.follower == "took"
        return s.lead_heard == "took" or (s.heralded[LEAD] and "herald is no word" not in on)

    def work(s, on):
        for message in sorted(s.mail):
            yield f"{message} arrives", s._replace(mail=s.mail - {message}).receive(message, on)
        if not s.answer and s.is_shared(s.requester, on):
            yield "acknowledge", s._replace(answer="acknowledged")
        if not s.answer and s.lead_heard == "declined":
            yield "refuse", s._replace(answer="refused")
        for end in ENDS:
            may_have = end != s.requester or s.answer == "acknowledged"
            if s.heralded[end] and s.is_shared(end, on) and may_have and not s.has_pair[end]:
                yield f"{NAMES[end]} hands over", s._replace(has_pair=put(s.has_pair, end, True))

    def chances(s, on):
        for message in sorted(s.mail):
            yield f"{message} is lost", s._replace(mail=s.mail - {message})
        if "the order" in s.mail and s.requester == LEAD:
            mail = s.mail - {"the order"} | {"declined"}
            if "declines after arming" in on:
                mail |= {"the follower's arm"}
            yield "the receiver's node declines", s._replace(follower="declined", mail=mail)
        if not s.answer and not s.is_shared(s.requester, on):
            may_refuse = s.requester == FOLLOWER or "refuses in silence" in on
            answer = "refused" if may_refuse else "failed"
            yield f"the requester's node gives up: {answer}", s._replace(answer=answer)

    def broken_by(s, step):
        return None

    def broken(s, is_at_rest, on):
        if s.answer == "refused" and any(s.has_pair):
            yield REFUSED_BUT_SERVED
        if (s.answer == "acknowledged" or any(s.has_pair)) and s.follower != "took":
            yield ONE_MEMORY
        if is_at_rest and s.heralded[LEAD] and not s.has_pair[LEAD] and s.answer != "failed":
            yield PAIR_WAITS


class Hub(NamedTuple):
    """A ticket was served on the first link, whose ends then crashed. Each link has a worker.

    The faulty client that the ID names now places it on the second link, and calls it new.
    """

    knows: str  # what the first link's worker has: "nothing", "the book" or "the doubt"
    is_marked: bool = False  # for the other workers, in shared memory
    peer: str = "down"  # "back", or "gone"

    @classmethod
    def starts(cls):
        return [cls("the book"), cls("nothing")]

    def work(s, on):
        if s.peer == "back" and s.knows != "the doubt":
            yield "the first link catches up", s._replace(knows="the doubt")
        is_wanted = s.knows == "the doubt" or (s.knows == "the book" and "marks books" in on)
        if is_wanted and not s.is_marked and "marks" in on:
            yield "its worker marks the book's prefix", s._replace(is_marked=True)

    def chances(s, on):
        if s.peer == "down":
            yield "the neighbour returns", s._replace(peer="back")
            yield "the neighbour stays away", s._replace(peer="gone")
        is_ready = not any(s.work(on)) and not s.is_waiting(on)
        if is_ready and not s.is_marked and "no peer in the ID" in on:
            yield f"ADMIT on the second link, while the first has {s.knows}", s

    def is_waiting(s, on):
        return "waits for neighbours" in on and s.knows != "the doubt"

    def broken_by(s, step):
        return SECOND_ORDER if step.startswith("ADMIT") else None

    def broken(s, is_at_rest, on):
        if is_at_rest and s.peer == "gone" and s.is_waiting(on):
            yield HELD_UP


def check(row):
    """The number of states, the violation, and the steps to it."""
    _, model, switches, expected = row
    on = frozenset(switches.split(", "))
    came_by = dict.fromkeys(model.starts())
    queue = deque(came_by)

    def trace(s):
        return [*trace(came_by[s][1]), came_by[s][0]] if came_by[s] else []

    def counts(why):
        return why and expected in (None, why)

    while queue:
        s = queue.popleft()
        steps = list(s.work(on))
        for why in filter(counts, s.broken(not steps, on)):
            return len(came_by), why, trace(s)
        for step, after in (*steps, *s.chances(on)):
            if counts(why := s.broken_by(step)):
                return len(came_by), why, [*trace(s), step]
            if after not in came_by:
                came_by[after] = step, s
                queue.append(after)
    return len(came_by), None, []


THREE = "three events"
RETURNS = f"{THREE}, take-overs, sound disks, the holder lives"
MARKS = "no peer in the ID, marks"
# fmt: off
ROWS = [
    ("all rules: crashes and old disks", Link, f"{THREE}, refusals", None),
    ("all rules: planned work", Link, f"{THREE}, plans", None),
    ("all rules: take-overs and the store", Link, f"{RETURNS}, store", None),
    ("all rules: the store", Link, "store", None),
    ("all rules: the receiver", Link, f"{THREE}, receiver, sound disks", None),
    ("all rules: the receiver and old disks", Link, "receiver, plans", None),
    ("all rules: a liar", Link, f"{THREE}, liar, store", None),
    ("all rules: notes", Link, "notes, plans, the holder lives", None),
    ("all rules: notes and take-overs", Link, "notes, take-overs, sound disks", None),
    ("all rules: an early arm", Arming, "", None),
    ("all rules: a hub", Hub, "", None),
    ("no books", Link, f"{THREE}, no books", None),
    ("no books, one disk acknowledges", Link, "no books, one disk", SECOND_ORDER),

    ("1: the ID does not name its peer", Hub, "no peer in the ID", SECOND_ORDER),
    ("1: ... but workers mark doubts", Hub, MARKS, SECOND_ORDER),
    ("1: ... and every book", Hub, f"{MARKS}, marks books", SECOND_ORDER),
    ("1: ... and wait for neighbours", Hub, f"{MARKS}, waits for neighbours", HELD_UP),
    ("1: a lane outlives its connection", Link, "old lane", SPOILT_ID),
    ("2: the book is on one disk", Link, "book on one disk", FORGOTTEN),
    ("2: a closed or earlier book is used", Link, "old book", FORGOTTEN),
    ("2: a ticket does not fix its pairs", Link, "loose IDs", UNREPORTED),
    ("3: one memory acknowledges", Link, "one memory", FORGOTTEN),
    ("3: a former lead acknowledges", Link, "take-overs, former serves", FORGOTTEN),
    ("3: the book arms the follower", Link, "the book arms", UNREPORTED),
    ("4: the herald is not the follower's word", Arming, "herald is no word", PAIR_WAITS),
    ("4: the station binds on one arm", Arming, "one arm binds", ONE_MEMORY),
    ("4: the follower arms, and declines", Arming, "declines after arming", ONE_MEMORY),
    ("4: the follower refuses, and arms", Arming, "arms after refusing", REFUSED_BUT_SERVED),
    ("4: the lead refuses in silence", Arming, "refuses in silence", REFUSED_BUT_SERVED),
    ("5: a verdict is told from memory", Link, "tell early", TAKEN_BACK),
    ("6: a survivor does not close", Link, "survivor does not close", NEEDLESS_DOUBT),
    ("6: it closes only the books that it has", Link, "closes known books", NEEDLESS_DOUBT),
    ("6: the follower closes, and serves on", Link, "closes in session", FORGOTTEN),
    ("6: a restarted process closes", Link, f"{THREE}, plans, anyone closes", FORGOTTEN),
    ("6: a closing overtakes its orders", Link, "closing first", FORGOTTEN),
    ("6: an epoch leaves earlier books open", Link,
        f"{RETURNS}, epochs close nothing", NEEDLESS_DOUBT),
    ("7: a stop does not sync its closing", Link, "plans, no last sync", NEEDLESS_DOUBT),
    ("7: a move does not wait for closings", Link, "plans, moves at once", NEEDLESS_DOUBT),
    ("8: books are judged before the merge", Link, "judge first", NEEDLESS_DOUBT),
    ("8: an open book counts as closed", Link, "no doubt", FORGOTTEN),
    ("8: a ticket in doubt is admitted", Link, "admit in doubt", SECOND_ORDER),
    ("8: a ticket in doubt is failed", Link, "guess", CONTRADICTION),
    ("9: the holder cannot restore", Link, "no restoring", STAYS_IN_DOUBT),
    ("9: a ticket not in doubt is restored", Link, "liar, restoring needs no doubt", KNOWN_FALSE),
    ("9: restoring replaces a record", Link, "liar, restoring replaces", TAKEN_BACK),
    ("10: only later tickets are cleared", Link, "refusals, only above last", STAYS_IN_DOUBT),
    ("10: open orders are cleared", Link, "clears open orders", FORGOTTEN),
    ("10: the client clears only once", Link, f"{THREE}, clears once", STAYS_IN_DOUBT),
    ("10: any client clears", Link, "anyone clears", FORGOTTEN),
    ("10: clearing erases a record", Link, "liar, clearing erases", KNOWN_FALSE),
    ("10: a cleared ticket is admitted", Link, "liar, cleared is free", SECOND_ORDER),
    ("11: the book names no receiver", Link, "receiver, no receiver", UNREPORTED),
    ("11: restoring ends the notice", Link, "receiver, restoring ends the notice", UNREPORTED),
    ("11: a notice counts once it is sent", Link, "receiver, noticed when sent", UNREPORTED),
    ("11: the library shows repeats", Link, f"{THREE}, receiver, repeats are shown", TOLD_TWICE),
    ("11: restored orders are offered", Link, "receiver, restored are offered", UNASKED),
    ("11: a seen ticket is not resumed", Link, "receiver, no resuming", NO_OUTCOME),
    ("11: the holder is not waited for", Link, "receiver, no waiting", HASTY),
    ("12: an end ships from its own disk", Link, "store, ships from one disk", BILLED_IN_DOUBT),
    ("12: a mark passes an unsynced order", Link, "store, marks pass tickets", FALSELY_COMPLETE),
    ("12: a span covers the doubt", Link, "store, no gap", FALSELY_COMPLETE),
    ("12: clearing ends the gap", Link, "store, liar, clearing ends the gap", FALSELY_COMPLETE),
    ("12: a restored order has its own key", Link, f"{RETURNS}, store, own key", BILLED_TWICE),
    ("13: the note is raised only to arm", Link, "notes, note at the arm", FORGOTTEN),
    ("13: a missing note counts as 0", Link, "notes, no note is 0", FORGOTTEN),
    ("13: the note is a file on disk", Link, "notes, note on disk", FORGOTTEN),
]
# fmt: on

if __name__ == "__main__":
    word = next((argument for argument in sys.argv[1:] if argument != "-v"), "")
    rows, surprises = [row for row in ROWS if word in row[0]], 0
    with ProcessPoolExecutor(3) as pool:
        for row, (states, why, steps) in zip(rows, pool.map(check, rows), strict=True):
            surprises += (is_surprise := why != row[-1])
            mark = "  SURPRISE" * is_surprise
            print(f"{row[0]:44}{states:10,} states  {why or 'no violation'}{mark}", flush=True)
            if steps and (is_surprise or "-v" in sys.argv):
                print("    " + "; ".join(steps))
    sys.exit(surprises > 0)
