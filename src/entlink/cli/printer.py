"""Prints orders and their pairs, as text or as JSON lines."""

import io
import math
import sys
import threading
from typing import Any

import msgspec

from entlink.client.blocking import BlockingOrder, Client
from entlink.client.blocks import MeasuredPair, StoredBlock, StoredPair
from entlink.client.events import Outcome
from entlink.model.orders import Quote, Terms
from entlink.model.physics import Basis, X, Y, Z
from entlink.model.runs import Runs, reaching, union
from entlink.model.time import in_words
from entlink.monitor.meanings import label, meaning

NAMED_BASES = {"X": X, "Y": Y, "Z": Z}
_BELL_SYMBOLS = ("Φ+", "Φ−", "Ψ+", "Ψ−")


class Printer:
    """Writes whole lines, from any thread."""

    def __init__(self, *, as_json: bool) -> None:
        self._as_json = as_json
        self._lock = threading.Lock()
        if isinstance(sys.stdout, io.TextIOWrapper):
            sys.stdout.reconfigure(errors="namereplace")  # or a label could fail its order

    def say(self, kind: str, text: str, **fields: object) -> None:
        self._write([_json(kind, fields) if self._as_json else text])

    def quote(self, quote: Quote, asked: Terms, order: str | None = None) -> None:
        reason, cause = quote.reason, quote.cause
        verdict = f"refused: {label(reason, cause)}" if reason else "would be admitted"
        lines = [f"{verdict}, with a chance of {quote.chance:.4g}"]
        if reason:
            lines[0] += f": {meaning(reason, cause)}"
        if quote.retry_after_ms is not None:
            lines.append(f"  try again in {in_words(round(quote.retry_after_ms))}")
        for offer in quote.counter_offers:
            confidence = offer.terms.confidence
            change = "" if confidence == asked.confidence else f", at confidence {confidence:g}"
            lines.append(f"  or ask for {offer.terms}{change} (chance {offer.chance:.4g})")
        if order:
            lines.append(f"  an operator can run `entlink explain {order}`")
        kind = "refused" if reason else "quote"
        self.say(kind, "\n".join(lines), order=order, **msgspec.structs.asdict(quote))

    def follow(self, client: Client, order: BlockingOrder[Any]) -> Outcome:
        """Print an order's pairs and its outcome. Stored qubits are released at once."""
        void: Runs = ()
        for block in order:
            if isinstance(block, StoredBlock):
                client.release(block)
                self._period(block)
            self._write([self._pair(pair) for pair in block])
            # The nodes forget a long order's voids, so print them now; but the last may yet grow.
            void = union(void, order.take_void(forget=True))
            growing = reaching(void[-1:], order.cursor.settled)
            self._void(order, void[: len(void) - len(growing)])
            void = growing
        outcome = order.outcome()
        self._void(order, union(void, order.take_void()))
        text = f"{order.name} {outcome}"
        self.say("outcome", text, order=order.name, state=outcome.state, reason=outcome.reason)
        return outcome

    def _period(self, block: StoredBlock) -> None:
        if block.period is not None:
            text = f"{block.order}: period {block.period} {'missed' if block.lost else 'served'}"
            self.say("period", text, order=block.order, period=block.period, served=not block.lost)

    def _void(self, order: BlockingOrder[Any], runs: Runs) -> None:
        for run in runs:
            text = f"{order.name}: the other end lost {run.first_pair} to {run.last_pair}"
            self.say("void", text, order=order.name, **msgspec.structs.asdict(run))

    def _pair(self, pair: StoredPair | MeasuredPair) -> str:
        if self._as_json:
            return _json("pair", msgspec.structs.asdict(pair) | {"bell": pair.bell.name})
        if isinstance(pair, StoredPair):
            detail = "lost" if pair.lost else f"fidelity ≥ {math.floor(pair.fidelity * 1e3) / 1e3}"
        else:
            detail = f"{_basis_name(pair.basis)} {pair.outcome}" if pair.basis else "lost"
        return f"{pair.id}  {_BELL_SYMBOLS[pair.bell]}  {detail}"

    def _write(self, lines: list[str]) -> None:
        with self._lock:
            sys.stdout.write("".join(line + "\n" for line in lines))
            sys.stdout.flush()


def _json(kind: str, fields: dict[str, object]) -> str:
    return msgspec.json.encode({"type": kind, **fields}).decode()


def _basis_name(basis: Basis) -> str:
    for name, named in NAMED_BASES.items():
        if basis == named:
            return name
    return f"{math.degrees(basis.theta):g}:{math.degrees(basis.phi):g}"
