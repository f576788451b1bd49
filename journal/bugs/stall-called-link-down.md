# A process that stalled for 100 ms had its link called down

**How it showed.** On `bright` and on `exchange --load 3`, orders were refused as `link_down` although every part ran.

**Cause.** A channel was silent once it had owed an answer for 100 ms by the clock, and a silent channel meant `link_down`. That counted the asker's own
stalls. Allowances for busy nodes had been added, but a peer can announce a stall only after it, and a station never does.

**Fix.** A channel adds up only the waits that it had planned, so its own lateness proves nothing. A stalled peer and a brief cut look alike, so from 100 ms
the answer is one that is true of both: `overloaded`, with the cause `delay`, or `cpu` or `disk` where that is known. The link is down after 600 ms.
An order with a deadline of over 1 s is tried during a stall. A listener that has missed a keep-alive now asks before it judges.

**What we rejected.** Admitting every order until the link is down is simpler. But with a dead station such orders would be acknowledged, and fail, for six times as long.

**Cost.** For the first 0.6 s after a part dies, short orders hear `overloaded`.

**Result.** On three cores, none of the 8,224 orders of `bright` and none of the 36,118 of `exchange --load 3` was refused as `link_down`.

**Test.** tests/virtual/test_stalls.py. It replaces two tests of test_slow_steps.py, which expected `link_down` after 150 and 200 ms.
