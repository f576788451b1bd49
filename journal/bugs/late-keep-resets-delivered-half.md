# A late `Keep` cost halves that had been delivered

**Found by.** Model-run testing of the link.

**How it showed.** With 150 ms more on the path to the device, a fulfilled order's halves were all reset 50 to 90 ms
into a hold of 2 s.

**Cause.** A node sent `Keep` and handed over at once, trusting it to arrive within a grace.

**Fix.** The device answers `Keep`, and says whether it still had the halves. The end holds the herald back until then,
so the rest of the protocol sees only a herald that is a little late. With no answer by T the pairs are lost, not
delivered. The chance allows for the measured round trip. The audit and the independent check no longer excuse a reset
by lost device messages, a killed station or new secrets. At first every hand-over waited. On a machine that is short of
CPU, two more waits for a core then cut the sets admitted from about 155 to about 60, of which a tenth failed. But a
short hold needs no answer if T is brought forward, so that the cut-off, which the device was given beforehand, falls
after the hold. That rests on no bound for a delay. With it the same runs admit about 150, and fulfil 98% where they
fulfilled 99%.

**Cost.** A round trip to the device in each hand-over with a hold of over about 10 ms, and for pairs near their end.
Two more wake-ups and about 2,500 more bytecodes for a stored order, by which the budgets are raised. A station that
stops for longer than T just after such a herald now fails the order. Drivers must answer `Keep`.

**Test.** tests/virtual/test_held_qubits.py, `test_a_half_that_the_device_was_not_told_to_keep_is_not_handed_over`, and
`test_a_short_hold_is_safe_with_no_word_from_the_device`.
