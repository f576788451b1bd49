"""Asks nodes questions as their operator. A silent node is an answer too, not an error."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import aclosing, suppress
from functools import partial
from itertools import starmap
from pathlib import Path
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from entlink.client import dialling
from entlink.client.aio import AsyncClient
from entlink.client.calls.programs import Qubit
from entlink.client.credential import Credential
from entlink.client.errors import CredentialError, EntlinkError, NodeUnreachable, ProtocolError
from entlink.client.following import REACH_WITHIN_S
from entlink.model.config import is_drained
from entlink.monitor.patience import attentively
from entlink.runtime.config.layout import Layout, is_lasting
from entlink.runtime.config.network import OPERATOR, Network
from entlink.runtime.errors import NetworkError
from entlink.wire.client_messages import STORE_ARRIVAL_S, Report, Status

DEFAULT_TIMEOUT_S = 2.0
_KNOCK_EVERY_S = 0.5

T = TypeVar("T")


class NoAnswer(Struct, frozen=True):
    why: str
    is_planned: bool = False
    """Whether an operator has stopped the node."""
    is_incompatible: bool = False
    """Whether the node runs, but with a release that cannot answer this one."""
    is_expected: bool = False
    """Whether it runs from this folder, which shows that no operator keeps it stopped."""
    cannot_start: bool = False


Reading = Report | NoAnswer
STOPPED = NoAnswer("an operator has stopped it", is_planned=True)


class NodeProbe:
    """One connection to one node. After a failure it stays closed until the next question."""

    def __init__(self, layout: Layout, node: str, timeout_s: float) -> None:
        self.node = node
        self.incarnation = 0
        """That of the process which has last answered."""
        self._credential = layout.credential(node, OPERATOR)
        self._stopped = layout.hold(node, "stopped")
        self._last_host = layout.last_host(node)
        self._timeout_s = timeout_s
        self._client: AsyncClient | None = None
        self._known: Credential | None = None
        self._listeners: list[str] = []
        self._turn = asyncio.Lock()
        self._silence: NoAnswer | None = None  # the last

    async def inspect(self, peer: str | None = None) -> Reading:
        return await self.ask(lambda client: client.inspect(peer))

    async def inspect_afresh(self) -> Reading:
        """The report also shows a part of an idle link that has only just died."""
        return await self.ask(lambda client: client.inspect(fresh=True))

    async def look_up(self, order: str) -> Status | NoAnswer:
        """A node that has let the probe in is not silent while it waits for a store."""

        async def patiently(client: AsyncClient) -> Status:
            client.timeout_s += STORE_ARRIVAL_S
            return await client.look_up(order)

        return await self.ask(patiently)

    async def drain_link(self, peer: str, drains: int, removals: int) -> NoAnswer | None:
        return await self.ask(
            lambda c: c.drain(is_drained(drains), peer=peer, drains=drains, removals=removals)
        )

    async def try_processor(self) -> NoAnswer | None:
        """Run programs that do nothing."""

        async def release_nothing(client: AsyncClient) -> None:
            for _ in range(2):  # The first is also answered if the node gives the processor up.
                async with client.program() as program:
                    program.release(Qubit(""))

        return await self.ask(release_nothing)

    async def aclose(self) -> None:
        async with self._turn:
            await self._hang_up()

    async def _hang_up(self) -> None:
        client, self._client, self._listeners = self._client, None, []
        if client:
            await client.close()

    async def ask(self, question: Callable[[AsyncClient], Awaitable[T]]) -> T | NoAnswer:
        earlier = self._silence
        async with self._turn:
            if self._silence and self._silence is not earlier:
                return self._silence  # Or each question in line would add a time-out.
            if silence := await self.locate():
                return silence
            try:
                return await attentively(partial(self._put, question), self._timeout_s)
            except EntlinkError as error:
                self._silence = self._no_answer(error)
                return self._silence

    async def _put(self, question: Callable[[AsyncClient], Awaitable[T]], timeout_s: float) -> T:
        try:
            if self._client is None:
                source: Credential | Path = self._credential
                if self._known and self._known.standby and len(self._listeners) == 1:
                    source = replace(self._known, host=self._listeners[0], standby=None)
                self._client = await AsyncClient(source, timeout_s=timeout_s).connect()
            self._client.timeout_s = timeout_s
            answer = await question(self._client)
        except EntlinkError:
            await self._hang_up()  # or the client would go on redialling a dead node
            raise
        self.incarnation = self._client._connection.session.incarnation
        return answer

    async def locate(self) -> NoAnswer | None:
        """Find the host on which the node listens, if the probe is not connected.

        A client would redial a dead node fast, and keep knocking at a live one's standby. Thousands
        of them would leave no time for the answers.
        """
        with suppress(CredentialError):  # The client will say so.
            if (who := Credential.load(self._credential)) != self._known and who.standby:
                await self._hang_up()
            self._known = who
            try:
                if not self._listeners:
                    self._listeners = await attentively(partial(listeners, who), self._timeout_s)
            except NodeUnreachable as error:
                self._silence = self._no_answer(error)
                return self._silence
        return None

    def _no_answer(self, error: EntlinkError) -> NoAnswer:
        if is_lasting(self._stopped):
            return STOPPED
        return NoAnswer(
            str(error),
            is_incompatible=isinstance(error, ProtocolError),
            is_expected=self._runs_from_this_folder(),
        )

    def _runs_from_this_folder(self) -> bool:
        with suppress(OSError, CredentialError):
            return self._last_host.read_bytes() == Credential.load(self._credential).host.encode()
        return False


async def listeners(who: Credential, timeout_s: float) -> list[str]:
    """Those of the node's hosts that accept a connection, once any does."""
    hosts, loop = who.hosts, asyncio.get_running_loop()
    give_up_s, troubles, found = loop.time() + timeout_s, dict[str, str](), list[str]()

    async def knock(host: str, resolver: dialling.BackgroundResolver) -> None:
        try:
            for address in await resolver.addresses():
                with suppress(ConnectionRefusedError):
                    (await dialling.connect(address)).close()
                    found.append(host)
                    with suppress(RuntimeError):  # The time is just up.
                        limit.reschedule(loop.time() + REACH_WITHIN_S)  # for the other hosts
                    return
            troubles[host] = "nothing listens there"
        except OSError as error:
            troubles[host] = str(error)

    resolvers = {host: dialling.BackgroundResolver(host, who.port) for host in hosts}
    while True:
        with suppress(TimeoutError):
            async with asyncio.timeout(max(give_up_s - loop.time(), REACH_WITHIN_S)) as limit:
                await asyncio.gather(*starmap(knock, resolvers.items()))
        if found:
            return found
        if (left_s := give_up_s - loop.time()) <= 0:
            places = " or ".join(f"{host}:{who.port}" for host in hosts)
            why = troubles.get(who.host, "no answer")
            raise NodeUnreachable(f"cannot reach node {who.node} at {places}: {why}")
        await asyncio.sleep(min(left_s, _KNOCK_EVERY_S))


def is_any_missing(readings: Mapping[str, Reading]) -> bool:
    return any(isinstance(each, NoAnswer) and not each.is_planned for each in readings.values())


def with_failed_starts(
    readings: Mapping[str, Reading], failures: Mapping[str, str]
) -> dict[str, Reading]:
    """A supervisor's word of why a node cannot start says more than the node's silence."""
    told = dict(readings)
    for node in failures.keys() & told.keys():
        if isinstance(silence := told[node], NoAnswer) and not silence.is_planned:
            why = f"it cannot start: {failures[node].removeprefix(f'{node}: ')}"
            told[node] = replace(silence, why=why, cannot_start=True)
    return told


def credential_trouble(layout: Layout, network: Network, node: str) -> str | None:
    try:
        Credential.load(layout.credential(node, OPERATOR))
    except CredentialError as error:
        return str(error)
    if has_moved_away(layout, network, node):
        return f"it has moved to {network.nodes[node].host}, and left its credential behind"
    return None


def has_moved_away(layout: Layout, network: Network, node: str) -> bool:
    """Its credentials stay behind in an exported folder, with its former address."""
    host = network.nodes[node].host
    with suppress(CredentialError):
        known = Credential.load(layout.credential(node, OPERATOR))
        return host not in known.hosts and not layout.is_for(host)
    return False


def watched_nodes(layout: Layout, network: Network) -> list[str]:
    """Those whose operator's credential can be read: in a folder exported for a host, its own."""
    nodes = [node for node in network.nodes if not credential_trouble(layout, network, node)]
    if not nodes:
        raise NetworkError(f"{layout.directory} holds no credential of any node's {OPERATOR}")
    return nodes


async def ask_each(
    layout: Layout,
    nodes: Iterable[str],
    question: Callable[[NodeProbe], Awaitable[T]],
    timeout_s: float,
) -> dict[str, T]:
    """Ask all at once, so that any number of silent nodes costs one timeout."""

    asked = {node: ask(layout, node, question, timeout_s) for node in nodes}
    return dict(zip(asked, await asyncio.gather(*asked.values()), strict=True))


async def ask(
    layout: Layout, node: str, question: Callable[[NodeProbe], Awaitable[T]], timeout_s: float
) -> T:
    async with aclosing(NodeProbe(layout, node, timeout_s)) as probe:
        return await question(probe)
