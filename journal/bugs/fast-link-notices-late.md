# A fast busy link noticed one fall in 50 late

**Found by.** Model-run testing on real processes, where one fall in 21 was late.

**How it showed.** A link of 3,000 pairs a second is to notice a fall of 0.17 within 10 s, which is 150 s scaled by its rate. With a
measured order running, it sometimes took 11 or 12 s.

**Cause.** The usual rate of tests meets that time only 98 times in 100. At 200 pairs a second that does not matter, because the link hurries
its tests when they are 116 s old, and stops vouching at 145 s. A faster link has those same times, which come far too late for it.

**Fix.** A link whose time for noticing is shorter than its vouching hurries from half of that time.

| Design | Falls | Median | 99th percentile | Longest | Late | Attempts taken by a measuring link |
|---|---|---|---|---|---|---|
| As it was | 300 | 54 s | 154 s | 182 s | 6 | 0.46% |
| Test 1.4 times as much | 600 | 46 s | 122 s | 156 s | 2 | not measured |
| Test twice as much | 2,100 | 40 s | 100 s | 130 s | 0 | 0.98% |
| Hurry from 90 s | 900 | 50 s | 120 s | 164 s | 1 | 0.50% |
| **Hurry from 75 s** | 900 | 48 s | 108 s | 116 s | 0 | 0.56% |

The times are from virtual runs at 3,000 pairs a second, scaled to 200. The shares were measured by applying each design to a link of 200.

**Cost.** A fast busy link gives about 0.1% more of its attempts to tests, and an idle one 0.03%. Links of up to 200 pairs a second are as they
were. On a fast link the time is still a matter of chance, and not a hard bound. Scaling the vouching too would make it one, but the link
would then turn `noisy` after every outage of a few seconds.

**Test.** `test_a_fast_busy_link_notices_each_of_many_falls_in_time` in tests/virtual/test_vouching.py.
