"""Each known issue links to an expected failure, and the manual links to each expected failure."""

import re
from importlib import import_module
from pathlib import Path

ROOT = Path(__file__).parents[1]
PAGES = [ROOT / "docs" / f"{name}.md" for name in ("known-issues", "limits", "upgrading")]
LINK = re.compile(r"\]\(\.\./([\w/]+\.py)#(test_\w+)\)")
WITHOUT_A_TEST = "Unreproduced", "Machine-dependent"


def marks_of(holder):
    marks = getattr(holder, "pytestmark", [])
    return marks if isinstance(marks, list) else [marks]


def is_expected_to_fail(module, test):
    marks = [*marks_of(module), *marks_of(test)]
    cases = [case for mark in marks if mark.name == "parametrize" for case in mark.args[1]]
    marks += [mark for case in cases for mark in getattr(case, "marks", ())]
    return any(mark.name == "xfail" and mark.kwargs.get("strict", True) for mark in marks)


def expected_failures():
    for path in *ROOT.glob("tests/**/test_*.py"), *ROOT.glob("checks/open_bugs/test_*.py"):
        if re.search("xfail|fails_if", path.read_text()):
            file = path.relative_to(ROOT)
            module = import_module(".".join(file.with_suffix("").parts))
            for name, test in vars(module).items():
                if name.startswith("test_") and is_expected_to_fail(module, test):
                    yield str(file), name


def test_the_manual_links_to_just_the_strict_expected_failures():
    linked = [link for page in PAGES for link in LINK.findall(page.read_text())]
    assert sorted(linked) == sorted(expected_failures())


def test_each_known_issue_has_a_test_or_says_why_not():
    last_cells = re.findall(r"^\| .* \| (.*) \|$", PAGES[0].read_text(), re.MULTILINE)
    others = {cell for cell in last_cells if not LINK.search(cell)}
    assert {"Test"} <= others <= {"Test", *WITHOUT_A_TEST}
