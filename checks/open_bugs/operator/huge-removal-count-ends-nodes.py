"""A count of removals that does not fit 64 bits ends both nodes at a reload, and keeps them down.

Promise: O6 (if the files are wrong at a reload, a part logs why and keeps the old ones).
Steps: `removals` in network.json is edited by hand, to 2**64 for a:b. At `entlink reload` both nodes
end with an OverflowError, and cannot start again. So the link a:c is down too.
Control: the count is the string "many", which is refused while the nodes run on.
Cause: `NetworkSettings.removals` (runtime/config/network.py) has no bounds, and
`Removal._note_removal` writes the count to the log.
"""

import time

from common import CONTROL, main, verdict


def scenario(net):
    net.init("a:b", "a:c")
    net.up()
    with net.editing() as network:
        network["removals"] = {"a:b": "many" if CONTROL else 2**64}
    print(net.run("reload", check=False).text)
    time.sleep(2)
    is_up = net.serves("a", "c", 5)
    return verdict(not is_up, f"a:c is {net.state('a', 'c')}", "a:c serves")


main(scenario)
