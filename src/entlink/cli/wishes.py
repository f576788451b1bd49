"""Has the hosts of a network with take-over drain and move their parts, and watches them."""

import os
import time
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Set
from contextlib import contextmanager, suppress
from threading import Event, Thread

from msgspec.structs import replace

from entlink.cli.errors import CommandError
from entlink.runtime.config.board import Board, Notices
from entlink.runtime.config.etcd import EtcdDown
from entlink.runtime.config.moves import BEAT_EVERY_S, WITHDRAWN, Move
from entlink.runtime.config.network import Network
from entlink.runtime.errors import NetworkError

LEAST_PATIENCE_S = 10
"""A host or etcd may be away for this long, or for the timeout."""
_POLL_S = 0.1


def wishes_for(
    network: Network,
    notices: Notices,
    parts: Mapping[str, str],
    drained: Collection[str],
    timeout_s: float,
    *,
    is_forced: bool,
    stayers: Mapping[str, int],
) -> list[Move]:
    """One for each host that has a node to drain. A repeated command takes up the earlier ones."""
    by_host: defaultdict[str, dict[str, int]] = defaultdict(dict)
    places, wishes = network.parts, []
    for part in parts:
        by_host[places[part].host][part] = network.incarnation(part).number
    for host, own in by_host.items():
        if not (nodes := [part for part in own if part in drained]):
            continue
        if host not in notices.leased:
            raise CommandError(
                f"nothing was moved. {nodes[0]} cannot be drained, as {host} does not follow etcd."
                "\nMend that. To leave its unsaved outcomes behind instead, add --now."
            )
        relied_on = {**stayers} if own.keys() & network.recorders.keys() else {}
        wish = Move(os.urandom(8).hex(), host, own, nodes, timeout_s, is_forced, stayers=relied_on)
        wish = replace(wish, to={n: parts[n] for n in own if parts[n] != places[n].standby})
        earlier = (at for at in notices.moves.values() if _terms_of(at) == _terms_of(wish))
        wishes.append(next(earlier, wish))
    return wishes


def _terms_of(wish: Move) -> Move:
    return replace(wish, id="", claim="", may_be_written=False, beats=0)


def see_through(board: Board, wishes: list[Move]) -> tuple[list[Move], list[str]]:
    """Returns those that were made, and why the others were not. An interrupt withdraws them."""
    try:
        for wish in wishes:
            if not wish.claim:
                board.change_move(wish)
        with _beating(board, {wish.id for wish in wishes}):
            ended = [_await_end(board, wish) for wish in wishes]
    except BaseException as error:
        try:
            for wish in wishes:
                board.withdraw_move(wish)
        except EtcdDown:
            print("The hosts may still make the move: see `entlink status` before you repeat it.")
            raise error from None
        print("The move is called off. `entlink status` shows any parts that had already moved.")
        raise
    latest = board.latest()
    made = [wish for wish in ended if latest and wish.is_made(latest.network)]
    reasons = []
    for wish in (wish for wish in ended if wish not in made):
        gone = wish.departed(latest.network) if latest else []
        reasons.append(f"{gone[0]} has just moved" if gone else wish.why)
    return made, reasons


@contextmanager
def _beating(board: Board, ids: Set[str]) -> Iterator[None]:
    """A host that was out of touch cannot tell a wish from one that a snapshot brought back."""

    def beat() -> None:
        while not is_over.wait(BEAT_EVERY_S):
            with suppress(NetworkError, OSError):
                for wish in board.notices().moves.values():
                    if wish.id in ids and not (wish.claim or wish.is_over):
                        board.change_move(replace(wish, beats=wish.beats + 1), provided=wish)

    is_over = Event()
    Thread(target=beat, daemon=True).start()
    try:
        yield
    finally:
        is_over.set()


def _await_end(board: Board, wish: Move) -> Move:
    """A wish that has vanished, or whose host is away, may still have been written just before."""
    patience_s, heard_s = max(wish.timeout_s, LEAST_PATIENCE_S), time.monotonic()
    while True:
        is_overdue = time.monotonic() > heard_s + patience_s
        with suppress(*() if is_overdue else (EtcdDown,)):
            notices = board.notices()
            if (seen := notices.moves.get(wish.id)) is None:
                why = board.why_unchangeable() or WITHDRAWN
                return replace(wish, may_be_written=bool(wish.claim), why=why)
            if (wish := seen).is_over:
                return wish
            if wish.claim and wish.host in notices.leased:
                heard_s = time.monotonic()
            elif is_overdue or (wish.host not in notices.leased and _is_overtaken(board, wish)):
                board.withdraw_move(wish)
                why = f"{wish.host} has not taken it up for {patience_s:g} s"
                return replace(wish, may_be_written=bool(wish.claim), why=why)
        time.sleep(_POLL_S)


def _is_overtaken(board: Board, wish: Move) -> bool:
    return (latest := board.latest()) is not None and bool(wish.departed(latest.network))
