# After a reload, a node stated a retention time that it did not keep

**Found by.** Model-run testing of the operator's tools.

**How it showed.** `welcome` said an hour, and orders were gone within seconds.

**Cause.** A reload changed the setting everywhere but in the ledger.

**Fix.** A node keeps the retention time that it started with, as the manual says.

**Cost.** None.

**Test.** `test_a_reload_does_not_change_the_retention_time_that_clients_are_told` in tests/virtual/test_retention.py.
