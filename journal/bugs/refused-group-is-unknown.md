# `entlink explain` did not know a refused group

**Found by.** A test on real processes.

**How it showed.** The name in the group's refusal "was never placed", and each refused leg counted as a refused order.

**Cause.** The nodes knew only the legs' names.

**Fix.** Legs are tries, which are not counted. The client reports the group's refusal as it does that of [a call that waits](levels-count-each-try.md).

**Cost.** One more line to the node for a refused group.

**Test.** `test_a_refused_group_is_counted_once_under_its_own_name` in tests/virtual/test_waiting_calls.py.
