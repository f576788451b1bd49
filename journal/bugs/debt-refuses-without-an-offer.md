# A refusal for past failures had no counter-offer

**Found by** a tester, before the release. An application read three orders late, once. The idle link then refused even one measured pair in 60 s for `delay`, with no counter-offer: for 0.7 s at a confidence of 0.99, and for 2.2 s at 0.999.

**Cause.** A link's [debt of failures](../one-record.md) refuses an order before the schedule has seen it, and only the schedule made offers.

**Fix.** The lead asks the schedule about the same order at the highest whole percent of confidence that no debt refuses. It offers that order, or else the schedule's own offers for it. The refusal itself stays, as it keeps chances true, and it names its end.

**Test.** tests/virtual/test_failure_debts.py.
