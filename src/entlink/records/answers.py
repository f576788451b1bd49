"""Answers the questions of `wire/queries.py`, each from one moment of the store. None writes."""

from entlink.records import feed, listing, reading
from entlink.records.database import StoreError
from entlink.records.store import Store
from entlink.records.sums import noted_until
from entlink.records.tables import FROZEN, SHEET
from entlink.wire import queries
from entlink.wire.queries import Answer, Failure, Question, StoreState

SILENT_AFTER_S = 150
"""An idle end states a span once a minute."""


def answer(
    store: Store, question: Question, now_s: int, heard_since_s: int | None = None
) -> Answer:
    """A link is `unverified` if no span of it has come since `heard_since_s`."""
    times = now_s, now_s - SILENT_AFTER_S if heard_since_s is None else heard_since_s
    try:
        with store.db.transaction(writes=False):
            match question:
                case queries.GetUsage():
                    return reading.Reading(store, question.of, *times).usage(question)
                case queries.GetLevels():
                    return reading.Reading(store, question.of, *times).levels(question)
                case queries.GetRefusals():
                    return reading.Reading(store, question.of, *times).refusals(question)
                case queries.ListOrders():
                    return listing.listed(store, question)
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


def _state(store: Store, now_s: int) -> StoreState:
    db, counts = store.db, store.counts()
    used, room = db.space(counts["orders"])
    live = {link: k for link, k in store.known().items() if k.covered and not k.latest.is_removed}
    return StoreState(
        db.place,
        used,
        min(room, store.max_bytes),
        counts["changes"],
        {link: known.through_ms // 1000 for link, known in live.items()},
        noted_until(db, FROZEN, now_s),
        noted_until(db, SHEET, now_s),
        counts["pruned_early"] or None,
        counts["two_outcomes"],
    )
