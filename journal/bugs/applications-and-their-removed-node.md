# A removed node's applications were lost, and their limits stayed

**Found by.** Tests that followed the guide on real processes.

**How it showed.** Applying the earlier links.csv brought a node back without the applications that only some nodes had. A new application got the limits of a namesake that had left with its only node.

**Cause.** Nothing was kept of a removed node. Limits go by name, and only `app remove` dropped them.

**Fix.** Every edit drops the limits of applications that no node has. `apply` keeps a removed node's applications and their limits in the first folder, until the name is removed on purpose or given to another (runtime/config/departures.py).

**Test.** tests/runtime/test_departures.py.

**Cost.** One more file in the first folder, for up to 10,000 nodes.
