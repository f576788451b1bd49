"""Brings revoked tokens to the copies of nodes directly, past etcd, and asks nodes for theirs."""

import asyncio
import socket
from collections.abc import Container, Iterable, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec

from entlink.client.aio import AsyncClient
from entlink.client.calls import waiting
from entlink.client.errors import EntlinkError
from entlink.monitor.probe import NoAnswer, NodeProbe, ask_each, listeners
from entlink.runtime.config import revocations
from entlink.runtime.config.addresses import Endpoint, family_of
from entlink.runtime.config.hosts_keys import HostsKeys
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.revocations import DIGESTS_A_NOTICE, Notice
from entlink.runtime.departure import credential
from entlink.runtime.errors import NetworkError
from entlink.wire.client_messages import Inspect, Ok, Report, Revoke

_AT_ONCE = 128
_CONNECT_WITHIN_S = 5
_REPEAT_AFTER_S = 0.2
_MAX_BYTES = 2048


class Copy(NamedTuple):
    """A node on one of the hosts that have its secrets."""

    host: str
    node: str


def tell(
    layout: Layout,
    network: Network,
    digests: Mapping[str, Sequence[bytes]],
    copies: Iterable[Copy],
    timeout_s: float,
    unseen: Container[str] = (),
    app: str | None = None,
) -> set[Copy]:
    """Returns those that have not confirmed it.

    An `unseen` host asks etcd before it first starts, so only a node that listens there counts.
    With an `app`, a copy confirms only once it refuses all of its tokens, named or not.
    """
    keys, places = HostsKeys.load(layout, network), asyncio.Semaphore(_AT_ONCE)

    async def confirms(copy: Copy) -> bool:
        own = digests.get(copy.node, ())
        address = Endpoint(copy.host, network.nodes[copy.node].port)
        warden = Endpoint(copy.host, network.hosts[copy.host].port)
        async with places:
            if copy.host in unseen and not await _is_there(layout, copy.node, address):
                return True
            ways = [
                asyncio.create_task(_tell_node(layout, copy.node, address, own, app, timeout_s)),
                asyncio.create_task(_tell_warden(keys, copy.node, warden, own, app)),
            ]
            try:
                with suppress(TimeoutError):
                    for way in asyncio.as_completed(ways, timeout=timeout_s):
                        if await way:
                            return True
                return False
            finally:
                for each in ways:
                    each.cancel()
                await asyncio.wait(ways)

    async def tell_all(copies: list[Copy]) -> set[Copy]:
        answers = await asyncio.gather(*map(confirms, copies))
        return {copy for copy, is_done in zip(copies, answers, strict=True) if not is_done}

    return asyncio.run(tell_all(sorted(copy for copy in copies if copy.host in network.hosts)))


def listens(node: Endpoint) -> bool:
    with suppress(OSError), socket.create_connection((node.host, node.port), _CONNECT_WITHIN_S):
        return True
    return False


def ask_for_revoked(
    layout: Layout, nodes: Iterable[str], timeout_s: float
) -> dict[str, set[bytes]]:
    """The digests of the tokens that each refuses for good, if it answers."""

    async def question(probe: NodeProbe) -> Report | NoAnswer:
        return await probe.ask(lambda c: c._run(waiting.ask(c, Inspect, Report, revoked=True)))

    answers = asyncio.run(ask_each(layout, nodes, question, timeout_s)).items()
    return {n: {*map(bytes.fromhex, at.revoked)} for n, at in answers if isinstance(at, Report)}


async def _is_there(layout: Layout, node: str, address: Endpoint) -> bool:
    with suppress(EntlinkError):
        return bool(await listeners(credential(layout, node, address), 0))
    return False


async def _tell_node(
    layout: Layout,
    node: str,
    address: Endpoint,
    digests: Sequence[bytes],
    app: str | None,
    timeout_s: float,
) -> bool:
    with suppress(EntlinkError):
        await listeners(who := credential(layout, node, address), timeout_s)
        async with AsyncClient(who, timeout_s=timeout_s) as client:
            named = [*map(bytes.hex, digests)]
            await client._run(waiting.ask(client, Revoke, Ok, digests=named, app=app))
            return True
    return False


async def _tell_warden(
    keys: HostsKeys, node: str, warden: Endpoint, digests: Sequence[bytes], app: str | None
) -> bool:
    """It asks until it is cancelled. A warden does not answer for a node that runs."""
    loop = asyncio.get_running_loop()
    with suppress(OSError), socket.socket(family_of(warden.host), socket.SOCK_DGRAM) as port:
        port.setblocking(False)
        await loop.sock_connect(port, (warden.host, warden.port))
        notices = [
            Notice(warden.host, node, tuple(digests[at : at + DIGESTS_A_NOTICE]))
            for at in range(0, len(digests), DIGESTS_A_NOTICE)
        ]
        notices += [Notice(warden.host, node, (), app)] if app else []
        for notice in map(msgspec.msgpack.encode, notices):
            answer = b""
            while answer != notice:
                with suppress(TimeoutError):
                    async with asyncio.timeout(_REPEAT_AFTER_S):
                        answer = await _exchange(keys, port, notice)
        return True
    return False


async def _exchange(keys: HostsKeys, port: socket.socket, notice: bytes) -> bytes:
    with suppress(OSError):
        port.send(keys.seal(revocations.ASKING, notice))
    while True:
        with suppress(ConnectionError, NetworkError):
            sealed = await asyncio.get_running_loop().sock_recv(port, _MAX_BYTES)
            return keys.unseal(revocations.CONFIRMING, sealed)
