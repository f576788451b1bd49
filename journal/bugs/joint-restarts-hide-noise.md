# A station and a lead that restarted together hid noise

**Found by.** An expected failure, left by station-restarts-hide-noise.md.

**How it showed.** With both killed every 5 s, a link of 0.80 still served orders for 0.9 after 150 s. So did one whose
ends were cut off from each other under a standing order, and one whose `km` had been changed.

**Cause.** The evidence was in those two memories alone, and each start or recalibration counted as a test. The link
stopped vouching only by opening an epoch, which needs the follower.

**Fix.** The lead publishes the evidence, with its age, as the fact `Found`: before each epoch, and after each sample
but at most once a second. It reads it back before it believes a station. A link counts as tested only at its first
start with a calibrated fidelity, which the station's host keeps, so losing both disks renews nothing. A new loss or a
lapse withdraws the open grants at once, whether or not an epoch can open.

**Cost.** A record of up to 1.3 kB at each end for each sample, which is every 30 s at 200 pairs a second. An idle node syncs for it.
A network that was stopped for longer than its evidence lasts refuses orders for about 100 pairs' time. `entlink up`
waits for that. A driven station keeps a file `LINK.first-start`.

**Test.** `test_evidence_outlives_the_station_and_the_lead_together` and the four after it, in
tests/virtual/test_vouching.py.

**What else was tried.** After a reboot of the station's machine with the lead down, no steady clock has timed the stop.
Taking the link as untested then stood key orders still for 10 to 25 s on slow links, at every reboot (seeds 14 and 140,
and `turmoil` 9 and 79). So only a link of 200 pairs a second or more does that, for about 1 s. A slower one goes by the wall
clock, vouches for a fifth of its time at most, and is tested at once.

**What is left.** A slow link is stopped for longer than its evidence lasts, turns noisy, and its station's machine comes
back with a wall clock that is behind by about as long. To the service that run is the same as a short reboot. Poor pairs
then flow until the first tests show it. It is an expected failure in the same file.

A wall clock that jumps ahead looks like a long stop, so a sound slow link then stands still until it is tested: 20 s in
`standing` 30617, which the audit calls a standstill. That is an expected failure too. Its second sample took 15 s, so shorter
samples for an untested link would about halve that. They were not tried.

Saving every 2 s with no hurry lost the last sample at each kill, and a healthy link that restarted every 5 s lapsed.
Hurrying every one gave a busy node syncs that nobody waited for, so only one that replaces old evidence is hurried.
An untested link first gave its tests only 5% beside an order for any fidelity, and another stood still for 8 s (`turmoil` 21517).
It now gives half.
A second reminder used to add the same test pairs again.
