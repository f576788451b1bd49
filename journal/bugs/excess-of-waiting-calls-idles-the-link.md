# A steady excess of waiting calls left the link idle

**Found by.** A test in virtual time.

**How it showed.** They got a quarter of the orders that plain calls did.

**Cause.** Only the first in a line tries, and it has the least time left.

**Fix.** Once a call has run out of time on a busy link, those with under 250 ms more give way to later ones.

**Cost.** A call that gives way is refused, though luck might have let it in.

**Test.** tests/virtual/test_waiting_calls.py.
