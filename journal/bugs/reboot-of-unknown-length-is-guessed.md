# A slow link guessed how long a reboot had taken

**Found by.** An expected failure in tests/virtual/test_vouching.py.

**How it showed.** A link of 100 pairs a second was stopped for 1,000 s, and its fidelity fell meanwhile. The station's machine came back
with its wall clock 1,000 s behind, and both ends restarted. The link then fulfilled orders with poor pairs.

**Cause.** When no clock had outlived the stop, a link of under 200 pairs a second took the tests' age from the wall clock, so as not to
stand still.

**Fix.** Every link now vouches for nothing after such a reboot, until it has new test pairs. A short stop looks the same to every clock
as a long one with the wall clock set back, so "not known" is the only answer that is true of both.

**Cost.** The link is `noisy` for as long as it takes to make about 85 pairs, and at worst 190 in 120 virtual runs from 0.1 to 200 pairs a
second. That is 8 s at 10 pairs a second, and two hours at 0.012. In the search, other orders and faults stretched it to 480 pairs. A reboot
that either node outlives costs nothing.

The audit no longer excuses poor pairs after such a reboot. It excuses a slow link's standstill instead, for the time of 600 pairs, and
only if both ends restarted too. The search asks such a link again after that time. Without that, 5 of 429 seeds with a reboot failed.

**Test.** `test_a_long_stop_is_noticed_though_the_wall_clock_comes_back_as_far_behind` and
`test_a_slow_link_is_tested_after_a_reboot_whatever_its_wall_clock_says` in tests/virtual/test_vouching.py.
