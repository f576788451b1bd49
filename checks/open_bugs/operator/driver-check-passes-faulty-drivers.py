"""H4: `driver check` says "All passed." of a driver whose pairs then have the wrong Bell labels.

Steps: copy the example driver, and plant one mistake that its interface forbids. Run `driver check`,
then put a link on that driver, order sets of 8, and measure them in Z at both ends.
By default the device applies an `Operate`'s corrections after its actions, and not first. Others:
    --labels   the station's `claim` returns several halves' labels in the reverse order
    --keep     `Keep` sets only the first half's timer, so the rest of a set is reset within its hold
    --timers   a `Keep`'s timer runs ten times too fast, with the same result
These are only checked, and not run: --cutoff, --release, --repeat, --weights, --attempts, --expiring.

Cause: the checks use one half and one action at a time (`Probe.stored`, conformance/probe.py:194-200;
`_corrections` sends the correction with a rotation by 0, conformance/checks.py:172-179), look at a
timer only after its time (checks.py:182-196), and the last one never measures the pairs that real
nodes deliver (conformance/service.py:58-62).
"""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from common import BIN, CONTROL, in_thread, main, need, verdict

import entlink

ACT = "            results = [self._act(table, action, now) for action in command.actions]\n"
CORRECT = """\
            for half, pauli in command.corrections.items():
                if pauli:
                    self._act(table, Rotate(half, _PAULIS[pauli], math.pi), now)
"""
ONCE = "        if key not in done:\n"
RUN = {
    "order": ("device.py", CORRECT + ACT, ACT + CORRECT),
    "labels": ("station.py", "for half in halves)", "for half in halves[::-1])"),
    "keep": ("device.py", "keys() & command.halves", "keys() & command.halves[:1]"),
    "timers": ("device.py", "halves, command.until)", "halves, now + (command.until - now) // 10)"),
}
MISTAKES = RUN | {
    "cutoff": ("table.py", "[at] = at + cutoff_ns", "[at] = at + cutoff_ns // 4"),
    "release": ("device.py", "(table, command.halves)", "(table, command.halves[:1])"),
    "repeat": ("device.py", ONCE + CORRECT, "        if True:\n" + CORRECT + ONCE),
    "weights": ("table.py", "[basis.weight for basis in bases]", "None"),
    "attempts": ("station.py", "self._attempts\n", "self._attempts[0], self._attempts[1] // 3\n"),
    "expiring": ("device.py", "if sample and half in", "if False and half in"),
}
MISTAKE = next((name for name in MISTAKES if f"--{name}" in sys.argv), "order")


def provide_driver(net):
    path = net.root / "path"
    source = Path(__file__).parents[3] / "examples/driver/tabletop"
    shutil.copytree(source, path / "planted", ignore=shutil.ignore_patterns("__pycache__"))
    for file in (path / "planted").glob("*.py"):
        file.write_text(file.read_text().replace("from tabletop.", "from planted."))
    (info := path / "planted-1.dist-info").mkdir()
    (info / "METADATA").write_text("Name: planted\nVersion: 1\n")
    (info / "entry_points.txt").write_text("[entlink.drivers]\nplanted = planted\n")
    os.environ["PYTHONPATH"] = str(path)
    if not CONTROL:
        name, right, wrong = MISTAKES[MISTAKE]
        text = (path / "planted" / name).read_text()
        need(right in text, f"the example driver no longer has {right!r}")
        (path / "planted" / name).write_text(text.replace(right, wrong))


def read(client, order, found):
    for block in order:
        if not block.lost:
            time.sleep(0.15)
            found |= {p.id: (p.bell, bit) for p, bit in zip(block, client.measure(block))}


def try_it(net):
    net.init("a:b")
    net.run("driver", "use", "planted", "a:b")
    net.up()
    alice, bob, near, far = net.client("a", "alice"), net.client("b", "bob"), {}, {}
    bob.accept("*/alice")
    terms = dict(pairs=8, min_fidelity=0.9, deadline_ms=2000, together=True, hold_ms=500)
    for _ in range(20):
        try:
            order = alice.create_keep("b", "bob", **terms)
        except entlink.Refused:
            time.sleep(0.3)
            continue
        thread = in_thread(read, bob, bob.receive(), far)
        read(alice, order, near)
        thread.join(5)
    pairs = [(*near[name], far[name][1]) for name in near.keys() & far.keys()]
    need(len(pairs) > 60, f"only {len(pairs)} pairs came")
    there = [(bell, a, b) for bell, a, b in pairs if None not in (a, b)]
    wrong = sum(a ^ b != bell >> 1 for bell, a, b in there)
    gone = len(pairs) - len(there)
    words = f"of {len(pairs)} pairs, {gone} were gone within the hold, and {wrong} belied the label"
    return gone + wrong > len(pairs) / 5, words


def scenario(net):
    provide_driver(net)
    command = [BIN / "entlink", "driver", "check", "planted", net.csv("a:b")]
    check = subprocess.run(command, capture_output=True, text=True, timeout=80)
    print(check.stdout + check.stderr)
    need(check.returncode in (0, 1 - CONTROL), "the check could not be made")
    got, expected = f"`driver check` exits {check.returncode}", "it fails, or the driver is sound"
    if check.returncode or MISTAKE not in RUN:
        return verdict(not check.returncode and not CONTROL, got, expected)
    bad, words = try_it(net)
    return verdict(bad, f"{got}; {words}", expected)


main(scenario)
