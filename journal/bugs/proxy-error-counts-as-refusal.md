# A proxy's error counted as a refusal by etcd

**Found by.** Reading the code.

**How it showed.** After a 502, a command could say that nothing was changed, although etcd had made the change.

**Cause.** Any status that the library does not know counted as a refusal.

**Fix.** Only an answer in etcd's own form does.

**Cost.** None.

**Test.** `test_the_error_of_a_proxy_leaves_a_change_in_doubt` in tests/takeover/test_ways_to_etcd.py.
