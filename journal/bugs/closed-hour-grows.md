# A closed hour grew after a small step of a clock

**Found by.** A test on real processes.

**How it showed.** The lead's clock stepped back by 8 s across the start of an hour. The hour before was `complete` with 5 orders, and later had 15.

**Cause.** The calendar followed any step of under a minute.

**Fix.** Both disks keep the start of the last mark's hour, and no such step dates an order before it.

**Cost.** One log entry an hour for each link.

**Test.** `test_a_small_step_of_the_lead_s_clock_adds_nothing_to_a_closed_hour` in tests/virtual/test_wall_clocks.py.
