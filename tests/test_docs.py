"""The code in the README and the manual runs, and their tables are complete."""

import re
import shlex
import signal
import subprocess
import sys
import typing
from contextlib import ExitStack
from pathlib import Path

import msgspec
import pytest

from entlink import Reason
from entlink.wire import client_messages as wire

ROOT = Path(__file__).parents[1]
PROGRAMS = {"python": [sys.executable], "entlink": [sys.executable, "-m", "entlink"]}


def page(name):
    return (ROOT / name).read_text()


def blocks(name):
    return re.findall(r"^```(\w+)\n(.*?)^```", page(name), re.MULTILINE | re.DOTALL)


def shell(line, folder, jobs):
    """Run a line, and return its output. One that ends in `&` runs on, once it is ready."""
    program, *arguments = shlex.split(line.removesuffix("&"))
    command = [*PROGRAMS[program], *arguments]
    if not line.endswith("&"):
        return subprocess.check_output(command, cwd=folder, text=True)
    job = subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True)
    jobs.enter_context(job)
    jobs.callback(job.send_signal, signal.SIGTERM)
    assert any(re.search("Ready|accepts", output) for output in job.stdout)
    return ""


def test_the_readme_orders_pairs(tmp_path):
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    (script,) = [text for language, text in blocks("README.md") if language == "sh"]
    with ExitStack() as jobs:
        output = "".join(shell(line, tmp_path, jobs) for line in script.splitlines())
    assert output.count("fidelity ≥") == 2
    assert output.endswith("fulfilled\n")


def test_the_tutorial_works_from_an_empty_folder(tmp_path):
    output = ""
    with ExitStack() as jobs:
        for language, text in blocks("docs/tutorial.md"):
            if language == "csv":
                assert text == (ROOT / "examples" / "links.csv").read_text()
                (tmp_path / "links.csv").write_text(text)
            elif language == "python":
                (tmp_path / text.split()[1]).write_text(text)
            elif language == "sh":
                output += "".join(shell(line, tmp_path, jobs) for line in text.splitlines())
    assert output.count("fulfilled") == 3
    assert re.search(r"period \d+ \[", output) and "2000 outcomes" in output
    assert re.search(r"refused: hopeless.*\n0\.\d+ for \d+ stored pair", output)


@pytest.mark.parametrize(("name", "orders"), [("docs/client.md", 3), ("docs/resuming.md", 1)])
def test_a_reference_page_runs_as_one_program(cluster, tmp_path, name, orders):
    (tmp_path / "network").symlink_to(cluster.layout.directory)
    code = "".join(text for language, text in blocks(name) if language == "python")
    (tmp_path / "reference.py").write_text(code)
    with ExitStack() as jobs:
        shell(f"entlink receive --as b/bob --orders {orders} &", tmp_path, jobs)
        assert shell("python reference.py", tmp_path, jobs).endswith("fulfilled\n")


def test_the_first_program_swaps(cluster, tmp_path):
    (tmp_path / "network").symlink_to(cluster.layout.directory)
    (code,) = [text for language, text in blocks("docs/programs.md") if language == "python"]
    (tmp_path / "swap.py").write_text(code)
    assert re.search(r"found \[[01]\] \[[01]\]", shell("python swap.py", tmp_path, None))


def test_the_first_group_gives_both_ends_the_same_number_of_bits(cluster, tmp_path):
    (tmp_path / "network").symlink_to(cluster.layout.directory)
    ((_, code),) = blocks("docs/groups.md")
    (tmp_path / "group.py").write_text(code)
    assert len(re.findall(r"\[[01](?:, [01]){3}\]", shell("python group.py", tmp_path, None))) == 4


def test_every_reason_and_message_has_its_row():
    missing = [reason for reason in Reason if f"\n| `{reason}` |" not in page("docs/client.md")]
    for message in typing.get_args(wire.Request | wire.Event):
        if f"\n| `{message.__struct_config__.tag}` |" not in page("docs/client-protocol.md"):
            missing.append(message)
    assert missing == []


def test_the_transcript_is_valid():
    ((_, transcript),) = blocks("docs/client-protocol.md")
    types = {">": wire.Request, "<": wire.Event}
    lines = [msgspec.json.decode(line[2:], type=types[line[0]]) for line in transcript.splitlines()]
    assert isinstance(lines[-1], wire.Recorded)
