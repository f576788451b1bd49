# A new connection was sent every waiting `accept` at once

**Found by.** Model-run reading of the client, and then a scripted node.

**How it showed.** 200 calls that waited for a connection all went in its first write. A node hangs up on over 100 as `too_fast`.
And if a new connection refused the last `accept`, it had none, while the client took the earlier one to stand.

**Cause.** They were repeated like any other question, though each replaces those before it.

**Fix.** Only the last is sent, and its `ok` answers the others. If it is refused, the one before it is sent.

**Cost.** A replaced call can return although the node would have refused it, as one that waited for its turn already could.

**Test.** The last two of tests/client/test_session.py. `test_each_of_two_overlapping_accepts_has_its_answer` had asked for both
lines to be sent, and now asks for the last and for both answers.
