"""Links above the header row are dropped in silence, so `apply --yes` removes them and their nodes.

Promise: O7 and O3, the file describes the whole network, and a file's problems are errors.

Steps: nodes have numbers or capitals for names, and links.csv has been sorted whole, as `sort` or a
spreadsheet does. Its header is then in the middle. `apply --yes` exits 0, and has removed the links
above it, with their nodes' secrets and credentials. `init` drops them too. `--control` does not sort.

Cause: scenario/table.py (`_body`) skips up to 50 rows above the header as a title, even those that
are full rows of numbers.
"""

import json

from common import CONTROL, main, verdict

LINKS = "101:102", "102:hub", "hub:lab"


def scenario(net):
    net.init(*LINKS)
    path = net.csv(*LINKS)
    if not CONTROL:
        path.write_text("".join(sorted(path.read_text().splitlines(keepends=True))))
    done = net.run("apply", path, "--yes", check=False)
    links = sorted(json.loads((net.dir / "network.json").read_text())["links"])
    return verdict(
        links != sorted(LINKS),
        f"exit {done.returncode}, and the links are {links}",
        "all three links stay, with or without an error",
    )


main(scenario)
