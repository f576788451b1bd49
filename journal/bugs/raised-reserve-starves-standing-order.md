# A raised reserve starved a standing order

**Found by.** Model-run testing of the operator's tools.

**How it showed.** With `reserve` at 0.9, a third of its periods were missed after a restart.

**Cause.** It was planned anew within the new reserve.

**Fix.** An admitted order may have the room that its promised share needs, up to three quarters of the link.

**Cost.** The new reserve holds only once it has ended.

**Test.** tests/virtual/test_lines.py.
