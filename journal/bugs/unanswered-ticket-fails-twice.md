# An unanswered ticket counted as two failures

**Found by.** rule 11.8 of the independent check, in a run with lost hosts

**How it showed.** `entlink levels` had two failures for one order. Its usage was right.

**Cause.** The lead admitted an order on a ticket just after its peer had died. The client got no answer, and gave the verdict `deadline`, so the order had a row as a failure.
When the peer was back, the lead found the order unaccepted, and refused it for that reason. A refusal for `deadline` counts as a failure too, as no client hears it.

**Fix.** Such a refusal is not counted if the order's row counts it.

**Test.** `test_a_ticket_that_meets_a_silent_peer_counts_once_in_the_service_levels` in tests/virtual/test_usage_proofs.py.
