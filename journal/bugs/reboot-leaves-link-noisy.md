# A sound link stayed noisy for too long after its station's reboot

**Found by.** The seed search: `mixed` 430305, 8300272 and 8401305.

**How it showed.** The station's machine rebooted and the lead restarted. A second after the last fault, orders were still refused as `link_noisy`.

**Cause.** Nobody knew how old the test pairs were, so the link rightly vouched for nothing until it had new ones. But it lost time.
The station looked for a finished sample only every 300 ms, and began the next a tick later. An end that was down when a sample began never
told its device, and the station then waited 1.5 s for nothing. And a follower that had kept running knew the tests' age, but was not asked.

**Fix.** While a link vouches for nothing, the station looks at every tick, begins the next sample at once, and sends a running one again
in each new epoch. The follower times the findings on its own clock, and gives their age in `Condition`, if they showed no loss and are of the
present calibration. The lead passes it on in a second `Remind`. The sizes of samples and the evidence that vouches are as they were.

**Test.** `test_a_follower_that_kept_running_times_a_reboot` and the three after it, in tests/virtual/test_vouching.py. The follower's timing
alone cured the shrunken seeds but not the whole ones, in which the follower restarts too.

`test_no_run_of_reboots_makes_a_test_younger` checks that a dark link lapses in time whatever restarts. It held for 150 seeds.

**Cost.** A device can get the same `Sample` twice. One that starts it anew only loses test pairs, as results are matched by attempt. One number in `Condition`. The station of an untested link wakes ten times a second.

**What is left.** If both ends restart as well, the link needs new test pairs. At 200 pairs a second, over 40 seeds, the median wait fell from
0.7 to 0.53 s for a fidelity of 0.98, and from 1.0 to 0.94 s for 0.93. The longest was 1.8 s. So the search can still find a `slow_recovery`, and that is an
expected failure. Smaller samples would end sooner, but each is another chance for a poor link to pass by luck, so they were not tried.
