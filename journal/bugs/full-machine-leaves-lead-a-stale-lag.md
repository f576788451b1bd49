# After a full machine, a lead kept an application's old lag

**Found by.** A seeded test, when a few new messages gave it other luck.

**How it showed.** A second after a machine had stopped being full, an idle link refused an easy order for `delay`. That happened in 4 of 100 lives before those messages, and in 6 of 100 after.

**Cause.** While its machine is full, a follower does not report an application's lag, as the machine's one delay stands in for it. But it dropped that news, and did not send it later.
So the lead went back to a report from early in the spell, such as 29 ms for a hand-over, when the follower knew of 3 ms.

**Fix.** The follower notes whose news it has held back, and reports their lags once the machine's delay no longer applies. None of 400 lives fails now.

**Cost.** At most one more message on each link when a spell ends.

**Test.** `test_a_lead_hears_the_lags_that_a_full_machine_held_back` in tests/virtual/test_starved_nodes.py.
