# A standing order with a very long hold got no counter-offer

**Found by.** Model-run testing of admission.

**How it showed.** Two pairs every minute, each held for a minute, were refused with neither a retry time nor an offer.

**Cause.** A turn may cost the link at most 1 s, held qubits included. No longer period and no smaller set can meet that, and the search changed nothing else.

**Fix.** As a last resort it offers a hold of 100 ms, and searches again from there.

**Cost.** At most twice the search, which is done in steps.

**Test.** tests/virtual/test_standing_orders.py.
