"""Prints orders and their pairs, as text or as JSON lines."""

import math
import os
import select
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import msgspec

from entlink.cli.errors import CommandError
from entlink.client.blocking import BlockingOrder, Client
from entlink.client.blocks import MeasuredPair, StoredBlock, StoredPair
from entlink.client.errors import ID_MAY_BE_IN_USE
from entlink.client.events import Outcome
from entlink.model.orders import Quote, Terms
from entlink.model.physics import Basis, X, Y, Z
from entlink.model.time import in_words
from entlink.monitor.meanings import label, meaning

NAMED_BASES = {"X": X, "Y": Y, "Z": Z}
VOID_POLL_S = 0.1
_BELL_SYMBOLS = ("Φ+", "Φ−", "Ψ+", "Ψ−")


class Printer:
    """Writes whole lines, from any thread."""

    def __init__(self, *, as_json: bool) -> None:
        if sys.stdout is None:
            raise CommandError("standard output is closed, so the pairs would be lost")
        self._as_json = as_json
        self._lock = threading.RLock()
        self._failure: OSError | None = None
        self._followed: set[BlockingOrder[Any]] = set()
        self._is_watching = False

    def say(self, kind: str, text: str, **fields: object) -> None:
        self._write([_json(kind, fields) if self._as_json else text])

    def quote(
        self, quote: Quote, asked: Terms, order: str | None = None, *, is_unsure: bool = False
    ) -> None:
        reason, cause = quote.reason, quote.cause
        verdict = f"refused: {label(reason, cause)}" if reason else "would be admitted"
        lines = [f"{verdict}, with a chance of {quote.chance:.4g}"]
        if reason:
            lines[0] += f": {meaning(reason, cause, quote.limit)}"
        if quote.retry_after_ms is not None:
            lines.append(f"  try again in {in_words(round(quote.retry_after_ms))}")
        for offer in quote.counter_offers:
            confidence = offer.terms.confidence
            change = "" if confidence == asked.confidence else f", at confidence {confidence:g}"
            lines.append(f"  or ask for {offer.terms}{change} (chance {offer.chance:.4g})")
        if order:
            lines.append(f"  its name is {order}")
        if is_unsure:
            lines.append(f"  {ID_MAY_BE_IN_USE}")
        fields = msgspec.structs.asdict(quote) | ({"id_may_be_in_use": True} if is_unsure else {})
        kind = "refused" if reason else "quote"
        self.say(kind, "\n".join(lines), order=order, **fields)

    def follow(
        self,
        client: Client,
        order: BlockingOrder[Any],
        on_last_block: Callable[[BlockingOrder[Any]], object] = lambda _: None,
    ) -> Outcome:
        """Print an order's pairs and its outcome. Stored qubits are released at once.

        `on_last_block` is called at least once, and before a measured order's last acknowledgement.
        """
        with self._voids_as_they_come(order):
            for block in order:
                if block.skipped:
                    text = f"{order.name}: another client has had the next {block.skipped} pairs"
                    place = {"position": block.position, "count": block.skipped}
                    self.say("skipped", text, order=order.name, **place)
                elif isinstance(block, StoredBlock):
                    client.release(block)
                    self._period(block)
                self._write([self._pair(pair) for pair in block])
                self._voids(order)  # before the next block acknowledges them
                if block.end >= order.terms.pairs * (order.terms.periods or 1):
                    on_last_block(order)
        on_last_block(order)
        outcome = order.outcome()
        self._voids(order)
        text = f"{order.name} {outcome}"
        self.say("outcome", text, order=order.name, state=outcome.state, reason=outcome.reason)
        if not outcome.fulfilled or order.terms.periods:  # which can end without the other end
            unconfirmed = client.await_voids(order)
            self._voids(order)
            if count := len(unconfirmed):
                text = f"{order.name}: the other end has not confirmed the last {count} pairs"
                place = {"position": unconfirmed.start, "count": count}
                self.say("unconfirmed_pairs", text, order=order.name, **place)
        return outcome

    @contextmanager
    def _voids_as_they_come(self, order: BlockingOrder[Any]) -> Iterator[None]:
        """Also while no block does. One thread watches all orders, of which there can be many."""
        with self._lock:
            if not self._is_watching:
                self._is_watching = True
                threading.Thread(target=self._watch, daemon=True).start()
            self._followed.add(order)
        try:
            yield
        finally:
            self._followed.discard(order)

    def _watch(self) -> None:
        while True:
            time.sleep(VOID_POLL_S)
            for order in self._followed.copy():
                with suppress(OSError):  # `follow` meets it too, before it acknowledges more
                    if order.void:
                        self._voids(order)
            with self._lock:
                if not self._followed:
                    self._is_watching = False
                    return

    def _period(self, block: StoredBlock) -> None:
        if block.period is not None:
            text = f"{block.order}: period {block.period} {'missed' if block.lost else 'served'}"
            text += ", unless another client had it" * block.in_doubt
            fields = {"period": block.period, "served": not block.lost, "in_doubt": block.in_doubt}
            self.say("period", text, order=block.order, **fields)

    def _voids(self, order: BlockingOrder[Any]) -> None:
        """A run that has grown is printed again."""
        with self._lock:
            if self._failure:
                raise self._failure
            for run in order.take_void(forget=True):
                in_doubt = order.is_in_doubt(run)
                verb = "may have lost" if in_doubt else "lost"
                text = f"{order.name}: the other end {verb} {run.first_pair} to {run.last_pair}"
                fields = msgspec.structs.asdict(run)
                self.say("void", text, order=order.name, in_doubt=in_doubt, **fields)

    def _pair(self, pair: StoredPair | MeasuredPair) -> str:
        if self._as_json:
            return _json("pair", msgspec.structs.asdict(pair) | {"bell": pair.bell.name})
        if isinstance(pair, StoredPair):
            detail = "lost" if pair.lost else f"fidelity ≥ {math.floor(pair.fidelity * 1e3) / 1e3}"
        else:
            detail = f"{_basis_name(pair.basis)} {pair.outcome}" if pair.basis else "lost"
        return f"{pair.id}  {_BELL_SYMBOLS[pair.bell]}  {detail}"

    def _write(self, lines: list[str]) -> None:
        """Not through `sys.stdout`, which can drop part of a write, or hold up an exit."""
        text = "".join(line + "\n" for line in lines)
        unwritten = memoryview(text.encode(sys.stdout.encoding, "namereplace"))
        with self._lock:
            if self._failure:
                raise self._failure
            while unwritten:
                try:
                    unwritten = unwritten[os.write(sys.stdout.fileno(), unwritten) :]
                except BlockingIOError:
                    select.select([], [sys.stdout], [])
                except OSError as error:  # whatever followed would have a gap before it
                    self._failure = error
                    raise


def _json(kind: str, fields: dict[str, object]) -> str:
    return msgspec.json.encode({"type": kind, **fields}).decode()


def _basis_name(basis: Basis) -> str:
    for name, named in NAMED_BASES.items():
        if basis == named:
            return name
    return f"{math.degrees(basis.theta):g}:{math.degrees(basis.phi):g}"
