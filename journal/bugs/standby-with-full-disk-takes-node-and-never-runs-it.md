# A standby with a full disk took a node, and never ran it

**Found by.** an independent test of etcd's faults

**How it showed.** A host was paused for 6 s. Afterwards neither host ran its node.

**Cause.** Nothing looked at the standby's disk before the version was added.

**Fix.** Each warden checks its free space and tries a write once a second, and reports the result. `rules.unfitness` reads that
for take-over, return and `move`.

**What is left.** A disk that fills in the second before a take-over still gets the node. Nothing sends a part back then.

**Test.** `test_a_host_finds_out_that_its_disk_is_full_or_broken` in tests/takeover/test_fitness.py, and two tests of the rules in
tests/takeover/test_rules.py.
