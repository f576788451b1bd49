"""Every relative link in the project's Markdown leads to a file, and to a heading or test in it."""

import re
from collections import Counter
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
PATTERNS = "*.md", "docs/**/*.md", "checks/**/*.md", "journal/README.md"
PAGES = sorted(page for pattern in PATTERNS for page in ROOT.glob(pattern))


def prose(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def anchors(page):
    """GitHub drops a heading's punctuation, joins its words by hyphens, and numbers repeats."""
    seen = Counter()
    for heading in re.findall(r"^#+ (.*)", prose(page), re.MULTILINE):
        words = re.sub(r"\]\(.*?\)|[^\w -]", "", heading.strip().lower())
        anchor = words.replace(" ", "-")
        yield f"{anchor}-{seen[anchor]}" if seen[anchor] else anchor
        seen[anchor] += 1


def functions(source):
    return re.findall(r"^def (\w+)", source.read_text(), re.MULTILINE)


def broken_links(page):
    for link in re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page))):
        if re.match(r"[a-z]+:", link):
            continue
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        names = functions if target.suffix == ".py" else anchors
        if not target.exists() or (anchor and anchor not in names(target)):
            yield link


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_every_link_resolves(page):
    assert list(broken_links(page)) == []


def test_a_missing_file_or_heading_is_found(tmp_path):
    (tmp_path / "other.md").write_text("# 1. The `Φ+` frame\n\n```sh\n# Comment\n```\n")
    (page := tmp_path / "page.md").write_text(
        "# Top\n# Top\n"
        "[a](other.md#1-the-φ-frame) [b](#top-1) [c](https://example.org/#x) `d[0](e)`\n"
        "[f](gone.md) [`g`](other.md#comment) [h](#top-2)\n"
    )
    assert list(broken_links(page)) == ["gone.md", "other.md#comment", "#top-2"]


def test_a_missing_test_is_found(tmp_path):
    (tmp_path / "test.py").write_text("def test_a():\n    pass\n")
    (page := tmp_path / "page.md").write_text("[a](test.py#test_a) [b](test.py#test_b)")
    assert list(broken_links(page)) == ["test.py#test_b"]
