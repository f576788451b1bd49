"""Keeps a connection to each node, and carries what they send to the store and back."""

import asyncio
import logging
import math
import random
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar, cast

from msgspec import DecodeError

from entlink.client.dialling import BackgroundResolver
from entlink.model.names import ends_of
from entlink.model.time import NEVER
from entlink.records.recorder import Batch, Recorder
from entlink.runtime.config import recorders
from entlink.runtime.recorder import lines
from entlink.runtime.recorder.keeper import Keeper, now_s
from entlink.runtime.recorder.settings import Settings
from entlink.runtime.turns import Turns
from entlink.wire import recording
from entlink.wire.client_messages import STORE_PATIENCE_S
from entlink.wire.recording import (
    AskName,
    AskOpen,
    Denied,
    FromRecorder,
    Query,
    Reply,
    Stored,
)

COMMIT_EVERY_S, COMMIT_WITHIN_S = 2, 6
COMMITS_SHARE = 0.005
"""Commits that take more of the time come less often, as each then shares more pages."""
LEAST_COMMIT_GAP_S = 0.02
KEEP_HOUSE_EVERY_S = 5
DIAL_WITHIN_S = 10
DIALS_AT_ONCE, SLOW_DIAL_S = 16, 1
REDIAL_S = 0.05, 2
"""The pause grows with the time for which the node has been away."""
WARN_AFTER_S = 10
BACKLOG_WAIT_S = 60
"""A command waits so long for nodes that send as fast as they may."""
MAX_QUERIES_A_NODE, QUERIES_AT_ONCE = 16, 32
MAX_QUERY_WAIT_S = STORE_PATIENCE_S / 2
"""An application's question that gets no turn in this time is told `is_busy`."""
MAX_UNSENT_BYTES = 32 << 20
FULL_INBOX_BYTES = 4 << 20
PRESSING_BYTES = recording.MAX_UNCONFIRMED_BYTES // 2
"""With so much from one node it commits at once, and the node sends the other half meanwhile."""
_BATCH = recording.line_of(recording.Batch(0, 0, b""))[:9]
"""The line of every batch begins so, and no other."""

T = TypeVar("T")

log = logging.getLogger(__name__)


@dataclass
class _Contact:
    address: tuple[str, int, bool]
    """With whether the node speaks TLS."""
    task: asyncio.Task[None] | None = None
    line: lines.Line | None = None
    why_absent: str | None = "it has yet to be reached"
    failed_at_s: float = 0
    is_wanted: asyncio.Event = field(default_factory=asyncio.Event)
    is_garbled: bool = False
    waiting_bytes: int = 0
    """What it has sent since the last commit began."""
    pressed_at_s: float = -math.inf
    """When that was last much."""
    queries: int = 0
    ahead_s: int | None = None
    """How far its wall clock was ahead of this one at the last `Hurry`."""
    hurried: dict[str, int] = field(default_factory=dict)
    """By link, the last `Hurry` that it has answered."""


class Shipping:
    """It lasts for as long as the store stays open. Its tasks belong to the given group."""

    def __init__(
        self,
        tasks: asyncio.TaskGroup,
        keeper: Keeper,
        settings: Settings,
        answer: Callable[[str, bytes], Awaitable[bytes]],
        on_refusal: Callable[[], None],
        is_filling: Callable[[], bool],
    ) -> None:
        self._tasks = tasks
        self._keeper = keeper
        self._answer = answer
        self._on_refusal = on_refusal
        self._is_filling = is_filling
        self._query_turns = asyncio.Semaphore(QUERIES_AT_ONCE)
        self._contacts: dict[str, _Contact] = {}
        self._inbox = deque[tuple[str, _Contact, bytes]]()
        self._inbox_bytes = 0
        self._is_urgent = asyncio.Event()
        self._dials = Turns(DIALS_AT_ONCE, SLOW_DIAL_S)
        self._proving = asyncio.Lock()
        self._hurries = 0  # under way. Each ends with a proof, for which it may know more.
        self.configure(settings)
        tasks.create_task(self._keep_committing())
        tasks.create_task(self._keep_house())
        tasks.create_task(self._keep_proving())

    @property
    def absent(self) -> dict[str, str]:
        return {node: at.why_absent for node, at in self._contacts.items() if at.why_absent}

    @property
    def _wall_s(self) -> dict[str, int]:
        ahead_s = {self._settings.name: 0, **{n: at.ahead_s for n, at in self._contacts.items()}}
        return {part: now_s() + s for part, s in ahead_s.items() if s is not None}

    def configure(self, settings: Settings) -> None:
        self._settings, network = settings, settings.network
        entries = ((n, network.nodes[n]) for n in recorders.nodes_of(network, settings.name))
        addresses = {node: (at.host, at.port, at.tls) for node, at in entries}
        for node, contact in list(self._contacts.items()):
            contact.is_wanted.set()  # The new secrets may be what it has lacked.
            if contact.task and contact.address != addresses.get(node):
                del self._contacts[node]
                contact.task.cancel()
                self._tasks.create_task(self._call(partial(Recorder.forget, node=node)))
        for node in addresses.keys() - self._contacts.keys():
            self._contacts[node] = contact = _Contact(addresses[node])
            contact.task = self._tasks.create_task(self._keep_in_touch(node, contact))

    async def hurry(
        self, request: lines.Refresh, *, waits_for_backlogs: bool = False
    ) -> lines.Refreshed:
        """Store all that these links' ends have."""
        self._hurries += 1
        try:
            return await self._hurry(request, waits_for_backlogs)
        finally:
            self._hurries -= 1

    async def _hurry(self, request: lines.Refresh, waits_for_backlogs: bool) -> lines.Refreshed:
        links, patience_s = request.links, request.patience_s
        wanted, began_s = None if links is None else set(links), time.monotonic()
        ends = self._contacts.keys() if links is None else {e for n in links for e in ends_of(n)}
        contacts = {node: self._contacts[node] for node in ends & self._contacts.keys()}
        due: dict[str, set[str]] = {node: set() for node in contacts}
        for link in self._settings.network.links:
            for end in due.keys() & ends_of(link) if wanted is None or link in wanted else ():
                due[end].add(link)
        for contact in contacts.values():
            contact.is_wanted.set()

        def named(core: Recorder) -> dict[str, set[str]]:
            """Each worker of a node first names its links."""
            own = {node: {*core.links(node)} for node in contacts}
            return own if wanted is None else {node: own[node] & wanted for node in own}

        refs: dict[tuple[str, str], int] = {}
        fewest, until_s = math.inf, math.inf
        while True:
            own = await self._call(named)
            if unasked := [(n, link) for n in own for link in own[n] if (n, link) not in refs]:
                asked = {link for _, link in unasked}
                ref, requests = await self._keeper.call(partial(Recorder.hurry, links=asked))
                self._send(requests)
                refs |= dict.fromkeys(unasked, ref)
            late = {
                node
                for node, at in contacts.items()
                if at.failed_at_s < began_s
                and (
                    at.why_absent
                    or due[node] - own[node]
                    or any(at.hurried.get(link, 0) < refs[node, link] for link in own[node])
                )
            }
            if len(late) < fewest:
                fewest, until_s = len(late), time.monotonic() + patience_s
            if late and waits_for_backlogs and time.monotonic() < began_s + BACKLOG_WAIT_S:
                until_s = max(until_s, *(contacts[n].pressed_at_s + patience_s for n in late))
            if not late or time.monotonic() > until_s:
                break
            await asyncio.sleep(LEAST_COMMIT_GAP_S + (time.monotonic() - began_s) / 10)
        await self._prove(request.incarnations)
        await self._commit()
        proof = await self._call(partial(Recorder.proof, ref=min(refs.values(), default=NEVER)))
        whys = {node: at.why_absent for node, at in contacts.items()}
        lost = {node for node, at in contacts.items() if at.failed_at_s >= began_s}
        busy = {node for node, at in contacts.items() if at.pressed_at_s >= began_s}
        whys |= {node: whys[node] or "it is still sending its backlog" for node in busy}
        unanswered = {node: whys[node] or "it does not answer" for node in late | lost}
        return lines.Refreshed(unanswered, False, self._wall_s, proof)

    async def _keep_in_touch(self, node: str, contact: _Contact) -> None:
        names, told = BackgroundResolver(*contact.address[:2]), None
        lost_at_s = time.monotonic()
        while True:
            try:
                await self._converse(node, contact, names)
            except (OSError, DecodeError, ValueError) as error:
                if not contact.why_absent:
                    lost_at_s, told = time.monotonic(), None
                contact.why_absent, contact.failed_at_s = lines.in_words(error), time.monotonic()
            away_s = time.monotonic() - lost_at_s
            if away_s > WARN_AFTER_S and told != contact.why_absent:
                log.warning("cannot fetch the records of %s: %s", node, told := contact.why_absent)
            contact.is_wanted.clear()
            await self._call(partial(Recorder.forget, node=node))
            pause_s = min(REDIAL_S[0] + away_s / 10, REDIAL_S[1]) * random.uniform(0.5, 1)
            await wait_for(contact.is_wanted, pause_s)

    async def _converse(self, node: str, contact: _Contact, names: BackgroundResolver) -> None:
        name, secrets = self._settings.name, self._settings.secrets_with(node)
        token_of = partial(
            recorders.token, incarnation=self._settings.network.incarnation(name).number
        )
        with ExitStack() as stack:
            async with self._dials.turn():
                async with asyncio.timeout(DIAL_WITHIN_S):
                    line, secret = await lines.dial(names, name, secrets, tls=contact.address[2])
                stack.callback(line.close)
                _write(
                    line, await self._call(lambda core: core.hello(node, name, token_of(secret)))
                )
            contact.line, contact.is_garbled = line, False
            try:
                while (data := await line.reader.readline()).endswith(b"\n"):
                    if contact.is_garbled or not data.startswith(recording.FIRST_BYTE):
                        raise ConnectionError("it is busy, or runs another release")
                    await self._hear(node, contact, line, data)
            finally:
                contact.line = None
        raise ConnectionError

    async def _hear(self, node: str, contact: _Contact, line: lines.Line, data: bytes) -> None:
        """Batches wait to be read together, as each would otherwise wake a thread, and run cold."""
        message = None if data.startswith(_BATCH) else recording.from_node(data)
        if isinstance(message, Denied):
            self._on_refusal()
            raise ConnectionError(message.why)
        contact.why_absent = None
        if not isinstance(message, Query):
            self._inbox.append((node, contact, data))
            self._inbox_bytes += len(data)
            contact.waiting_bytes += len(data)
            if is_pressing := contact.waiting_bytes > PRESSING_BYTES:
                contact.pressed_at_s = time.monotonic()
            if message or is_pressing or self._inbox_bytes > FULL_INBOX_BYTES:
                self._is_urgent.set()
            while self._inbox_bytes > FULL_INBOX_BYTES:
                await asyncio.sleep(LEAST_COMMIT_GAP_S)
        elif contact.queries < MAX_QUERIES_A_NODE:
            contact.queries += 1
            self._tasks.create_task(self._reply(node, contact, line, message))
        else:
            _write(line, Reply(message.ref, b"", is_busy=True))

    async def _call(self, work: Callable[[Recorder], T]) -> T:
        """The core first gets all that has been heard."""

        def after_inbox(core: Recorder) -> T:
            for _ in range(len(self._inbox)):
                node, contact, data = self._inbox.popleft()
                try:
                    message = recording.from_node(data)
                except DecodeError:
                    contact.is_garbled = True
                if contact.is_garbled:  # A later batch must not confirm this one.
                    continue
                core.receive(node, cast(Batch | AskOpen | AskName, message))
                for each in message.hurried if isinstance(message, recording.Batch) else ():
                    contact.hurried[each.link], contact.ahead_s = each.ref, each.wall_s - now_s()
            return work(core)

        return await self._keeper.call(after_inbox)

    async def _reply(self, node: str, contact: _Contact, line: lines.Line, query: Query) -> None:
        """Waiting costs nothing, and no work is done on a question that its node has given up."""
        given_up_at = asyncio.get_running_loop().time() + STORE_PATIENCE_S
        try:
            async with asyncio.timeout(MAX_QUERY_WAIT_S) as limit, self._query_turns:
                limit.reschedule(given_up_at)
                _write(line, Reply(query.ref, await self._answer(node, query.body)))
        except TimeoutError:
            _write(line, Reply(query.ref, b"", is_busy=True))
        finally:
            contact.queries -= 1

    async def _commit(self) -> None:
        is_filling = self._is_filling()
        replies, has_more = await self._call(
            lambda core: (core.commit(now_s(), is_filling=is_filling), core.is_urgent)
        )
        if any(isinstance(reply, Stored) for _, reply in replies):
            self._keeper.recover()
        if has_more:
            self._is_urgent.set()
        self._send(replies)

    async def _keep_committing(self) -> None:
        took_s = 0.0
        while True:
            pause_s = min(max(took_s / COMMITS_SHARE, COMMIT_EVERY_S), COMMIT_WITHIN_S)
            await wait_for(self._is_urgent, pause_s)
            self._is_urgent.clear()
            self._inbox_bytes, began_s = 0, time.process_time()
            for contact in self._contacts.values():
                contact.waiting_bytes = 0
            await self._commit()
            took_s = time.process_time() - began_s
            await asyncio.sleep(LEAST_COMMIT_GAP_S)

    async def _prove(self, incarnations: dict[str, int] | None = None) -> None:
        """A lone end cannot tell whether it has been replaced. Its next span repeats this one."""
        async with self._proving:
            settings, spans = self._settings, await self._call(Recorder.take_lone_spans)
            if not spans:
                return
            if await asyncio.to_thread(settings.knows_every_move, incarnations):
                await self._keeper.call(partial(Recorder.believe, spans=spans))

    async def _keep_proving(self) -> None:
        while True:
            await asyncio.sleep(COMMIT_EVERY_S)
            if not self._hurries:
                await self._prove()

    async def _keep_house(self) -> None:
        while True:
            has_more = await self._keeper.call(lambda core: core.keep_house(now_s()))
            await asyncio.sleep(LEAST_COMMIT_GAP_S if has_more else KEEP_HOUSE_EVERY_S)

    def _send(self, messages: Iterable[tuple[str, FromRecorder]]) -> None:
        """A new connection has its `line` only after every reply to the old one has been sent."""
        for node, message in messages:
            if (contact := self._contacts.get(node)) and contact.line:
                _write(contact.line, message)


def _write(line: lines.Line, message: FromRecorder) -> None:
    if line.writer.transport.get_write_buffer_size() > MAX_UNSENT_BYTES:
        line.close()
    if not line.writer.is_closing():
        line.writer.write(recording.line_of(message))


async def wait_for(event: asyncio.Event, at_most_s: float) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(at_most_s):
            await event.wait()
