"""The code in the README and the manual runs, and their tables are complete."""

import csv
import re
import shlex
import signal
import subprocess
import sys
import typing
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

import msgspec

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
    program, *arguments = shlex.split(line.removesuffix("&"), comments=True)
    command = [*PROGRAMS[program], *arguments]
    if not line.endswith("&"):
        done = subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, text=True, check=False)
        assert done.returncode == (1 if line.endswith("# exits with 1") else 0), (line, done.stdout)
        return done.stdout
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


def follow(guide, folder):
    """Save a guide's files and run its commands, and return what each line printed, by its text."""
    printed = defaultdict(str)
    with ExitStack() as jobs:
        for language, text in blocks(guide):
            if language == "csv":
                assert text == (ROOT / "examples" / "links.csv").read_text()
                (folder / "links.csv").write_text(text)
            elif language == "python":
                (folder / text.split()[1]).write_text(text)
            elif language == "sh":
                for line in text.splitlines():
                    printed[line] += shell(line, folder, jobs)
    return printed


def test_the_guide_to_applications_works_from_an_empty_folder(tmp_path):
    printed = follow("docs/applications.md", tmp_path)
    assert printed["python keep.py"].endswith("fulfilled\n")
    assert re.search(r"period \d+ \[", printed["python loop.py"])
    assert printed["python stream.py"] == 2 * "2000 outcomes, fulfilled\nA look-up says fulfilled\n"
    refusal = r"refused: hopeless.*\n0\.\d+ for \d+ stored pair"
    assert re.search(refusal, printed["python hopeless.py"])
    assert printed["python burst.py"].split() == 6 * ["fulfilled"]
    assert printed["python window.py"].endswith("In the window: fulfilled\n")
    assert printed["python voids.py"] == "100 pairs are at both ends\n"


def test_the_guide_to_networks_works_from_an_empty_folder(tmp_path):
    printed = follow("docs/network.md", tmp_path)
    output = "".join(printed.values())
    for result in (
        "a/alice/job-1 fulfilled",
        "health  ok",
        "It was refused because the link has too few qubits",
        "share 0.3, duration 12 h",
        "a:b is drained, and makes no attempts.",
        "c serves again.",
        "c has caught up.",
    ):
        assert result in output
    assert "refused: too_few_qubits" in printed["entlink refusals alice"]
    assert "a/key/night" in printed["entlink windows"]
    bill = csv.DictReader(printed["entlink usage --app alice --per month --csv"].splitlines())
    assert [(row["state"], row["fulfilled"], row["pairs"]) for row in bill] == [
        ("complete", "1", "4")
    ]


def test_the_page_on_resuming_runs_as_one_program(cluster, tmp_path):
    (tmp_path / "network").symlink_to(cluster.layout.directory)
    code = "".join(text for language, text in blocks("docs/resuming.md") if language == "python")
    (tmp_path / "reference.py").write_text(code)
    with ExitStack() as jobs:
        shell("entlink receive --as b/bob --orders 1 &", tmp_path, jobs)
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


def test_every_reason_has_its_row_and_every_message_is_named():
    missing = [reason for reason in Reason if f"\n| `{reason}` |" not in page("docs/client.md")]
    for message in typing.get_args(wire.Request | wire.Event):
        if f"`{message.__struct_config__.tag}`" not in page("docs/client-protocol.md"):
            missing.append(message)
    assert missing == []


def test_the_transcript_is_valid():
    ((_, transcript),) = blocks("docs/client-protocol.md")
    types = {">": wire.Request, "<": wire.Event}
    lines = [msgspec.json.decode(line[2:], type=types[line[0]]) for line in transcript.splitlines()]
    assert isinstance(lines[-1], wire.Recorded)
