# The audit did not know that a removal had stopped an order

**How it showed.** Both ends were down, one lost its disk, the link was removed for a moment, and the requester restarted. Its new client rightly heard `unconfirmed` at once.
The audit reported `needless_unconfirmed`. With that mended, it still reported `standstill` in 6 of 75 lives that ran on for 25 s.

**Cause.** The audit counted a removal only if some client had been told `no_such_link`, and here none was.

**Fix.** An `unconfirmed` answer now counts as the order's end if its link was removed between its submission and that answer. None of 150 lives then failed.

**Test.** tests/virtual/test_open_audit.py has the case, and tests/audit/test_one_outcome.py the removals that must excuse nothing.
