# `explain` said that a refused order was never placed

**Found by.** Model-run testing of the monitoring.

**How it showed.** With the lead down, an order refused as `link_down` was `unknown`, or `running`.

**Cause.** The look-up withheld a refusal while the request was still kept for the lead, and the story ranked `running`
above it.

**Fix.** Only a request whose client still awaits its answer hides an earlier refusal. The story prefers what the
requester's node told the client.

**Cost.** None.

**Test.** `test_a_refusal_is_recalled_while_the_lead_is_still_down` in tests/virtual/test_true_counts.py.
