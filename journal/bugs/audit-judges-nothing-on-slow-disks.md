# The audit judged no order's fairness while a fault slowed the disks

**Found by.** A replay of `swarm` on a full machine, which exited with 3.

**How it showed.** No order was owed service, so the thousands that were refused for `cpu` left the run undecided. `rough` passed with no order judged.

**Cause.** We first blamed the refusals for `cpu`. But `swarm` slows every sync by 2 ms for the whole run, and any `disk_slow` counted as a hindrance, although the guarantees call syncs of up to 10 ms ordinary.

**Fix.** Faults that together add at most 10 ms to a sync hinder nothing. The time is added to what the order needs, as for a disk that is always slow. A replay of half of `swarm` now judges 9,731 orders, and exits with 0. Its refusals for `cpu` stay unverified.

**Test.** `test_a_fault_that_slows_syncs_by_up_to_10_ms_excuses_only_the_orders_that_it_rules_out`, in tests/audit/test_fair_shares.py.
