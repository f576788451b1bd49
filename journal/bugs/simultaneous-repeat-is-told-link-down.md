# Two clients that placed one ID at once were told that the link was down

**Found by.** An independent test of the core, on real processes.

**How it showed.** The later request was refused as `link_down` on a sound link.

**Cause.** A repeat of a request that awaited the lead got that request's refusal, which was `link_down` from the start.

**Fix.** The repeat is parked until the first request has its answer, or is given up.

**Test.** `test_a_repeat_that_comes_before_the_first_answer_waits_for_it` in tests/virtual/test_retry_or_repeat.py. An older test there demanded `link_down` after a silence of 10 ms, and now has a peer that is really down.
