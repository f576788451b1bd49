# Groups on sound links were called `hopeless`

**Found by.** A test on real processes that failed twice, and then by stopping the nodes for a second just after a group was ordered.

**How it showed.** The application was told never to try again, and the same group was admitted at once.

**Cause.** A stalled node refused the group's quotes for `cpu`, and their chance of 0 was taken for that of a free link. A leg that had meanwhile missed its hand-over counted as refused.
Apart from that, a group of one round was taken to end with a short round whenever a queue cost it under a tenth of its chance.

**Fix.** A group is hopeless only if new quotes show it, with a chance of 1 for each link that refuses for a passing reason, or if its last round really is short. A leg that has failed makes the group fail.

**Cost.** None.

**Test.** The tests that end in `is_not_called_hopeless`, and `test_a_group_whose_legs_fail_before_it_is_judged_has_failed_for_their_reason`, in tests/virtual/test_groups.py.
