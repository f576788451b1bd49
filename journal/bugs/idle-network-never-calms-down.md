# An idle network that once fell behind stayed at full CPU

**How it showed.** 250 idle nodes used 0.15 of one core. After a pause of 10 s they used all of it, and still did 45 s later.

**Cause.** Each retransmission asked for an answer of its own, and only an answer to the latest one ended them. So once round trips were longer
than the longest back-off, of 250 ms, every channel repeated itself for ever. Those repeats kept the round trips long. Each
announcement of a listener also restarted its dialer's back-off.

**Fix.** An answer to the original ends the repeats, provided that it acknowledges all that was sent. A dialer keeps its back-off. And the channels of a process
share one `RepeatBudget`, which spaces their repeats by 32 times the lateness of the process's own timers beyond 10 ms.

**What we rejected.** A fixed number of repeats a second would slow the recovery of a hub whose links are all cut, although its machine is idle then. So would a longer back-off.
Late timers tell the two cases apart.

**A thousand nodes.** That mended 250 nodes, but 1,000 on three cores were still not ready after 72 s. A profile showed five more loops in which lateness made work.

| Work | Change |
|---|---|
| Each new process searched a list of all parts for every link, and stations greeted nodes that had yet to be forked. | It uses a set, and stations start last. |
| Every channel with a round trip over 4 ms was probed four times a second, and every absent end was greeted as often. | These wait 4 s once timers are 1 ms late. |
| A sync that had waited for a CPU looked like a slow disk, which was then timed eight times a second. | This waits 4 s too. |
| The supervisor asked every unready part for a report each 10 ms. | It backs off to 1 s. |
| A late node set 20 timers a second to measure its lateness. | An idle one slows to one every 2 s, by a tenth of the spell so far. The figures below are from slowing at once. |

With all five it was ready in 39 s and calm 15 s later, under a profiler. Without the last one and the disk's it stayed at full CPU.

At first those pauses began at once. An ordinary start is crowded too, so its slow round trips then stayed in the plans for 4 s, and an idle machine refused a
fifth of its first orders. The pauses now begin after 3 s of lateness, and grow with it. Greetings leave nothing stale, and still give way at once.

The start failed again when a small machine's nodes got a niceness of 7 in place of 15. Each station then had about 1% of a core, and spent it on reading: it emptied its socket
before answering each link. It now reads at most 16 times in a turn. That alone did not help within 60 s, so a machine with 100 nodes a CPU keeps the niceness of 15.

In one later run on four idle cores, 1,000 nodes with 3,000 links were ready after 59 s, and used 0.6 cores 10 s later. Ten orders on ten links were then fulfilled.

**Test.** tests/wire/test_budget.py.
