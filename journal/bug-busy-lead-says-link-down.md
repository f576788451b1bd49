# A hub that falls behind calls its links down, and fulfils almost nothing

**Open.** No pair or outcome is wrong.

**Found by.** The independent check's `run --hub`, with seed 9503 at 4d9d205, on eight full cores.

**How it showed.** On the links that the hub leads, 1,937 of its neighbours' 5,329 calm orders were refused as `link_down`, with no cause.
After one restart of the hub that lasted 4 s, which broke 5.7. Links on which it follows served again in about 1 s.

**Cause.** `Turns.step` takes one new order a turn, even if that order has waited too long and only needs refusing. With more orders than
turns the line grows, until every order has expired when it is reached. The follower gives up first. It names `cpu` only for stalls of its own.

In virtual time, with 12 links and turns of 5 ms, for 3 s:

| Orders a second | Longest line | Fulfilled | `overloaded`, for `cpu` | `link_down` |
|---|---|---|---|---|
| 50 | 5 | 131 | 12 | 0 |
| 300 | 400 | 32 | 0 | 868 |
| 300, if each turn refuses all that have expired | 77 | 155 | 629 | 116 |

**No fix yet.** The last row was only a trial, to confirm the cause. It leaves some refusals misnamed, and was not run on real processes.

**Test.** Two expected failures in tests/virtual/test_busy_lead.py, and a control at 50 orders a second.
