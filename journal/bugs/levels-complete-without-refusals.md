# Service levels were `complete` without an end's refusals

**Found by.** A test on real processes.

**How it showed.** With one of a database's recorders down, or one node's clock two days behind, `levels` and `refusals` had 0 of 30 refusals and exited with 0.

**Cause.** Either end's span vouched for the link, but only the requester's node has its refusals. It dated them by its own clock.

**Fix.** Each end's span counts its refusals, and levels need that of every end that can have refused. Refusals are dated by the link's calendar.

**Cost.** Levels are `unverified` while such an end is down.

**Test.** `test_levels_need_the_refusals_of_each_end` in tests/records/test_coverage.py, and `test_one_wrong_clock_moves_no_refusal_to_another_hour` in tests/virtual/test_wall_clocks.py.
