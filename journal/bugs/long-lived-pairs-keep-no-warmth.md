# Long-lived pairs kept no memory warm

**Found by.** An expected failure: a set that needs a warm memory was `hopeless` at a fidelity of 0.6, but was served at 0.9.

**How it showed.** It also cost goodput, which no benchmark had shown because all their pairs are short-lived. These are the parts of the orders that were fulfilled in six virtual runs of 20 s, at ten pairs a second from each qubit.

| Qubits, decay time | Order | Orders a second | Before | After |
|---|---|---|---|---|
| 20, 3 s | 8 of 0.8 in 200 ms | 29 | 0.637 | 0.665 |
| | | 18 | 0.837 | 0.911 |
| | 8 of 0.8 in 120 ms | 10 | 0.793 | 0.964 |
| | 14 of 0.8 in 400 ms | 12 | 0.649 | 0.692 |
| 20, 0.4 s | 8 of 0.55 in 200 ms | 29 | 0.637 | 0.664 |
| 8, 3 s | 4 of 0.7 in 200 ms | 20 | 0.602 | 0.706 |

**Cause.** A busy link used its pairs for eight times a set's gathering time, if they lasted so long. But a memory may stay warm only with pairs that leave it time for tests. So the link
gave up its warmth, and every pair that came between two orders, for a life that no set needed.

**Fix.** The life is cut to the longest that keeps the memory warm, if an unlucky set and 16 slow hand-overs still fit in that.

**A wrong first try** did so for every set. One of 50 pairs in 64 qubits was then refused as `cold` for ever, since its pairs expired as fast as they came. The life is now cut only if a warm memory
is as sure to yield the set as an empty one. Of 700 random trials, 40 got another life. They fulfilled 2,612 orders where they had fulfilled 2,338, and none fulfilled clearly fewer.

**Test.** tests/virtual/test_warm_memory.py.
