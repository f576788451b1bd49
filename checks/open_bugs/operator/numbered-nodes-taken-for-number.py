"""A spreadsheet whose nodes are numbered 001 to 400 is refused, if it has a further column of numbers.

Promise: docs/scenarios.md (other columns are ignored; only a number that spills into one is refused).
Steps: links.csv has a column `year`, and a link from node 101 to node 023. Every row has as many cells
as the header. `init` says "column a: '101,023' may be one number or two cells; put quotes around it,
or write 101.0". The first advice breaks the row, and the second renames the node.
Control: the file has no column `year`.
Cause: `Table._find_split_numbers` (scenario/table.py) tries `_PADDED` on every pair of cells before
the unread column, also on those that hold names.
"""

from common import CONTROL, HEADER, main, row, verdict


def scenario(net):
    lines = {HEADER: ",year", row("023:024"): ",2024", row("101:023"): ",2025"}
    path = net.root / "links.csv"
    path.write_text("".join(k.strip() + ("" if CONTROL else v) + "\n" for k, v in lines.items()))
    done = net.run("init", path, check=False)
    return verdict(done.returncode, done.text, "3 nodes and 2 links")


main(scenario)
