"""The package's front door, its credential files and its published schema."""

import subprocess
import sys
from pathlib import Path

import pytest

import entlink
from entlink.client import schema

DOCS = Path(__file__).parents[2] / "docs"


def modules_after(code):
    script = f"import sys; {code}; print(*sys.modules)"
    return subprocess.check_output([sys.executable, "-c", script], text=True).split()


def test_the_client_loads_only_when_it_is_used_and_numpy_not_even_then():
    assert "entlink.client" not in modules_after("from entlink import model")
    assert "numpy" not in modules_after("from entlink import *; Client, AsyncClient")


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
