"""O10, O11: a removed application's token works again after the next phase of a rotation.

Steps: `rotate prepare`, `rotate switch`. The token that eve now has leaks, so the operator runs
`app remove eve`, `reload`, `app add eve`, `reload`, and the leaked token is denied. Then
`rotate retire`, `reload`. Control: the rotation is retired before eve is removed.

Cause: `rotation.json` keeps the fresh token by name, and `app remove` does not take it out
(runtime/config/changes.py:133). `retire` then puts it in place of the one that `app add` issued
(runtime/config/rotation.py:62, :91).
"""

from common import *


def body():
    net = Net()

    def edit(*words):
        net.cli(*words)
        net.cli("reload")
        time.sleep(0.5)

    def works(credential):
        with Client(net, "a", "eve", credential=credential) as client:
            return bool(client.welcome)

    edit("rotate", "prepare")
    edit("rotate", "switch")
    if CONTROL:
        edit("rotate", "retire")
    leaked = net.credential("a", "eve")
    need(works(leaked), "the token does not work at first")
    if (removal := net.cli("app", "remove", "eve", check=False)).returncode:
        return verdict(
            False, removal.stderr, "the token is revoked for good, or the removal is refused"
        )
    net.cli("reload")
    time.sleep(0.5)
    edit("app", "add", "eve")
    reissued = net.credential("a", "eve")
    need(not works(leaked) and works(reissued), "the token was not replaced")
    if not CONTROL:
        edit("rotate", "retire")
    return verdict(
        works(leaked),
        f"the revoked token works: {works(leaked)}; its replacement: {works(reissued)}",
        "the revoked token is denied",
    )


main(body)
