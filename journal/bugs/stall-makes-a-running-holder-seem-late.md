# A stall makes a running holder seem late

**Found by** the independent check. With seed 55102, check 3.2 once saw a failure told 0.91 ms after a deadline of 200 ms, with no stall to explain it. We did not have that run's records.

**How we reproduced it.** We ran that seed for 240 s on three busy cores, without datagram faults. Of 13,459 outcomes, 116 were late, and a recorded stall explained all but one.
That one came 1.13 ms after a deadline of 30 ms.

**Its cause.** The recorder read the clock, and its process then recorded nothing for 8.6 ms, within a stall. The outcome came 22.5 ms after that gap, which is just when the timer of an unanswered order is due.
So the library had evidently read its clock after the gap. The check counts the deadline from the recorder's reading, and looks for stalls only near the deadline.

**A second way.** The recorder notes only stalls of over 4 ms, and the margin of a 200 ms order is 4 ms. In f96840cc, a process with the library's timers and that watch is stopped over and over for up to 3.5 ms.
Of 1,000 timers, 176 missed a margin of 4 ms, and two of those had no recorded stall to explain it. None missed it without the stops.
Wider margins do not mend that: 57 missed one of 6 ms, and 12 one of 8 ms, though the watch explained all of those.

**An attempt in the check.** 34eaa509 leaves an outcome undecided if a long enough stall covers the order's submission. It was not kept, as it makes a fault check less strict and has had no review.
It also scans every stall for every order. It did not finish with that run's records in 60 s, so its effect on them is unverified.

**What is left.** Neither way shows a fault in the library. We cannot tell which of them, if either, caused the first case.

**The fix.** Check 3.2 now [goes by the kernel's count of waits](checks-miss-waits-for-a-cpu.md) too, which covers both ways.
