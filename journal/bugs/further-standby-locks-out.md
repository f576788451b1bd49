# A further standby locked credentials out

**Found by.** It was a known issue.

**How it showed.** After `--survive` was raised, the rewritten credentials could not connect until the export, and the former ones could not afterwards.

**Cause.** The node's certificate was replaced by one that names the new host too, and neither side kept the former.

**Fix.** The new identity keeps the earlier ones whose hosts are all still the node's. Credentials trust them all, and a node shows the oldest that names its host. A rotation drops them.

**Cost.** One more certificate in each credential. A standby that is replaced still ends the former certificate, as that host has its key.

**Test.** `test_a_further_standby_locks_out_no_credential` in tests/takeover/test_lost_hosts.py.
