# Long stalls had orders refused for seconds after their spell (partly open)

**Found** before the release. One run of `overload` on a host that withheld much CPU time served 3% of its capacity. That run was not reproduced, so this may not be its whole cause.

**How it showed.** Stopping all of a replay's processes together, for 10 to 300 ms at a time, did no lasting harm: links served within half a second. Stopping each by itself for 30% of two seconds did.
In virtual time, 16 links then refused every order for up to 5 s after the spell, and for under half a second without the [record of hand-overs](../one-record.md).

**Cause.** The record forgets a spell once eight stalls are overdue. But it sees stalls only in admitted orders, so its own refusals made them seem rare. And any timer that ran 4 ms late began the wait again, even if the stalls had lasted 100 ms.

**Fix.** The record also keeps the usual gap between timers that run over 32 ms late. If over 2% of the hand-overs stall that long, the spell is over once eight such timers are overdue, and at least half a second has passed. Milder records behave as before.

| 16 virtual lives, with stalls of 60 or 120 ms on average | Longest refusal after the spell |
|---|---|
| Before | about 5 s |
| Counting only timers that are further apart than they are late | about 3 s |
| Counting those that are over 32 ms apart, as shipped | about 2.3 s, and 1.5 s or less in most |

Real processes played `overload` on a shared machine, with such a spell and with brief stops throughout. Links served again after 2.5, 2 and 0 s before the fix, and after under 0.5 s in both runs with it. The code before the record took 2.2 s once, and under 0.5 s twice.

**What is left.** The wait itself is a known issue. A spell that goes on with shorter stalls is forgotten too, and is learned again like a new one. What that costs in failures was not measured on real hosts.

**Tests.** tests/virtual/test_spells_of_stalls.py, and `test_long_stalls_are_over_once_the_timers_miss_several_of_them`.
