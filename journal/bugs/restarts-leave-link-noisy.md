# Restarts during a recovery left a link noisy for good

**Found by.** The seed search, and model-run testing of the link.

**How it showed.** A loss of 0.03 to 0.05 stayed, against 1,300 good test pairs. Seeds 60015216, 60026246 and 50065227
failed so.

**Cause.** A new run was reminded of the latest fidelity, which good samples had diluted, and could then find no
evidence against a loss near 0.

**Fix.** It gets the evidence itself. Where only the disks remember, a loss ends once the tests rule out 0.04.

**Cost.** None.

**Test.** `test_a_loss_that_was_recalled_as_nearly_none_still_ends` in tests/virtual/test_vouching.py.
