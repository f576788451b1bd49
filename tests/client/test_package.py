"""The package's front door, its credential files and its published schema."""

import json
import re
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

import entlink
from entlink.client import schema

DOCS = Path(__file__).parents[2] / "docs"
APPLICATIONS_COMMANDS = "order", "receive", "reserve"


def modules_after(code):
    script = f"import sys; {code}; print(*sys.modules)"
    return subprocess.check_output([sys.executable, "-c", script], text=True).split()


def test_the_client_loads_only_when_it_is_used_and_numpy_not_even_then():
    assert "entlink.client" not in modules_after("from entlink import model")
    assert "numpy" not in modules_after("from entlink import *; Client, AsyncClient")


@pytest.mark.parametrize("command", ["status", "dashboard", "up", "plan", *APPLICATIONS_COMMANDS])
def test_a_command_works_without_the_module_in_c_or_says_what_to_install(command):
    script = "import runpy, sys; sys.modules['entlink._native'] = None"
    script += "; runpy.run_module('entlink', run_name='__main__')"
    run = [sys.executable, "-c", script, command, "--help"]
    done = subprocess.run(run, capture_output=True, text=True)
    if command in APPLICATIONS_COMMANDS:
        assert done.returncode == 0
    else:
        assert done.returncode == 2 and "client-only" in done.stderr


def test_the_module_in_c_uses_no_format_that_depends_on_the_headers_it_was_built_with():
    sources = "".join(path.read_text() for path in (DOCS.parent / "native").glob("*.c"))
    formats = re.findall(r'(?:PyArg_|Py_BuildValue|PyObject_Call)\w*\([^;]*?"([^;]*)', sources)
    assert formats and not any("#" in text for text in formats)


def test_a_credential_survives_its_file_and_keeps_its_token_private(tmp_path, monkeypatch):
    credential = entlink.Credential("alice", "a", "127.0.0.1", 20001, "hunter2")
    credential.save(path := tmp_path / "alice.json")
    monkeypatch.setenv("ENTLINK_CREDENTIAL", str(path))
    assert entlink.Credential.load() == credential
    assert path.stat().st_mode & 0o077 == 0
    assert "hunter2" not in repr(credential)


@pytest.mark.parametrize(
    ("text", "cause"), [(None, "No such file"), ("{}", "`app`"), ('{"version": 2}', "version")]
)
def test_a_bad_credential_file_is_named_with_its_fault(tmp_path, text, cause):
    path = tmp_path / "alice.json"
    if text:
        path.write_text(text)
    with pytest.raises(entlink.CredentialError, match=f"alice.json.*{cause}"):
        entlink.Client(path).connect()


def test_the_published_schema_is_current():
    published = (DOCS / "client-protocol.schema.json").read_text()
    fix = "python -m entlink.client.schema > docs/client-protocol.schema.json"
    assert published == schema.render(), f"run: {fix}"


def descriptions():
    """Each type of the schema and each of its fields, with its description or None."""
    for name, definition in json.loads(schema.render())["$defs"].items():
        if name not in ("Request", "Event"):
            yield name, definition.get("description")
        for field, part in definition.get("properties", {}).items():
            yield f"{name}.{field}", part.get("description")


def test_the_schema_describes_every_type_and_field():
    missing = [name for name, text in descriptions() if not text]
    assert missing == [], "give each a docstring, or a line in client/schema.toml"


def test_a_field_with_no_description_is_found(tmp_path, monkeypatch):
    texts = re.sub(r"\nuptime_s = .*", "", schema.TEXTS.read_text())
    monkeypatch.setattr(schema, "TEXTS", tmp_path / "schema.toml")
    schema.TEXTS.write_text(texts)
    assert [name for name, text in descriptions() if not text] == ["Report.uptime_s"]


def test_no_description_outlives_its_field_or_repeats_a_docstring():
    published = {text for _, text in descriptions()}
    tables = tomllib.loads(schema.TEXTS.read_text()).values()
    assert [text for table in tables for text in table.values() if text not in published] == []


def test_the_version_is_new_and_is_stated_in_one_place():
    """`pip` installs a wheel over an earlier release only if its version differs."""
    root = DOCS.parent
    version = tomllib.loads((root / "pyproject.toml").read_text())["project"]["version"]
    printed = subprocess.check_output([sys.executable, "-m", "entlink", "--version"], text=True)
    assert printed.split() == ["entlink", version]
    _, *earlier = re.findall(r"^## (\S+)", (root / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert earlier and version not in earlier
    for page in (root / "README.md", *DOCS.glob("*.md")):
        assert not re.search(r"entlink-\d", page.read_text()), page
