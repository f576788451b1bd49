"""The folder that a replay leaves: its records, and what is made from them."""

import gc
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from entlink.lab.audit.check import audit_folder
from entlink.lab.audit.records import HISTORY, TRUTH
from entlink.lab.audit.report import AuditReport, Kind, RecordError
from entlink.lab.bench.errors import BenchError
from entlink.lab.bench.report.figures import Figures, compute_figures
from entlink.lab.bench.report.page import page
from entlink.lab.bench.report.results import collect_results, write_results
from entlink.lab.bench.settings import Settings
from entlink.lab.bench.usage import Usage
from entlink.lab.scenario import Scenario, write_scenario


@dataclass(frozen=True)
class Outputs:
    folder: Path

    @property
    def history(self) -> Path:
        return self.folder / HISTORY

    @property
    def truth(self) -> Path:
        return self.folder / TRUTH

    @property
    def logs(self) -> Path:
        return self.folder / "logs.jsonl"

    @property
    def results(self) -> Path:
        return self.folder / "results.csv"

    @property
    def figures(self) -> Path:
        return self.folder / "report.json"

    @property
    def page(self) -> Path:
        return self.folder / "report.html"

    def begin(self, scenario: Scenario, source: Path | None = None) -> None:
        """Remove an earlier run's files, which must not pass for this one's, and save a copy of
        the scenario, unless that would overwrite its `source`."""
        for path in (self.history, self.truth, self.logs, self.results, self.figures, self.page):
            path.unlink(missing_ok=True)
        copy = self.folder / "scenario"
        if source is None or source.resolve() != copy.resolve():
            write_scenario(scenario, copy)

    def conclude(
        self,
        title: str,
        scenario: Scenario,
        settings: Settings,
        usages: Sequence[Usage],
        *,
        virtual: bool = False,
    ) -> tuple[Figures, AuditReport]:
        """Audit the records, and write the results and the reports."""
        gc.disable()  # Millions of objects, none of them garbage.
        try:
            report = audit_folder(self.folder, scenario)
            results = collect_results(scenario, report, one_clock=len(usages) == 1)
            figures = compute_figures(scenario, results, report, settings, usages, virtual=virtual)
        except RecordError as error:
            raise BenchError(f"the records cannot be audited: {error}") from error
        finally:
            gc.enable()
        write_results(results, self.results)
        self.figures.write_bytes(msgspec.json.format(msgspec.json.encode(figures)) + b"\n")
        overstated = {v.link or "" for v in report.violations if v.kind == Kind.CHANCES_OVERSTATED}
        self.page.write_text(page(title, figures, results, overstated), encoding="utf-8")
        return figures, report
