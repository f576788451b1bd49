"""What each of the dashboard's addresses answers. All of them only read."""

from collections.abc import Callable
from http import HTTPStatus
from importlib import resources
from pathlib import PurePath
from typing import NamedTuple

import msgspec

from entlink.monitor import metrics
from entlink.monitor.activity import WINDOW_S
from entlink.monitor.detail import LinkDetail
from entlink.monitor.levels import SPANS
from entlink.monitor.overview import SERVING, UNANSWERED, VERSION, Overview
from entlink.monitor.setbacks import groups_in
from entlink.monitor.watch import NetworkSnapshot, TooManyDetails
from entlink.runtime.errors import NetworkError

MAX_GROUPS = 100
OPEN_ROUTES = ("metrics", "healthz")
"""These and the page's own files need no token. Everything else does."""

_CONTENT_TYPES = {
    ".html": "text/html; charset=utf-8",
    ".css": "text/css; charset=utf-8",
    ".js": "text/javascript; charset=utf-8",
    ".svg": "image/svg+xml",
}


class Response(NamedTuple):
    status: HTTPStatus
    content_type: str
    body: bytes


class Routes:
    def __init__(
        self,
        snapshot: Callable[[], NetworkSnapshot | None],
        detail: Callable[[str], LinkDetail | None],
        levels: Callable[[str, str], object] = lambda *_: None,
        windows: Callable[[str], object] = lambda _: None,
    ) -> None:
        self._snapshot = snapshot
        self._detail = detail
        self._levels = levels
        self._windows = windows
        self._assets = {
            f"/{file.name}": Response(HTTPStatus.OK, content_type, file.read_bytes())
            for file in (resources.files(__package__) / "static").iterdir()
            if (content_type := _CONTENT_TYPES.get(PurePath(file.name).suffix))
        }
        self._assets["/"] = self._assets["/index.html"]

    def get(self, path: str, *, trusted: bool) -> Response:
        """A request that is not `trusted` learns what serves, and nothing about any order."""
        if asset := self._assets.get(path):
            return asset
        root, *route = path.split("/")
        if root or not route:
            return error(HTTPStatus.BAD_REQUEST, "a path must begin with a slash")
        if not (trusted or route[0] in OPEN_ROUTES):
            return error(HTTPStatus.UNAUTHORIZED, "this needs the dashboard's token")
        snapshot = self._snapshot()
        if snapshot is None:
            return error(HTTPStatus.SERVICE_UNAVAILABLE, "a round of polls has yet to end")
        try:
            answer = self._answer(route, snapshot, trusted=trusted)
        except TooManyDetails as refusal:
            return error(HTTPStatus.TOO_MANY_REQUESTS, str(refusal))
        except NetworkError as failure:
            return error(HTTPStatus.BAD_GATEWAY, str(failure))
        return answer or error(HTTPStatus.NOT_FOUND, f"there is nothing at {path}")

    def _answer(
        self, route: list[str], snapshot: NetworkSnapshot, *, trusted: bool
    ) -> Response | None:
        match route:
            case ["metrics"]:
                text = metrics.exposition(snapshot, traffic=trusted)
                return Response(HTTPStatus.OK, metrics.CONTENT_TYPE, text)
            case ["healthz"]:
                return _health(snapshot.overview)
            case ["healthz", node] if node in snapshot.readings:
                return _health(snapshot.overview.around([node]))
            case ["api", "network"]:
                return _network(snapshot)
            case ["api", "refusals", *words]:
                groups = groups_in(snapshot.readings, "/".join(words).split(), snapshot.setbacks)
                listed = {"count": len(groups), "groups": groups[:MAX_GROUPS]}
                silent = [node.name for node in snapshot.overview.nodes if node.state in UNANSWERED]
                return _json({"version": VERSION, **listed, "silent": silent})
            case ["api", "links", link]:
                if detail := self._detail(link):
                    return _json(detail)
                return error(HTTPStatus.NOT_FOUND, f"no link {link} is watched")
            case ["api", "links", link, "windows"]:
                return _json(self._windows(link))
            case ["api", "levels", span, *name] if span in SPANS:
                return _json(self._levels(span, "/".join(name)))
        return None


def error(status: HTTPStatus, message: str) -> Response:
    return _json({"error": message}, status)


def _network(snapshot: NetworkSnapshot) -> Response:
    return _json(
        {
            "version": VERSION,
            "time_s": snapshot.time_s,
            "interval_s": snapshot.interval_s,
            "overview": snapshot.overview,
            "rates": snapshot.rates,
            "window_s": WINDOW_S,
            "history": snapshot.history,
            "events": snapshot.events,
            "unrest": snapshot.unrest,
            "overdue": snapshot.overdue,
        }
    )


def _health(overview: Overview) -> Response:
    body = {
        "health": overview.health,
        "nodes": {node.name: node.state for node in overview.nodes if node.state not in SERVING},
        "links": {link.name: link.state for link in overview.links if link.state not in SERVING},
    }
    is_well = overview.health in ("ok", "maintenance")
    return _json(body, HTTPStatus.OK if is_well else HTTPStatus.SERVICE_UNAVAILABLE)


def _json(body: object, status: HTTPStatus = HTTPStatus.OK) -> Response:
    return Response(status, "application/json", msgspec.json.encode(body))
