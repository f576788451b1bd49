# `status` and the log said nothing of a slow disk

**Found by.** Model-run testing of the operator's tools.

**How it showed.** Every order was refused as `disk_trouble`, while `status` showed the node idle and advised a reload.

**Cause.** Only a failed sync was reported and logged.

**Fix.** A disk that is too slow for any order is reported and logged in the same way.

**Cost.** None.

**Test.** `test_a_slow_disk_is_named_to_the_operator` in tests/virtual/test_disk_trouble.py.
