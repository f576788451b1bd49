# A link that came and went kept a lost node down

**Found by.** a second independent test of the fixes to secrets and take-over

**How it showed.** After `link add` and `link remove` with no export, the link's nodes were not taken over.

**Cause.** The removed link's secret had no date, so it was missing but not awaited.

**Fix.** A shared secret that a host lacks altogether counts at the earliest from the first version after that host's export.

**Test.** `test_a_link_that_came_and_went_unexported_keeps_no_node_from_its_standby` in tests/takeover/test_fitness.py.
