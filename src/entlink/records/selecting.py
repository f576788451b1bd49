"""What a question's `Selection` and cursor mean."""

from base64 import urlsafe_b64decode, urlsafe_b64encode
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

from msgspec import DecodeError, msgpack

from entlink.model.names import ends_of
from entlink.records.database import marks
from entlink.records.feed import BadQuestion
from entlink.records.sums import Account
from entlink.wire.queries import Selection


def links_in(of: Selection, links: Iterable[str]) -> list[str]:
    return sorted(
        link
        for link in links
        if (not of.links or link in of.links)
        and (not of.nodes or any(end in of.nodes for end in ends_of(link)))
        and (not of.party or of.party.node in ends_of(link))
    )


def is_in(of: Selection, account: Account) -> bool:
    """The account must be of one of the selection's links."""
    node, app, app_id, receiver, receiver_id = account
    if party := of.party:
        name, number = (app, app_id) if node == party.node else (receiver, receiver_id)
        if name != party.app or not party.ids[0] <= number <= party.ids[1]:
            return False
    is_placer = not of.apps or app in of.apps or f"{node}/{app}" in of.apps
    return is_placer and (not of.receivers or receiver in of.receivers)


def condition(of: Selection, outcomes: tuple[str, ...]) -> tuple[str, list[object]]:
    """The same as `is_in` in SQL, with the hours and outcomes, and the values for it."""
    sql, values = ["hour >= ? AND hour < ?"], list[object]((of.since, of.until))
    for columns, names in (
        (["app", "node || '/' || app"], of.apps),
        (["receiver"], of.receivers),
        (["outcome"], outcomes),
    ):
        if names:
            sql.append(" OR ".join(f"{column} IN {marks(len(names))}" for column in columns))
            values += names * len(columns)
    if party := of.party:
        placed = "node = ? AND app = ? AND app_id BETWEEN ? AND ?"
        sql.append(f"{placed} OR node <> ? AND receiver = ? AND receiver_id BETWEEN ? AND ?")
        values += (party.node, party.app, *party.ids) * 2
    return " AND ".join(f"({each})" for each in sql), values


def bookmark(*place: object) -> str:
    return urlsafe_b64encode(msgpack.encode(place)).decode()


def place_of(cursor: str, kind: Any) -> Any:
    with suppress(ValueError, DecodeError):
        place = msgpack.decode(urlsafe_b64decode(cursor), type=kind) if cursor else None
        if not any("\0" in part for part in place or () if isinstance(part, str)):
            return place  # PostgreSQL takes no NUL in a text.
    raise BadQuestion(f"{cursor!r} is no cursor of this question")
