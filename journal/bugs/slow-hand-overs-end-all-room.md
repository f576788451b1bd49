# Slow hand-overs ended a modest application's protection

**Found by.** Check 5.5 of the independent check, on real processes with no fault.

**How it showed.** A modest application got 17 to 49% of its sensing orders, where 85% are required.

**Cause.** We logged the queue and the held qubits at each of its refusals, and replayed that link's traffic in virtual time.
The order is marginal there: pairs last 61 ms, and its chance on the idle link falls from 0.99 to 0.95 as hand-overs
slow to 7 ms. From about 6 ms only a narrow margin admits it. Four rules were then in the way.

1. Room was kept, and a flood was blamed, only for an order that the *usual* margin admits. So all protection ended just where it was needed.
2. The narrowest margin was tried only on an empty queue. One patient order, which could well be passed, denied it.
3. The narrowest margin is not the likeliest. In one case the usual one gave 0.913, the narrowest 0.948, and one in between 0.953.
4. A set that needs luck has a mean time beyond its deadline. Passing it was charged as the step from the time that it had left to
   that whole mean, so nobody could afford to, and it shut the link for seconds.

**Fix.** There are three narrow margins, `NARROW`. A light flow's order tries each, whatever is queued, and room is kept for it if any would do.
Passing costs what the job in front needs afterwards, less what it needed before. A flood's blame fades faster when it does no harm, so that the
link does not idle. While bookings take the gaps there is no such need, and it no longer does.

| Modest orders fulfilled, 12 seeds in virtual time | Before | After | With no flood |
|---|---|---|---|
| Beside a flood, with hand-overs of 4.6 ms | 43% | 72% | about 80% |
| The same at 4 ms | 65% | 75% | |
| On one slow CPU, with pairs that last 30 ms | 63% | 72% | 86% |
| The check's whole crowd, at 3 ms | 59% | 66% | 71% |
| The same at 1.2 ms | 84% | 85% | 84% |

**Cost.** Where the protection now holds, the flood is slowed as it is elsewhere: from 9 orders a second to 4 in the first row. `overload` is unchanged.

**Not fixed.** Check 5.5 still fails on a machine that is too small for it: 41% on six shared cores, up from 17%. Hand-overs there took 8 ms,
and above that even an idle link must refuse the order. With three of its five nodes they took 6.6 ms, and it got 61%. A flood's order
was then in the way of 24 of the 75 refusals. The check also counts against the flood what others do within their shares. With no rival
at all the application gets 93% at 1.2 ms and 89% at 3 ms, as its own orders meet. Three qubits that are held for 100 ms are enough to refuse it.

**What failed.** Blaming every flow in the way, and not only the last, changed nothing. Never letting blame fade faster gained as much as the
fix, but left a lone flood's link too idle. We had guessed that bookings' instalments were in the way. They claimed at most 11 ms in the refusals that we read.

**Test.** tests/virtual/test_room_for_others.py.
