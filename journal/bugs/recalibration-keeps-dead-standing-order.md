# A standing order outlived the fidelity that it needed

**Found by.** Model-run testing of admission.

**How it showed.** With `fidelity` lowered to its minimum, it got no pairs, took the link, and ended `fulfilled`.

**Cause.** The check on an open order was weaker than the one at admission.

**Fix.** Both use `impossible`. A set with under a 1% chance fails as `hopeless`, so a fidelity a hair higher is no
way round. See expired-key-order-crash-loop.md.

**Cost.** None.

**Test.** tests/virtual/test_restored_orders.py, which also stores random orders and starts again on a changed link
under every policy.
