# One application's refusals kept another from being timed again

**Found by.** An independent test of the clients.

**How it showed.** An application read late for half a second, and was then quick again. Beside another that kept retrying a refused group, it was refused for `delay` for 5 to 11 s. Alone it was refused once.

**Cause.** After a refusal, a lead has the order's applications pinged. It did so at most every 62 ms on each link, and ignored the refusals in between. So the application that was refused most often got nearly every ping.
[Refused groups](groups-stay-refused-for-delay.md) had just begun to count as such refusals.

**Fix.** The lead notes the applications of those refusals, and its next probe pings them all. It probes no more often than before. On real processes, none of 12 slow spells then cost more than one refusal.

**Test.** `test_another_application_s_refusals_keep_nobody_from_being_timed_again` in tests/virtual/test_retiming.py.
