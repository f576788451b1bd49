"""Qubits as small state vectors. Noise is sampled, so each history stays a pure state."""

import math
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass
from functools import cache
from itertools import compress, product
from operator import mul

from entlink.simulator.processor.gates import PAULIS, Gate

Draw = Callable[[Sequence[float]], int]
"""It picks an index with these chances."""
Amplitudes = list[complex]

MAX_ENTANGLED = 12
_ROOT_HALF = math.sqrt(0.5)


@dataclass(slots=True, eq=False)
class _State:
    qubits: list[Hashable]
    """The first is the most significant bit of an amplitude's index."""
    amplitudes: Amplitudes

    def halves(self, qubit: Hashable) -> tuple[Amplitudes, Amplitudes]:
        """The amplitudes in which the qubit is 0, and 1. It becomes the state's first."""
        qubits, amplitudes = self.qubits, self.amplitudes
        if place := qubits.index(qubit):
            zeros, ones = _masks(len(qubits), place)
            amplitudes = self.amplitudes = [
                *compress(amplitudes, zeros),
                *compress(amplitudes, ones),
            ]
            qubits.insert(0, qubits.pop(place))
        middle = len(amplitudes) // 2
        return amplitudes[:middle], amplitudes[middle:]

    def bring_forward(self, qubits: Sequence[Hashable]) -> None:
        for qubit in reversed(qubits):
            self.halves(qubit)


@cache
def _masks(size: int, place: int) -> tuple[bytes, bytes]:
    run, repeats = 1 << size - 1 - place, 1 << place
    return (b"\1" * run + b"\0" * run) * repeats, (b"\0" * run + b"\1" * run) * repeats


class States:
    """Any hashable value can name a qubit."""

    def __init__(self, draw: Draw) -> None:
        self._draw = draw
        self._states: dict[Hashable, _State] = {}

    def __contains__(self, qubit: Hashable) -> bool:
        return qubit in self._states

    def __len__(self) -> int:
        return len(self._states)

    def beside(self, qubit: Hashable) -> Sequence[Hashable]:
        """All the qubits of its state, or none if there is no such qubit."""
        return self._states[qubit].qubits if qubit in self._states else ()

    def add(self, qubit: Hashable, bit: int = 0) -> None:
        self._add(_State([qubit], [1 - bit, bit]))

    def add_pair(self, first: Hashable, second: Hashable) -> None:
        self._add(_State([first, second], [_ROOT_HALF, 0, 0, _ROOT_HALF]))

    def rename(self, old: Hashable, new: Hashable) -> None:
        assert new not in self._states
        state = self._states[new] = self._states.pop(old)
        state.qubits[state.qubits.index(old)] = new

    def apply(self, qubit: Hashable, gate: Gate) -> None:
        state, (a, b, c, d) = self._states[qubit], gate
        pairs = list(zip(*state.halves(qubit), strict=True))
        state.amplitudes = [a * x + b * y for x, y in pairs] + [c * x + d * y for x, y in pairs]

    def control(self, control: Hashable, target: Hashable, *, flips: bool) -> None:
        """Apply CNOT if it `flips`, and otherwise CZ."""
        state = self._joined(control, target)
        state.halves(target)
        off, on = state.halves(control)
        zero, one = on[: len(on) // 2], on[len(on) // 2 :]
        state.amplitudes = off + (one + zero if flips else zero + [-x for x in one])

    def depolarise(self, qubits: Sequence[Hashable], chance: float) -> None:
        """With this chance, the qubits are left fully mixed."""
        if chance and self._draw((1 - chance, chance)):
            for qubit in qubits:
                self.apply(qubit, PAULIS[self._draw((0.25,) * 4)])

    def measure(self, qubit: Hashable) -> int:
        """Measure in Z. The qubit leaves, so this also serves to discard one."""
        state = self._states.pop(qubit)
        halves = state.halves(qubit)
        norms = [math.hypot(*map(abs, half)) for half in halves]
        bit = self._draw([norm * norm for norm in norms])
        scale = 1 / norms[bit]
        state.amplitudes = [scale * x for x in halves[bit]]
        del state.qubits[0]
        return bit

    def density(self, qubits: Sequence[Hashable]) -> list[Amplitudes]:
        """Their density matrix in this history. The first qubit is the most significant."""
        rows = list(product((0, 1), repeat=len(qubits)))
        matrix: list[Amplitudes] = [[1] * len(rows) for _ in rows]
        for state in dict.fromkeys(map(self._states.__getitem__, qubits)):
            inside = [qubit in state.qubits for qubit in qubits]
            state.bring_forward([*compress(qubits, inside)])
            size = len(state.amplitudes) >> sum(inside)
            kets = {
                bits: state.amplitudes[index * size : (index + 1) * size]
                for index, bits in enumerate(product((0, 1), repeat=sum(inside)))
            }
            own = [kets[(*compress(bits, inside),)] for bits in rows]
            for j, ket in enumerate(own):
                bra = [x.conjugate() for x in ket]
                for row, other in zip(matrix, own, strict=True):
                    row[j] *= sum(map(mul, other, bra))
        return matrix

    def _add(self, state: _State) -> None:
        assert self._states.keys().isdisjoint(state.qubits)
        self._states |= dict.fromkeys(state.qubits, state)

    def _joined(self, first: Hashable, second: Hashable) -> _State:
        state, other = self._states[first], self._states[second]
        if state is not other:
            assert len(state.qubits) + len(other.qubits) <= MAX_ENTANGLED
            state.amplitudes = [x * y for x in state.amplitudes for y in other.amplitudes]
            state.qubits += other.qubits
            self._states |= dict.fromkeys(other.qubits, state)
        return state
