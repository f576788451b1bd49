"""CSV as spreadsheets save it, with errors that name the file, the row and the column."""

import csv
import io
import re
from collections.abc import Callable, Iterator, Sequence
from difflib import SequenceMatcher
from functools import cached_property
from pathlib import Path
from typing import TypeVar, cast

from entlink.lab.scenario import numerals
from entlink.runtime.errors import listed

Value = TypeVar("Value")

DELIMITERS = ",;\t|"
MAX_ROWS_ABOVE_HEADER = 50
MIN_CELLS = 3
"""Every row of every file has more."""
_THOUSANDS = re.compile(r"[1-9]\d{0,2},\d{3}(\.\d+)?")
_PADDED = re.compile(r"[1-9]\d{0,2},0\d\d(\.\d+)?")
_DECIMAL_COMMA = re.compile(r"\d+,\d+(\.\d+)?%?")


class ScenarioError(ValueError):
    """A scenario file cannot be used. The message says where and why."""


class CsvTable:
    """The named columns of one file. Rows are numbered as a spreadsheet shows them.

    Problems with rows are collected, and `check` raises them all at once.
    """

    def __init__(self, path: Path, columns: Sequence[str], optional: Sequence[str] = ()) -> None:
        """Of the `columns`, those that are `optional` read as empty cells if they are missing."""
        self.path = path
        self._row_numbers: list[int] = []
        self._split: dict[str, dict[int, str]] = {}  # by column and index, if that is of numbers
        self._lengths: list[int] = []  # as written, with empty cells at the end
        self._problems: dict[int, dict[str, str]] = {}  # by row number and column
        text = _read_text(path)
        self.delimiter, header_row, header = self._find_header(text, columns, optional)
        rows = self._body(text, header_row, len(header))
        if self.delimiter == ",":
            self._find_split_numbers(rows, header, columns)
        self._cells = {name: [row[at] for row in rows] for at, name in enumerate(header)
                       if name in columns}  # fmt: skip
        self._cells = {name: [""] * len(rows) for name in optional} | self._cells

    def column(self, name: str, parse: Callable[[str], Value]) -> list[Value]:
        """Every cell of a column. `parse` raises ValueError with what a cell should have been.

        Only those cells that are `sound` have a value.
        """
        cells = self._cells[name]
        values: dict[str, Value] = {}
        problems: dict[str, str] = {}
        for cell in dict.fromkeys(cells):
            try:
                values[cell] = parse(cell.strip())
            except ValueError as problem:
                problems[cell] = str(problem)
        for index, cell in enumerate(cells if problems else ()):
            if cell in problems:
                self.complain(index, name, problems[cell])
        for index, doubt in self._split.get(name, {}).items():
            if type(values.get(cells[index])) in (int, float):
                self.complain(index, name, doubt)
        return cast(list[Value], [values.get(cell) for cell in cells])

    def sound(self, index: int, *columns: str) -> bool:
        return self._problems.get(self.row_number(index), {}).keys().isdisjoint(columns)

    def complain(self, index: int, column: str, problem: str) -> None:
        """Only a cell's first problem counts."""
        cell = self._cells[column][index].strip()
        shown = repr(cell[:80]) if cell else "the empty cell"
        in_row = self._problems.setdefault(self.row_number(index), {})
        in_row.setdefault(column, f", column {column}: {shown} {problem}")

    def check(self) -> None:
        lines = [
            f"{self.path}, row {number}{problem}"
            for number, in_row in sorted(self._problems.items())
            for problem in in_row.values()
        ]
        if lines:
            raise ScenarioError(listed(lines))

    def row_number(self, index: int) -> int:
        return self._row_numbers[index]

    @cached_property
    def decimal_mark(self) -> str | None:
        """The one that the file's unambiguous numbers use; None if they do not settle it."""
        cells = {numerals.digits_of(cell) for column in self._cells.values() for cell in column}
        marks = set(map(numerals.decimal_mark_shown, cells)) - {None}
        if not marks and self.delimiter == "," and not any("," in cell for cell in cells):
            return "."
        return marks.pop() if len(marks) == 1 else None

    def _find_header(
        self, text: str, columns: Sequence[str], optional: Sequence[str]
    ) -> tuple[str, int, list[str]]:
        """The delimiter, row number and names of the row that holds most of the columns."""
        lines = io.StringIO(text)
        top = [lines.readline() for _ in range(MAX_ROWS_ABOVE_HEADER + 1)]
        try:
            candidates = [
                (delimiter, number, [_column_name(cell) for cell in row])
                for delimiter in DELIMITERS
                for number, row in enumerate(_rows("".join(top), delimiter), 1)
            ]
        except csv.Error as problem:
            raise ScenarioError(f"{self.path} is not a CSV file: {problem}") from None
        wanted = set(columns)
        best = max(candidates, key=lambda c: len(wanted.intersection(c[2])), default=None)
        if best is None or wanted.isdisjoint(best[2]):
            needed = ",".join(name for name in columns if name not in optional)
            raise ScenarioError(f"{self.path} has no header row; it needs {needed}")
        _, number, header = best
        others = [name for name in header if name not in wanted]
        for name in columns:
            if header.count(name) > 1:
                flaw = "appears twice in the header"
            elif name in header:
                continue
            elif like := next((other for other in others if _resembles(other, name)), None):
                flaw = f"is missing from the header; rename {like!r}, which looks like it"
            elif name in optional:
                continue
            else:
                flaw = "is missing from the header"
            self._problems.setdefault(number, {})[name] = f": column {name} {flaw}"
        self.check()
        while not header[-1]:
            header.pop()
        return best

    def _body(self, text: str, header_row: int, width: int) -> list[list[str]]:
        rows = []
        number = 0
        try:
            # Only an open quote can swallow the empty row that is added here.
            for number, row in enumerate(_rows(text + "\n\n", self.delimiter), 1):
                last_row = row
                if any(self._hides_a_row(cell) for cell in row if "\n" in cell):
                    raise self._open_quote(number)
                if number < header_row and _looks_like_data(row, width):
                    above = (
                        f": this looks like data, but the header is below it, in row {header_row}"
                    )
                    self._problems[number] = {"": above}
                if number <= header_row or not "".join(row).strip():
                    continue
                length = len(row)
                if length != width:
                    if "".join(row[width:]).strip():
                        self._problems[number] = {
                            "": f": more cells than the header's {width}; "
                            f"put quotes around any value that contains {self.delimiter!r}"
                        }
                        continue
                    row += [""] * (width - length)
                rows.append(row)
                self._row_numbers.append(number)
                self._lengths.append(length)
        except csv.Error as problem:
            raise ScenarioError(f"{self.path}, row {number + 1}: {problem}") from None
        if last_row:
            raise self._open_quote(number)
        return rows

    def _find_split_numbers(
        self, rows: list[list[str]], header: list[str], columns: Sequence[str]
    ) -> None:
        """An unquoted `2,000` is two cells, and a column that is not read can take one of them.

        Spreadsheets quote it, and make all rows equally long.
        """
        is_read = [name in columns for name in header]
        spills = [at for at in range(1, len(header)) if is_read[at - 1] and not is_read[at]]
        usual = min([len(header), *self._lengths]) if spills else 0
        has_words = {
            at: any(row[at].strip() and not _is_number(row[at]) for row in rows) for at in spills
        }
        for index, (row, length) in enumerate(zip(rows, self._lengths, strict=True)):
            for spill in (at for at in spills if _is_number(row[at])):
                for at in filter(is_read.__getitem__, range(spill)):
                    whole = f"{row[at].strip()},{row[at + 1].strip()}"
                    split = _DECIMAL_COMMA if at + 1 == spill else _THOUSANDS
                    unusual = _THOUSANDS if has_words[spill] else _PADDED
                    if unusual.fullmatch(whole) or (length > usual and split.fullmatch(whole)):
                        self._split.setdefault(header[at], {})[index] = (
                            f"begins {whole!r}, which may be one number or two cells; "
                            f"put quotes around it, or write {row[at].strip()}.0"
                        )

    def _hides_a_row(self, cell: str) -> bool:
        """A note may have several lines, but it is not cut into cells with numbers in them."""
        pieces = [numerals.digits_of(piece) for piece in cell.split(self.delimiter)]
        return len(pieces) > MIN_CELLS and any(map(numerals.is_numeral, pieces))

    def _open_quote(self, number: int) -> ScenarioError:
        return ScenarioError(
            f'{self.path}, row {number}: a quote (") is not closed, and would hide the rows below; '
            'remove it, or write the cell as """"'
        )


def _read_text(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError as problem:
        row = problem.object.count(b"\n", 0, problem.start) + 1
        raise ScenarioError(f'{path}, row {row}: not UTF-8 text; save it as "CSV UTF-8"') from None
    except OSError as problem:
        raise ScenarioError(f"{path}: {problem.strerror}") from None


def _rows(text: str, delimiter: str) -> Iterator[list[str]]:
    return csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True)


def _is_number(cell: str) -> bool:
    return numerals.is_numeral(numerals.digits_of(cell))


def _looks_like_data(row: list[str], width: int) -> bool:
    """A title does not fill most of the columns, with numbers among them."""
    cells = [numerals.digits_of(cell) for cell in row if cell.strip()]
    return len(cells) > width / 2 and any(map(numerals.is_numeral, cells))


def _column_name(cell: str) -> str:
    return "_".join(cell.casefold().replace("-", " ").split())


def _resembles(heading: str, column: str) -> bool:
    """It is the column's name with a unit, or with a slip of the pen."""
    without_unit = heading.replace("[", "(").partition("(")[0].rstrip("_")
    return SequenceMatcher(None, without_unit, column).ratio() >= 0.9
