"""M3: `status NODE` exits with 3, the sign to restart the node, when it cannot read its own credential file.

Steps: cut the operator's credential for a healthy node short, as an interrupted copy would. The node is never asked.
The control deletes the file, which gives 2.
Cause: monitor/probe.py:62 turns every `EntlinkError` into `NoAnswer`, also a `CredentialError`; :70 checks only that the
file exists.
"""

from common import *


def check(net):
    net.up()
    credential = net.dir / "credentials/a/operator.json"
    if CONTROL:
        credential.unlink()
    else:
        credential.write_text(credential.read_text()[:30])
    net.receiver("b")
    fulfil(net.client("a"), "b")
    done = net.run("status", "a")
    if done.returncode != 2:
        yield (
            f"exit {done.returncode}, {done.stdout.splitlines()[0]}, for a node that fulfils orders",
            "exit 2: it could not ask",
        )


main(check)
