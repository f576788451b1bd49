# Key orders of one pair failed on a slow link

**Found by.** Model-run testing of random mixes on the virtual cluster.

**How it showed.** A sixth of them failed beside holders, with under 1% stated.

**Cause.** The guess at an open batch took an instalment's last pair for made after its mean time, and credited other
bookings meanwhile. So later orders were admitted into time that was still owed.

**Fix.** No last pair is guessed at, an open instalment takes all of the time, and every line ends 12 pairs' time
early.

**Cost.** Small key orders book more of a slow link.

**Test.** tests/virtual/test_lines.py.
