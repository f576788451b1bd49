"""Asks the record store through a recorder's own port, and turns to its twin if that fails."""

import asyncio
import time
from collections.abc import Callable, Collection, Coroutine, Iterator
from contextlib import contextmanager, suppress
from typing import Any, Self, TypeVar

from msgspec import DecodeError, msgpack

from entlink.client.dialling import BackgroundResolver
from entlink.model.time import NEVER
from entlink.runtime.config import recorders
from entlink.runtime.config.keyring import Keyring
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.vault import readable_keyrings
from entlink.runtime.errors import NetworkError
from entlink.runtime.recorder import lines
from entlink.runtime.recorder.lines import CheckFile, Health, Refresh, Refreshed, Require
from entlink.wire.queries import Failure

LEAST_SILENCE_S = 4 * lines.BEAT_S
_UNKNOWN = "the recorder's files lack this node: export to its host, and reload"
_OLD = "it runs an earlier release: finish the upgrade, or use that release's command"

T = TypeVar("T")


class NoStore(NetworkError):
    """The message names each recorder that was tried, and what failed."""


class RecorderLine:
    """One connection to one recorder. `health` is as it was at the start."""

    def __init__(self, name: str, line: lines.Line, timeout_s: float) -> None:
        self.name = name
        self.health = Health()
        self.close = line.close
        self._line = line
        self._unknown: dict[str, str] = {}
        """The nodes that it should fetch from, and has never heard of. It cannot name them."""
        self._failure: NoStore | None = None
        self._silence_s = max(timeout_s, LEAST_SILENCE_S)

    @classmethod
    async def open(
        cls, network: Network, name: str, keyrings: dict[str, Keyring], timeout_s: float
    ) -> Self:
        """The keyring of any recorder will do. Raises `NoStore`."""
        if not keyrings:
            raise NoStore(f"{name}: this folder has no recorder's secrets")
        caller, entry = name if name in keyrings else min(keyrings), network.recorders[name]
        secrets = keyrings[caller].shared.get(recorders.recorder_key(caller, name), ())
        failures = []
        for host in entry.hosts:  # It may have been taken over since the file was read.
            try:
                async with asyncio.timeout(timeout_s):
                    line, secret = await lines.dial(
                        BackgroundResolver(host, entry.port), caller, secrets
                    )
            except OSError as error:
                failures.append(f"{name} at {host}:{entry.port}: {lines.in_words(error)}")
                continue
            self = cls(name, line, timeout_s)
            self.health = await self.ask(lines.Greeting(caller, recorders.token(secret)), Health)
            if self.health.incarnations.get(name, 0) >= network.incarnation(name).number:
                unknown = {*recorders.nodes_of(network, name)} - {*(self.health.nodes or ())}
                self._unknown = dict.fromkeys(sorted(unknown), _UNKNOWN)
                self.health.absent |= self._unknown
                return self
            self.close()
            failures.append(f"{name} at {host}:{entry.port}: it has been replaced")
        raise NoStore(failures[0])

    async def ask(self, request: lines.Request, kind: type[T]) -> T:
        """After `NoStore` the connection is closed. A bad question raises a `NetworkError`."""
        if self._failure:
            raise self._failure
        try:
            self._line.send(msgpack.encode(request))
            while not (data := await self._line.receive(lines.MAX_RESPONSE_BYTES, self._silence_s)):
                pass
            response = lines.decode_response(data)
        except (OSError, DecodeError) as error:
            response = Failure(lines.in_words(error))
        except BaseException:
            self.close()
            raise
        if isinstance(response, Refreshed):
            response.unanswered |= self._unknown
        if isinstance(response, kind):
            return response
        if isinstance(response, Failure) and response.is_bad_question:
            raise NetworkError(response.message)
        self.close()
        why = getattr(response, "message", "its answer makes no sense")
        if self.health.nodes is None and not isinstance(request, lines.Greeting):
            why = f"{why}, and {_OLD}"
        self._failure = NoStore(f"{self.name}: {why}")
        raise self._failure

    async def check_file(self) -> None:
        """Raises `NoStore` unless its whole store is sound. That can take minutes."""
        if trouble := (await self.ask(CheckFile(), Health)).trouble:
            raise NoStore(f"{self.name}: {trouble}")


async def call_all(
    layout: Layout, network: Network, timeout_s: float
) -> dict[str, RecorderLine | NoStore]:
    """The caller closes the connections."""
    keyrings = readable_keyrings(layout, network.recorders)

    async def call(name: str) -> RecorderLine | NoStore:
        try:
            return await RecorderLine.open(network, name, keyrings, timeout_s)
        except NoStore as error:
            return error

    found = await asyncio.gather(*map(call, network.recorders))
    return dict(zip(network.recorders, found, strict=True))


class StoreClient:
    """It keeps to one recorder for as long as that answers, and asks one question at a time.

    With `fresh`, the store first fetches all that the nodes have of these `links`, or of all.
    """

    def __init__(
        self,
        layout: Layout,
        network: Network,
        timeout_s: float,
        *,
        fresh: bool = False,
        links: Collection[str] | None = None,
    ) -> None:
        self.recorder: RecorderLine | None = None
        """The one that has last answered."""
        self.unanswered: dict[str, str] = {}
        """With `fresh`, why each of these nodes may have records that the store lacks."""
        self.ahead_s: dict[str, int] = {}
        """With `fresh`, how far each of these parts' wall clocks is ahead of this machine's."""
        self._layout, self.network, self._timeout_s = layout, network, timeout_s
        latest = None if layout.is_exported or network.takeover else network.incarnations
        wanted = None if links is None else [*links]
        self._refresh = Refresh(wanted, timeout_s, latest) if fresh else None

    async def ask(self, question: lines.Request, kind: type[T]) -> T:
        """Raises `NoStore` if no recorder answers, or a `NetworkError` for a bad question."""
        if not self.network.recorders:
            raise NoStore("the network has no record store until `entlink recorder add`")
        with suppress(NoStore):
            if self.recorder:
                return await self.recorder.ask(question, kind)
        self.close()
        called = await call_all(self._layout, self.network, self._timeout_s)
        failures = {name: each for name, each in called.items() if isinstance(each, NoStore)}
        reached = [each for each in called.values() if isinstance(each, RecorderLine)]
        reached.sort(key=lambda at: (bool(at.health.trouble), at.health.is_filling))
        try:
            for line in reached:
                try:
                    await self._freshen(line, [at for at in reached if at.name not in failures])
                    answer, self.recorder = await line.ask(question, kind), line
                    return answer
                except NoStore as error:
                    failures[line.name] = error
        finally:
            for line in reached:
                if line is not self.recorder:
                    line.close()
        whys = "; ".join(str(failures[name]) for name in sorted(failures))
        raise NoStore(f"no record store can be asked ({whys})")

    async def _freshen(self, chosen: RecorderLine, reached: list[RecorderLine]) -> None:
        """The recorders of one database each have some of the nodes."""
        if refresh := self._refresh:
            store_of = {at: recorders.store_of(self.network, at.name) for at in reached}
            team = [at for at in reached if store_of[at] == store_of[chosen]]
            asked = (at.ask(refresh, Refreshed) for at in team)
            answers = await asyncio.gather(*asked, return_exceptions=True)
            proof = dict.fromkeys(self.network.links, NEVER)
            self.unanswered = dict.fromkeys(self.network.nodes, "its recorder does not answer")
            for at, each in zip(team, answers, strict=True):
                if isinstance(each, Refreshed):
                    for node in recorders.nodes_of(self.network, at.name):
                        self.unanswered.pop(node, None)
                    self.unanswered |= each.unanswered
                    proof |= each.proof
                    self.ahead_s |= {part: s - int(time.time()) for part, s in each.wall_s.items()}
                elif at is chosen:
                    raise each
            await chosen.ask(Require(proof), Health)

    def close(self) -> None:
        if self.recorder:
            self.recorder.close()
        self.recorder = None


class BlockingStoreClient:
    """The same for a command that has no event loop."""

    def __init__(self, client: StoreClient, run: Callable[[Coroutine[Any, Any, Any]], Any]) -> None:
        self.client = client
        self._run = run

    def ask(self, question: lines.Request, kind: type[T]) -> T:
        answer: T = self._run(self.client.ask(question, kind))
        return answer


@contextmanager
def asking_store(
    layout: Layout,
    network: Network,
    timeout_s: float,
    *,
    fresh: bool = True,
    links: Collection[str] | None = None,
) -> Iterator[BlockingStoreClient]:
    client = StoreClient(layout, network, timeout_s, fresh=fresh, links=links)
    with asyncio.Runner() as runner:
        try:
            yield BlockingStoreClient(client, runner.run)
        finally:
            client.close()
