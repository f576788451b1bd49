"""Cancel any application's order, as the operator. Either of its nodes will do.

An order that waits for room is stopped too, once its client has heard of the cancel.

Exit status: 0 if the order can no longer be fulfilled; 1 if it has been or may be, or if
nobody that answered knows it.
"""

import argparse
import asyncio

from entlink.cli.asking import add_network_options
from entlink.cli.errors import CommandError
from entlink.cli.options import layout_of
from entlink.client.waiting.line import LONGEST_PAUSE_NS
from entlink.model.names import origin_of
from entlink.model.time import SECOND
from entlink.monitor.probe import NoAnswer, NodeProbe, ask
from entlink.monitor.story import Explanation, investigate
from entlink.monitor.wording import tell
from entlink.runtime.config.layout import Layout

_OPEN = "running", "undecided"
_MAY_BE_TRIED = "unknown", "refused", "failed"
"""A call may wait under such a name before its first try, when no node knows of it."""
_LOOKS, _LOOK_AGAIN_S = 20, 0.05
_LOOKS_FOR_A_TRY = _LOOKS + round(LONGEST_PAUSE_NS / SECOND / _LOOK_AGAIN_S)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("order", metavar="NODE/APP/ID", help="the order's name")
    add_network_options(parser)


def run(args: argparse.Namespace) -> int:
    story = asyncio.run(_cancel(layout_of(args), args.order, args.timeout))
    print(tell(story))
    if _waits(story):
        print("\nIts client has yet to hear of this, and will once it is connected.")
        return 1
    if story.outcome not in _OPEN:
        return int(story.outcome not in ("failed", "refused"))
    print("\nBoth nodes have stopped it. Its outcome follows from its holder's verdict.")
    return int(_may_be_complete(story))


def _waits(story: Explanation) -> bool:
    return any(end.status and end.status.waits for end in story.ends)


def _may_be_complete(story: Explanation) -> bool:
    """A holder that is away can still find it fulfilled. A standing order needs no set number."""
    known = [end.status for end in story.ends if end.status]
    return any(at.terms and (at.terms.periods or at.committed >= at.terms.pairs) for at in known)


async def _cancel(layout: Layout, order: str, timeout_s: float) -> Explanation:
    """Returns how it has ended, which takes the nodes a moment to record."""

    async def cancel(probe: NodeProbe) -> object:
        return await probe.ask(lambda client: client.cancel(order))

    story = await investigate(layout, order, timeout_s)
    if story.outcome in _MAY_BE_TRIED or _waits(story):
        await ask(layout, origin_of(order), cancel, timeout_s)
        for _ in range(_LOOKS_FOR_A_TRY):
            if not _waits(story := await investigate(layout, order, timeout_s)):
                break
            await asyncio.sleep(_LOOK_AGAIN_S)
    if story.outcome not in _OPEN:
        return story
    node = next(end.node for end in story.ends if end.status and end.status.terms)
    if isinstance(answer := await ask(layout, node, cancel, timeout_s), NoAnswer):
        raise CommandError(f"{order} may not be cancelled for good yet: {answer.why}")
    for _ in range(_LOOKS):
        if (story := await investigate(layout, order, timeout_s)).outcome not in _OPEN:
            break
        await asyncio.sleep(_LOOK_AGAIN_S)
    return story
