"""Answers the questions of `wire/queries.py`, each from one moment of the store. None writes."""

from entlink.records import feed, listing, reading, wholeness
from entlink.records.coverage import Proof
from entlink.records.database import StoreError
from entlink.records.store import Store
from entlink.records.sums import noted_until
from entlink.records.tables import FROZEN, SHEET
from entlink.wire import queries
from entlink.wire.queries import Answer, Failure, Question, StoreState


def answer(store: Store, question: Question, now_s: int, proof: Proof | None = None) -> Answer:
    try:
        with store.db.transaction(writes=False):
            wholeness.check(store.db)
            match question:
                case queries.GetUsage():
                    return reading.Reading(store, question.of, now_s, proof).usage(question)
                case queries.GetLevels():
                    return reading.Reading(store, question.of, now_s, proof).levels(question)
                case queries.GetRefusals():
                    return reading.Reading(store, question.of, now_s, proof).refusals(question)
                case queries.ListOrders():
                    return _listed(store, question, now_s, proof)
                case queries.FollowOrders():
                    return listing.followed(store, question)
                case queries.FindOrder():
                    return listing.found(store, question)
                case queries.ListWindows():
                    return listing.windows(store, question)
                case queries.GetChanges():
                    return feed.changes(store, question)
                case queries.GetState():
                    return _state(store, now_s)
    except feed.BadQuestion as error:
        return Failure(str(error), is_bad_question=True)
    except StoreError as error:
        return Failure(str(error), is_damage=error.is_damage)


def _listed(
    store: Store, question: queries.ListOrders, now_s: int, proof: Proof | None
) -> queries.OrdersAnswer:
    """An application cannot tell which store answers, so each of its pages names the doubts."""
    found, about = listing.listed(store, question), queries.GetUsage(question.of, has_rows=False)
    if question.of.party:
        links = reading.Reading(store, question.of, now_s, proof).usage(about).links
        found.doubts = [each for each in links if each.state != "complete" or each.pruned]
    return found


def _state(store: Store, now_s: int) -> StoreState:
    db, counts = store.db, store.counts()
    used, room = db.space(counts["orders"])
    known = store.known()
    live = {link: k for link, k in known.items() if k.covered and not k.latest.is_removed}
    return StoreState(
        db.place,
        used,
        min(room, store.max_bytes),
        counts["changes"],
        {link: each.through_ms // 1000 for link, each in live.items()},
        noted_until(db, FROZEN, known.values(), now_s),
        noted_until(db, SHEET, known.values(), now_s),
        counts["pruned_early"] or None,
        counts["two_outcomes"],
    )
