# A free start was too short, and a quote knew no ticket

**Found by.** Tests on real processes.

**How it showed.** A refused window whose start had passed was told a start at which it was refused again. With slow syncs, every quote refused a short order that was then fulfilled.

**Cause.** The search for a start used the length that was left of the window. A quote's name was in no lane, so it was planned with both syncs.

**Fix.** The search uses the whole length, on whole milliseconds, and names no start if that length is beyond `max_duration`.
A quote's name has its client's ID, and it is planned as on a ticket if that client has a book which the terms fit.

**Cost.** A client that has a book, and then orders with an ID of its own, is quoted too well.

**Test.** tests/virtual/test_advice.py.
