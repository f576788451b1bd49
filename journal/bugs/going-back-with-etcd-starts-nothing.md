# With etcd, going back to 0.4.0 started nothing

**Found by.** an independent test of the operator's tools

**How it showed.** After `entlink upgrade`, the copies of all folders were put back as the manual says. No host of 0.4.0 could read the latest version in etcd.

**Cause.** That version had the field `secret_marks`, and etcd is in none of the copies.

**Fix.** In etcd the marks now follow the compressed file, and `zlib.decompress` in 0.4.0 ignores what follows. The seal covers both. A host of 0.4.0 that adds a version drops the marks until the next edit. That loses nothing, as they only keep retired secrets out, and 0.4.0 can read nothing once a rotation has begun. Going back across a rotation needs etcd's snapshot too, since the copies lack the new key.

**Test.** `test_a_host_that_was_left_out_of_the_upgrade_can_read_the_next_version` in tests/takeover/test_edits_before_upgrade.py.
