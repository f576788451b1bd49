# A link that was added again raised `station_restarted`

**Found by.** Model-run testing of the dashboard.

**How it showed.** A link was removed and added again. The events said that its station had restarted, though that process ran on.

**Cause.** The event followed the name of the station's run, and a link that is opened anew gets a new run. The lead also went on
reporting the old run until it had heard the new one, so even a monitor that had seen the removal saw a change.

**Fix.** The lead forgets the run at a removal. Reports count a link's removals, and the monitor compares runs only within one count.

**Test.** `test_a_link_that_is_added_again_has_a_new_station_and_not_a_restarted_one` in tests/virtual/test_true_counts.py.
