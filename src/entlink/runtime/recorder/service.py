"""A recorder at work: it keeps its store open, or opens it again, and answers from it."""

import asyncio
import logging
import os
import time
from collections.abc import Iterable
from contextlib import closing, suppress
from functools import partial
from typing import cast

from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from entlink.model.names import ends_of, links_at
from entlink.model.time import MS, NEVER
from entlink.records import feed
from entlink.records.answers import answer
from entlink.records.coverage import Proof
from entlink.records.database import StoreError
from entlink.records.recorder import Recorder
from entlink.runtime.errors import NetworkError
from entlink.runtime.recorder import stores
from entlink.runtime.recorder.asking import RecorderLine
from entlink.runtime.recorder.holdings import Holdings
from entlink.runtime.recorder.keeper import Keeper, now_s
from entlink.runtime.recorder.lines import Health, Refresh, Refreshed
from entlink.runtime.recorder.readers import Reader
from entlink.runtime.recorder.settings import Settings
from entlink.runtime.recorder.shipping import Shipping, wait_for
from entlink.runtime.recorder.twins import Following, call_twin
from entlink.wire.queries import (
    Failure,
    FollowOrders,
    GetChanges,
    GetState,
    GetUsage,
    ListOrders,
    Question,
    UsageAnswer,
)

REOPEN_S = 0.1, 5
"""The pause doubles within these bounds."""
SOUND_AFTER_S = 5
ORPHANS_EVERY_S = 5
CHECK_EVERY_S = 86_400
"""A whole file is read for damage once its store has opened and works, and then so often."""
CHECKS_SHARE = 0.005
"""A large file is read less often, so that this takes no more of the time."""
APPLICATIONS_PATIENCE_S = 1
_FILLING = "the record store is still filling from its twin"
_FAILURE = msgpack.encode(Failure(""))[1:14]
"""Its type comes first in each encoded answer, after one byte for the number of its fields."""

log = logging.getLogger(__name__)


class Service:
    def __init__(self, settings: Settings, *, is_crowded: bool) -> None:
        reader = partial(Reader, is_crowded=is_crowded)
        self.settings = settings
        self.keeper = Keeper(settings.place)
        self._readers = reader(f"{settings.name}.q"), reader(f"{settings.name}.a")
        """Operators do not wait behind applications."""
        self._copier = Reader(f"{settings.name}.t", is_crowded=False)
        """It serves the twin, which must keep up as the writer does."""
        self._checker = reader(f"{settings.name}.c")
        self._shift: tuple[Shipping, Following] | None = None
        self._has_tried = asyncio.Event()

    def configure(self, settings: Settings) -> None:
        self.settings = settings
        if settings.place != self.keeper.place:
            self.keeper.has_failed.set()
        for each in self._shift or ():
            each.configure(settings)

    def end(self) -> None:
        for reader in (*self._readers, self._copier, self._checker):
            reader.end()
        self.keeper.end()

    async def run(self) -> None:
        pause_s = REOPEN_S[0]
        while True:
            try:
                await self.keeper.open(self.settings.place)
                async with asyncio.TaskGroup() as tasks:
                    await self._work(tasks)
            except* StoreError as errors:
                self.keeper.fail(cast(StoreError, errors.exceptions[0]))
            except* _Interrupted:
                pass
            self._shift = None
            self._has_tried.set()
            await self.keeper.close()
            while self._is_damaged and not await self._make_way():
                await asyncio.sleep(REOPEN_S[1] / 5)
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, REOPEN_S[1]) if self.keeper.failure else REOPEN_S[0]

    async def _work(self, tasks: asyncio.TaskGroup) -> None:
        keeper, settings = self.keeper, self.settings
        following = Following(tasks, keeper, settings)
        shipping = Shipping(
            *(tasks, keeper, settings, self._answer_application, following.hear_refusal),
            lambda: following.is_filling and not following.trouble,
        )
        self._shift = shipping, following
        self._has_tried.set()
        tasks.create_task(self._close_orphans(following))
        await wait_for(keeper.has_failed, SOUND_AFTER_S)
        keeper.recover()
        if not keeper.failure:
            tasks.create_task(self._look_for_damage())
        await keeper.has_failed.wait()
        raise _Interrupted

    @property
    def _is_damaged(self) -> bool:
        return bool(self.keeper.failure and self.keeper.failure.is_damage)

    async def _make_way(self) -> bool:
        """A damaged file may be the last copy, so it is given up only for a twin that has all."""
        place = self.keeper.place
        if place.inode == self.keeper.inode and place == self.settings.place:
            try:
                with closing(await call_twin(self.settings)) as twin:
                    if twin.health.trouble or not await self._is_matched_by(twin):
                        return False
                    await twin.check_file()
                stores.set_aside(place)
            except (NetworkError, OSError):
                return False
            log.warning("filling a new store from the twin; the old is %s", place.damaged_file)
        self.keeper.failure = None
        return True

    async def _is_matched_by(self, twin: RecorderLine) -> bool:
        """Where the damage hides this store's counts, the twin must have been filled before."""

        async def ask_own(question: GetUsage) -> UsageAnswer:
            data = await self._checker.ask(self.keeper.place, question)
            return msgpack.decode(data, type=UsageAnswer)

        theirs = await Holdings.of(twin)
        try:
            return theirs.match(await Holdings.read(ask_own))
        except DecodeError:  # The answer is a `Failure`.
            network = self.settings.network
            links = *network.links, *network.removals
            return not twin.health.is_filling or theirs.are_whole(links)

    async def check_file(self) -> None:
        """`health` then names any damage."""
        await self._has_tried.wait()
        if self.keeper.place.file and not self._is_damaged:
            self._heed(await self._checker.ask(self.keeper.place, None))

    async def _look_for_damage(self) -> None:
        """Otherwise old pages could rot unseen, until the twin's had too."""
        while self.keeper.place.file:
            began_s = time.monotonic()
            await self.check_file()
            await asyncio.sleep(max(CHECK_EVERY_S, (time.monotonic() - began_s) / CHECKS_SHARE))

    def _heed(self, data: bytes) -> None:
        """An encoded answer may show damage that no write has met."""
        if data.startswith(_FAILURE, 1) and (said := msgpack.decode(data, type=Failure)).is_damage:
            problem = said.message.partition(" is damaged: ")[2]
            self.keeper.fail(StoreError(self.keeper.place.shown, problem, is_damage=True))

    async def _close_orphans(self, following: Following) -> None:
        """Once both its nodes have left, a link's records have a gap up to now, and then end."""

        def close(links: list[str], has_others: bool, core: Recorder) -> None:
            core.close_orphans(links, now_s(), has_others=has_others)

        while True:
            await asyncio.sleep(ORPHANS_EVERY_S)
            network = self.settings.network
            links = [n for n in network.removals if network.nodes.keys().isdisjoint(ends_of(n))]
            if links and not following.is_filling:
                await self.keeper.call(partial(close, links, bool(network.links)))

    def health(self) -> Health:
        trouble, aside = self.keeper.stuck or self.keeper.failure, self.keeper.place.damaged_file
        health = Health(str(trouble or "") or None, self._is_damaged, twin=self.settings.twin)
        health.set_aside = str(aside) if aside and os.path.exists(aside) else None
        network = self.settings.network
        health.incarnations = {n: network.incarnation(n).number for n in network.recorders}
        health.is_filling = bool(health.twin)
        if self._shift:
            shipping, following = self._shift
            health.absent, health.is_filling = shipping.absent, following.is_filling
            health.twin_trouble, health.twin_lag_s = following.trouble, following.lag_s
        return health

    async def refresh(self, request: Refresh) -> Refreshed:
        """A store that takes nothing can still tell what it has."""
        await self._has_tried.wait()
        if self._shift:
            shipping, following = self._shift
            with suppress(StoreError):
                hurried = shipping.hurry(request, waits_for_backlogs=True)
                steps = hurried, following.catch_up(request.patience_s)
                refreshed, is_in_step = await asyncio.gather(*steps)
                refreshed.is_in_step, refreshed.in_step_with = is_in_step, following.in_step_with
                return refreshed
        why = self.health().trouble or "its store is not open"
        return Refreshed(dict.fromkeys(self.settings.network.nodes, why), False)

    async def answer(
        self, question: Question, proof: Proof | None, *, is_applications: bool = False
    ) -> bytes:
        await self._has_tried.wait()
        if self._is_damaged:
            return msgpack.encode(Failure(str(self.keeper.failure), is_damage=True))
        if isinstance(question, FollowOrders):
            question = await self._catch_up_with(question)
            if why := await self._why_no_feed():
                return msgpack.encode(Failure(why))
        if self._shift and isinstance(question, GetState):  # It waits for no query.
            data = await self._answer_at_once(question)
        elif isinstance(question, GetChanges):
            data = await self._copier.ask(self.keeper.place, question)
        else:
            reader = self._readers[is_applications]
            data = await reader.ask(self.keeper.place, question, proof)
        self._heed(data)
        return data

    async def _catch_up_with(self, question: FollowOrders) -> FollowOrders:
        """A feed whose cursor is from another past may have had later rows than the store has."""

        def is_ahead(core: Recorder) -> bool:
            with core.store.db.transaction(writes=False):
                return feed.has_lost_past_of(core.store, question.after)

        with suppress(StoreError, feed.BadQuestion):
            if await self.keeper.call(is_ahead):
                clocks_s = (await self.refresh(Refresh(None, APPLICATIONS_PATIENCE_S))).wall_s
                if not self.settings.twin:
                    after = feed.after_restore(question.after, latest_ms(clocks_s.values()))
                    return replace(question, after=after)
        return question

    async def _why_no_feed(self) -> str | None:
        """A store that takes nothing would stall a feed, and one that has gone back undo rows."""
        if trouble := self.keeper.stuck or self.keeper.failure:
            return str(trouble)
        return _FILLING if await self._is_still_filling() else None

    async def _is_still_filling(self) -> bool:
        """Without its twin, it has to make do with what it has."""
        if not self._shift:
            return False
        if (following := self._shift[1]).is_filling:
            await following.catch_up(APPLICATIONS_PATIENCE_S)
        return following.is_filling and not following.trouble

    async def _answer_at_once(self, question: Question) -> bytes:
        try:
            found = await self.keeper.call(lambda core: answer(core.store, question, now_s()))
        except StoreError as error:
            found = Failure(str(error))
        return msgpack.encode(found)

    async def _answer_application(self, node: str, body: bytes) -> bytes:
        try:
            question = msgpack.decode(body, type=GetUsage | ListOrders)
        except DecodeError as error:
            return msgpack.encode(Failure(str(error), is_bad_question=True))
        if not (question.of.party and question.of.party.node == node):
            return msgpack.encode(Failure("a node may ask only for its own", is_bad_question=True))
        if await self._is_still_filling():
            return msgpack.encode(Failure(_FILLING))
        proof = dict.fromkeys(links_at(node, self.settings.network.links), NEVER)
        if self._shift:
            refresh = Refresh([*(question.of.links or proof)], APPLICATIONS_PATIENCE_S)
            proof |= (await self._shift[0].hurry(refresh)).proof
        return await self.answer(question, proof, is_applications=True)


class _Interrupted(Exception):
    """It ends all work on the store, which is then opened again."""


def latest_ms(clocks_s: Iterable[int]) -> int:
    """The nodes' clocks date the orders. Their readings are cut to seconds, twice over."""
    now_ms = time.time_ns() // MS
    ahead_s = max(clocks_s, default=0) - now_ms // 1000
    return now_ms + (1000 * (ahead_s + 2) if ahead_s > 1 else 0)
