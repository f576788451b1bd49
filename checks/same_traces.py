"""Show that this checkout behaves exactly as a commit does, on the seed search's cases.

    python checks/same_traces.py [COMMIT] [--seeds 200] [--first 0] [--draw DRAW] [--jobs N]

A trace has the time of every process's every turn, each client's lines, each sync and each fault.
Names in the source are not part of it, nor are a chance's digits beyond the sixth.
The default commit is where this branch left `main`.
"""

import argparse
import hashlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from entlink.lab.virtual.search.draw import DRAWS
from entlink.lab.virtual.search.trial import run_case

ROOT = Path(__file__).resolve().parents[1]
NATIVE = Path("src/entlink/_native.abi3.so")
LAST_DIGITS = re.compile(r'(?<="chance":0\.\d{6})\d+')


def digest(case):
    draw, seed = case
    trace = hashlib.blake2b(digest_size=8)

    def note(*line):
        trace.update(LAST_DIGITS.sub("", repr(line)).encode())

    result = run_case(DRAWS[draw](seed), note)
    trace.update(repr(([each.kind for each in result.failures], result.tally)).encode())
    return trace.hexdigest()


def digests_of(tree, cases, jobs):
    """Runs this file on another tree's source."""
    command = [sys.executable, __file__, "--digests", f"--jobs={jobs}"]
    environment = os.environ | {"PYTHONPATH": str(tree / "src")}
    printed = subprocess.check_output(command, input=json.dumps(cases), env=environment, text=True)
    return printed.split()


def git(*arguments):
    return subprocess.check_output(["git", *arguments], cwd=ROOT)


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("commit", nargs="?")
    parser.add_argument("--seeds", type=int, default=200, help="of each draw")
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--draw", action="append", choices=DRAWS, help="default: all")
    parser.add_argument("--jobs", type=int, default=min(8, len(os.sched_getaffinity(0))))
    parser.add_argument("--digests", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.digests:
        with ProcessPoolExecutor(args.jobs) as pool:
            print(*pool.map(digest, json.load(sys.stdin), chunksize=5))
        return 0

    commit = args.commit or git("merge-base", "HEAD", "main").decode().strip()
    seeds = range(args.first, args.first + args.seeds)
    cases = [(draw, seed) for draw in args.draw or DRAWS for seed in seeds]
    with tempfile.TemporaryDirectory() as folder:
        # Both are copies, so that work can go on in the checkout.
        theirs, ours = Path(folder, "theirs"), Path(folder, "ours")
        shutil.copytree(ROOT / "src", ours / "src")
        theirs.mkdir()
        subprocess.run(["tar", "-xC", theirs], input=git("archive", commit, "src"), check=True)
        shutil.copy(ROOT / NATIVE, theirs / NATIVE)
        before, after = (digests_of(tree, cases, args.jobs) for tree in (theirs, ours))
    changed = [case for case, old, new in zip(cases, before, after, strict=True) if old != new]
    for draw, seed in changed[:20]:
        print(f"differs: entlink search --draw {draw} --replay {seed}")
    print(f"{len(cases) - len(changed)} of {len(cases)} traces are the same as at {commit[:8]}")
    return int(bool(changed))


if __name__ == "__main__":
    sys.exit(main())
