# The audit did not check a group's hold

**Found by.** A review of the changed checks.

**How it showed.** A reset just after a group's delivery passed, if the leg's own hold had run out.

**Cause.** The audit knew only the leg's hold, which counts from its last pair.

**Fix.** The virtual hub records the group's hold, and the audit counts that from the delivery at each end.

**Test.** `test_the_audit_finds_a_groups_hold_cut_short_although_its_legs_had_theirs`.
