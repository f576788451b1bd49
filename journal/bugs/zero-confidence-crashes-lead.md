# Two hopeless orders made the next refusal crash the lead

**Found by.** Model-run testing of the guards.

**How it showed.** The refusal's retry time was an integer of 10^23.

**Cause.** A confidence of 0 admitted any order, and the backlog went into the answer as it was.

**Fix.** Nothing is admitted below 1%, and `limits.bounded` caps each retry time.

**Cost.** As in wfq-huge-order.md. The budget of a refusal rose from 3,400 to 3,700 bytecodes.

**Test.** tests/virtual/test_restored_orders.py, which also stores random orders and starts again on a changed link
under every policy.
