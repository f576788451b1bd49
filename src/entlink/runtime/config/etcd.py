"""The few requests that entlink makes of etcd, sent to whichever member answers.

Only this module uses the client library, and only once a request is made. No node loads it.
"""

import json
import ssl
import sys
import time
from base64 import b64decode, b64encode
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from random import SystemRandom
from threading import Lock, Thread
from types import MappingProxyType
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar
from urllib.parse import urlsplit

from entlink.runtime.config import files
from entlink.runtime.config.layout import Layout
from entlink.runtime.errors import NetworkError
from entlink.system.paths import exists

if TYPE_CHECKING:
    from etcd3gw.client import Etcd3Client

T = TypeVar("T")

DEFAULT_PORT = 2379
_NO_CHECK_TIME = 0x200000
"""OpenSSL's flag. A host's clock may be wrong, so dates do not count under a given authority."""
_BATCH_KEYS, _BATCH_BYTES = 64, 512 << 10
"""By default, etcd takes 128 operations and 1.5 MiB in one request."""
_RESTORE_TAKES_S = 1.0
"""After a longer gap between two answers, etcd may have gone back and passed the same revision."""
_REFUSALS = {
    "database space exceeded": "is full: compact and defragment it, and disarm its alarm NOSPACE",
    "request is too large": "takes too small requests: give `--max-request-bytes` its default",
    "larger than max": "takes too small requests: give `--max-request-bytes` its default",
    "too many operations": "takes too few operations at once: give `--max-txn-ops` its default",
    "404 page not found": "has no HTTP gateway there: set `enable-grpc-gateway: true` in its file",
    "user name is empty": "asks for a user: name one with `--etcd-user`",
    "CommonName": "takes no client certificate with a common name while it asks for users",
    "permission denied": "does not let that user read and write the prefix /entlink/",
}
_ASKS_FOR_LOGIN = "user name is empty", "invalid auth token", "auth store is old"

_failed_at_s: dict[str, float] = {}
"""By URL, when each member last failed any client of this process."""
_TOKEN_FAILS_FOR_S = 3.0
"""A token is doubted after this, since a restored etcd never answers one from its future."""
_SHOW_TOKEN_EVERY_S = 100
"""A member forgets a token that it has not been shown for five minutes."""
_LOGIN_WITHIN_S = 10.0
"""A login takes etcd a tenth of a second of CPU time, and all hosts may need one at once."""
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.5, 8.0


@dataclass
class _Token:
    value: str
    worked_at_s: float
    shown_at_s: float


class _FailedLogin(NamedTuple):
    error: Exception
    pause_s: float
    until_s: float


_tokens: dict[tuple[str, ...], _Token] = {}
"""By user, password and the URLs of all members, each of which takes the token."""
_failed_logins: dict[tuple[str, ...], _FailedLogin] = {}
"""By user, password and the URL of one member."""
_logging_in = Lock()


class EtcdDown(NetworkError):
    """No member has done as it was asked. A change may have been made even so, or be made later."""


class EtcdRefused(EtcdDown):
    """No member still has the request. But a change that makes etcd full is made, and refused."""


class Put(NamedTuple):
    key: str
    value: bytes | None
    """None deletes the key."""
    lease: int = 0


class _Seen(NamedTuple):
    """The last answer about the keys with one prefix."""

    asked_at_s: float
    revision: int
    rows: dict[str, dict[str, str]]


class Etcd:
    def __init__(self, layout: Layout, urls: Iterable[str], timeout_s: float) -> None:
        self._members = [(url, _client(layout, url, timeout_s)) for url in urls]
        self._layout = layout
        self._seen: dict[str, _Seen] = {}

    def get(self, key: str) -> bytes | None:
        return next(iter(self._ask(lambda client: client.get(key))), None)

    def get_each(self, keys: Sequence[str]) -> list[bytes | None]:
        """The values of a few keys are those of one moment."""
        found = []
        for at in range(0, len(keys), _BATCH_KEYS):
            reads = [{"request_range": _key(key)} for key in keys[at : at + _BATCH_KEYS]]
            answers = self._post("/kv/txn", success=reads)["responses"]
            found += [answer["response_range"].get("kvs") for answer in answers]
        return [b64decode(rows[0].get("value", "")) if rows else None for rows in found]

    def keys(self, prefix: str) -> dict[str, int]:
        """The rest of each key, with the revision of etcd that created it."""
        rows = self._post("/kv/range", **_range(prefix), keys_only=True).get("kvs", ())
        return {_name(row, prefix): int(row["create_revision"]) for row in rows}

    def get_all(self, prefix: str) -> dict[str, tuple[bytes, int]]:
        """The values of one moment, each with its lease or 0, by the rest of their keys.

        Every host keeps asking for these, and among many hosts some have nearly always changed.
        So it asks only for the later ones, unless their number shows that a key has gone.
        """
        request, now_s, seen = _range(prefix), time.monotonic(), self._seen.pop(prefix, None)
        if seen is None or now_s > seen.asked_at_s + _RESTORE_TAKES_S:
            seen = _Seen(now_s, revision=0, rows={})
        answer = self._post("/kv/range", **request, min_mod_revision=seen.revision + 1)
        known = seen.rows | {row["key"]: row for row in answer.get("kvs", ())}
        if (
            int(answer.get("count", 0)) != len(known)
            or int(answer["header"]["revision"]) < seen.revision
        ):
            answer = self._post("/kv/range", **request)
            known = {row["key"]: row for row in answer.get("kvs", ())}
        self._seen[prefix] = _Seen(now_s, int(answer["header"]["revision"]), known)
        rows = known.values()
        return {
            _name(row, prefix): (b64decode(row.get("value", "")), int(row.get("lease", 0)))
            for row in rows
        }

    def alarms(self) -> set[str]:
        """Under any of them, etcd refuses every change."""
        answer = self._post("/maintenance/alarm", action="GET")
        return {each["alarm"] for each in answer.get("alarms", ())}

    def change(
        self,
        puts: Iterable[Put],
        provided: Mapping[str, bytes | None],
        none_new: Mapping[str, int] = MappingProxyType({}),
    ) -> bool:
        """Make all changes at once, if each key in `provided` has that value, or none.

        Also, no key with a prefix in `none_new` may have been created after that revision.
        """
        tests = [_comparison(key, value) for key, value in provided.items()]
        tests += [
            {**_range(prefix), "target": "CREATE", "result": "LESS", "create_revision": last + 1}
            for prefix, last in none_new.items()
        ]
        answer = self._post("/kv/txn", compare=tests, success=[*map(_operation, puts)])
        return bool(answer.get("succeeded"))

    def put_in_batches(self, puts: Iterable[Put]) -> None:
        batch, size = list[Put](), 0
        for put in puts:
            size += len(put.value or b"")
            if len(batch) == _BATCH_KEYS or size > _BATCH_BYTES:
                self.change(batch, {})
                batch, size = [], len(put.value or b"")
            batch.append(put)
        if batch:
            self.change(batch, {})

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

    def unrenewed_s(self, lease: int) -> int:
        """The leader has had no renewal for at least so long. A new leader counts afresh."""
        answer = self._post("/kv/lease/timetolive", ID=lease)
        return int(answer.get("grantedTTL", 0)) - max(int(answer.get("TTL", 0)), 0) - 1

    def revoke(self, lease: int) -> None:
        """It is no error if that fails, since the lease may just have lapsed by itself."""
        with suppress(EtcdDown):
            self._post("/kv/lease/revoke", ID=lease)

    def _post(self, path: str, **request: object) -> Any:
        return self._ask(lambda client: client.post(client.get_url(path), json=request))

    def _ask(self, request: Callable[["Etcd3Client"], T]) -> T:
        """A member that fails goes to the back of the line."""
        from etcd3gw.exceptions import Etcd3Exception, PreconditionFailedError

        troubles, refusals, is_pending, earlier = [], [], False, sys.exception()
        for url, client in sorted(self._members, key=lambda each: _failed_at_s.get(each[0], 0)):
            try:
                return self._as_user(url, client, request)
            except (Etcd3Exception, OSError, ValueError, KeyError) as error:
                first = _first_cause(error, earlier)
                troubles.append(f"{url}: {(said := _words_of(first))}")
                _failed_at_s[url] = time.monotonic()
                known = next((why for words, why in _REFUSALS.items() if words in said), None)
                is_answer = type(error) in (Etcd3Exception, PreconditionFailedError)
                if is_answer and (known or _is_from_etcd(first)):
                    refusals.append(f"etcd {known or 'refuses the request'}")
                elif isinstance(first, ssl.SSLError) and first.library:
                    refusals.append("there is no TLS connection to etcd")
                else:
                    is_pending |= not isinstance(first, ConnectionRefusedError)
        why = f"{min(refusals, default='etcd does not answer')} ({'; '.join(sorted(troubles))})"
        raise EtcdDown(why) if is_pending else EtcdRefused(why)

    def _as_user(self, url: str, client: "Etcd3Client", request: Callable[["Etcd3Client"], T]) -> T:
        """It logs in only when etcd asks, so the user can be given before etcd has any."""
        from etcd3gw.exceptions import Etcd3Exception

        def send(token: _Token | None) -> T:
            client.session.headers.pop("Authorization", None)
            client.session.headers.update({"Authorization": token.value} if token else {})
            answer = request(client)
            if token:
                token.worked_at_s = time.monotonic()
                self._keep_known(token, url)
            return answer

        if not exists(self._layout.etcd_user):
            return request(client)
        user = read_user(self._layout.etcd_user)
        token = _tokens.get(key := (*user.values(), *sorted(at for at, _ in self._members)))
        is_doubted = token and _failed_at_s.get(url, 0) >= token.worked_at_s + _TOKEN_FAILS_FOR_S
        try:
            return send(None if is_doubted else token)
        except Etcd3Exception as error:
            if not any(words in _words_of(error) for words in _ASKS_FOR_LOGIN):
                raise
        if is_doubted:  # The member answers again, so a further silence is due to the token.
            with suppress(Etcd3Exception, OSError):
                return send(token)
        if not _logging_in.acquire(timeout=_LOGIN_WITHIN_S):
            raise TimeoutError("a login has had no answer")
        try:
            if _tokens.get(key) in (token, None):
                _tokens.pop(key, None)
                _tokens[key] = self._log_in(url, user)
            token = _tokens[key]
        finally:
            _logging_in.release()
        return send(token)

    def _log_in(self, url: str, user: dict[str, str]) -> _Token:
        """etcd works on a login that was given up, so a failure is followed by a growing pause."""
        failed = _failed_logins.pop(key := (*user.values(), url), None)
        if failed and time.monotonic() < failed.until_s:
            _failed_logins[key] = failed
            raise failed.error.with_traceback(None)
        client = _client(self._layout, url, _LOGIN_WITHIN_S)
        try:
            with client.session:
                value = client.post(client.get_url("/auth/authenticate"), json=user)["token"]
        except Exception as error:
            pause_s = min(2 * failed.pause_s, _LONGEST_PAUSE_S) if failed else _FIRST_PAUSE_S
            until_s = time.monotonic() + pause_s * SystemRandom().uniform(0.5, 1)
            _failed_logins[key] = _FailedLogin(error, pause_s, until_s)
            raise
        return _Token(value, now_s := time.monotonic(), now_s)

    def _keep_known(self, token: _Token, url: str) -> None:
        """Show it to the other members now and then, so that the loss of one needs no login."""

        def show() -> None:
            for other in (at for at, _ in self._members if at != url):
                client = _client(self._layout, other, _LOGIN_WITHIN_S)
                client.session.headers["Authorization"] = token.value
                with suppress(Exception), client.session:  # The next request there will tell.
                    client.get("/entlink/")

        if token.worked_at_s > token.shown_at_s + _SHOW_TOKEN_EVERY_S:
            token.shown_at_s = token.worked_at_s
            with suppress(RuntimeError):  # No thread can be started now.
                Thread(target=show, daemon=True).start()


def read_tag(layout: Layout) -> str:
    """It names the folder's certificates and user for etcd, and gives nothing of them away."""
    path = layout.etcd_tag
    return files.read_bytes(path).decode(errors="replace") if exists(path) else ""


def read_user(path: Path) -> dict[str, str]:
    name, _, password = (
        files.read_bytes(path).decode(errors="replace").rstrip("\r\n").partition(":")
    )
    if not (name and password):
        raise NetworkError(f"{path} must have a user of etcd, as NAME:PASSWORD")
    return {"name": name, "password": password}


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
    test = {**_key(key), "result": "EQUAL"}
    if value is None:
        return {**test, "target": "CREATE", "create_revision": 0}
    return {**test, "target": "VALUE", "value": _text(value)}


def _operation(put: Put) -> dict[str, Any]:
    if put.value is None:
        return {"request_delete_range": _key(put.key)}
    return {"request_put": {**_key(put.key), "value": _text(put.value), "lease": put.lease}}


def _key(key: str) -> dict[str, str]:
    return {"key": _text(key.encode())}


def _name(row: dict[str, str], prefix: str) -> str:
    return b64decode(row["key"]).decode(errors="replace")[len(prefix) :]


def _range(prefix: str) -> dict[str, str]:
    return {**_key(prefix), "range_end": _text(prefix.encode() + b"\xff")}


def _text(data: bytes) -> str:
    return b64encode(data).decode()


def _first_cause(error: BaseException, earlier: BaseException | None) -> BaseException:
    """The library wraps it several times over. `earlier` was being handled before the request."""
    while (inner := error.__cause__ or error.__context__) and inner is not earlier:
        error = inner
    return error


def _is_from_etcd(error: BaseException) -> bool:
    """A proxy in front of etcd may answer with an error although etcd has made the change."""
    with suppress(ValueError, TypeError):
        return "code" in json.loads(getattr(error, "detail_text", ""))
    return False


def _words_of(error: BaseException) -> str:
    said = getattr(error, "detail_text", None) or getattr(error, "strerror", None) or error
    with suppress(ValueError, TypeError, KeyError):
        said = json.loads(str(said))["message"]
    return str(said).strip()[:200]
