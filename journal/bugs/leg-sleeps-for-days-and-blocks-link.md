# A leg slept for days, and kept keys out

**Found by:** An independent test of sharing.

**How it showed:** One pair with a `round` and a deadline of a week got every key order refused.

**Cause:** `start_ns` put a leg off until one pair's life before its deadline, with no bound.

**Fix:** It is put off by at most 1 s. A bound of 1 s on the start itself was rejected: a group's last rounds and its quotes start that late, and a noisy link must still put them off.

**Test:** `test_one_pair_with_a_deadline_in_a_week_leaves_room_for_keys` in tests/virtual/test_lock_outs.py. [The design note](../denied-time.md) has the figures and what failed.
