# "No refusals" was said for a silent node

**Found by.** Model-run testing of the monitoring.

**How it showed.** The page said "None", and the command "No node has refused".

**Cause.** Neither text looked at who had answered.

**Fix.** The answer lists the silent nodes, and both texts speak only for the others. The command also says how many
nodes it could not ask, and its JSON has all recent orders.

**Cost.** None.

**Test.** `test_no_list_of_refusals_speaks_for_a_silent_node` in tests/monitor/test_unknown.py.
