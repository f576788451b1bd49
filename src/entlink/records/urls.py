"""Reads a database's URL, so that what is shown is built from parts that hold no secret."""

import re
from typing import NamedTuple
from urllib.parse import unquote

_HOST = r"(?:\[[\w:.%]+\]|[\w.%-]*)(?::(?:[1-9]\d{0,4})?)?"
_SETTING = r"(?:(?:user|pass|ssl|host|options|application)\w*=[^&]*|\w+=[^&@]*)"
_URL = re.compile(
    rf"""(?P<scheme>postgres(?:ql)?://)
    (?:(?![^@/]*\?\w+=)(?P<login>[^@/]*)@|(?![^/]*@))  # libpq takes all before such an `@` for it.
    (?P<place>{_HOST}(?:,{_HOST})*(?:/[^?@&=]*)?)
    (?:\?(?P<query>{_SETTING}(?:&{_SETTING})*&?)?)?""",
    re.VERBOSE,
)
_FOLDER = re.compile(r"host=[\w./%-]+")
_CHOOSING = "host", "hostaddr", "port", "dbname", "service", "options", "user"
"""A user can have a database or a schema of its own."""

MALFORMED = (
    "that is no URL like postgresql://USER:PASSWORD@HOST:PORT/DATABASE?SETTING=VALUE. "
    "Within a part, write `@` as %40, `/` as %2F, `?` as %3F, `&` as %26 and `=` as %3D"
)


class DatabaseUrl(NamedTuple):
    address: str
    """With its scheme, hosts, ports and database."""
    shown: str
    """The same, with any host that a setting names."""
    choice: dict[str, str]
    """What else decides which tables it leads to. Never show it."""


def read_url(url: str) -> DatabaseUrl | None:
    """None if it is malformed. Any of it may then be the password, so show none."""
    if not (found := _URL.fullmatch(url)):
        return None
    address = found["scheme"] + found["place"]
    settings = (found["query"] or "").split("&")
    user = "user=" + (found["login"] or "").partition(":")[0]
    values = {name: value for name, _, value in (each.partition("=") for each in (user, *settings))}
    choice = {name: unquote(values.get(name, "")) for name in _CHOOSING}
    return DatabaseUrl(address, "?".join([address, *filter(_FOLDER.fullmatch, settings)]), choice)


def without_password(place: str) -> str:
    """`place` is a file or a URL."""
    if "://" not in place:
        return place
    return url.shown if (url := read_url(place)) else "with a malformed URL"
