"""The tally of a check. Every question ends as passed, broken or undecided."""

from collections import Counter, defaultdict

EXAMPLES_SHOWN = 3


class Findings:
    def __init__(self):
        self.passed: Counter[str] = Counter()
        self.undecided: Counter[str] = Counter()
        self.broken: dict[str, list[str]] = defaultdict(list)
        self.figures: dict[str, object] = {}

    def expect(self, check: str, holds: bool, evidence: object, excused: bool = False) -> None:
        """`excused` means that the records cannot show whose fault a failure is."""
        if holds:
            self.passed[check] += 1
        elif excused:
            self.undecided[check] += 1
        else:
            self.broken[check].append(str(evidence))

    def cannot_decide(self, check: str) -> None:
        self.undecided[check] += 1

    def adopt(self, other: "Findings", numbers: tuple[str, ...]) -> None:
        """Takes over its results for the checks with these numbers."""
        for check in {*other.passed, *other.undecided, *other.broken}:
            if check.split()[0] in numbers:
                self.passed[check] += other.passed[check]
                self.undecided[check] += other.undecided[check]
                if check in other.broken:
                    self.broken[check] += other.broken[check]

    def __str__(self) -> str:
        lines = [f"{'check':34}{'passed':>10}{'undecided':>11}{'broken':>8}"]
        for check in sorted({*self.passed, *self.undecided, *self.broken}):
            broken = len(self.broken.get(check, ()))
            lines.append(f"{check:34}{self.passed[check]:10}{self.undecided[check]:11}{broken:8}")
        lines += [f"{name}: {value}" for name, value in self.figures.items()]
        for check, cases in sorted(self.broken.items()):
            lines += [f"BROKEN {check}: {case[:400]}" for case in cases[:EXAMPLES_SHOWN]]
        lines.append("Some promises are broken." if self.broken else "No promise is broken.")
        return "\n".join(lines)
