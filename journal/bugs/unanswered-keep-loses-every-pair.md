# One kill of a station lost every later stored pair

**Found by.** Model-run testing of the core, under load.

**How it showed.** After about one kill in ten, all of 157 orders in the next 8 s failed as `handover_missed`. Each had been
told 0.95 or more. It lasted for as long as heralds came under 200 ms apart.

**Cause.** The [wait for `Keep`](late-keep-resets-delivered-half.md) heeded only an answer for the first herald in line.
One whose `Keep` had died with the device waited until its T, and the answers for those behind it were dropped. So each of
them waited until its own T, and dropped the answers for the next.

**Fix.** The device answers in order, so an answer also says that none will come for the heralds before it. They are passed on
as unanswered, just as they would have been at T.

**Cost.** None.

**Test.** `test_a_keep_that_gets_no_answer_costs_no_later_pair` in tests/virtual/test_held_qubits.py. The seed search had missed it,
as it places only a dozen orders, and one at each end after the faults.
