"""Which records would stay behind if some nodes or recorders left their disks now.

A store is given up only once one that stays has fetched all its changes, matches its counts, and
has found its own file sound. The answer holds for as long as the `stayers` keep their disks.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterable
from typing import TypeVar

from entlink.model.names import ends_of
from entlink.runtime.config import recorders
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.recorders import DATABASE
from entlink.runtime.recorder.asking import NoStore, RecorderLine, call_all
from entlink.runtime.recorder.holdings import Holdings
from entlink.runtime.recorder.lines import GetHealth, Health, Refresh, Refreshed

PATIENCE_S = 5
_ATTEMPTS = 3
"""A busy store can be read between two pages of its twin's, and is then short for a moment."""

T = TypeVar("T")


def records_at_stake(
    layout: Layout, network: Network, parts: Collection[str], *, gone: bool = False
) -> list[str]:
    """The stores first fetch all that they can. Name only those nodes that run.

    A database stays when its recorder moves, but not when its last one is `gone` for good.
    """
    nodes = sorted(network.nodes.keys() & parts)
    stores = {name: recorders.store_of(network, name) for name in network.recorders}
    kept = {at for name, at in stores.items() if name not in parts or (at == DATABASE and not gone)}
    leavers = [name for name, store in stores.items() if store not in kept]
    if not (nodes or leavers):
        return []
    if not network.recorders:
        return [f"the usage of {nodes[0]} is in no record store until `entlink recorder add`"]
    return asyncio.run(_Inquiry(network, nodes, leavers).run(layout))


def stayers(network: Network, parts: Collection[str]) -> dict[str, int]:
    """The incarnations that must still be in force when these parts leave."""
    if network.recorders.keys().isdisjoint(parts):
        return {}
    return {n: network.incarnation(n).number for n in network.recorders if n not in parts}


class _Inquiry:
    def __init__(self, network: Network, nodes: list[str], leavers: list[str]) -> None:
        self._network, self._nodes, self._leavers = network, nodes, leavers
        self._stayers = [name for name in network.recorders if name not in leavers]
        self._lines: dict[str, RecorderLine] = {}
        """To the recorders that work."""
        self._silent: list[str] = []

    async def run(self, layout: Layout) -> list[str]:
        for name, line in (await call_all(layout, self._network, PATIENCE_S)).items():
            if isinstance(line, NoStore):
                self._silent.append(str(line))
            elif line.health.trouble:
                line.close()
                self._silent.append(f"{name}: {line.health.trouble}")
            else:
                self._lines[name] = line
        try:
            if self._leavers:
                await self._ask(self._stayers, RecorderLine.check_file)
            problems = await self._problems()
        finally:
            for line in self._lines.values():
                line.close()
        return problems and [*problems, *sorted(self._silent)]

    async def _problems(self) -> list[str]:
        network = self._network
        every = *network.links, *network.removals
        request = Refresh([n for n in every if {*ends_of(n)} & {*self._nodes}], PATIENCE_S)
        for _ in range(_ATTEMPTS):
            had = await self._ask(self._leavers, Holdings.of)
            for _ in self._leavers or [""]:  # Each round takes the bills one store further.
                answers = await self._ask(self._lines, lambda at: at.ask(request, Refreshed))
            is_any_down = not answers.keys() >= {*self._leavers}
            stale = await self._with_later_gaps(answers) if is_any_down else ()
            unfetched = [n for n in self._leavers if not self._is_fetched(n, answers, stale)]
            heirs = await self._ask(self._stayers if had else (), Holdings.of)
            unmatched = [n for n in had if not any(at.match(had[n]) for at in heirs.values())]
            if unfetched or not unmatched:
                break
        return [
            f"no record store that stays has the last records of {node}"
            for node in self._nodes
            if not any(
                node in recorders.nodes_of(network, name) and node not in answers[name].unanswered
                for name in answers.keys() & self._stayers
            )
        ] + [
            f"no record store that stays is known to have the bills of {name}"
            for name in sorted({*unfetched, *unmatched})
        ]

    async def _with_later_gaps(self, answers: dict[str, Refreshed]) -> set[str]:
        """The stores whose twins may have filled a gap since they were last in step."""

        async def is_whole(line: RecorderLine) -> bool:
            now_s = min(answers[line.name].wall_s.values(), default=0)
            lag_s = (await line.ask(GetHealth(), Health)).twin_lag_s or 0
            return not (await Holdings.of(line)).may_lack_since(now_s - lag_s)

        found = await self._ask(answers, is_whole)
        return {name for name in answers if not found.get(name)}

    def _is_fetched(
        self, leaver: str, answers: dict[str, Refreshed], stale: Collection[str]
    ) -> bool:
        """The nodes keep what the follower of a recorder that is down has lacked since.

        A `stale` one has a gap, so they may not have.
        """
        store = recorders.store_of(self._network, leaver)
        others = {name: each for name, each in answers.items() if name != leaver}
        return any(
            name in self._stayers or self._is_fetched(name, others, stale)
            for name, each in others.items()
            if each.in_step_with == store
            and (each.is_in_step or (leaver not in answers and name not in stale))
        )

    async def _ask(
        self, names: Iterable[str], ask: Callable[[RecorderLine], Awaitable[T]]
    ) -> dict[str, T]:
        """A recorder that fails counts as down from then on."""
        found = {}

        async def ask_one(name: str) -> None:
            try:
                found[name] = await ask(self._lines[name])
            except NoStore as error:
                self._lines.pop(name).close()
                self._silent.append(str(error))

        await asyncio.gather(*map(ask_one, self._lines.keys() & names))
        return found
