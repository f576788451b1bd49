# A late key order starved a punctual one

**Found by.** Model-run testing of admission.

**How it showed.** After one had been away, or the fibre dark, the other got half of its pairs.

**Cause.** The link was shared by need, which has no limit. A line is now owed what was booked, and more only from
time that nobody was promised.

**Fix.** The lines of short-holds-starve-key-order.md.

**Cost.** See there.

**Test.** tests/virtual/test_lines.py.
