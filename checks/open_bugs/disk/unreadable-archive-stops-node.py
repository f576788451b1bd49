"""D4, C29.

Steps: one of b's archive files cannot be read: reads give EUCLEAN, which is
what ext4 and XFS return for damaged metadata. b is restarted.
Cause: `Directory.read` (storage/directory.py:126) takes only EIO and ENOENT for damage. Any other
error ends a start (storage/archive.py:125). docs/storage.md says that an unreadable order is
fetched again, with no operator.
Control: reads give EIO.
"""

from common import *


def main():
    net = Network().up()
    names = net.fill("a", "b", 600)
    time.sleep(2.5)
    net.stop("b")
    error = "EIO" if CONTROL else "EUCLEAN"
    options = [
        "-P",
        net.archives("b")[0],
        "-e",
        "trace=pread64",
        "-e",
        f"inject=pread64:error={error}",
    ]
    for _ in range(3):
        net.start("b", under=["strace", "-D", "-o", net.home / "strace.out", *options])
        if until(lambda: net.parts["b"].poll() is not None, 5) is False:
            break
    else:
        return judge(True, f"3 starts of 3 fail: {net.log('b')[-1][-110:]}", "b starts, and mends")
    net.serving()
    states = Counter(net.look_up_all("b", names))
    return judge(
        set(states) != {"fulfilled"}, f"b runs, and says {dict(states)}", "all `fulfilled`"
    )


run(main)
