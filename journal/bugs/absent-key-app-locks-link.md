# An absent key program locked the link

**Found by.** Model-run testing of admission.

**How it showed.** After 25 s of absence, every order of a newcomer was refused.

**Cause.** The idle time was owed at the next pace. A line now starts afresh when its readers return, and owes at most
twice its slack.

**Fix.** The lines of short-holds-starve-key-order.md.

**Cost.** See there.

**Test.** tests/virtual/test_lines.py.
