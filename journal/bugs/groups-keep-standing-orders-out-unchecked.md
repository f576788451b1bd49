# Groups kept standing orders out unchecked

**Found by:** An independent test of groups.

**How it showed:** Beside a flood of groups, most standing orders were refused.

**Cause:** A standing order's refusal blamed nobody.

**Fix:** Refusals of every kind of order pass through `blame_timed_sets`.

**Test:** `test_groups_leave_room_for_a_standing_order` in tests/virtual/test_lock_outs.py. [The design note](../denied-time.md) has the figures and what failed.
