"""Which records would stay behind if some nodes or recorders left their disks now."""

import asyncio
from collections.abc import Collection
from contextlib import closing
from itertools import starmap

from entlink.model.names import ends_of
from entlink.runtime.config import recorders
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.recorders import DATABASE
from entlink.runtime.recorder.asking import NoStore, RecorderLine, call_all
from entlink.runtime.recorder.lines import Refresh, Refreshed

PATIENCE_S = 5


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
    links = [n for n in (*network.links, *network.removals) if {*ends_of(n)} & {*nodes}]
    answers, filled, silent = asyncio.run(_refresh_all(layout, network, links))
    staying = {name: each for name, each in answers.items() if name not in leavers}
    problems = [
        f"no record store that stays has the last records of {node}"
        for node in nodes
        if not any(
            node in recorders.nodes_of(network, name) and node not in each.unanswered
            for name, each in staying.items()
        )
    ]
    for name in leavers:
        heirs = (each for heir, each in staying.items() if recorders.twin_of(network, heir) == name)
        if not (any(h.is_in_step for h in heirs) if name in answers else filled & staying.keys()):
            problems.append(f"no record store that stays is known to have the bills of {name}")
    return problems and [*problems, *silent]


async def _refresh_all(
    layout: Layout, network: Network, links: list[str]
) -> tuple[dict[str, Refreshed], set[str], list[str]]:
    """Returns the answers of the recorders that work, those of them that have filled themselves
    from their twins, and why the others do not work."""
    answers, filled, silent = {}, set(), []

    async def refresh(name: str, line: RecorderLine | NoStore) -> None:
        try:
            if isinstance(line, NoStore):
                raise line
            with closing(line):
                if line.health.trouble:
                    raise NoStore(f"{name}: {line.health.trouble}")
                answers[name] = await line.ask(Refresh(links, PATIENCE_S), Refreshed)
                if not line.health.is_filling:
                    filled.add(name)
        except NoStore as error:
            silent.append(str(error))

    called = await call_all(layout, network, PATIENCE_S)
    await asyncio.gather(*starmap(refresh, called.items()))
    return answers, filled, sorted(silent)
