# A hub that falls behind calls its links down, and fulfils almost nothing

**Found by.** The independent check's `run --hub`, with seed 9503 at 4d9d205, on eight full cores.

**How it showed.** On the links that the hub leads, 1,937 of its neighbours' 5,329 calm orders were refused as `link_down`, with no cause.
After one restart of the hub that lasted 4 s, which broke 5.7. Links on which it follows served again in about 1 s.

**Cause.** `Turns.step` took one new order a turn, even if that order had waited too long and only needed refusing. With more orders than
turns the line grew, until every order had expired when it was reached. The follower gave up first. It names `cpu` only for stalls of its own.

In virtual time, with 12 links and turns of 5 ms, for 3 s:

| Orders a second | Longest line | Fulfilled | `overloaded`, for `cpu` | `link_down` |
|---|---|---|---|---|
| 50 | 5 | 131 | 12 | 0 |
| 300 | 400 | 32 | 0 | 868 |
| 300, if each turn refuses all that have expired | 77 | 155 | 629 | 116 |

**Fix.** Each turn refuses all that have expired at the heads of the lines, as in the last row. With seed 9503, 5.7 then held.

**Cost.** Such a turn is longer by those refusals.

**Left open.** The follower still gives up on some orders first, and calls that `link_down`. An expired order also waits behind a patient
one of its flow: checks/open_bugs/expired-orders-wait-behind-patient-one.py.

**Test.** tests/virtual/test_busy_lead.py, with an expected failure for the refusals' names.
