# An earlier network file hid a link's usage

**Found by.** an independent test of the operator's tools

**How it showed.** With an earlier network.json, `usage` left out a link's three orders, said `complete` and exited with 0.

**Cause.** The command took its list of links from the file alone.

**Fix.** It also asks the nodes which links they have usage of, and names any node that it could not ask.

**Test.** `test_a_link_that_the_network_file_has_lost_is_still_billed` in tests/runtime/test_usage.py.

**Cost.** One more question to each node, as `status` asks it, and one more time-out if any is silent.

**What stays.** If the file lacks a link and both its ends are silent, only that note tells. Failing the command for any silent node would give up the complete figures that its peers have.
