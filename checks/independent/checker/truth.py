"""What the simulator says really happened, and the physics of docs/physics.md."""

import math
from base64 import b64decode
from collections import defaultdict
from dataclasses import dataclass

# For each Bell label: +1 if the ends agree when both measure X, Y or Z, and -1 if they differ.
CORRELATIONS = [(1, -1, 1), (-1, 1, 1), (1, 1, -1), (-1, -1, -1)]


@dataclass(slots=True)
class TruePair:
    bell: int
    clock: str
    born: int
    fidelity: float | None  # when it was new, if not the calibration's
    setting: float | None
    readings: tuple | None = None  # if measured at once: (basis index, bit) at each end

    def fidelity_at(self, mean_age_ns: float, calibration: dict) -> float:
        decay = math.exp(-mean_age_ns / 1e6 / calibration["decay_ms"])
        return 0.25 + ((self.fidelity or calibration["fidelity"]) - 0.25) * decay


class Truth:
    def __init__(self, entries: list[dict]):
        self.pairs: dict[str, TruePair] = {}
        self.reused: list[str] = []
        self.endings: dict[tuple[str, str, int], tuple[int, bool]] = {}
        self.made_at: dict[str, list[int]] = defaultdict(list)
        self.closed: dict[str, bool] = {}  # whether a link's record has its last line
        self.clocks: dict[str, str] = {}
        clock = ""
        for entry in entries:
            match entry["type"]:
                case "header":
                    clock = entry["clock"]
                case "born":
                    self._add(entry, entry["seq"], entry["bell"], clock)
                case "measured_batch":
                    self._add_measured(entry, clock)
                case "halves_ended":
                    for born in entry["born"]:
                        half = entry["link"], entry["node"], born
                        self.endings.setdefault(half, (entry["t"], entry["by_application"]))
                case "closed" | "down":
                    self.closed[entry["link"]] = entry["type"] == "closed"

    def ending(self, pair_id: str, node: str) -> tuple[int, bool] | None:
        """When the half at this node stopped being stored, and whether its application did it."""
        return self.endings.get((link_of(pair_id), node, self.pairs[pair_id].born))

    def _add(self, entry: dict, seq: int, bell: int, clock: str, readings=None) -> None:
        made = entry["t"], entry.get("fidelity"), entry.get("setting")
        pair = TruePair(bell, clock, *made, readings)
        pair_id = f"{entry['prefix']}{seq:012x}"
        if pair_id in self.pairs:
            self.reused.append(pair_id)
        self.pairs[pair_id] = pair
        self.clocks[link_of(pair_id)] = pair.clock
        self.made_at[link_of(pair_id)].append(pair.born)

    def _add_measured(self, entry: dict, clock: str) -> None:
        columns = (b64decode(entry[k]) for k in ("bells", "bases_a", "bits_a", "bases_b", "bits_b"))
        for seq, bell, *read in zip(entry["seqs"], *columns, strict=True):
            readings = tuple(read[:2]), tuple(read[2:])
            self._add(entry, seq, bell, clock, readings)


def link_of(pair_id: str) -> str:
    return pair_id.partition("/")[0]


def chance_of_agreeing(bell: int, pair_fidelity: float, basis_a: list, basis_b: list) -> float:
    def axis(theta: float, phi: float) -> tuple[float, float, float]:
        return math.sin(theta) * math.cos(phi), math.sin(theta) * math.sin(phi), math.cos(theta)

    terms = zip(CORRELATIONS[bell], axis(*basis_a), axis(*basis_b), strict=True)
    return (1 + (4 * pair_fidelity - 1) / 3 * sum(t * a * b for t, a, b in terms)) / 2
