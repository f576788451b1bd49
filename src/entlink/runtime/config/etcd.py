"""The few requests that entlink makes of etcd, sent to whichever member answers.

Only this module uses the client library, and only once a request is made. No node loads it.
"""

import ssl
import time
from base64 import b64encode
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar
from urllib.parse import urlsplit

from entlink.runtime.config.layout import Layout
from entlink.runtime.errors import NetworkError
from entlink.system.paths import exists

if TYPE_CHECKING:
    from etcd3gw.client import Etcd3Client

T = TypeVar("T")

DEFAULT_PORT = 2379
_NO_CHECK_TIME = 0x200000
"""OpenSSL's flag. A host's clock may be wrong, so dates do not count under a given authority."""

_failed_at_s: dict[str, float] = {}
"""By URL, when each member last failed any client of this process."""


class EtcdDown(NetworkError):
    """No member has answered. A change that was asked for may still have been made."""


class Put(NamedTuple):
    key: str
    value: bytes | None
    """None deletes the key."""
    lease: int = 0


class Etcd:
    def __init__(self, layout: Layout, urls: Iterable[str], timeout_s: float) -> None:
        self._members = [(url, _client(layout, url, timeout_s)) for url in urls]

    def get(self, key: str) -> bytes | None:
        return next(iter(self._ask(lambda client: client.get(key))), None)

    def get_all(self, prefix: str) -> dict[str, tuple[bytes, int]]:
        """The values of one moment, each with its lease or 0, by the rest of their keys."""
        return {
            row["key"].decode(errors="replace")[len(prefix) :]: (value, int(row.get("lease", 0)))
            for value, row in self._ask(lambda client: client.get_prefix(prefix))
        }

    def alarms(self) -> set[str]:
        """Under any of them, etcd refuses every change."""
        answer = self._post("/maintenance/alarm", action="GET")
        return {each["alarm"] for each in answer.get("alarms", ())}

    def change(self, puts: Iterable[Put], provided: Mapping[str, bytes | None]) -> bool:
        """Make all changes at once, if each key in `provided` has that value, or none."""
        request = {
            "compare": [_comparison(key, value) for key, value in provided.items()],
            "success": [*map(_operation, puts)],
        }
        return bool(self._ask(lambda client: client.transaction(request)).get("succeeded"))

    def grant(self, seconds: int) -> int:
        """Returns a new lease, whose keys vanish when it lapses."""
        return self._ask(lambda client: client.lease(seconds)).id

    def renew(self, lease: int) -> bool:
        """Returns False if the lease has lapsed."""
        from etcd3gw.lease import Lease

        return self._ask(lambda client: Lease(lease, client).refresh()) > 0

    def term_s(self, lease: int) -> int:
        """For how long a lease was granted, or 0 if it has lapsed."""
        return int(self._post("/kv/lease/timetolive", ID=lease).get("grantedTTL", 0))

    def revoke(self, lease: int) -> None:
        """It is no error if that fails, since the lease may just have lapsed by itself."""
        with suppress(EtcdDown):
            self._post("/kv/lease/revoke", ID=lease)

    def _post(self, path: str, **request: object) -> Any:
        return self._ask(lambda client: client.post(client.get_url(path), json=request))

    def _ask(self, request: Callable[["Etcd3Client"], T]) -> T:
        """A member that fails goes to the back of the line."""
        from etcd3gw.exceptions import Etcd3Exception

        troubles = []
        for url, client in sorted(self._members, key=lambda each: _failed_at_s.get(each[0], 0)):
            try:
                return request(client)
            except (Etcd3Exception, OSError, ValueError, KeyError) as error:
                troubles.append(f"{url}: {_cause(error)}")
                _failed_at_s[url] = time.monotonic()
        raise EtcdDown(f"etcd does not answer ({'; '.join(sorted(troubles))})")


def _client(layout: Layout, url: str, timeout_s: float) -> "Etcd3Client":
    from etcd3gw.client import Etcd3Client

    place = urlsplit(url)
    ca, certificate, key = (str(path) if exists(path) else None for path in layout.etcd_tls_files)
    host, port = place.hostname or "", place.port or DEFAULT_PORT
    client = Etcd3Client(host, port, place.scheme, ca, key, certificate, timeout_s, "/v3/")
    client.session.trust_env = False  # The environment could name a proxy, or other authorities.
    if ca and place.scheme == "https":
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)  # The library loads the files into it.
        context.verify_flags |= _NO_CHECK_TIME
        adapter: Any = client.session.get_adapter(url)
        adapter.init_poolmanager(1, 1, ssl_context=context)
    return client


def _comparison(key: str, value: bytes | None) -> dict[str, Any]:
    test = {"key": _text(key.encode()), "result": "EQUAL"}
    if value is None:
        return {**test, "target": "CREATE", "create_revision": 0}
    return {**test, "target": "VALUE", "value": _text(value)}


def _operation(put: Put) -> dict[str, Any]:
    key = _text(put.key.encode())
    if put.value is None:
        return {"request_delete_range": {"key": key}}
    return {"request_put": {"key": key, "value": _text(put.value), "lease": put.lease}}


def _text(data: bytes) -> str:
    return b64encode(data).decode()


def _cause(error: BaseException) -> str:
    """The library wraps the first error several times over."""
    while inner := error.__cause__ or error.__context__:
        error = inner
    said = getattr(error, "detail_text", None) or getattr(error, "strerror", None) or error
    return str(said).strip()[:200]
