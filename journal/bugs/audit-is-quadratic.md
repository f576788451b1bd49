# The audit's time grew with the square of a run's length

**How it showed.** We stopped the audit of a half-hour replay of the metro after 18 minutes. Its records had 1.8 million orders, in 3.4 GB.

**Cause.** For each measured order, the check of its pace went through all of its link's sets, to find the one in front of it.
It also sorted all of its applications' stalls again, and a starved machine has thousands of those.

**Fix.** The sets are sorted once, with the latest end so far, and each order looks its place up. It asks only for the stalls of its own life.
Neither changes a verdict. That audit now takes 172 s in four processes, on a busy machine.

**Test.** `test_the_audit_s_work_is_in_proportion_to_a_run_s_length`, in tests/audit/test_not_starved.py, counts calls and so needs no clock.
