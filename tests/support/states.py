"""Textbook quantum mechanics on named qubits. It shares no code with the simulator."""

import numpy as np

I2 = np.eye(2)
GATES = {
    "x": np.array([[0, 1], [1, 0]]),
    "y": np.array([[0, -1j], [1j, 0]]),
    "z": np.diag([1, -1]),
    "h": np.array([[1, 1], [1, -1]]) / 2**0.5,
    "k": np.array([[1, -1j], [1j, -1]]) / 2**0.5,
    "s": np.diag([1, 1j]),
    "t": np.diag([1, 1j**0.5]),
    "cnot": np.eye(4)[[0, 1, 3, 2]],
    "cz": np.diag([1, 1, 1, -1]),
    "swap": np.eye(4)[[0, 2, 1, 3]],
}


def turn(axis, angle):
    return np.cos(angle / 2) * I2 - 1j * np.sin(angle / 2) * GATES[axis]


class State:
    """A density matrix. Its qubits begin as |0>, and the first is the most significant."""

    def __init__(self, names):
        self.names = [*names]
        self.matrix = np.diag([1 + 0j] + [0] * (2 ** len(self.names) - 1))

    def apply(self, gate, *names):
        whole = np.kron(gate, np.eye(self._put_first(names)))
        self.matrix = whole @ self.matrix @ whole.conj().T

    def found(self, name, bit, turned_by=I2):
        """The qubit gave this bit along Z, as seen after that turn. That must be possible."""
        self.apply(turned_by.conj().T @ np.diag([1 - bit, bit]) @ turned_by, name)
        chance = self.matrix.trace().real
        assert chance > 1e-9, f"{name} cannot have given {bit}"
        self.matrix /= chance

    def of(self, *names):
        others, size = self._put_first(names), 2 ** len(names)
        return np.einsum("ikjk", self.matrix.reshape(size, others, size, others))

    def allows(self, matrix, *names):
        """Whether any measurements of the other qubits can leave these in that state."""
        weights, vectors = np.linalg.eigh(self.of(*names))
        impossible = vectors[:, weights < 1e-10]
        return (impossible.conj().T @ np.array(matrix) @ impossible).trace().real < 1e-5

    def _put_first(self, names):
        """Returns the dimension of the other qubits."""
        order = [*names, *(name for name in self.names if name not in names)]
        axes, count = [*map(self.names.index, order)], len(order)
        tensor = self.matrix.reshape([2] * 2 * count).transpose(*axes, *(a + count for a in axes))
        self.names, self.matrix = order, tensor.reshape(2**count, 2**count)
        return 2 ** (count - len(names))
