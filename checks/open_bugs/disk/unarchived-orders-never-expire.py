"""A nearly full disk fills with finished orders that never expire, and the node refuses everything for good.

D6, D8, D9, and "a full disk frees itself" in the changelog.

Steps: retention is 5 s. Somebody else's file leaves node a 200 KiB. Small orders run until they are refused as
`disk_trouble`. Then nothing is ordered for four retention times. Control: the same, with only 100 orders.

Cause: orders that the archive has no room for are carried in the log's head (`unarchived` in storage/ledger.py). They
have no filing time there, so they never expire. The logs grow into the space that the archive would need for them, and
`Archive.add` takes all of them or none.
"""

from common import *

private_mounts()


def main():
    net = Network(retention=5, rate=0.01)
    net.mount("a", "4m")
    net.up().receiver("b")
    other = use_up_space(net.disk("a"))
    os.truncate(other, other.stat().st_size - (200 << 10))
    need(net.order("a", "b", "first")[0].fulfilled, "the first order failed")
    with suppress(TimeoutError):
        net.fill("a", "b", 100 if CONTROL else 6000, 25)
    time.sleep(20)
    answers = refusals(net, "a", "b", 3)
    sizes = {path.name: path.stat().st_size >> 10 for path in net.disk("a").glob("[la]*[0-9]")}
    got = f"{answers}; the first order is {net.look_up('a', 'a/alice/first')}; KiB: {sizes}"
    return judge("fulfilled" not in answers, got, "the orders have expired, and new ones get in")


run(main)
