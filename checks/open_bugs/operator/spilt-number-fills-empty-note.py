"""An unquoted `1,500` still spills into a column of notes, if the row has no note of its own.

Promise: docs/scenarios.md ("an unquoted `2,000` that spills into a column of notes" is refused).
Steps: a hand-written links.csv ends with `decay_ms,notes`. One row ends with `900,spare`, and the
other with `1,500`. `init` succeeds, and that link's `decay_ms` is 1.
Control: the row ends with `2,000`, which is refused.
Cause: `Table._find_split_numbers` (scenario/table.py) suspects a number whose second part has no
leading 0 only in a row that is longer than the header or than some other row.
"""

import json

from common import CONTROL, HEADER, main, row, verdict


def scenario(net):
    path = net.root / "links.csv"
    rows = row("a:b", decay_ms="2,000" if CONTROL else "1,500"), row("b:c", decay_ms="900,spare")
    path.write_text(HEADER.strip() + ",notes\n" + "".join(rows))
    done, expected = net.run("init", path, check=False), "the file is refused"
    if done.returncode:
        return verdict(False, done.text, expected)
    link = json.loads((net.dir / "network.json").read_text())["links"]["a:b"]
    return verdict(True, f"a:b has the decay_ms {link['calibration']['decay_ms']}", expected)


main(scenario)
