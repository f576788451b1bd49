# An idle network that once fell behind stayed at full CPU

**How it showed.** 250 idle nodes used 0.15 of one core. After a pause of 10 s they used all of it, and still did 45 s later.

**Cause.** Each retransmission asked for an answer of its own, and only an answer to the latest one ended them. So once round trips were longer
than the longest back-off, of 250 ms, every channel repeated itself for ever. Those repeats kept the round trips long. Each
announcement of a listener also restarted its dialer's back-off.

**Fix.** An answer to the original ends the repeats, provided that it acknowledges all that was sent. A dialer keeps its back-off. And the channels of a process
share one `RepeatBudget`, which spaces their repeats by 32 times the lateness of the process's own timers beyond 10 ms.

**What we rejected.** A fixed number of repeats a second would slow the recovery of a hub whose links are all cut, although its machine is idle then. So would a longer back-off.
Late timers tell the two cases apart.

**Test.** tests/wire/test_budget.py.
