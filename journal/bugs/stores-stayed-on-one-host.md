# Both stores stayed on one host, or behind on two lost ones

**Found by.** A test on real processes, and a reading of the known issues.

**How it showed.** A network grew to a second host and then lost the first, and its bill fell from 773 orders to 273. Take-overs could also put both stores on one host. After two hosts were lost together, their bills stayed on their disks when they returned.

**Cause.** Only `init` and `recorder add` placed recorders, and nothing recalled a store that a take-over had left behind.

**Fix.** Without etcd, the edit that brings a second host moves a recorder that has never run, or else adds one there. Moving a used store would need running recorders to prove the copy, which an edit cannot demand. With etcd, a warden moves a recorder back to a store that it has left, or off a host that has them all (`runtime/takeover/stores.py`). It makes the same check as `entlink move`. Refusing to take over the last filled store was the other choice, but that needs an operator whenever two hosts are lost for good.

**Cost.** A network that grows without etcd has a third store until the operator removes one. A recorder that was taken over moves once more.

**Test.** tests/runtime/test_leaving_recorders.py and tests/takeover/test_usage.py.
